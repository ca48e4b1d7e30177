// Two nodes and a model of the kernel's side, for tests of directory keys.
#pragma once

#include "format/key_records.h"
#include "support/node_pair_fixture.h"

namespace diskbound {

class FakePathHooks final : public PathHooks {
 public:
  explicit FakePathHooks(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] Instant GetTime() const override { return frozen_time.value_or(runtime_.Now()); }
  [[nodiscard]] Duration GetTickDuration() const override { return std::chrono::milliseconds(4); }
  Task<bool> HasProcessedReply(pid_t /*thread_id*/,
                               std::optional<uint64_t>& /*user_time*/) override {
    co_return has_processed_reply;
  }
  Task<bool> MayHaveWalked(pid_t /*thread_id*/, std::set<std::string> /*names*/,
                           Instant /*time*/) override {
    co_return may_have_walked;
  }

  // Set while the kernel's timeouts stop, as in a paused virtual machine.
  std::optional<Instant> frozen_time;
  bool has_processed_reply = true;
  bool may_have_walked = true;

 private:
  Runtime& runtime_;
};

// The volume has the directories "outer" and "outer/inner", of mode 0777.
class DirectoryKeyFixture : public NodePairTest {
 protected:
  static constexpr pid_t kThreadId = 7;

  explicit DirectoryKeyFixture(CacheOptions options = {}) : NodePairTest(std::nullopt, options) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
    first_.SetPathHooks(hooks_);
    outer_name_ = MakeName("outer");
    outer_ = MakeDirectory(outer_name_);
    inner_name_ = {outer_, "inner"};
    inner_ = MakeDirectory(inner_name_);
  }
  void TearDown() override { process_.Crash(); }

  InodeId MakeDirectory(const EntryName& entry) {
    return Run(second_.MakeNode(root_, entry, S_IFDIR | 0777)).value().id;
  }
  Task<Status> ChangeAttributes(Filesystem& node, InodeId id, AttributeChanges changes) {
    CO_RETURN_IF_ERROR(co_await node.SetAttributes(root_, id, changes));
    co_return Status();
  }
  Task<Status> RenameOuter(Filesystem& node) {
    const EntryName target = MakeName("renamed");
    co_return co_await node.Rename(root_, outer_name_, target, RenameMode::kReplace);
  }

  // Runs `call` of `first_` as the request that ends `walk`.
  template <typename T>
  Task<T> SendRequest(PathWalk walk, Task<T> call) {
    first_.RecordPathRequest(walk.thread_id);
    CallContext context;
    context.path_walk = std::make_shared<PathWalk>(walk);
    co_return co_await std::move(call).WithContext(context);
  }
  std::optional<CachedEntry> FindCachedEntry(const EntryName& entry) {
    PathWalk walk = {.thread_id = kThreadId, .directory = entry.directory, .is_continued = true};
    return first_.FindCachedEntry(user_, entry, walk, /*allows_timeout=*/true);
  }
  // A LOOKUP request of `user_` to `first_`.
  Task<Result<Attributes>> SendLookup(EntryName entry) {
    PathWalk walk = {.thread_id = kThreadId,
                     .directory = entry.directory,
                     .is_lookup = true,
                     .is_continued = true};
    if (const auto cached = first_.FindCachedEntry(user_, entry, walk, /*allows_timeout=*/false)) {
      co_return cached->attributes;
    }
    co_return co_await SendRequest(walk, first_.Lookup(user_, entry));
  }
  // Looks `path` up often enough for `first_` to acquire its keys, within 50 ms.
  void WalkRepeatedly(const std::vector<EntryName>& path) {
    for (int count = 0; count < 12; ++count) {
      for (const EntryName& entry : path) {
        std::ignore = Run(first_.Lookup(root_, entry));
      }
      world_.RunFor(std::chrono::milliseconds(2));
    }
  }
  // Returns once `first_` answers lookups of `path` from memory, with the longest timeout.
  void CachePath(const std::vector<EntryName>& path) {
    WalkRepeatedly(path);
    world_.RunFor(std::chrono::seconds(2));
    ASSERT_OK(Run(SendLookup(path.front())));
    for (const EntryName& entry : path) {
      ASSERT_TRUE(FindCachedEntry(entry));
    }
    first_.RecordPathRequest(kThreadId);
  }
  void CacheInner() { CachePath({outer_name_, inner_name_}); }

  void HoldCommands(std::function<bool(const LunCommand&)> predicate) {
    lun_.SetInterceptor([predicate](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = predicate(command);
    });
  }
  void ReleaseCommands() {
    HoldCommands([](const LunCommand& /*command*/) { return false; });
    lun_.ReleaseHeldCommands();
  }
  [[nodiscard]] bool IsKeyWrite(const LunCommand& command) const {
    const Superblock& superblock = first_.GetSuperblock();
    const SectorNumber start = superblock.GetKeyAddress(0, SlotIndex(0)).sector;
    return command.kind == Command::Kind::kCompareAndWrite && command.sector >= start &&
           command.sector < start + uint64_t{kKeyRowCount} * superblock.slot_count;
  }

  FakePathHooks hooks_{process_};
  const Credentials user_ = {.uid = 1000, .gid = 1000};
  EntryName outer_name_;
  EntryName inner_name_;
  InodeId outer_;
  InodeId inner_;
};

}  // namespace diskbound

// Two nodes, for tests of directory keys.
#pragma once

#include "format/key_records.h"
#include "support/node_pair_fixture.h"

namespace diskbound {

// The volume has the directories "outer" and "outer/inner", of mode 0777.
class DirectoryKeyFixture : public NodePairTest {
 protected:
  explicit DirectoryKeyFixture(CacheOptions options = {}) : NodePairTest(std::nullopt, options) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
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

  // Whether `first_` finds `entry` without waiting for the device.
  bool IsEntryCached(const EntryName& entry) {
    const Instant start_time = world_.Now();
    return Run(SendLookup(entry)) && world_.Now() == start_time;
  }
  // A LOOKUP request of `user_` to `first_`.
  Task<Result<Attributes>> SendLookup(EntryName entry) {
    co_return co_await first_.Lookup(user_, entry);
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
  // Returns once `first_` answers lookups of `path` from memory. Requires read leases.
  void CachePath(const std::vector<EntryName>& path) {
    WalkRepeatedly(path);
    world_.RunFor(std::chrono::seconds(2));
    ASSERT_OK(Run(SendLookup(path.front())));
    for (const EntryName& entry : path) {
      ASSERT_TRUE(IsEntryCached(entry));
    }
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
    return command.kind != Command::Kind::kRead && command.sector >= start &&
           command.sector < start + uint64_t{kKeyRowCount} * superblock.slot_count;
  }

  const Credentials user_ = {.uid = 1000, .gid = 1000};
  EntryName outer_name_;
  EntryName inner_name_;
  InodeId outer_;
  InodeId inner_;
};

}  // namespace diskbound

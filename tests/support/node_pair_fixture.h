// Two nodes on a simulated LUN, for tests that call Filesystem directly.
#pragma once

#include "support/scenario_support.h"

namespace diskbound {

// Faults hit `first_`, and `second_` is its healthy peer.
class NodePairTest : public FencingModeTest {
 protected:
  static constexpr Duration kLeasePeriod = std::chrono::seconds(20);

  explicit NodePairTest(std::optional<Duration> io_timeout = std::nullopt,
                        CacheOptions cache_options = {})
      : io_timeout_(io_timeout), cache_options_(cache_options) {}
  ~NodePairTest() override { process_.Crash(); }

  void SetUp() override {
    ASSERT_OK(Run(FormatVolume(process_, first_device_, {.slot_count = 4, .force = true})));
    ASSERT_OK(Run(first_.Mount()));
    ASSERT_OK(Run(second_.Mount()));
  }

  template <typename T>
  T Run(Task<T> task) {
    return world_.Run(process_, std::move(task));
  }
  // Returns the errno value of the result, or 0.
  template <typename T>
  int RunForErrno(Task<Result<T>> task) {
    const Result<T> result = Run(std::move(task));
    return result ? 0 : result.error().code;
  }

  [[nodiscard]] EntryName MakeName(std::string name) const {
    return {first_.GetSuperblock().GetRootInode(), std::move(name)};
  }

  Task<Status> Append(Filesystem& node, FileHandle handle, std::string_view text) const {
    return node.Write(root_, handle, std::nullopt, Bytes(text.begin(), text.end()));
  }

  // Opens `name` with O_CREAT and `flags`, and appends `text` without a sync.
  OpenedFile OpenAndAppend(Filesystem& node, const std::string& name, std::string_view text,
                           int flags = O_TRUNC) {
    const OpenedFile file = Run(node.Create(root_, MakeName(name), 0666, O_RDWR | flags)).value();
    CHECK(Run(Append(node, file.handle, text)));
    return file;
  }

  InodeId WriteDurably(Filesystem& node, const std::string& name, std::string_view text) {
    const OpenedFile file = OpenAndAppend(node, name, text);
    CHECK(Run(node.Sync(file.handle)));
    node.Release(file.handle);
    return file.attributes.id;
  }

  // Returns the contents of `name`, or the text of the lookup's error.
  std::string ReadText(Filesystem& node, const std::string& name) {
    const Result<Attributes> attributes = Run(node.Lookup(root_, MakeName(name)));
    if (!attributes) {
      return attributes.error().ToString();
    }
    const FileHandle handle = Run(node.Open(root_, attributes->id, O_RDONLY)).value();
    Bytes contents(kBlockSize);
    contents.resize(Run(node.Read(handle, 0, contents)).value());
    node.Release(handle);
    return {contents.begin(), contents.end()};
  }

  // Applies `interceptor` to the commands of `first_`.
  void InterceptFirst(SimulatedLun::Interceptor interceptor) {
    lun_.SetInterceptor([interceptor](const LunCommand& command, CommandPlan& plan) {
      if (command.initiator == "first") {
        interceptor(command, plan);
      }
    });
  }
  void StallFirst() {
    InterceptFirst([](const LunCommand& /*command*/, CommandPlan& plan) { plan.is_held = true; });
  }
  // Ends the faults, and gives background work time to finish.
  void Heal() {
    lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
    lun_.Heal();
    world_.RunFor(2 * kLeasePeriod);
  }

  [[nodiscard]] bool IsCommit(const LunCommand& command) const {
    const Superblock& superblock = first_.GetSuperblock();
    return command.kind == Command::Kind::kCompareAndWrite &&
           command.sector >= superblock.GetJournalTableSector() &&
           command.sector < superblock.GetJournalTableEnd();
  }

  const std::optional<Duration> io_timeout_;
  const CacheOptions cache_options_;
  World world_{1};
  SimulatedLun lun_{world_, SectorStore(1 << 18), {.has_reservations = GetParam()}};
  SimulatedMachine& machine_ = world_.AddMachine();
  SimulatedProcess& process_ = world_.StartProcess(machine_);
  SimulatedDevice first_device_{lun_, process_, "first"};
  SimulatedDevice second_device_{lun_, process_, "second"};
  Filesystem first_{process_, first_device_, process_, "first", io_timeout_, cache_options_};
  Filesystem second_{process_, second_device_, process_, "second", io_timeout_, cache_options_};
  const Credentials root_;
};

}  // namespace diskbound

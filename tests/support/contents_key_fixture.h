// Two nodes with read leases, for tests of contents keys.
#pragma once

#include "support/directory_key_fixture.h"

namespace diskbound {

// `inner_` holds the file `file_`, and has settled.
class ContentsKeyFixture : public DirectoryKeyFixture {
 protected:
  static constexpr Timing kTiming = {kLeasePeriod};

  explicit ContentsKeyFixture(CacheOptions options = {.uses_read_leases = true})
      : DirectoryKeyFixture(options) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(DirectoryKeyFixture::SetUp());
    world_.RunFor(2 * kTiming.heartbeat_interval);
    file_name_ = {inner_, "file"};
    other_name_ = {inner_, "other"};
    file_ = CreateFile(second_, file_name_);
    WaitUntilSettled();
  }

  InodeId CreateFile(Filesystem& node, const EntryName& entry) {
    const OpenedFile file = Run(node.Create(root_, entry, 0644, O_WRONLY)).value();
    CHECK(Run(Append(node, file.handle, entry.name)));
    CHECK(Run(node.Sync(file.handle)));
    node.Release(file.handle);
    return file.attributes.id;
  }
  void CreateFiles(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      CreateFile(second_, {inner_, fmt::format("{}.png", index)});
    }
    WaitUntilSettled();
  }
  Task<Status> AddOtherName(Filesystem& node) {
    CO_RETURN_IF_ERROR(co_await node.MakeNode(root_, other_name_, S_IFREG | 0644));
    co_return Status();
  }
  void WaitUntilSettled() { world_.RunFor(kTiming.contents_settle_time * 6 / 5); }

  // The calls after which `node` acquires the key of `inner_`, if it can.
  void ListAndProbe(Filesystem& node) {
    std::ignore = Run(node.ListDirectory(root_, inner_));
    std::ignore = Run(node.Lookup(root_, {inner_, "absent"}));
  }
  // Like ListAndProbe, without waiting for pending intents.
  void ProbeRepeatedly(Filesystem& node) {
    for (int count = 0; count < 10; ++count) {
      std::ignore = Run(node.Lookup(root_, {inner_, "absent"}));
    }
  }
  template <typename T>
  bool IsServedFromMemory(Task<T> call) {
    const Instant start_time = world_.Now();
    std::ignore = Run(std::move(call));
    return world_.Now() == start_time;
  }
  bool HasKey(Filesystem& node) {
    return IsServedFromMemory(node.CheckAccess(root_, inner_, R_OK));
  }
  // Returns once `node` has the entries and times of `inner_`, and the inode of `file_`.
  void CacheContents(Filesystem& node) {
    ListAndProbe(node);
    ASSERT_OK(Run(node.Lookup(root_, file_name_)));
    ASSERT_OK(Run(node.GetAttributes(inner_)));
    ASSERT_TRUE(IsServedFromMemory(node.GetAttributes(file_)));
    ASSERT_TRUE(IsServedFromMemory(node.GetAttributes(inner_)));
  }

  [[nodiscard]] static bool IsSwapOf(const LunCommand& command, RecordAddress address) {
    return command.kind == Command::Kind::kCompareAndWrite && command.sector == address.sector;
  }
  // From now on, `row_read_count_` counts the reads of the row that has the key of `inner_`.
  void CountRowReads() {
    const SectorNumber sector =
        first_.GetSuperblock().GetKeyRowRuns(Key{inner_}.GetRow())[0].sector;
    lun_.SetInterceptor([this, sector](const LunCommand& command, CommandPlan& /*plan*/) {
      row_read_count_ += command.kind == Command::Kind::kRead && command.sector == sector ? 1 : 0;
    });
  }

  EntryName file_name_;
  EntryName other_name_;
  InodeId file_;
  int row_read_count_ = 0;
};

}  // namespace diskbound

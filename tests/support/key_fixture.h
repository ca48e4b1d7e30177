// Two nodes with recording cache hooks, for tests of keys and of the write lock's release.
#pragma once

#include "format/key_records.h"
#include "support/node_pair_fixture.h"

namespace diskbound {

class RecordingHooks final : public CacheHooks {
 public:
  explicit RecordingHooks(Runtime& runtime) : runtime_(runtime) {}

  Task<> DropPages(InodeId /*id*/) override {
    co_await runtime_.Sleep(drop_delay);
    events.emplace_back("drop");
  }
  Task<Status> SetSize(InodeId id, AttributeReader read_attributes) override {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await read_attributes());
    ++size_read_count;
    co_await runtime_.Sleep(size_delay);
    sizes[id] = attributes.size;
    co_return Status();
  }
  Task<bool> TryRaiseSize(InodeId /*id*/, SizeWaiter wait_for_size) override {
    co_await wait_for_size();
    co_return false;
  }
  bool HasCachedSize(InodeId /*id*/, uint64_t /*size*/) override { return true; }
  Task<> BeginRelease(InodeId /*id*/, bool needs_barrier) override {
    events.emplace_back(needs_barrier ? "barrier" : "begin");
    co_return;
  }
  void EndRelease(InodeId /*id*/) override { events.emplace_back("end"); }
  void RetireFile(InodeId /*id*/) override { events.emplace_back("retire"); }

  Duration drop_delay{};
  Duration size_delay{};
  size_t size_read_count = 0;
  std::vector<std::string> events;
  std::map<InodeId, uint64_t> sizes;

 private:
  Runtime& runtime_;
};

// `file_` holds "old", and has no handle.
class KeyFixture : public NodePairTest {
 protected:
  static constexpr Duration kHeartbeatInterval = kLeasePeriod / 20;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
    file_ = WriteDurably(second_, "file", "old");
    first_.SetCacheHooks(&first_hooks_);
    second_.SetCacheHooks(&second_hooks_);
    world_.RunFor(2 * kHeartbeatInterval);
  }
  void TearDown() override { process_.Crash(); }

  FileHandle OpenFile(Filesystem& node, int flags) {
    return Run(node.Open(root_, file_, flags)).value();
  }
  // Opens `file_` and reads its first page, as for a mapping.
  FileHandle MapFile(Filesystem& node, int flags) {
    const FileHandle handle = OpenFile(node, flags);
    CHECK(Run(node.PreparePageRead(handle, flags == O_RDWR)));
    CHECK(Run(node.ReadShared(handle, 0, kBlockSize)));
    return handle;
  }
  Task<Result<Attributes>> Truncate(Filesystem& node, uint64_t size) {
    const AttributeChanges changes = {.size = size};
    co_return co_await node.SetAttributes(root_, file_, changes);
  }
  template <typename T>
  Duration MeasureDuration(Task<Result<T>> task) {
    const Instant start = world_.Now();
    EXPECT_THAT(Run(std::move(task)), Succeeds());
    return world_.Now() - start;
  }

  VolumeView GetView() { return {lun_.GetStore(), first_.GetSuperblock()}; }
  Inode ReadStoredInode() { return GetView().ReadRecord<Inode>(file_.GetAddress()).value(); }
  SlotIndex FindFirstSlot() {
    for (const SlotIndex index : first_.GetSuperblock().GetSlotIndexes()) {
      const Slot slot = GetView().ReadRecord<Slot>(Superblock::GetSlotAddress(index)).value();
      if (slot.state == SlotState::kLive && slot.node_name == "first") {
        return index;
      }
    }
    std::abort();
  }
  // The address of the KeyList of `first_` in the row of `file_`.
  RecordAddress GetFirstKeyAddress() {
    return first_.GetSuperblock().GetKeyAddress(Key{file_}.GetRow(), FindFirstSlot());
  }
  RecordAddress GetFirstRequestAddress() {
    return first_.GetSuperblock().GetRequestListAddress(FindFirstSlot());
  }
  bool IsStoredByFirst(KeyKind kind) {
    const std::optional<KeyList> list = GetView().ReadRecord<KeyList>(GetFirstKeyAddress());
    return list && list->Contains(Key{file_, kind}.GetFingerprint());
  }
  template <typename Body>
  void StoreRecord(RecordAddress address, const Body& body) {
    lun_.GetStore().Write(address.sector,
                          EncodePlainRecord(address, EncodeBody(body),
                                            first_.GetSuperblock().volume_key, ++last_nonce_));
  }
  [[nodiscard]] bool IsInKeyTable(const LunCommand& command) const {
    const Superblock& superblock = first_.GetSuperblock();
    const SectorNumber start = superblock.GetKeyAddress(0, SlotIndex(0)).sector;
    return command.sector >= start &&
           command.sector < start + uint64_t{kKeyRowCount} * superblock.slot_count;
  }
  // From now on, `key_command_counts_` counts the commands of `first_` in the key table.
  void CountKeyCommands() {
    InterceptFirst([this](const LunCommand& command, CommandPlan& /*plan*/) {
      key_command_counts_[command.kind] += IsInKeyTable(command) ? 1 : 0;
    });
  }

  RecordingHooks first_hooks_{process_};
  RecordingHooks second_hooks_{process_};
  InodeId file_;
  std::map<Command::Kind, size_t> key_command_counts_;
  uint64_t last_nonce_ = 0;
};

}  // namespace diskbound

// Reads from memory under a page key and a read lease.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Both nodes use read leases. `file_` has been published with `contents_`.
class KeyedReadTest : public testing::Test {
 protected:
  static constexpr Duration kLatency = 1ms;
  static constexpr CacheOptions kOptions = {.uses_read_leases = true};

  KeyedReadTest() { spdlog::set_level(spdlog::level::critical); }
  ~KeyedReadTest() override {
    writer_process_.Crash();
    reader_process_.Crash();
    spdlog::set_level(log_level_);
  }

  void SetUp() override {
    ASSERT_OK(RunOnWriter(
        FormatVolume(writer_process_, writer_device_, {.slot_count = 4, .force = true})));
    ASSERT_OK(RunOnWriter(writer_.Mount()));
    ASSERT_OK(RunOnReader(reader_.Mount()));
    Publish("file", 30'000);
    lun_.SetInterceptor([this](const LunCommand& command, CommandPlan& plan) {
      if (command.process == &reader_process_ && command.priority != Priority::kHeartbeat) {
        const bool reads_inode = command.sector == file_.GetAddress().sector;
        inode_read_count_ += reads_inode ? 1 : 0;
        data_read_bytes_ += command.data.size() >= kBlockSize ? command.data.size() : 0;
        write_count_ += command.kind != Command::Kind::kRead ? 1 : 0;
        plan.reply_delay += reads_inode ? std::exchange(next_inode_delay_, {}) : Duration();
      }
    });
  }

  template <typename T>
  T RunOnWriter(Task<T> task) {
    return world_.Run(writer_process_, std::move(task));
  }
  template <typename T>
  T RunOnReader(Task<T> task) {
    return world_.Run(reader_process_, std::move(task));
  }

  void Publish(const std::string& name, size_t size) {
    contents_.assign(size, 0);
    for (size_t index = 0; index < size; index += 509) {
      contents_[index] = writer_process_.GenerateRandom();
    }
    const EntryName entry = {writer_.GetSuperblock().GetRootInode(), name};
    const OpenedFile file = RunOnWriter(writer_.Create(root_, entry, 0644, O_WRONLY)).value();
    for (size_t offset = 0; offset < size; offset += kMaxTransferSize) {
      const auto part =
          std::span(contents_).subspan(offset, std::min(kMaxTransferSize, size - offset));
      CHECK(RunOnWriter(writer_.Write(root_, file.handle, offset, part)));
    }
    CHECK(RunOnWriter(writer_.Sync(file.handle)));
    writer_.Release(file.handle);
    world_.RunFor(100ms);
    file_ = RunOnReader(reader_.Lookup(root_, entry)).value().id;
  }

  FileHandle OpenOnReader(int flags = O_RDONLY) {
    return RunOnReader(reader_.Open(root_, file_, flags)).value();
  }
  // Repeats `request_sizes` until the end of the file.
  Bytes ReadAll(FileHandle handle, const std::vector<size_t>& request_sizes = {kMaxTransferSize}) {
    Bytes result;
    for (size_t index = 0;; ++index) {
      Bytes part(request_sizes[index % request_sizes.size()]);
      part.resize(RunOnReader(reader_.Read(handle, result.size(), part)).value());
      if (part.empty()) {
        return result;
      }
      result.insert(result.end(), part.begin(), part.end());
    }
  }
  // Appends a byte and syncs it.
  Task<Status> AppendByte(Filesystem& node) {
    contents_.push_back('x');
    CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await node.Open(root_, file_, O_WRONLY));
    CO_RETURN_IF_ERROR(
        co_await node.Write(root_, handle, std::nullopt, std::span(contents_).last(1)));
    const Status status = co_await node.Sync(handle);
    node.Release(handle);
    co_return status;
  }

  const spdlog::level::level_enum log_level_ = spdlog::get_level();
  World world_{1};
  SimulatedLun lun_{world_,
                    SectorStore(1 << 20),
                    {.min_latency = kLatency / 2,
                     .max_latency = kLatency / 2 + 1us,
                     .faults = {.split_probability = 0}}};
  SimulatedProcess& writer_process_ = world_.StartProcess(world_.AddMachine());
  SimulatedProcess& reader_process_ = world_.StartProcess(world_.AddMachine());
  SimulatedDevice writer_device_{lun_, writer_process_, "writer"};
  SimulatedDevice reader_device_{lun_, reader_process_, "reader"};
  Filesystem writer_{writer_process_, writer_device_, writer_process_, "writer", {}, kOptions};
  Filesystem reader_{reader_process_, reader_device_, reader_process_, "reader", {}, kOptions};
  const Credentials root_;
  InodeId file_;
  Bytes contents_;
  // The reader's commands.
  size_t inode_read_count_ = 0;
  size_t data_read_bytes_ = 0;
  size_t write_count_ = 0;
  Duration next_inode_delay_{};
};

TEST_F(KeyedReadTest, PublishedTileIsReadWithoutCommandAfterItsOpen) {
  const FileHandle handle = OpenOnReader();
  const Instant start = world_.Now();
  EXPECT_EQ(ReadAll(handle), contents_);
  EXPECT_EQ(reader_.FindCurrentSize(file_).value().size, contents_.size());
  EXPECT_EQ(world_.Now(), start);
  EXPECT_EQ(write_count_, 1);
  EXPECT_EQ(inode_read_count_, 1);
  EXPECT_EQ(data_read_bytes_, 32'768);
}

TEST_F(KeyedReadTest, KeysOfSuccessiveTilesLeaveWithLaterOpens) {
  constexpr size_t kTileCount = 300;
  for (size_t index = 0; index < kTileCount; ++index) {
    Publish(std::to_string(index), 1);
    reader_.Release(OpenOnReader());
  }
  EXPECT_LT(write_count_, kTileCount * 12 / 10);
}

TEST_F(KeyedReadTest, WriteOfAPeerRecallsTheKey) {
  const FileHandle handle = OpenOnReader();
  ASSERT_OK(RunOnWriter(AppendByte(writer_)));
  EXPECT_FALSE(reader_.FindCurrentSize(file_));
  EXPECT_EQ(ReadAll(handle), contents_);
}

TEST_F(KeyedReadTest, OwnWriteInvalidatesTheContents) {
  const FileHandle handle = OpenOnReader();
  ASSERT_OK(RunOnReader(AppendByte(reader_)));
  EXPECT_EQ(ReadAll(handle), contents_);
}

TEST_F(KeyedReadTest, InodeThatWasReadBeforeARecallIsNotKept) {
  next_inode_delay_ = 800ms;
  const auto open = world_.Start(reader_process_, reader_.Open(root_, file_, O_RDONLY));
  world_.RunFor(10ms);
  ASSERT_OK(RunOnWriter(AppendByte(writer_)));
  // The repeated reads gain the key again.
  ASSERT_EQ(ReadAll(OpenOnReader(), {1000}), contents_);
  ASSERT_TRUE(reader_.FindCurrentSize(file_));
  ASSERT_FALSE(*open);
  world_.RunFor(1s);
  EXPECT_EQ(ReadAll(open->value().value()), contents_);
}

TEST_F(KeyedReadTest, LockedInodeIsNotKept) {
  const FileHandle writing = RunOnWriter(writer_.Open(root_, file_, O_WRONLY)).value();
  contents_[0] ^= 1;
  ASSERT_OK(RunOnWriter(writer_.Write(root_, writing, 0, contents_)));
  EXPECT_EQ(ReadAll(OpenOnReader()), contents_);
}

TEST_F(KeyedReadTest, NodeThatWasTakenOverDuringAPauseReadsNewContents) {
  const FileHandle handle = OpenOnReader();
  reader_process_.Pause();
  ASSERT_OK(RunOnWriter(AppendByte(writer_)));
  reader_process_.Resume();
  EXPECT_FALSE(reader_.FindCurrentSize(file_));
  EXPECT_EQ(ReadAll(handle), contents_);
}

TEST_F(KeyedReadTest, LeaseOfTheNextIncarnationDoesNotCoverOldContents) {
  const FileHandle handle = OpenOnReader();
  ASSERT_TRUE(reader_.FindCurrentSize(file_));
  reader_process_.Pause();
  ASSERT_OK(RunOnWriter(AppendByte(writer_)));
  const Superblock& superblock = reader_.GetSuperblock();
  const SectorNumber key_table = superblock.GetKeyAddress(0, SlotIndex(0)).sector;
  // Delays the handler that the next incarnation runs once it has stored the key again. A held
  // command of the previous incarnation would prevent the join.
  lun_.SetInterceptor(
      [&, is_joining = false](const LunCommand& command, CommandPlan& plan) mutable {
        is_joining |= command.kind == Command::Kind::kCompareAndWrite &&
                      command.sector == Superblock::GetVolumeAddress().sector;
        // The previous incarnation must not serve the writer's recall, which drops the contents.
        for (const SlotIndex index : superblock.GetSlotIndexes()) {
          plan.is_refused |=
              !is_joining && command.sector == superblock.GetRequestListAddress(index).sector;
        }
        plan.is_held = is_joining && command.sector >= key_table &&
                       command.sector < key_table + uint64_t{kKeyRowCount} * superblock.slot_count;
      });
  reader_process_.Resume();
  ASSERT_TRUE(world_.RunUntil([&] { return reader_.GetReadLeaseHolder().has_value(); }, 5s));
  EXPECT_FALSE(reader_.FindCurrentSize(file_));
  EXPECT_EQ(ReadAll(handle), contents_);
}

TEST_F(KeyedReadTest, RepeatedReadsGainTheKey) {
  const FileHandle handle = OpenOnReader(O_RDWR);
  ASSERT_FALSE(reader_.FindCurrentSize(file_));
  EXPECT_EQ(ReadAll(handle, {100}), contents_);
  EXPECT_LT(inode_read_count_, 12);
}

TEST_F(KeyedReadTest, FileThatKeepsChangingGetsNoKey) {
  const FileHandle handle = OpenOnReader();
  for (int count = 0; count < 5; ++count) {
    ASSERT_OK(RunOnWriter(AppendByte(writer_)));
    EXPECT_EQ(ReadAll(handle, {1200}), contents_);
    EXPECT_FALSE(reader_.FindCurrentSize(file_));
  }
}

TEST_F(KeyedReadTest, LockHolderReadsWithoutCommand) {
  const FileHandle handle = OpenOnReader(O_RDWR | O_TRUNC);
  ASSERT_OK(RunOnReader(reader_.Write(root_, handle, 0, contents_)));
  const Instant start = world_.Now();
  EXPECT_EQ(ReadAll(handle), contents_);
  EXPECT_EQ(reader_.FindCurrentSize(file_).value().size, contents_.size());
  EXPECT_EQ(world_.Now(), start);
}

// The kernel splits each read into an unaligned buffer like this.
TEST_F(KeyedReadTest, StreamOverlapsRoundTripsAndReadsEachExtentOnce) {
  constexpr size_t kRequestCount = 32;
  Publish("scene", kRequestCount * kMaxTransferSize);
  const FileHandle handle = OpenOnReader();
  data_read_bytes_ = 0;
  const Instant start = world_.Now();
  EXPECT_TRUE(ReadAll(handle, {kMaxTransferSize - 48, 48}) == contents_);
  EXPECT_LT(world_.Now() - start, kRequestCount * kLatency * 3 / 4);
  EXPECT_LT(data_read_bytes_, contents_.size() + 100'000);
}

TEST_F(KeyedReadTest, FileThatIsReadTwiceStaysCached) {
  for (int count = 0; count < 5; ++count) {
    const FileHandle handle = OpenOnReader();
    EXPECT_EQ(ReadAll(handle), contents_);
    reader_.Release(handle);
  }
  EXPECT_EQ(data_read_bytes_, 2 * 32'768);
}

}  // namespace
}  // namespace diskbound

// Races between the kernel's page reads, appends and shrinks, on the model of the kernel.

#include <gtest/gtest-spi.h>

#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// `kernel_` runs on `first_`. `file_` has kInitialSize bytes.
class KernelShrinkTest : public KeyFixture {
 protected:
  using Descriptor = SimulatedKernel::Descriptor;

  static constexpr uint64_t kInitialSize = 2 * kSimulatedPageSize;
  // Both are in the first page.
  static constexpr uint64_t kTruncatedSize = 1024;
  static constexpr uint64_t kExtensionOffset = 2048;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(KeyFixture::SetUp());
    kernel_.emplace(process_, first_, MakeName("file"), 20us);
    ASSERT_OK(Run(Truncate(second_, kInitialSize)));
    peer_handle_ = OpenFile(second_, O_WRONLY);
  }

  Descriptor OpenInKernel(int flags) { return Run(kernel_->Open(flags)).value(); }
  // Returns the position of the append.
  uint64_t AppendInKernel(Descriptor descriptor) {
    return Run(kernel_->Write(descriptor, std::nullopt, data_, 1, [](uint64_t) {})).value();
  }
  void StoreByte(Descriptor descriptor, uint64_t offset) {
    const SimulatedInode::PagePointer page = Run(kernel_->FaultPage(descriptor, offset)).value();
    page->bytes[offset % kSimulatedPageSize] = 's';
    page->is_dirty = true;
  }

  // `second_read_delay` delays a fault's reads after the kernel's size has become 0.
  void ExpectStoreAfterZeroShrink(Duration second_read_delay) {
    const Descriptor descriptor = OpenInKernel(O_RDWR);
    descriptor.file->readahead_delay = 300ms;
    descriptor.file->page_truncation_delay = 400ms;
    const auto fault = world_.Start(process_, kernel_->FaultPage(descriptor, 0));
    world_.Start(process_, Truncate(second_, 0));
    ASSERT_TRUE(world_.RunUntil([&] { return descriptor.file->size == 0; }, 5s));
    descriptor.file->readahead_delay = second_read_delay;
    ASSERT_OK(Run(second_.Write(root_, peer_handle_, kExtensionOffset, data_)));
    world_.Start(process_, second_.Sync(peer_handle_));
    ASSERT_TRUE(world_.RunUntil([&] { return *fault && descriptor.file->size > 0; }, 5s));
    EXPECT_THAT(**fault, Succeeds());
    descriptor.file->readahead_delay = 0s;
    StoreByte(descriptor, 0);
    world_.RunFor(1s);
    EXPECT_EQ(ReadText(second_, "file")[0], 's');
  }

  // Appends once a shrink has changed the attribute version from `version`, but not yet the size.
  void ExpectVisibleAppendDuringShrink(Descriptor writer, Descriptor reader, uint64_t version) {
    ASSERT_TRUE(world_.RunUntil([&] { return reader.file->attribute_version != version; }, 5s));
    ASSERT_EQ(reader.file->size, kInitialSize);
    const auto append =
        world_.Start(process_, kernel_->Write(writer, std::nullopt, data_, 1, [](uint64_t) {}));
    while (!*append) {
      ASSERT_OK(Run(kernel_->FaultPage(reader, 0)));
      world_.RunFor(5us);
    }
    ASSERT_OK(**append);
    ASSERT_EQ(Run(kernel_->FaultPage(reader, 0)).value()->bytes[kTruncatedSize], data_[0]);
  }

  // A page fault passes the kernel's size check before `truncation`, and locks the first page
  // between the kernel's change of the size and its zeroing of that page. The peer writes into the
  // zeroed range as early as it can.
  template <typename Value>
  void ExpectCoherentPageDuringShrink(Descriptor descriptor, Duration fault_delay,
                                      Duration zeroing_delay, Task<Result<Value>> truncation) {
    descriptor.file->readahead_delay = fault_delay;
    descriptor.file->page_truncation_delay = zeroing_delay;
    const auto fault = world_.Start(process_, kernel_->FaultPage(descriptor, 0));
    const auto truncated = world_.Start(process_, std::move(truncation));
    ASSERT_TRUE(world_.RunUntil([&] { return descriptor.file->size == kTruncatedSize; }, 5s));
    const auto write =
        world_.Start(process_, second_.Write(root_, peer_handle_, kExtensionOffset, data_));
    const auto is_page_stale = [&] {
      const SimulatedInode::PagePointer page = *fault ? (*fault)->value_or(nullptr) : nullptr;
      return *write && page && !page->is_removed && page->bytes[kExtensionOffset] != data_[0];
    };
    EXPECT_FALSE(world_.RunUntil(is_page_stale, zeroing_delay + 5s));
    ASSERT_TRUE(*fault && *truncated && *write);
    EXPECT_THAT(**fault, Succeeds());
    EXPECT_THAT(**truncated, Succeeds());
    EXPECT_THAT(**write, Succeeds());
    EXPECT_EQ(Run(kernel_->FaultPage(descriptor, 0)).value()->bytes[kExtensionOffset], data_[0]);
  }

  // Starts `query` 80 ms into a write of `part_count` parts at the end of the file. If the reply
  // changes the kernel's size, its thread zeroes the last page after an append and a store to it.
  // Returns the appended byte as a peer then reads it.
  template <typename Value>
  uint8_t AppendBesideQuery(Descriptor writer, size_t part_size, size_t part_count,
                            Task<Result<Value>> query) {
    writer.file->write_reply_delay = 150ms;
    writer.file->page_truncation_delay = 2s;
    const Bytes part(part_size, 'w');
    const auto write = world_.Start(
        process_, kernel_->Write(writer, kInitialSize, part, part_count, [](uint64_t) {}));
    world_.RunFor(80ms);
    const auto result = world_.Start(process_, std::move(query));
    EXPECT_TRUE(world_.RunUntil([&] { return write->has_value(); }, 5s));
    const uint64_t offset = AppendInKernel(writer);
    StoreByte(OpenInKernel(O_RDWR), kInitialSize);
    EXPECT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 5s));
    Bytes bytes(1);
    EXPECT_THAT(Run(second_.Read(OpenFile(second_, O_RDONLY), offset, bytes)), Succeeds());
    return bytes[0];
  }

  const Bytes data_ = {'x'};
  std::optional<SimulatedKernel> kernel_;
  std::optional<SimulatedKernel> peer_kernel_;
  FileHandle peer_handle_ = 0;
};

TEST_P(KernelShrinkTest, FirstPageReadSurvivesAPeersTruncationAndExtension) {
  ExpectCoherentPageDuringShrink(OpenInKernel(O_RDONLY), 300ms, 400ms,
                                 Truncate(second_, kTruncatedSize));
}

TEST_P(KernelShrinkTest, LaterPageReadBesideAnAppenderSurvivesAPeersTruncationAndExtension) {
  const Descriptor descriptor = OpenInKernel(O_RDONLY);
  OpenInKernel(O_WRONLY | O_APPEND);
  ASSERT_OK(Run(kernel_->FaultPage(descriptor, kSimulatedPageSize)));
  ExpectCoherentPageDuringShrink(descriptor, 300ms, 400ms, Truncate(second_, kTruncatedSize));
}

TEST_P(KernelShrinkTest, FirstPageReadSurvivesALocalTruncationAndAPeersExtension) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  ExpectCoherentPageDuringShrink(descriptor, 150ms, 180ms,
                                 kernel_->Truncate(descriptor, kTruncatedSize));
}

TEST_P(KernelShrinkTest, StoreAfterAPeersTruncationToZeroAndExtensionIsKept) {
  ExpectStoreAfterZeroShrink(0ms);
}

TEST_P(KernelShrinkTest, StoreAfterAPeersTruncationToZeroAndASlowReadIsKept) {
  ExpectStoreAfterZeroShrink(300ms);
}

TEST_P(KernelShrinkTest, PageShowsAnAppendThatAPeersTruncationHasMovedIntoIt) {
  const Descriptor appender = OpenInKernel(O_WRONLY | O_APPEND);
  appender.file->write_delay = 3s;
  const auto append =
      world_.Start(process_, kernel_->Write(appender, std::nullopt, data_, 1, [](uint64_t) {}));
  world_.RunFor(100ms);
  ASSERT_OK(Run(Truncate(second_, kTruncatedSize)));
  const Descriptor reader = OpenInKernel(O_RDONLY);
  ASSERT_OK(Run(kernel_->FaultPage(reader, 0)));
  ASSERT_TRUE(world_.RunUntil([&] { return append->has_value(); }, 5s));
  ASSERT_OK(**append);
  EXPECT_EQ(Run(kernel_->FaultPage(reader, 0)).value()->bytes[kTruncatedSize], data_[0]);
}

TEST_P(KernelShrinkTest, TruncationToZeroNeedsNoPin) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  ASSERT_OK(Run(Truncate(second_, 0)));
  EXPECT_EQ(descriptor.file->size, 0);
  EXPECT_FALSE(IsStoredByFirst(KeyKind::kPages));
}

TEST_P(KernelShrinkTest, StatBetweenThePartsOfAWriteZeroesNoData) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  const Bytes part(kSimulatedPageSize / 4, 'w');
  descriptor.file->write_delay = 50ms;
  descriptor.file->page_truncation_delay = 500ms;
  const auto write =
      world_.Start(process_, kernel_->Write(descriptor, kInitialSize, part, 2, [](uint64_t) {}));
  world_.RunFor(80ms);
  const auto query = world_.Start(process_, kernel_->QuerySize(descriptor, /*is_seek=*/false));
  ASSERT_TRUE(world_.RunUntil([&] { return write->has_value(); }, 5s));
  StoreByte(descriptor, kInitialSize);
  ASSERT_TRUE(world_.RunUntil([&] { return query->has_value(); }, 5s));
  EXPECT_EQ(Run(kernel_->FaultPage(descriptor, kInitialSize)).value()->bytes[part.size()], 'w');
}

TEST_P(KernelShrinkTest, LookupBetweenThePartsOfAWriteZeroesNoData) {
  EXPECT_EQ(AppendBesideQuery(OpenInKernel(O_RDWR), 1000, 2, kernel_->Open(O_WRONLY)), data_[0]);
}

TEST_P(KernelShrinkTest, LookupBeforeTheWriterRaisesTheSizeZeroesNoData) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  ASSERT_OK(Run(kernel_->FaultPage(descriptor, 0)));
  EXPECT_EQ(AppendBesideQuery(descriptor, 10, 1, kernel_->Open(O_WRONLY)), data_[0]);
}

TEST_P(KernelShrinkTest, StatBeforeTheWriterRaisesTheSizeZeroesNoData) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  ASSERT_OK(Run(kernel_->FaultPage(descriptor, 0)));
  EXPECT_EQ(AppendBesideQuery(descriptor, 10, 1, kernel_->QuerySize(descriptor, false)), data_[0]);
}

TEST_P(KernelShrinkTest, StatBeforeTheFirstPageReadZeroesNoData) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  EXPECT_EQ(AppendBesideQuery(descriptor, 10, 1, kernel_->QuerySize(descriptor, false)), data_[0]);
}

TEST_P(KernelShrinkTest, LookupBeforeTheFirstReadableOpenZeroesNoData) {
  EXPECT_EQ(AppendBesideQuery(OpenInKernel(O_WRONLY), 1000, 2, kernel_->Open(O_WRONLY)), data_[0]);
}

// Bug 2551.
TEST_P(KernelShrinkTest, LookupOfAClosedFileSetsItsSizeAndZeroesNoLaterData) {
  const Descriptor closed = OpenInKernel(O_RDONLY);
  ASSERT_OK(Run(kernel_->Close(closed)));
  ASSERT_OK(Run(Truncate(second_, kTruncatedSize)));
  closed.file->page_truncation_delay = 2s;
  const auto lookup = world_.Start(process_, kernel_->LookUpSize());
  ASSERT_TRUE(world_.RunUntil([&] { return closed.file->size == kTruncatedSize; }, 1s));
  const Descriptor writer = OpenInKernel(O_RDWR);
  AppendInKernel(writer);
  StoreByte(writer, 0);
  ASSERT_TRUE(world_.RunUntil([&] { return lookup->has_value(); }, 5s));
  EXPECT_EQ(ReadText(second_, "file").at(kTruncatedSize), data_[0]);
}

TEST_P(KernelShrinkTest, AppendBesideAMappingFollowsAPeersTruncation) {
  const Descriptor appender = OpenInKernel(O_WRONLY | O_APPEND);
  ASSERT_OK(Run(kernel_->FaultPage(OpenInKernel(O_RDONLY), 0)));
  ASSERT_OK(Run(Truncate(second_, kTruncatedSize)));
  EXPECT_EQ(AppendInKernel(appender), kTruncatedSize);
}

// The kernel misses the push, as after a crash of the peer. As with RWF_APPEND, the writable
// descriptors lack O_APPEND, so only the page read starts the shrink.
TEST_P(KernelShrinkTest, AppendDuringAShrinkInvalidatesTheLastPage) {
  const Descriptor mapper = OpenInKernel(O_RDONLY);
  for (int round = 0; round < 20; ++round) {
    ASSERT_OK(Run(Truncate(second_, kInitialSize)));
    ASSERT_OK(Run(kernel_->FaultPage(mapper, 0)));
    first_.SetCacheHooks(nullptr);
    ASSERT_OK(Run(Truncate(second_, kTruncatedSize)));
    // A watch of the size misses it too.
    world_.RunFor(kHeartbeatInterval / 2);
    first_.SetCacheHooks(&kernel_->GetCache());
    const Descriptor writer = OpenInKernel(O_WRONLY);
    const Descriptor reader = OpenInKernel(O_RDWR);
    const uint64_t version = reader.file->attribute_version;
    world_.Start(process_, kernel_->FaultPage(reader, 0));
    ASSERT_NO_FATAL_FAILURE(ExpectVisibleAppendDuringShrink(writer, reader, version));
    ASSERT_OK(Run(kernel_->Close(writer)));
    ASSERT_OK(Run(kernel_->Close(reader)));
    world_.RunFor(1s);
  }
}

// With writable descriptors, the peer's truncation starts the shrink itself.
TEST_P(KernelShrinkTest, AppendDuringAPushedShrinkInvalidatesTheLastPage) {
  const Descriptor writer = OpenInKernel(O_WRONLY);
  const Descriptor reader = OpenInKernel(O_RDWR);
  for (int round = 0; round < 20; ++round) {
    ASSERT_OK(Run(Truncate(second_, kInitialSize)));
    ASSERT_OK(Run(kernel_->FaultPage(reader, 0)));
    const auto truncation = world_.Start(process_, Truncate(second_, kTruncatedSize));
    const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
    ASSERT_TRUE(world_.RunUntil(
        [&] { return view.ReadRecord<Inode>(file_.GetAddress()).value().size == kTruncatedSize; },
        5s));
    const uint64_t version = reader.file->attribute_version;
    ASSERT_NO_FATAL_FAILURE(ExpectVisibleAppendDuringShrink(writer, reader, version));
    world_.RunFor(1s);
    ASSERT_OK(truncation->value());
  }
}

// The peer cannot release its write lock before its truncation has returned.
TEST_P(KernelShrinkTest, AppendFollowsTheTruncationOfAPeerWithDirtyPages) {
  const Descriptor appender = OpenInKernel(O_WRONLY | O_APPEND);
  const Descriptor reader = OpenInKernel(O_RDONLY);
  peer_kernel_.emplace(process_, second_, MakeName("file"), 20us);
  const Descriptor peer_descriptor = Run(peer_kernel_->Open(O_RDWR)).value();
  Run(peer_kernel_->FaultPage(peer_descriptor, 0)).value()->is_dirty = true;
  const auto fault = world_.Start(process_, kernel_->FaultPage(reader, 0));
  ASSERT_OK(Run(peer_kernel_->Truncate(peer_descriptor, kTruncatedSize)));
  EXPECT_EQ(AppendInKernel(appender), kTruncatedSize);
  ASSERT_TRUE(world_.RunUntil([&] { return fault->has_value(); }, 5s));
  EXPECT_THAT(**fault, Succeeds());
}

TEST_P(KernelShrinkTest, AppenderThatWasOpenedWhileAPeerQueuedForTheLockFollowsATruncation) {
  // The release of the lock waits for this drop, so that `first_` adds a claim.
  second_hooks_.drop_delay = 3s;
  MapFile(second_, O_RDWR);
  SimulatedDevice device(lun_, process_, "third");
  Filesystem third(process_, device, process_, "third", std::nullopt);
  CHECK(Run(third.Mount()));
  SimulatedKernel kernel(process_, third, MakeName("file"), 20us);
  const auto queued = world_.Start(process_, Truncate(first_, kInitialSize));
  world_.RunFor(2s);
  // A transaction makes `third` read the claims.
  WriteDurably(third, "other", "text");
  const Descriptor appender = Run(kernel.Open(O_WRONLY | O_APPEND)).value();
  second_hooks_.drop_delay = 0s;
  EXPECT_TRUE(world_.RunUntil([&] { return queued->has_value(); }, kLeasePeriod));
  EXPECT_THAT(Run(Truncate(second_, kTruncatedSize)), Succeeds());
  EXPECT_EQ(appender.file->size, kTruncatedSize);
  process_.Crash();
}

TEST_P(KernelShrinkTest, RetiredInodeFollowsLocalChangesOfTheSize) {
  const Descriptor retired = OpenInKernel(O_RDWR);
  ASSERT_OK(Run(kernel_->FaultPage(retired, 0)));
  StallFirst();
  world_.RunFor(kLeasePeriod);
  Heal();
  const Descriptor current = OpenInKernel(O_WRONLY | O_APPEND);
  ASSERT_NE(current.file, retired.file);
  AppendInKernel(current);
  EXPECT_EQ(retired.file->size, kInitialSize + data_.size());
  ASSERT_OK(Run(kernel_->Truncate(current, 2 * kInitialSize)));
  EXPECT_EQ(retired.file->size, 2 * kInitialSize);
}

TEST_P(KernelShrinkTest, OpenAfterATakeoverSharesNoKernelInodeWithAFailedUnmappedDescriptor) {
  const Descriptor failed = OpenInKernel(O_RDWR);
  AppendInKernel(failed);
  StallFirst();
  world_.RunFor(kLeasePeriod);
  Heal();
  EXPECT_EQ(RunForErrno(kernel_->Sync(failed)), EIO);
  EXPECT_NE(OpenInKernel(O_RDONLY).file, failed.file);
}

TEST_P(KernelShrinkTest, SyncPushesASizeToWhichAPeerHasReturnedAfterATruncation) {
  const Descriptor descriptor = OpenInKernel(O_RDONLY);
  const FileHandle writer = OpenFile(first_, O_WRONLY);
  for (const auto& [flags, truncating_node] :
       {std::pair(O_WRONLY, &first_), std::pair(O_RDWR, &first_), std::pair(O_RDWR, &second_)}) {
    const FileHandle handle = OpenFile(second_, flags);
    ASSERT_OK(Run(second_.Sync(handle)));
    if (truncating_node == &first_) {
      ASSERT_OK(Run(kernel_->Truncate(descriptor, 0)));
    } else {
      ASSERT_OK(Run(Truncate(second_, 0)));
    }
    ASSERT_EQ(descriptor.file->size, 0);
    // Bypasses `kernel_`, as the write of a third node would.
    ASSERT_OK(Run(first_.Write(root_, writer, kInitialSize - data_.size(), data_)));
    ASSERT_OK(Run(second_.Sync(handle)));
    EXPECT_EQ(descriptor.file->size, kInitialSize) << flags;
  }
}

TEST_P(KernelShrinkTest, PageReadOutlastsTheTimeoutOfACall) {
  const Descriptor descriptor = OpenInKernel(O_RDONLY);
  MapFile(second_, O_RDWR);
  second_hooks_.drop_delay = 5 * kLeasePeriod;
  EXPECT_GE(MeasureDuration(kernel_->FaultPage(descriptor, 0)), 4 * kLeasePeriod);
}

TEST_P(KernelShrinkTest, PinOfATruncationWithoutPagesLeavesNoLockAfterSyncAndNoPageKey) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  ASSERT_OK(Run(kernel_->Truncate(descriptor, kTruncatedSize)));
  ASSERT_OK(Run(kernel_->Sync(descriptor)));
  EXPECT_EQ(ReadStoredInode().writer, kNoIncarnation);
  world_.RunFor(3 * kHeartbeatInterval);
  EXPECT_FALSE(IsStoredByFirst(KeyKind::kPages));
}

TEST_P(KernelShrinkTest, PinOfAPushWithoutPagesReleasesTheWriteLock) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  ASSERT_OK(Run(Truncate(second_, kTruncatedSize)));
  EXPECT_EQ(descriptor.file->size, kTruncatedSize);
  world_.RunFor(50ms);
  EXPECT_EQ(ReadStoredInode().writer, kNoIncarnation);
}

TEST_P(KernelShrinkTest, FirstPageReadSurvivesATruncationByAThreadWithoutCpuTime) {
  const Descriptor descriptor = OpenInKernel(O_RDONLY);
  ExpectCoherentPageDuringShrink(descriptor, 11s, 12s,
                                 kernel_->Truncate(OpenInKernel(O_WRONLY), kTruncatedSize));
}

TEST_P(KernelShrinkTest, FirstPageReadSurvivesATruncationByAThreadThatCanMapForWriting) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  ExpectCoherentPageDuringShrink(descriptor, 11s, 12s,
                                 kernel_->Truncate(descriptor, kTruncatedSize));
}

TEST_P(KernelShrinkTest, ModeChangeByAThreadWithoutCpuTimeKeepsAStoreToAPeersExtension) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  descriptor.file->reply_delay = 3s;
  const auto change = world_.Start(process_, kernel_->ChangeMode(descriptor, 0600));
  world_.RunFor(100ms);
  ASSERT_OK(Run(second_.Write(root_, peer_handle_, kInitialSize, data_)));
  ASSERT_OK(Run(second_.Sync(peer_handle_)));
  StoreByte(descriptor, kInitialSize);
  ASSERT_TRUE(world_.RunUntil([&] { return change->has_value(); }, 5s));
  ASSERT_OK(Run(kernel_->Sync(descriptor)));
  Bytes stored(1);
  ASSERT_OK(Run(second_.Read(OpenFile(second_, O_RDONLY), kInitialSize, stored)));
  EXPECT_EQ(stored[0], 's');
}

TEST_P(KernelShrinkTest, HolePunchByAThreadWithoutCpuTimeKeepsAPeersLaterWrite) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  descriptor.file->reply_delay = 3s;
  const auto punch = world_.Start(process_, kernel_->PunchHole(descriptor, {0, 64}));
  world_.RunFor(100ms);
  ASSERT_OK(Run(second_.Write(root_, peer_handle_, 0, data_)));
  ASSERT_OK(Run(second_.Sync(peer_handle_)));
  StoreByte(descriptor, kExtensionOffset);
  ASSERT_TRUE(world_.RunUntil([&] { return punch->has_value(); }, 5s));
  ASSERT_OK(**punch);
  const std::string text = ReadText(second_, "file");
  EXPECT_EQ(text[0], data_[0]);
  EXPECT_EQ(text[kExtensionOffset], 's');
}

// Bug 106: the kernel zeroes the cached range only when the caller runs again.
TEST_P(KernelShrinkTest, OpenBugHolePunchZeroesALaterStore) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  StoreByte(descriptor, kExtensionOffset);
  descriptor.file->reply_delay = 3s;
  const auto punch = world_.Start(process_, kernel_->PunchHole(descriptor, {0, 64}));
  world_.RunFor(100ms);
  ASSERT_EQ(ReadText(first_, "file")[0], '\0');
  StoreByte(descriptor, 0);
  ASSERT_TRUE(world_.RunUntil([&] { return punch->has_value(); }, 5s));
  ASSERT_OK(**punch);
  const char stored_byte = ReadText(second_, "file")[0];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stored_byte, 's'), "'\\0'");
}

TEST_P(KernelShrinkTest, WritebackThatATruncationSuspendsPrecedesAPeersWrite) {
  const Descriptor descriptor = OpenInKernel(O_RDWR);
  for (const Duration delay : {0ms, 3ms, 10ms, 20ms, 70ms, 100ms, 200ms, 500ms, 1000ms, 2500ms}) {
    descriptor.file->reply_delay = {};
    const Bytes data = {static_cast<uint8_t>('a' + delay / 1ms % 23)};
    StoreByte(descriptor, 0);
    descriptor.file->reply_delay = 3s;
    world_.Start(process_, kernel_->Truncate(descriptor, kInitialSize));
    world_.RunFor(100ms);
    const auto writeback = world_.Start(process_, kernel_->WriteBackPageCopy(descriptor, 0));
    world_.RunFor(delay);
    ASSERT_OK(Run(second_.Write(root_, peer_handle_, 1, data)));
    ASSERT_OK(Run(second_.Sync(peer_handle_)));
    ASSERT_TRUE(world_.RunUntil([&] { return writeback->has_value(); }, 5s));
    EXPECT_EQ(ReadText(second_, "file").substr(0, 2),
              std::string({'s', static_cast<char>(data[0])}));
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, KernelShrinkTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound

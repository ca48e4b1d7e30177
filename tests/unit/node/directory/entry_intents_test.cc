// The removal of a cancelled entry intent, on one leaf in memory.
#include "node/directory/entry_intents.h"

#include <gtest/gtest.h>

#include "support/memory_device.h"
#include "support/virtual_runtime.h"

namespace diskbound {
namespace {

// A listing of a large directory evicts the outcome from the reader's cache. If the intent stayed
// in the leaf, its pruning would make it appear as committed, and remove the entry.
TEST(EntryIntentsTest, CancelledIntentIsRemovedWithoutACachedOutcome) {
  VirtualRuntime runtime;
  MemoryDevice device(1 << 30);
  const Superblock superblock{.journal_capacity = 64};
  Volume volume(runtime, device, superblock);
  const auto store = [&](RecordAddress address, const auto& value) {
    return device.sectors[address.sector] = volume.MakePlainImage(address, EncodeBody(value));
  };
  const Stamp stamp = {Incarnation(1), 1};
  const Journal journal = {.last_sequence = 2, .uncommitted_offsets = {1}};
  const Sector journal_image = store(superblock.GetJournalAddress(stamp.incarnation), journal);
  const InodeId directory = {BlockNumber(100'000), 1};
  const RecordAddress root = directory.GetAddress(kRootBucketIndex);
  DirectoryEntry entry = {
      .name = "name", .inode = {BlockNumber(100'001), 1}, .intent = {EntryEffect::kRemove, stamp}};
  store(root, LeafBucket{{entry}});
  WriteChannel channel(volume);
  RecordReader reader(volume);
  JournalWriter writer(channel, reader, stamp.incarnation, {journal_image, journal});
  TransactionRunner runner(channel, reader, writer);
  HashTrie trie(volume, reader);

  ASSERT_TRUE(runtime.Run(RemoveEntryIntent(runner, trie, directory, entry.name, stamp)));

  entry.intent = {};
  EXPECT_EQ(runtime.Run(volume.ReadPlainRecord<LeafBucket>(root)).value().value.entries,
            std::vector{entry});
}

}  // namespace
}  // namespace diskbound

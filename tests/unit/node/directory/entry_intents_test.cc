// Rules of an entry's deferred intent, on records in memory.
#include "node/directory/entry_intents.h"

#include <gtest/gtest.h>

#include "support/memory_device.h"
#include "support/virtual_runtime.h"

namespace diskbound {
namespace {

class EntryIntentsTest : public testing::Test {
 protected:
  Sector StoreRecord(RecordAddress address, const auto& value) {
    return device.sectors[address.sector] = volume.MakePlainImage(address, EncodeBody(value));
  }
  // Stores a journal in which sequence number 1 is pending.
  StoredRecord<Journal> StoreJournal(Incarnation incarnation) {
    const Journal journal = {.last_sequence = 2, .uncommitted_offsets = {1}};
    return {StoreRecord(superblock.GetJournalAddress(incarnation), journal), journal};
  }

  const Stamp own_intent = {Incarnation(1), 1};
  const InodeId file = {BlockNumber(100'001), 1};
  VirtualRuntime runtime;
  MemoryDevice device{1 << 30};
  const Superblock superblock{.journal_capacity = 64};
  Volume volume{runtime, device, superblock};
  WriteChannel channel{volume};
  RecordReader reader{volume};
  JournalWriter writer{channel, reader, own_intent.incarnation,
                       StoreJournal(own_intent.incarnation)};
  TransactionRunner runner{channel, reader, writer};
};

// A listing of a large directory evicts the outcome from the reader's cache. If the intent stayed
// in the leaf, its pruning would make it appear as committed, and remove the entry.
TEST_F(EntryIntentsTest, CancelledIntentIsRemovedWithoutACachedOutcome) {
  const InodeId directory = {BlockNumber(100'000), 1};
  const RecordAddress root = directory.GetAddress(kRootBucketIndex);
  DirectoryEntry entry = {
      .name = "name", .inode = file, .intent = {EntryEffect::kRemove, own_intent}};
  StoreRecord(root, LeafBucket{{entry}});
  HashTrie trie(volume, reader);

  ASSERT_TRUE(runtime.Run(RemoveEntryIntent(runner, trie, directory, entry.name, own_intent)));

  entry.intent = {};
  EXPECT_EQ(runtime.Run(volume.ReadPlainRecord<LeafBucket>(root)).value().value.entries,
            std::vector{entry});
}

}  // namespace
}  // namespace diskbound

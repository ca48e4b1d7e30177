#include <gtest/gtest.h>

#include "base/event_loop.h"
#include "node/transaction/journal_writer.h"
#include "support/memory_device.h"

namespace diskbound {
namespace {

TEST(AllocationLogTest, CheckpointsAdjacentRuns) {
  EventLoop loop;
  MemoryDevice device(1 << 30);
  const Superblock superblock{.journal_capacity = 8};
  Volume volume(loop, device, superblock);
  WriteChannel channel(volume);
  RecordReader reader(volume);
  JournalWriter writer(channel, reader, Incarnation(1), {});
  const auto commit = [&](const AllocationLogChange& change) {
    const JournalWriter::Ticket ticket = loop.Run(writer.Begin(/*is_urgent=*/false)).value();
    EXPECT_TRUE(loop.Run(writer.Commit(ticket, change, /*is_visible=*/false)).value_or(false));
  };

  const BlockNumber block = superblock.GetFirstBlock(1);
  commit({.consumed_runs = {{block, 1}, {block + 2, 3}, {block + 1, 1}}});
  EXPECT_EQ(writer.GetJournal().consumed_runs, (std::vector<BlockRun>{{block, 2}, {block + 2, 3}}));
  commit({.checkpointed_runs = writer.GetJournal().consumed_runs});
  EXPECT_TRUE(writer.GetJournal().consumed_runs.empty());
}

}  // namespace
}  // namespace diskbound

// What a CommitHook sees, and what it can do.
#include "node/directory/entry_editor.h"
#include "node/session/garbage_inode.h"
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Pair;

class CommitHookTest : public SimulatedVolumeTest {
 protected:
  // The old and the new value of a record.
  using BodyPair = std::pair<Bytes, Bytes>;

  Session& FormatAndStartSession() {
    Format({});
    return StartSession();
  }
  // From now on, `changes` gets every committed change that a hook sees.
  void RecordChanges() {
    session.GetRunner().SetCommitHooks({std::bind_front(&CommitHookTest::RecordAttempt, this)});
  }
  Task<Status> RecordAttempt(Transaction& transaction) {
    transaction.VisitRecords([&](const RecordChange& record) {
      transaction.OnEnd([this, record](Transaction::AttemptResult result) {
        if (result == Transaction::AttemptResult::kCommitted) {
          changes[record.original->address].emplace_back(record.GetOldBody(), record.GetNewBody());
        }
      });
    });
    co_return Status();
  }
  Status SetRootOwner(uint32_t uid) {
    return Run(session.Run([&](Transaction& transaction) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(Inode inode, co_await transaction.Read<Inode>(root.GetAddress()));
      inode.uid = uid;
      transaction.Write(root.GetAddress(), inode);
      co_return Status();
    }));
  }
  Task<Status> AddOrphan(Transaction& transaction) {
    CO_RETURN_IF_ERROR(co_await AddGarbageInode(session, transaction, {}, ReserveAccess::kNone));
    co_return Status();
  }

  Session& session = FormatAndStartSession();
  const InodeId root = superblock.GetRootInode();
  std::map<RecordAddress, std::vector<BodyPair>> changes;
};

TEST_F(CommitHookTest, SeesANewInodeAndItsReclamation) {
  RecordChanges();
  const auto add_orphan = [&](Transaction& transaction) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await transaction.Read<Inode>(root.GetAddress()));
    transaction.Lock(root.GetAddress());
    co_return co_await AddOrphan(transaction);
  };
  ASSERT_OK(Run(session.Run(add_orphan)));
  world.RunFor(superblock.lease_period);
  const Bytes orphan = EncodeBody(Inode());
  EXPECT_THAT(changes,
              Contains(Pair(testing::_, ElementsAre(BodyPair({}, orphan),
                                                    BodyPair(orphan, EncodeBody(Tombstone()))))));
}

TEST_F(CommitHookTest, SeesALeafThatOnlyADeferredIntentChanges) {
  RecordChanges();
  const auto toggle_entry = [&](Transaction& transaction) -> Task<Status> {
    EntryEditor editor(session, node->trie, transaction);
    CO_ASSIGN_OR_RETURN(const EntryEditor::Position position, co_await editor.Find(root, "name"));
    CO_RETURN_IF_ERROR(co_await transaction.Read<Inode>(root.GetAddress()));
    transaction.Lock(root.GetAddress());
    if (position.entry) {
      editor.Remove(position);
    } else {
      editor.Put(position, root, /*type=*/0);
      editor.AddDeferredIntent(position, EntryEffect::kRemove);
    }
    co_return co_await editor.Finish();
  };
  const RecordAddress leaf = root.GetAddress(kRootBucketIndex);
  ASSERT_OK(Run(session.Run(toggle_entry)));
  const Sector image = lun.GetStore().ReadSector(leaf.sector);
  const auto [without_entry, with_entry] = changes.at(leaf).back();

  ASSERT_OK(Run(session.Run(toggle_entry)));

  EXPECT_EQ(lun.GetStore().ReadSector(leaf.sector), image);
  EXPECT_EQ(changes.at(leaf).back(), BodyPair(with_entry, without_entry));
}

TEST_F(CommitHookTest, ErrorPreventsTheCommit) {
  const auto refuse = [](Transaction& /*transaction*/) -> Task<Status> {
    co_return MakeError(EDQUOT);
  };
  session.GetRunner().SetCommitHooks({refuse});
  EXPECT_TRUE(HasErrorCode(SetRootOwner(1), EDQUOT));
  EXPECT_EQ(ReadRecord<Inode>(root.GetAddress()).uid, 0);
}

TEST_F(CommitHookTest, AddedOrphansMayExceedTheAllocationLog) {
  session.GetRunner().SetCommitHooks({[this](Transaction& transaction) -> Task<Status> {
    bool has_root = false;
    transaction.VisitRecords([&](const RecordChange& record) {
      has_root |= record.original->address == root.GetAddress();
    });
    co_return has_root ? co_await AddOrphan(transaction) : Status();
  }});
  for (uint32_t uid = 1; uid <= 2 * Journal::kMaxOrphanCount; ++uid) {
    ASSERT_OK(SetRootOwner(uid));
  }
  EXPECT_EQ(session.GetRunner().GetJournal().GetJournal().usage.inode_count,
            2 * Journal::kMaxOrphanCount);
  ExpectCleanVolume();
}

}  // namespace
}  // namespace diskbound

#include "testing/simulator/history_checker.h"

#include <dirent.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "format/key_records.h"
#include "format/node_records.h"

namespace diskbound {
namespace {

using enum OperationType;
using namespace std::chrono_literals;

constexpr InodeId kRoot = {BlockNumber(2), 1};
constexpr InodeId kFile = {BlockNumber(10), 1};
constexpr InodeId kDirectory = {BlockNumber(11), 1};
constexpr InodeId kOtherDirectory = {BlockNumber(12), 1};
constexpr uint32_t kUser = 1000;

// Each test builds a correct history, and a similar one with one violation.
class HistoryCheckerTest : public testing::Test {
 protected:
  HistoryCheckerTest() {
    opener = &Commit({.type = kCreate,
                      .entry = {kRoot, "a"},
                      .inode = kFile,
                      .flags = O_RDWR | O_EXCL,
                      .attributes = {.id = kFile, .mode = S_IFREG}},
                     {.entry = kFile});
    peer_opener = &Complete({.type = kOpen, .inode = kFile, .flags = O_RDWR}, Incarnation(2));
  }

  Operation& Invoke(Operation request, Incarnation incarnation = Incarnation(1)) {
    Operation& operation = history.operations.emplace_back(std::move(request));
    operation.id = history.operations.size();
    operation.first_incarnation = operation.incarnation = incarnation;
    operation.invocation_tick = ++tick;
    return operation;
  }
  Operation& Complete(Operation request, Incarnation incarnation = Incarnation(1)) {
    Operation& operation = Invoke(std::move(request), incarnation);
    operation.return_tick = ++tick;
    return operation;
  }
  Operation& Commit(Operation request, const CommittedValues& values) {
    Operation& operation = Invoke(std::move(request));
    operation.commit_tick = ++tick;
    operation.committed_values = values;
    operation.return_tick = ++tick;
    return operation;
  }
  void MakeDirectory(const std::string& name, InodeId id) {
    Commit({.type = kMakeDirectory, .entry = {kRoot, name}, .attributes = {.id = id}},
           {.entry = id});
  }
  Operation& Append(Incarnation incarnation = Incarnation(1)) {
    return Complete({.type = kWrite,
                     .inode = kFile,
                     .opener = incarnation == Incarnation(2) ? peer_opener : opener,
                     .size = 100},
                    incarnation);
  }
  static void SetReadResult(Operation& read, const std::vector<const Operation*>& writes) {
    read.data.clear();
    for (const Operation* write : writes) {
      read.data.insert(read.data.end(), write->GetPayload().begin(), write->GetPayload().end());
    }
  }
  Operation& ReadOnPeer(const std::vector<const Operation*>& writes) {
    Operation& read =
        Complete({.type = kRead, .inode = kFile, .opener = peer_opener, .offset = 0, .size = 1000},
                 Incarnation(2));
    SetReadResult(read, writes);
    return read;
  }
  void FailFirstIncarnation() {
    history.failure_ticks[Incarnation(1)] = ++tick;
    history.faults.push_back({});
  }
  void FailLockHolder() {
    FailFirstIncarnation();
    history.journal_close_ticks[Incarnation(1)] = ++tick;
    history.void_locks.push_back({.inode = kFile, .close_tick = tick});
  }
  Operation& SyncOnPeer() {
    return Complete({.type = kSync, .inode = kFile, .opener = peer_opener, .process_id = 2},
                    Incarnation(2));
  }
  void TimeOut(Operation& operation, int error) {
    operation.error = error;
    operation.return_time = history.io_timeout;
    history.faults.push_back({{}, history.io_timeout});
  }
  void ChangeMode(InodeId inode, uint32_t mode) {
    Commit({.type = kChangeMode, .inode = inode, .mode = mode}, {.mode = mode});
  }
  Operation& Lock(Incarnation incarnation, LockMode mode, uint64_t offset = 0) {
    return Complete({.type = kSetLock,
                     .inode = kFile,
                     .opener = incarnation == Incarnation(2) ? peer_opener : opener,
                     .lock = {LockKind::kFcntl, mode, offset, offset}},
                    incarnation);
  }
  Operation& FailRename(const std::string& name) {
    return Complete({.type = kRename, .entry = {kRoot, name}, .target = {kRoot, "z"}, .error = EIO},
                    Incarnation(3));
  }
  std::string GetCheckResult() {
    const Status status = CheckHistory(history);
    return status ? "valid" : status.error().ToString();
  }
  void ExpectCheckResult(const std::string& text) {
    EXPECT_THAT(GetCheckResult(), testing::HasSubstr(text));
  }

  History history{.root = kRoot, .lease_period = 20s};
  Tick tick = 0;
  const Operation* opener = nullptr;
  const Operation* peer_opener = nullptr;
};

TEST_F(HistoryCheckerTest, RejectsStaleLookup) {
  Operation& lookup = Invoke(
      {.type = kLookup, .entry = {kRoot, "a"}, .attributes = opener->attributes}, Incarnation(2));
  Commit({.type = kUnlink, .entry = {kRoot, "a"}}, {});
  const Tick after_unlink = ++tick;
  lookup.return_tick = ++tick;
  ExpectCheckResult("valid");
  lookup.invocation_tick = after_unlink;
  ExpectCheckResult("no state");
}

TEST_F(HistoryCheckerTest, RejectsListingWithBothOrNeitherNameOfARename) {
  Operation& list = Invoke({.type = kList, .inode = kRoot}, Incarnation(2));
  Commit({.type = kRename, .entry = {kRoot, "a"}, .target = {kRoot, "b"}}, {.target = kFile});
  list.return_tick = ++tick;
  ExpectCheckResult("no state");
  list.listing.entries.push_back({"a", kFile, DT_REG});
  ExpectCheckResult("valid");
  list.listing.entries.push_back({"b", kFile, DT_REG});
  ExpectCheckResult("no state");
}

TEST_F(HistoryCheckerTest, RejectsHalfOfARename) {
  Commit({.type = kRename, .entry = {kRoot, "a"}, .target = {kRoot, "b"}}, {kFile, kFile});
  ExpectCheckResult("model rejects");
}

TEST_F(HistoryCheckerTest, RejectsTwoExclusiveCreatesOfOneName) {
  Commit(
      {.type = kCreate, .entry = {kRoot, "a"}, .flags = O_EXCL, .attributes = {.id = kDirectory}},
      {.entry = kDirectory});
  ExpectCheckResult("model rejects");
}

TEST_F(HistoryCheckerTest, RejectsDirectoryCycle) {
  MakeDirectory("x", kDirectory);
  MakeDirectory("y", kOtherDirectory);
  Commit({.type = kRename, .entry = {kRoot, "x"}, .target = {kOtherDirectory, "x"}},
         {.target = kDirectory});
  ExpectCheckResult("valid");
  Commit({.type = kRename, .entry = {kRoot, "y"}, .target = {kDirectory, "y"}},
         {.target = kOtherDirectory});
  ExpectCheckResult("model rejects");
}

TEST_F(HistoryCheckerTest, RejectsRemovalOfADirectoryWithEntries) {
  MakeDirectory("x", kDirectory);
  Commit({.type = kRename, .entry = {kRoot, "a"}, .target = {kDirectory, "a"}}, {.target = kFile});
  Commit({.type = kRemoveDirectory, .entry = {kRoot, "x"}}, {});
  ExpectCheckResult("model rejects");
}

TEST_F(HistoryCheckerTest, RejectsSuccessThatWasNotCommitted) {
  Complete({.type = kUnlink, .entry = {kRoot, "a"}});
  ExpectCheckResult("no state");
}

TEST_F(HistoryCheckerTest, RejectsEffectOfARetryableError) {
  Operation& unlink = Commit({.type = kUnlink, .entry = {kRoot, "a"}}, {});
  FailFirstIncarnation();
  unlink.error = ETIMEDOUT;
  ExpectCheckResult("took effect");
  unlink.return_tick = kNever;
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, RejectsErrorsWithoutAFault) {
  Commit({.type = kUnlink, .entry = {kRoot, "a"}}, {});
  Operation& read = ReadOnPeer({});
  for (const int error : {EAGAIN, ETIMEDOUT, EIO, ENOSPC, ESTALE}) {
    read.error = error;
    ExpectCheckResult("no fault explains");
  }
  FailFirstIncarnation();
  ExpectCheckResult("no fault explains");
  history.failure_ticks[Incarnation(2)] = read.invocation_tick;
  ExpectCheckResult("valid");
  Complete({.type = kLookup, .entry = {kRoot, "a"}, .error = EIO}, Incarnation(3));
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, RejectsFailedHandleOfALinkedFileOnAHealthyNode) {
  FailFirstIncarnation();
  Operation& read = ReadOnPeer({});
  for (const int error : {ESTALE, EIO}) {
    read.error = error;
    ExpectCheckResult("no fault explains");
  }
  // Not even the reader's own takeover lets a file with a link be reclaimed.
  history.failure_ticks[Incarnation(2)] = read.invocation_tick;
  read.error = ESTALE;
  ExpectCheckResult("no state");
}

TEST_F(HistoryCheckerTest, RejectsWrongData) {
  Operation& read = ReadOnPeer({&Append()});
  ExpectCheckResult("valid");
  read.data[99] = 0;
  ExpectCheckResult("no order");
  read.data.clear();
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, OrdersOnlyConcurrentAppendsFreely) {
  Operation& first = Append();
  const Operation& second = Append(Incarnation(2));
  const Tick after_second = ++tick;
  ReadOnPeer({&second, &first});
  ExpectCheckResult("no order");
  first.return_tick = after_second;
  ExpectCheckResult("valid");
  ReadOnPeer({&first, &second});
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, CrashLosesOnlyASuffixOfUnsyncedWrites) {
  const Operation& synced = Append();
  Complete({.type = kSync, .inode = kFile, .opener = opener});
  const Operation& second = Append();
  const Operation& third = Append();
  FailFirstIncarnation();
  Operation& read = ReadOnPeer({&synced, &second});
  ExpectCheckResult("valid");
  SetReadResult(read, {&synced});
  ExpectCheckResult("valid");
  SetReadResult(read, {&synced, &third});
  ExpectCheckResult("no order");
  SetReadResult(read, {});
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, RejectsLossOfAWriteThatAPeerRead) {
  ReadOnPeer({&Append()});
  FailFirstIncarnation();
  ReadOnPeer({});
  ExpectCheckResult("no order");
}

// Bug 2231.
TEST_F(HistoryCheckerTest, PeerReadCommitsOnlyTheAppendsThatItReaches) {
  const Operation& first = Append();
  const Operation& second = Append();
  Operation& early_read = ReadOnPeer({&first});
  early_read.size = first.size;
  FailFirstIncarnation();
  Operation& late_read = ReadOnPeer({&first});
  ExpectCheckResult("valid");
  SetReadResult(late_read, {});
  ExpectCheckResult("no order");
  SetReadResult(late_read, {&first});
  ++early_read.size;
  early_read.data.push_back(second.GetPayload().front());
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, RejectsLossOfARenamedFile) {
  Append();
  Commit({.type = kRename, .entry = {kRoot, "a"}, .target = {kRoot, "b"}}, {.target = kFile});
  FailFirstIncarnation();
  ReadOnPeer({});
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, RejectsSyncThatHidesALoss) {
  Append();
  FailFirstIncarnation();
  ReadOnPeer({});
  Operation& sync = Complete({.type = kSync, .inode = kFile, .opener = opener}, Incarnation(3));
  ExpectCheckResult("no order");
  sync.error = EIO;
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, RejectsReturnOfALostWrite) {
  const Operation& write = Append();
  FailFirstIncarnation();
  ReadOnPeer({});
  ReadOnPeer({&write});
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, InterruptedWriteTakesEffectAtMostOnce) {
  Operation& write = Append();
  write.return_tick = kNever;
  FailFirstIncarnation();
  ReadOnPeer({});
  ReadOnPeer({&write});
  ExpectCheckResult("valid");
  ReadOnPeer({&write, &write});
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, RejectsRenameThatHidesALoss) {
  Append();
  FailFirstIncarnation();
  ReadOnPeer({});
  Operation& rename =
      Commit({.type = kRename, .entry = {kRoot, "a"}, .target = {kRoot, "b"}}, {.target = kFile});
  rename.first_incarnation = rename.incarnation = Incarnation(3);
  ExpectCheckResult("no order");
  rename.process_id = 2;
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, NeitherAReportNorAPositionalWriteLetsAnyNodeRenameAMarkedFile) {
  Append();
  FailLockHolder();
  ReadOnPeer({});
  SyncOnPeer().error = EIO;
  Operation& write = Append(Incarnation(2));
  Operation& rename =
      Commit({.type = kRename, .entry = {kRoot, "a"}, .target = {kRoot, "b"}}, {.target = kFile});
  rename.first_incarnation = rename.incarnation = Incarnation(3);
  ExpectCheckResult("no order");
  write.process_id = 2;
  ExpectCheckResult("valid");
  write.offset = 0;
  ExpectCheckResult("no order");
  rename.process_id = 2;
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, RejectsRefusedRenameAfterAPeerHasClearedTheMark) {
  Append();
  FailLockHolder();
  history.operations.front().release_tick = ++tick;
  Operation& truncation =
      Complete({.type = kTruncate, .inode = kFile, .size = 1, .process_id = 2}, Incarnation(2));
  FailRename("a");
  ExpectCheckResult("valid");
  truncation.size = 0;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, FailedSynchronousWriteDoesNotExplainARefusedRenameOnItsNode) {
  history.operations.front().flags |= O_SYNC;
  Operation& write = Invoke({.type = kWrite, .inode = kFile, .opener = opener, .size = 1});
  FailLockHolder();
  write.return_tick = ++tick;
  write.error = EIO;
  Operation& rename = FailRename("a");
  ExpectCheckResult("no fault explains");
  rename.process_id = 2;
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, RejectsLossReportThroughALaterHandle) {
  Append();
  FailLockHolder();
  ReadOnPeer({});
  peer_opener = &Complete({.type = kOpen, .inode = kFile, .flags = O_RDWR}, Incarnation(2));
  Operation& sync = SyncOnPeer();
  ExpectCheckResult("valid");
  sync.error = EIO;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, FirstSyncOnAPeerMustReportALoss) {
  Append();
  FailLockHolder();
  ReadOnPeer({});
  Operation& first = SyncOnPeer();
  SyncOnPeer();
  ExpectCheckResult("no order");
  first.error = EIO;
  first.error_kind = ErrorKind::kDataLoss;
  ExpectCheckResult("valid");
  SyncOnPeer().error = EIO;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, TruncationToZeroClearsALoss) {
  Append();
  FailLockHolder();
  Complete({.type = kTruncate, .inode = kFile}, Incarnation(2));
  Operation& sync = SyncOnPeer();
  ExpectCheckResult("valid");
  sync.error = EIO;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, RejectsLossReportWithoutAVoidLock) {
  FailLockHolder();
  SyncOnPeer().error = EIO;
  ExpectCheckResult("valid");
  history.void_locks.clear();
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, RejectsLossOfASynchronousWrite) {
  Append();
  FailLockHolder();
  ReadOnPeer({});
  ExpectCheckResult("valid");
  history.operations.front().flags |= O_SYNC;
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, RejectsRetriedAppendThatAppearsTwice) {
  Operation& first = Append();
  TimeOut(first, ETIMEDOUT);
  const Operation& retry = Append();
  Operation& read = ReadOnPeer({&retry});
  ExpectCheckResult("valid");
  SetReadResult(read, {&first, &retry});
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, RejectsFailedTruncationThatFollowsALaterWrite) {
  TimeOut(Complete({.type = kTruncate, .inode = kFile}), EIO);
  history.failure_ticks[Incarnation(1)] = 0;
  Operation& read = ReadOnPeer({&Append(Incarnation(2))});
  ExpectCheckResult("valid");
  SetReadResult(read, {});
  ExpectCheckResult("no order");
}

TEST_F(HistoryCheckerTest, RejectsFailedUnlinkThatFollowsALaterLookup) {
  Operation& unlink = Invoke({.type = kUnlink, .entry = {kRoot, "a"}});
  const Tick before_return = ++tick;
  unlink.return_tick = ++tick;
  TimeOut(unlink, EIO);
  Operation& lookup = Complete(
      {.type = kLookup, .entry = {kRoot, "a"}, .attributes = opener->attributes}, Incarnation(2));
  unlink.commit_tick = ++tick;
  ExpectCheckResult("after a later one");
  lookup.invocation_tick = before_return;
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, LookupTimesOutOnlyAfterAWaitAndAFaultOfItsNode) {
  Operation& lookup = Complete({.type = kLookup, .entry = {kRoot, "a"}});
  TimeOut(lookup, ETIMEDOUT);
  history.faults.back().node_index = 1;
  ExpectCheckResult("no fault explains");
  lookup.node_index = 1;
  ExpectCheckResult("valid");
  lookup.return_time = history.lease_period / 2;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, LockQueryTimesOutOnlyAfterAWaitForAFaultyPeerThatLockedTheFile) {
  Operation& lock = Lock(Incarnation(2), LockMode::kShared);
  Operation& query = Complete({.type = kTestLock,
                               .inode = kFile,
                               .opener = opener,
                               .lock = {LockKind::kFcntl, LockMode::kExclusive}});
  Lock(Incarnation(2), LockMode::kShared).node_index = 1;
  TimeOut(query, ETIMEDOUT);
  history.faults.back().node_index = 1;
  ExpectCheckResult("no fault explains");
  lock.node_index = 1;
  ExpectCheckResult("valid");
  lock.error = EAGAIN;
  ExpectCheckResult("no fault explains");
  lock.error = 0;
  history.uses_read_leases = false;
  ExpectCheckResult("no fault explains");
  history.uses_read_leases = true;
  query.return_time = history.lease_period / 2;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, MediumErrorFailsOnlyOperationsThatNeedItsSector) {
  history.faults.push_back({});
  Operation& read = ReadOnPeer({});
  read.error = EIO;
  read.error_kind = ErrorKind::kMediumError;
  for (const SectorUse use :
       {SectorUse::kMembership, SectorUse::kDirectory, SectorUse::kFileInode}) {
    history.refusals[{.use = use, .block = kDirectory.block}] = {};
  }
  history.refusals[{.process_id = 2, .use = SectorUse::kFileInode, .block = kFile.block}] = {};
  ExpectCheckResult("no fault explains");
  history.refusals[{.use = SectorUse::kFileInode, .block = kFile.block}] = {};
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, RejectsLossByAMediumErrorInAnotherInode) {
  history.faults.push_back({});
  Append();
  ReadOnPeer({});
  history.refusals[{.use = SectorUse::kFileInode, .block = kDirectory.block}] = {};
  ExpectCheckResult("no order");
  history.refusals[{.use = SectorUse::kFileInode, .block = kFile.block}] = {};
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, MediumErrorDoesNotExplainEnospc) {
  history.faults.push_back({});
  Append().error = ENOSPC;
  for (const SectorUse use : {SectorUse::kContents, SectorUse::kAllocation, SectorUse::kJournal}) {
    history.refusals[{.use = use}] = {};
  }
  ExpectCheckResult("no fault explains");
  history.refusals[{.use = SectorUse::kAllocation, .error = ENOSPC}] = {};
  ExpectCheckResult("valid");
}

// Bug 2233.
TEST_F(HistoryCheckerTest, FullThinPoolCanRefuseTheUsageCounterOfAWrite) {
  history.faults.push_back({});
  Append().error = ENOSPC;
  history.refusals[{.use = SectorUse::kDirectory, .block = kDirectory.block}] = {};
  ExpectCheckResult("no fault explains");
  history.refusals[{.use = SectorUse::kDirectory, .block = kDirectory.block, .error = ENOSPC}] = {};
  ExpectCheckResult("no fault explains");
  history.refusals[{.use = SectorUse::kUsage, .block = kDirectory.block, .error = ENOSPC}] = {};
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, OnlyTheRootOfAProjectIsBusy) {
  history.uses_snapshots = true;
  MakeDirectory("project", kDirectory);
  Complete({.type = kRemoveDirectory, .entry = {kRoot, "project"}, .error = EBUSY});
  history.project_roots = {kOtherDirectory};
  ExpectCheckResult("no fault explains");
  history.project_roots = {kDirectory};
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, RejectsEnolckBeforeTheLockListIsFull) {
  for (size_t index = 1; index < NodeLock::kMaxCount; ++index) {
    Lock(Incarnation(1), LockMode::kExclusive, 2 * index);
  }
  Operation& last = Lock(Incarnation(1), LockMode::kExclusive);
  Lock(Incarnation(2), LockMode::kExclusive, 1).error = ENOLCK;
  ExpectCheckResult("valid");
  last.error = ENOLCK;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, OverloadedPeerDoesNotExplainTheTimeoutOfARename) {
  Operation& rename = Invoke({.type = kRename,
                              .entry = {kRoot, "a"},
                              .target = {kRoot, "b"},
                              .error = ETIMEDOUT,
                              .node_index = 1},
                             Incarnation(2));
  ChangeMode(kRoot, 0700);
  rename.return_tick = ++tick;
  history.operations.back().return_time = 2s;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, OverloadedPeerDoesNotExplainTheTimeoutOfAWrite) {
  Operation& write = Invoke({.type = kWrite,
                             .inode = kFile,
                             .opener = peer_opener,
                             .size = 1,
                             .error = ETIMEDOUT,
                             .node_index = 1},
                            Incarnation(2));
  ChangeMode(kRoot, 0700);
  history.operations.back().return_time = 2s;
  write.return_tick = ++tick;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, FullVolumeExplainsATimeoutOnlyAfterALeasePeriodWithFrees) {
  Operation& write = Append();
  write.error = ETIMEDOUT;
  write.was_volume_full = true;
  write.were_blocks_freed = true;
  ExpectCheckResult("no fault explains");
  write.return_time = history.lease_period;
  ExpectCheckResult("valid");
  write.were_blocks_freed = false;
  ExpectCheckResult("no fault explains");
  write.were_blocks_freed = true;
  write.was_volume_full = false;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, RejectsEarlyAndLateTimeouts) {
  Operation& unlink = Complete({.type = kUnlink, .entry = {kRoot, "a"}});
  TimeOut(unlink, EIO);
  ExpectCheckResult("valid");
  unlink.return_time = history.io_timeout / 2;
  ExpectCheckResult("no fault explains");
  unlink.return_time = 4 * history.io_timeout;
  ExpectCheckResult("exceeded its timeout");
  unlink.pause_duration = history.io_timeout;
  history.faults.back().end = 3 * history.io_timeout;
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, PlainWriteTimesOutWithEioOnlyAfterARefusalOfItsKeyRow) {
  Operation& write = Append();
  TimeOut(write, EIO);
  ExpectCheckResult("no fault explains");
  const uint32_t row = Key{kFile}.GetRow();
  history.holder_refusals = {{.key_row = row + 1}, {.process_id = 2, .key_row = row}, {}};
  ExpectCheckResult("no fault explains");
  history.holder_refusals.push_back({.key_row = row});
  ExpectCheckResult("valid");
  write.return_time = history.io_timeout / 2;
  ExpectCheckResult("no fault explains");
  write.return_time = history.io_timeout;
  write.last_transaction = write.preceding_transaction;
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, IoTimeoutExtendsAWaitOnlyDuringAFaultOfItsNode) {
  history.io_timeout = 1000 * history.lease_period;
  Append().return_time = 3 * history.lease_period;
  history.faults.push_back({{}, 3 * history.lease_period, 1});
  ExpectCheckResult("exceeded its timeout");
  history.faults.insert(history.faults.end(), 2, {{}, history.lease_period / 2, 0});
  ExpectCheckResult("exceeded its timeout");
  history.faults.back().end = history.lease_period;
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, RefusedRollbacksExplainEnospcOnlyIfTheyFillTheJournal) {
  history.faults.push_back({});
  Complete({.type = kMakeDirectory, .entry = {kRoot, "b"}, .error = ENOSPC});
  for (uint64_t index = 0; index < Journal::kMaxUncommittedCount; ++index) {
    ExpectCheckResult("no fault explains");
    history.refusals[{
        .use = SectorUse::kFileInode, .block = BlockNumber(100 + index), .error = ENOSPC}] = {};
  }
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, DamagedBitmapExplainsNoFailedLock) {
  history.faults.push_back({});
  Operation& lock = Lock(Incarnation(1), LockMode::kShared);
  lock.error = EIO;
  lock.error_kind = ErrorKind::kMediumError;
  history.refusals[{.use = SectorUse::kBitmap, .block = kDirectory.block}] = {};
  ExpectCheckResult("no fault explains");
  history.has_spare_groups = false;
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, AllowsRefusedRenameOnlyOfTheFileThatLostWrites) {
  MakeDirectory("x", kDirectory);
  Append();
  FailLockHolder();
  FailRename("a");
  ExpectCheckResult("valid");
  FailRename("x");
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, RejectsRefusedRenameOfASyncedFile) {
  Append();
  Complete({.type = kSync, .inode = kFile, .opener = opener});
  FailFirstIncarnation();
  FailRename("a");
  ExpectCheckResult("no fault explains");
}

TEST_F(HistoryCheckerTest, RejectsDataInAZeroedRange) {
  const Operation& write = Append();
  Complete({.type = kAllocate,
            .inode = kFile,
            .flags = FALLOC_FL_ZERO_RANGE,
            .opener = opener,
            .offset = 90,
            .size = 20});
  Operation& read = ReadOnPeer({&write});
  read.data.resize(110);
  ExpectCheckResult("no order");
  std::fill(read.data.begin() + 90, read.data.end(), 0);
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, RejectsRemovedExtendedAttribute) {
  Operation& set = Commit(
      {.type = kSetExtendedAttribute, .inode = kFile, .size = 5, .attribute_name = "user.a"}, {});
  set.committed_values = set.GetRequestedValues();
  Commit({.type = kRemoveExtendedAttribute, .inode = kFile, .attribute_name = "user.a"}, {});
  Operation& get = Complete(
      {.type = kGetExtendedAttribute, .inode = kFile, .attribute_name = "user.a"}, Incarnation(2));
  SetReadResult(get, {&set});
  ExpectCheckResult("no state");
  get.error = ENODATA;
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, RejectsLookupUnderRevokedSearchPermission) {
  const Tick before_change = ++tick;
  ChangeMode(kRoot, 0700);
  Operation& lookup = Complete(
      {.type = kLookup, .entry = {kRoot, "b"}, .caller = kUser, .error = EACCES}, Incarnation(2));
  ExpectCheckResult("valid");
  lookup.error = ENOENT;
  ExpectCheckResult("was not denied");
  lookup.invocation_tick = before_change;
  ExpectCheckResult("valid");
}

TEST_F(HistoryCheckerTest, RejectsDenialUnderGrantedPermission) {
  const Operation denied = {
      .type = kUnlink, .entry = {kRoot, "a"}, .caller = kUser, .error = EACCES};
  Complete(denied, Incarnation(2));
  ExpectCheckResult("valid");
  ChangeMode(kRoot, 0777);
  Complete(denied, Incarnation(2));
  ExpectCheckResult("with permission was denied");
}

TEST_F(HistoryCheckerTest, RejectsRemovalOfAnotherUsersFileFromAStickyDirectory) {
  ChangeMode(kRoot, S_ISVTX | 0777);
  Commit({.type = kUnlink, .entry = {kRoot, "a"}, .caller = kUser}, {});
  ExpectCheckResult("was not denied");
}

TEST_F(HistoryCheckerTest, RejectsConflictingLocks) {
  Lock(Incarnation(1), LockMode::kShared);
  Lock(Incarnation(2), LockMode::kShared);
  Lock(Incarnation(2), LockMode::kExclusive, 1);
  Operation& upgrade = Lock(Incarnation(2), LockMode::kExclusive);
  ExpectCheckResult("missed a conflicting lock");
  upgrade.error = EAGAIN;
  ExpectCheckResult("valid");
  Lock(Incarnation(1), LockMode::kUnlocked);
  Lock(Incarnation(2), LockMode::kExclusive).error = EAGAIN;
  ExpectCheckResult("no lock explains");
}

TEST_F(HistoryCheckerTest, RejectsTwoConcurrentGrants) {
  Operation& first = Lock(Incarnation(1), LockMode::kExclusive);
  Lock(Incarnation(2), LockMode::kExclusive);
  first.return_tick = ++tick;
  ExpectCheckResult("held at once");
}

TEST_F(HistoryCheckerTest, LockEndsWithItsJournalAndFailsItsHandle) {
  Lock(Incarnation(1), LockMode::kExclusive);
  FailFirstIncarnation();
  history.journal_close_ticks[Incarnation(1)] = ++tick;
  Lock(Incarnation(2), LockMode::kExclusive);
  Operation& sync = Complete({.type = kSync, .inode = kFile, .opener = opener}, Incarnation(3));
  ExpectCheckResult("hid the loss");
  sync.error = EIO;
  ExpectCheckResult("valid");
}

}  // namespace
}  // namespace diskbound

#include "node/directory/intent_cleanup.h"

#include "base/coverage.h"
#include "format/root_mirror.h"

namespace diskbound {
namespace {

Task<> CleanUpIntent(TransactionRunner& runner, RecordAddress address) {
  RecordReader& reader = runner.GetReader();
  const RecordVersionPointer version = reader.FindCachedRecord(address);
  // The transaction that commits an unused deferred intent schedules its own cleanup.
  if (!version || (version->stamp.incarnation == kNoIncarnation && !version->has_resolved_entries) ||
      std::ranges::any_of(version->deferred_intents,
                          [&](Stamp stamp) { return reader.IsUnused(stamp); })) {
    co_return;
  }
  // After a miscompare or an error, readers consult the journal as usual.
  if ((co_await runner.Overwrite(*version, version->body)).value_or(false)) {
    CountBranch("directory.intent_cleaned_up");
  }
}

}  // namespace

void ScheduleIntentCleanup(TransactionRunner& runner, Transaction& transaction,
                           RecordAddress address) {
  if (FindMirror(runner.GetSuperblock(), address)) {
    return;
  }
  transaction.OnEnd([&runner, address](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      runner.GetTasks().Spawn(CleanUpIntent(runner, address));
    }
  });
}

}  // namespace diskbound

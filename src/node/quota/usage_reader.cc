#include "node/quota/usage_reader.h"

#include "base/concurrency.h"
#include "format/usage_records.h"

namespace diskbound {
namespace {

constexpr size_t kMaxReadCount = 256;

// Returns the counter with the delta of its owner's journal added to `total`.
Task<Result<UsageCounter>> ReadCounter(RecordReader& reader, RecordAddress address,
                                       ProjectId project) {
  CO_ASSIGN_OR_RETURN(RecordVersionPointer version, co_await reader.Read(address));
  for (;;) {
    CO_ASSIGN_OR_RETURN(UsageRecord record, version->Decode<UsageRecord>());
    UsageCounter counter = record.GetCounter(project);
    if (counter.owner == kNoIncarnation) {
      co_return counter;
    }
    CO_ASSIGN_OR_RETURN(const StoredRecord<Journal> journal,
                        co_await reader.ReadJournal(counter.owner));
    // The owner may have moved the delta into the record between the two reads.
    CO_ASSIGN_OR_RETURN(version, co_await reader.Read(address));
    if (auto current = DecodeBody<UsageRecord>(version->body);
        current && current->GetCounter(project) == counter) {
      counter.total += GetUsageDelta(journal.value, project);
      co_return counter;
    }
  }
}

}  // namespace

Task<Result<Usage>> SumUsageChanges(RecordReader& reader, const Catalog& catalog, ProjectId project,
                                    std::optional<uint32_t> end_epoch, Status* skipped_damage) {
  Usage sum;
  const auto add_slot = [&](const UsageBlockEntry& entry) -> Task<Status> {
    if (!HasCounterOf(entry, project)) {
      co_return Status();
    }
    const Result<UsageCounter> counter =
        co_await ReadCounter(reader, GetUsageAddress(entry.block, project), project);
    if (IsDamage(counter) && skipped_damage != nullptr) {
      *skipped_damage = tl::unexpected(counter.error());
    }
    if (IsDamage(counter) || HasErrorCode(counter, ESTALE)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(counter);
    if (end_epoch && counter->mark_epoch > end_epoch) {
      co_return MakeError(EAGAIN, "a later recount has begun");
    }
    sum += counter->mark_epoch == end_epoch ? counter->marked_total : counter->total;
    co_return Status();
  };
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(catalog.GetUsageBlocks(), kMaxReadCount, add_slot));
  co_return sum;
}

Task<Result<Usage>> ReadProjectUsage(RecordReader& reader, const Catalog& catalog,
                                     const ProjectEntry& project) {
  CO_ASSIGN_OR_RETURN(Usage usage, co_await SumUsageChanges(reader, catalog, project.id));
  usage += project.base_usage;
  // The slots are read at different instants.
  co_return Usage{std::max<int64_t>(usage.block_count, 0), std::max<int64_t>(usage.inode_count, 0)};
}

Task<Result<int64_t>> SumUnchargedBlocks(RecordReader& reader, const Catalog& catalog,
                                         ProjectId project, Incarnation own) {
  int64_t sum = 0;
  const auto add_report = [&](RecordAddress address) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const UsageRecord record, co_await reader.ReadValue<UsageRecord>(address));
    const uint32_t block_count = record.uncharged_block_counts.at(UsageRecord::GetIndex(project));
    if (block_count > 0 && record.reporter != own) {
      CO_ASSIGN_OR_RETURN(const bool is_closed, co_await reader.IsJournalClosed(record.reporter));
      sum += is_closed ? 0 : block_count;
    }
    co_return Status();
  };
  const auto add_slot = [&](const UsageBlockEntry& entry) -> Task<Status> {
    if (!HasCounterOf(entry, project)) {
      co_return Status();
    }
    const Status status = co_await add_report(GetUsageAddress(entry.block, project));
    co_return IsDamage(status) || HasErrorCode(status, ESTALE) ? Status() : status;
  };
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(catalog.GetUsageBlocks(), kMaxReadCount, add_slot));
  co_return sum;
}

}  // namespace diskbound

// Adds up the counters of all slots.
#pragma once

#include "node/catalog/catalog.h"
#include "node/transaction/record_reader.h"

namespace diskbound {

// Returns the sum of the changes of `project` in the epochs before `end_epoch`, whose cut must have
// ended, or without one in all epochs. It includes each change that committed before the call, if
// `catalog` was read after that. Skips damaged counters, and stores such an error in
// `skipped_damage`. Fails with EAGAIN if a later recount has replaced a mark of `end_epoch`.
Task<Result<Usage>> SumUsageChanges(RecordReader& reader, const Catalog& catalog, ProjectId project,
                                    std::optional<uint32_t> end_epoch = std::nullopt,
                                    Status* skipped_damage = nullptr);

// Likewise, for the usage of a project that has been counted.
Task<Result<Usage>> ReadProjectUsage(RecordReader& reader, const Catalog& catalog,
                                     const ProjectEntry& project);

// Adds up what the open incarnations other than `own` have stored for `project` in
// UsageRecord::uncharged_block_counts. Skips damaged records.
Task<Result<int64_t>> SumUnchargedBlocks(RecordReader& reader, const Catalog& catalog,
                                         ProjectId project, Incarnation own);

}  // namespace diskbound

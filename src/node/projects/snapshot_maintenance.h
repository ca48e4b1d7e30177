// Runs schedules, and finishes what the commands on snapshots leave to the background.
#pragma once

#include "node/catalog/catalog_store.h"
#include "node/session/session.h"

namespace diskbound {

// The name of the snapshot of `origin`, which is not kManual, for the period around `wall_time`.
std::string GetScheduledName(SnapshotOrigin origin, int64_t wall_time);

// Keeps the schedule from replacing `snapshot`, if it is the current period's. Precedes its
// deletion.
Task<Status> SkipScheduledPeriod(Session& session, const SnapshotEntry& snapshot);
// Undoes that for the schedule of `origin` in `project`.
Task<Status> ResetScheduledPeriod(Session& session, ProjectId project, SnapshotOrigin origin);

// Runs until the session ends. Only the node with the lowest live slot acts, but every step is safe
// with any number of them.
// It also passes each catalog that it reads to `further_step`.
using MaintenanceStep = std::function<Task<>(Session&, const Catalog&)>;
Task<> MaintainSnapshots(Session& session, CatalogReader& reader, MaintenanceStep further_step);

}  // namespace diskbound

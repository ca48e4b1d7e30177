// The transactions that create and delete snapshots. Each may be repeated by any node.
#pragma once

#include "node/catalog/catalog_store.h"
#include "node/session/session.h"

namespace diskbound {

// Changes one entry through `editor`, or none.
using CatalogChange = absl::FunctionRef<Task<Status>(
    Transaction& transaction, const Catalog& catalog, CatalogEditor& editor)>;

// Runs `change` as a transaction that has read the catalog.
Task<Status> ChangeCatalog(Session& session, CatalogReader& reader, CatalogChange change,
                           Visibility visibility = Visibility::kVisible);

// Adds an incomplete snapshot with the `name`, `origin` and `id` of `request` to the project whose
// root is `root`, and returns its entry. It replaces an incomplete one of that name, whose creator
// may be dead. Fails with EEXIST for a complete one.
Task<Result<SnapshotEntry>> BeginSnapshot(Session& session, CatalogReader& reader, InodeId root,
                                          SnapshotEntry request);
// Like BeginSnapshot for each pair of a root and a request, in one transaction and so in one epoch.
using SnapshotRequests = std::span<const std::pair<InodeId, SnapshotEntry>>;
Task<Result<std::vector<SnapshotEntry>>> BeginSnapshots(Session& session, CatalogReader& reader,
                                                        SnapshotRequests requests);
// Ends the epoch of `entry`, and marks it as complete. Fails with EAGAIN if the cut was cancelled
// or the entry has been deleted.
Task<Status> CompleteSnapshot(Session& session, CatalogReader& reader, SnapshotEntry entry);
// Like CompleteSnapshot for the result of BeginSnapshots, in one transaction.
Task<Status> CompleteSnapshots(Session& session, CatalogReader& reader,
                               std::span<const SnapshotEntry> entries);

// Makes `transaction` start the deletion of `entry`.
Task<Status> MarkSnapshotAsDeleting(Transaction& transaction, CatalogEditor& editor,
                                    SnapshotEntry entry);
// Starts the deletion of `entry`, unless it has changed.
Task<Status> DeleteUnchangedSnapshot(Session& session, CatalogReader& reader, SnapshotEntry entry);
// Removes `entry`, which is being deleted, from the catalog if it retains nothing any more.
Task<Status> TryEraseSnapshot(Session& session, CatalogReader& reader, SnapshotEntry entry);

}  // namespace diskbound

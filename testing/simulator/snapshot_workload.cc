#include "testing/simulator/snapshot_workload.h"

#include "base/coverage.h"
#include "base/limits.h"
#include "base/repair_protocol.h"
#include "format/snapshot_ids.h"
#include "node/api/projects.h"
#include "testing/simulator/trace.h"

namespace diskbound {
namespace {

constexpr size_t kMaxSimulatedSnapshotCount = 6;

// Fills `files` from a snapshot through the calls that programs use.
struct SnapshotWalk {
  Task<Status> AddInode(std::string path, InodeId id) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await filesystem.GetAttributes(id));
    const auto known = expected.find(path);
    SnapshotFile& file = files[path];
    // The checker has verified these on the LUN.
    file = known != expected.end() ? known->second : SnapshotFile();
    file.id = ToggleSnapshot(id, snapshot);
    file.mode = attributes.mode;
    if (file.is_nested_project) {
      co_return Status();
    }
    // That is how a snapshot reports this error, which a fault must explain.
    if (attributes.modification_time == repair_protocol::kUnreadableModificationTime) {
      co_return MakeError(EIO, "the times of {:?} are unreadable", path);
    }
    file.uid = attributes.uid;
    file.link_count = attributes.link_count;
    file.modification_time = attributes.modification_time;
    file.change_time = attributes.change_time;
    if (S_ISDIR(attributes.mode)) {
      CO_ASSIGN_OR_RETURN(const auto listing, co_await filesystem.ListDirectory({}, id));
      for (const DirectoryEntry& entry : listing->entries) {
        CO_ASSIGN_OR_RETURN(const Attributes found,
                            co_await filesystem.Lookup({}, {id, entry.name}));
        CO_RETURN_IF_ERROR(co_await AddInode(path + "/" + entry.name, found.id));
      }
      co_return Status();
    }
    if (file.has_lost_writes) {
      CountBranch("check.snapshot_mark");
      const Result<std::string> mark =
          co_await filesystem.GetExtendedAttribute({}, id, "user.diskbound.lost_writes");
      if (!HasErrorCode(mark, ENODATA)) {
        CO_RETURN_IF_ERROR(mark);
      }
      file.has_lost_writes = mark.has_value();
    }
    file.size = attributes.size;
    file.data_hash = 0;
    for (uint64_t offset = 0; offset < attributes.size; offset += kMaxTransferSize) {
      CO_ASSIGN_OR_RETURN(const Bytes data,
                          co_await filesystem.ReadSnapshotFile(id, offset, kMaxTransferSize));
      for (size_t start = 0; start < data.size(); start += kBlockSize) {
        file.data_hash += HashFileBlock(
            (offset + start) / kBlockSize,
            std::span(data).subspan(start, std::min(kBlockSize, data.size() - start)));
      }
    }
    co_return Status();
  }

  Filesystem& filesystem;
  const SnapshotEntry& snapshot;
  const SnapshotFiles& expected;
  SnapshotFiles files{};
};

InodeId GetProjectRoot(const CatalogPage& catalog, ProjectId id) {
  return std::ranges::find(catalog.projects, id, &ProjectEntry::id)->root;
}

bool IsStillComplete(SimulatedCluster& cluster, const SnapshotEntry& snapshot) {
  return std::ranges::count(cluster.GetSnapshotChecker().ReadCatalog().snapshots, snapshot) > 0;
}

InodeId ChooseLiveDirectory(SimulatedCluster& cluster, InodeId root, Random& random) {
  std::vector<InodeId> directories = {root};
  for (const auto& [path, file] :
       cluster.GetSnapshotChecker().ReadLiveFiles(root).value_or(SnapshotFiles())) {
    if (S_ISDIR(file.mode)) {
      directories.push_back(file.id);
    }
  }
  return random.ChooseElement(directories);
}

// A call may lose a race with another client. The errors of a race are `race_errors`.
struct SnapshotCall {
  const char* name;
  Task<Status> task;
  std::vector<int> race_errors;
};

Task<Status> CreateSnapshotOf(Filesystem& filesystem, InodeId root, std::string name) {
  CO_RETURN_IF_ERROR(co_await Projects(filesystem).CreateSnapshot({}, root, {std::move(name)}));
  co_return Status();
}

SnapshotCall ChooseSnapshotCall(SimulatedCluster& cluster, size_t node_index, Random& random) {
  Filesystem& filesystem = *cluster.GetNode(node_index).filesystem;
  CatalogPage catalog = cluster.GetSnapshotChecker().ReadCatalog();
  std::erase_if(catalog.snapshots, [](const SnapshotEntry& entry) { return !entry.IsVisible(); });
  const InodeId root = catalog.projects.empty() || random.GenerateBool(0.4)
                           ? cluster.GetRoot()
                           : random.ChooseElement(catalog.projects).root;
  if (random.GenerateBool(0.15)) {
    const InodeId directory = ChooseLiveDirectory(cluster, root, random);
    cluster.RecordProjectRoot(directory);
    return {"create project",
            Projects(filesystem).CreateProject({}, directory),
            {EEXIST, ENOENT, ESTALE}};
  }
  if (root != cluster.GetRoot() && random.GenerateBool(0.1)) {
    return {"delete project",
            Projects(filesystem).DeleteProject({}, root),
            {ENOTEMPTY, EINVAL, ENOENT, ESTALE}};
  }
  if (random.GenerateBool(0.1)) {
    return {"recount project", Projects(filesystem).RecountProject({}, root), {EINVAL}};
  }
  if (random.GenerateBool(0.05)) {
    // No workload reaches this limit, but writers use up their allowances.
    return {"set quota",
            Projects(filesystem).SetQuota({}, root, {true, true, 1'000'000'000, 100'000}),
            {EINVAL}};
  }
  if (random.GenerateBelow(kMaxSimulatedSnapshotCount) >= catalog.snapshots.size()) {
    return {"create snapshot",
            CreateSnapshotOf(filesystem, root, fmt::format("{:x}", random.Generate())),
            {EINVAL, ENOENT, ESTALE}};
  }
  const SnapshotEntry& snapshot = random.ChooseElement(catalog.snapshots);
  if (random.GenerateBool(0.4)) {
    return {"read snapshot", ReadSnapshot(cluster, node_index, snapshot), {}};
  }
  return {"delete snapshot",
          Projects(filesystem)
              .DeleteSnapshot({}, GetProjectRoot(catalog, snapshot.project), {snapshot.name}),
          {ENOENT, EINVAL, ESTALE}};
}

}  // namespace

Task<Status> ReadSnapshot(SimulatedCluster& cluster, size_t node_index, SnapshotEntry snapshot) {
  const SnapshotFiles& expected = *cluster.GetSnapshotChecker().FindExpectedFiles(snapshot);
  SnapshotWalk walk = {*cluster.GetNode(node_index).filesystem, snapshot, expected};
  const Status status = co_await walk.AddInode("", ToggleSnapshot(expected.at("").id, snapshot));
  if (HasErrorCode(status, ESTALE) && !IsStillComplete(cluster, snapshot)) {
    CountBranch("result.snapshot_deleted_during_read");
    co_return Status();
  }
  CO_RETURN_IF_ERROR(status);
  CountBranch("check.snapshot_read");
  if (const Status comparison = CompareSnapshotFiles(expected, walk.files); !comparison) {
    cluster.ReportViolation(
        fmt::format("a read of the snapshot of epoch {} differs from its cut: {}", snapshot.epoch,
                    comparison.error().message));
  }
  co_return Status();
}

Task<> RunSnapshotOperation(SimulatedCluster& cluster, size_t node_index, Random& random) {
  World& world = cluster.GetWorld();
  const Instant start = world.Now();
  SnapshotCall call = ChooseSnapshotCall(cluster, node_index, random);
  Trace(world, [&] { return fmt::format("node-{} invokes {}", node_index, call.name); });
  const Status status = co_await std::move(call.task);
  const std::string result =
      fmt::format("{}: {}", call.name, status ? "success" : status.error().ToString());
  Trace(world, [&] { return fmt::format("node-{} returns {}", node_index, result); });
  if (status || std::ranges::count(call.race_errors, status.error().code) > 0) {
    co_return;
  }
  CountBranch("result.snapshot_call_failed");
  const int code = status.error().code;
  const bool is_explained =
      ((code == ETIMEDOUT || code == EIO || code == EAGAIN || code == ENOSPC) &&
       cluster.GetHistory().HasFaultBetween(start, world.Now())) ||
      ((code == ENOSPC || code == ETIMEDOUT) && cluster.WasVolumeFull(start, /*size=*/0));
  if (!is_explained) {
    cluster.ReportViolation("no fault explains an error of " + result);
  }
}

Status RemoveSnapshots(SimulatedCluster& cluster) {
  constexpr int kTimeoutLeasePeriods = 40;
  World& world = cluster.GetWorld();
  const SnapshotChecker& checker = cluster.GetSnapshotChecker();
  RETURN_IF_ERROR(checker.VerifySnapshots());
  const Instant deadline = world.Now() + kTimeoutLeasePeriods * cluster.GetLeasePeriod();
  for (Status status;; world.RunFor(cluster.GetLeasePeriod() / 4)) {
    CatalogPage catalog = checker.ReadCatalog();
    if (catalog == CatalogPage()) {
      return {};
    }
    RETURN_IF_ERROR(cluster.GetStatus());
    if (world.Now() > deadline) {
      return MakeError(EPROTO, "{} snapshots and {} projects remain after their deletion: {}",
                       catalog.snapshots.size(), catalog.projects.size(),
                       status ? "no error" : status.error().ToString());
    }
    const size_t index = world.GetRandom().GenerateBelow(cluster.GetNodeCount());
    SimulatedNode& node = cluster.GetNode(index);
    Projects projects(*node.filesystem);
    std::erase_if(catalog.snapshots, [](const auto& entry) { return !entry.IsVisible(); });
    if (catalog.snapshots.empty()) {
      for (const ProjectEntry& project : catalog.projects) {
        status = world.Run(*node.process, projects.DeleteProject({}, project.root));
      }
      continue;
    }
    // The others must survive this deletion.
    const SnapshotEntry& snapshot = world.GetRandom().ChooseElement(catalog.snapshots);
    status = world.Run(*node.process, ReadSnapshot(cluster, index, snapshot)).and_then([&] {
      return world.Run(
          *node.process,
          projects.DeleteSnapshot({}, GetProjectRoot(catalog, snapshot.project), {snapshot.name}));
    });
  }
}

}  // namespace diskbound

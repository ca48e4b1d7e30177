#include "testing/simulator/tree_workload.h"

#include <fcntl.h>

#include "base/coverage.h"
#include "format/lost_and_found.h"
#include "testing/simulator/trace.h"

namespace diskbound {
namespace {

constexpr std::array<std::string_view, 2> kTreeWorkloadNames = {"trees", kLostAndFoundName};

template <typename Value>
Task<Status> IgnoreValue(Task<Result<Value>> task) {
  CO_RETURN_IF_ERROR(co_await std::move(task));
  co_return Status();
}

}  // namespace

bool IsTreeWorkloadEntry(const DirectoryEntry& entry) {
  return std::ranges::count(kTreeWorkloadNames, entry.name) > 0;
}

Task<Result<InodeId>> TreeWorkload::CreateDirectory(Filesystem& filesystem, InodeId parent) {
  const EntryName entry = GenerateEntry(parent);
  CO_ASSIGN_OR_RETURN(const Attributes created,
                      co_await filesystem.MakeNode({}, entry, S_IFDIR | S_IRWXU));
  directories_.push_back({entry, created.id});
  co_return created.id;
}

// Publishes it, so that its entry and its inode have deferred intents.
Task<Status> TreeWorkload::CreateFile(Filesystem& filesystem, InodeId directory) {
  const EntryName entry = GenerateEntry(directory);
  const EntryName temporary = {directory, entry.name + ".tmp"};
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await filesystem.Create({}, temporary, S_IRWXU, O_WRONLY | O_EXCL));
  const Bytes data(random_.ChooseValue<size_t>({1, 1, 2 * kBlockSize}), 1);
  Status status = co_await filesystem.Write({}, file.handle, 0, data);
  if (status) {
    status = co_await filesystem.Sync(file.handle);
  }
  filesystem.Release(file.handle);
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await filesystem.Rename({}, temporary, entry, RenameMode::kReplace));
  files_.push_back({entry, file.attributes.id});
  co_return Status();
}

Task<Status> TreeWorkload::CreateTree(Filesystem& filesystem, InodeId parent, int depth) {
  CO_ASSIGN_OR_RETURN(const InodeId id, co_await CreateDirectory(filesystem, parent));
  for (size_t count = random_.GenerateLogarithmic(1, 40); count > 0; --count) {
    CO_RETURN_IF_ERROR(co_await CreateFile(filesystem, id));
  }
  for (size_t count = depth > 0 ? random_.GenerateBelow(3) : 0; count > 0; --count) {
    CO_RETURN_IF_ERROR(co_await CreateTree(filesystem, id, depth - 1));
  }
  co_return Status();
}

Task<> TreeWorkload::CreateTrees() {
  Filesystem& filesystem = *cluster_.GetNode(0).filesystem;
  const EntryName entry = {cluster_.GetRoot(), std::string(kTreeWorkloadNames.front())};
  top_ = (co_await filesystem.MakeNode({}, entry, S_IFDIR | S_IRWXU)).value().id;
  destination_ = (co_await CreateDirectory(filesystem, top_)).value();
  directories_.clear();
  for (int count = 0; count < 2; ++count) {
    // The smallest volumes can fill.
    std::ignore = co_await CreateTree(filesystem, top_, /*depth=*/2);
  }
  CHECK(!files_.empty());
}

bool TreeWorkload::IsUnexplainedStaleError(const Status& status, size_t node_index,
                                           Incarnation incarnation) const {
  return HasErrorCode(status, ESTALE) && incarnation == cluster_.GetIncarnation(node_index) &&
         !cluster_.GetHistory().HasFaultBetween({}, cluster_.GetWorld().Now());
}

Task<Status> TreeWorkload::UseOpenFile(size_t node_index, KnownInode directory) {
  SimulatedNode& node = cluster_.GetNode(node_index);
  Filesystem& filesystem = *node.filesystem;
  const Incarnation incarnation = cluster_.GetIncarnation(node_index);
  const Bytes data(kBlockSize, 2);
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await filesystem.Create({}, GenerateEntry(directory.id), S_IRWXU, O_RDWR));
  Status status = co_await filesystem.Write({}, file.handle, 0, data);
  if (status) {
    status = co_await filesystem.Flush(file.handle);
  }
  if (status) {
    std::ignore = co_await filesystem.RemoveTree({}, directory.entry);
    co_await node.process->Sleep(
        Duration(random_.GenerateBelow(cluster_.GetLeasePeriod().count())));
    status = co_await filesystem.Write({}, file.handle, data.size(), data);
  }
  Bytes contents(data.size());
  if (status) {
    status = co_await filesystem.Sync(file.handle);
  }
  if (status) {
    status = co_await IgnoreValue(filesystem.Read(file.handle, 0, contents));
  }
  filesystem.Release(file.handle);
  if (status ? contents != data : IsUnexplainedStaleError(status, node_index, incarnation)) {
    cluster_.ReportViolation("a file that was open during the removal of its tree is unusable");
  }
  co_return status;
}

Task<Status> TreeWorkload::UseOldFile(size_t node_index, InodeId id) {
  Filesystem& filesystem = *cluster_.GetNode(node_index).filesystem;
  const Incarnation incarnation = cluster_.GetIncarnation(node_index);
  CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await filesystem.Open({}, id, O_RDWR));
  Bytes data(kBlockSize);
  Status status = co_await IgnoreValue(filesystem.Read(handle, 0, data));
  if (status) {
    status = co_await filesystem.Write({}, handle, 0, data);
  }
  if (status) {
    status = co_await filesystem.Sync(handle);
  }
  filesystem.Release(handle);
  if (IsUnexplainedStaleError(status, node_index, incarnation)) {
    cluster_.ReportViolation("a file of a removed tree gives ESTALE after a successful open");
  }
  co_return status;
}

Task<Status> TreeWorkload::RunRandomCall(size_t node_index, std::string& description) {
  Filesystem& filesystem = *cluster_.GetNode(node_index).filesystem;
  const KnownInode file = random_.ChooseElement(files_);
  const KnownInode directory = random_.ChooseElement(directories_);
  const EntryName target = GenerateEntry(random_.GenerateBool(0.7) ? destination_ : directory.id);
  const Credentials root;
  const std::string attribute_name = "user.a";
  const uint64_t choice = random_.GenerateBelow(14);
  description = fmt::format("tree call {} with file {} and directory {}", choice, file.id.block,
                            directory.id.block);
  Trace(cluster_.GetWorld(),
        [&] { return fmt::format("node-{} invokes {}", node_index, description); });
  switch (choice) {
    case 0:
      co_return co_await CreateTree(filesystem, random_.GenerateBool(0.5) ? top_ : directory.id, 0);
    case 1:
      co_return co_await filesystem.RemoveTree(root, directory.entry);
    case 2:
      co_return co_await UseOpenFile(node_index, directory);
    case 3:
      co_return co_await IgnoreValue(filesystem.Link(root, file.id, target));
    case 4:
      co_return co_await filesystem.Rename(root, file.entry, target, RenameMode::kReplace);
    case 5:
      co_return co_await filesystem.Rename(root, directory.entry, GenerateEntry(destination_),
                                           RenameMode::kReplace);
    case 6:
      co_return co_await filesystem.Unlink(root, file.entry);
    case 7:
      co_return co_await filesystem.SetExtendedAttribute(root, file.id, attribute_name, "b", 0);
    case 8:
      co_return co_await IgnoreValue(filesystem.SetAttributes(root, file.id, {.size = 0}));
    case 9:
      co_return co_await UseOldFile(node_index, file.id);
    case 10:
      co_return co_await IgnoreValue(filesystem.Lookup(root, file.entry));
    case 11:
      co_return co_await IgnoreValue(filesystem.ListDirectory(root, directory.id));
    default:
      co_return co_await CreateFile(filesystem, directory.id);
  }
}

Task<> TreeWorkload::RunOperation(size_t node_index) {
  World& world = cluster_.GetWorld();
  const Instant start = world.Now();
  std::string description;
  const Status status = co_await RunRandomCall(node_index, description);
  description += ": " + (status ? "success" : status.error().ToString());
  Trace(world, [&] { return fmt::format("node-{} returns {}", node_index, description); });
  const int code = status ? 0 : status.error().code;
  // EBUSY is for a project.
  if (code == 0 || code == ENOENT || code == ESTALE || code == EBUSY) {
    CountBranch(code == ESTALE ? "result.tree_call_stale" : "result.tree_call");
    co_return;
  }
  // The mark of lost writes outlasts its fault.
  const bool is_explained =
      ((code == ETIMEDOUT || code == EIO || code == EAGAIN || code == ENOSPC) &&
       cluster_.GetHistory().HasFaultBetween(
           HasErrorKind(status, ErrorKind::kDataLoss) ? Instant() : start, world.Now())) ||
      ((code == ENOSPC || code == ETIMEDOUT) && cluster_.WasVolumeFull(start, 2 * kBlockSize));
  if (!is_explained) {
    cluster_.ReportViolation("no fault explains an error of " + description);
  }
}

void RemoveTreeWorkloadEntries(SimulatedCluster& cluster, size_t node_index) {
  SimulatedNode& node = cluster.GetNode(node_index);
  for (const std::string_view name : kTreeWorkloadNames) {
    // What an error leaves is found as used space.
    std::ignore = cluster.GetWorld().Run(
        *node.process, node.filesystem->RemoveTree({}, {cluster.GetRoot(), std::string(name)}));
  }
}

}  // namespace diskbound

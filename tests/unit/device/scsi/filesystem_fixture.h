// Whole nodes with default options on a MockTarget.
#pragma once

#include <fcntl.h>

#include "node/api/filesystem.h"
#include "tools/admin/mkfs.h"
#include "unit/device/scsi/scsi_fixture.h"

namespace diskbound::scsi {

struct ScsiNode {
  ScsiNode(Initiator& initiator_in, const std::string& name)
      : initiator(initiator_in),
        filesystem(initiator.process, initiator.device, initiator.process, name) {}
  ~ScsiNode() { initiator.process.Crash(); }

  [[nodiscard]] EntryName GetEntry(const std::string& name) const {
    return {filesystem.GetSuperblock().GetRootInode(), name};
  }
  Task<Result<FileHandle>> WriteTemporaryFile(std::string name) {
    CO_ASSIGN_OR_RETURN(
        const OpenedFile file,
        co_await filesystem.Create({}, GetEntry(name + ".tmp"), 0644, O_WRONLY | O_EXCL));
    CO_RETURN_IF_ERROR(co_await filesystem.Write({}, file.handle, 0, contents));
    co_return file.handle;
  }
  Task<Status> SyncAndRename(FileHandle handle, std::string name) {
    CO_RETURN_IF_ERROR(co_await filesystem.Sync(handle));
    filesystem.Release(handle);
    co_return co_await filesystem.Rename({}, GetEntry(name + ".tmp"), GetEntry(name),
                                         RenameMode::kReplace);
  }
  Task<Status> PublishFile(std::string name) {
    CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await WriteTemporaryFile(name));
    co_return co_await SyncAndRename(handle, name);
  }
  Task<Status> VerifyFile(std::string name) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await filesystem.Lookup({}, GetEntry(name)));
    CO_ASSIGN_OR_RETURN(const FileHandle handle,
                        co_await filesystem.Open({}, attributes.id, O_RDONLY));
    Bytes buffer(contents.size());
    CO_RETURN_IF_ERROR(co_await filesystem.Read(handle, 0, buffer));
    filesystem.Release(handle);
    co_return buffer == contents ? Status() : MakeError(EIO, "{} has wrong contents", name);
  }

  Initiator& initiator;
  Filesystem filesystem;
  const Bytes contents = Bytes(100'000, 7);
};

class ScsiFilesystemTest : public ScsiFixture {
 protected:
  explicit ScsiFilesystemTest(const FormatOptions& options = {.slot_count = 8}) {
    target.store.Resize(uint64_t{4} << 30);
    Initiator& tool = Open(1);
    EXPECT_THAT(tool.Run(FormatVolume(tool.process, tool.device, options)), Succeeds());
  }

  ScsiNode& MountNode(size_t path_count = 4) {
    ScsiNode& node = nodes.emplace_back(Open(path_count), fmt::format("node-{}", nodes.size()));
    EXPECT_THAT(node.initiator.Run(node.filesystem.Mount()), Succeeds());
    return node;
  }

  // Applies `fail` to every path for 300 s, and then `recover`. No call may fail.
  void RunFailover(const std::function<void(MockPath&)>& fail,
                   const std::function<void(MockPath&)>& recover) {
    using namespace std::chrono_literals;
    ScsiNode& first = MountNode();
    ScsiNode& second = MountNode();
    ASSERT_THAT(first.initiator.Run(first.PublishFile("old")), Succeeds());
    const Result<FileHandle> handle = first.initiator.Run(first.WriteTemporaryFile("dirty"));
    ASSERT_THAT(handle, Succeeds());
    std::map<std::string, std::shared_ptr<std::optional<Status>>> results;
    // The failover interrupts each of these at another step.
    for (int index = 0; index < 20; ++index) {
      const std::string name = std::to_string(index);
      results[name] = world.Start(second.initiator.process, second.PublishFile(name));
      world.RunFor(3ms);
    }

    for (const ScsiNode& node : nodes) {
      std::ranges::for_each(node.initiator.host.paths, fail);
    }
    results["dirty"] = world.Start(first.initiator.process, first.SyncAndRename(*handle, "dirty"));
    results["new"] = world.Start(first.initiator.process, first.PublishFile("new"));
    results["old"] = world.Start(second.initiator.process, second.VerifyFile("old"));
    world.RunFor(300s);
    for (const ScsiNode& node : nodes) {
      std::ranges::for_each(node.initiator.host.paths, recover);
    }
    world.RunFor(30s);

    for (const auto& [name, result] : results) {
      EXPECT_THAT(result->value_or(MakeError(EINPROGRESS)), Succeeds()) << name;
      for (ScsiNode& node : nodes) {
        EXPECT_THAT(node.initiator.Run(node.VerifyFile(name)), Succeeds()) << name;
      }
    }
  }

  std::list<ScsiNode> nodes;
};

}  // namespace diskbound::scsi

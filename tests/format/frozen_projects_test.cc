// This build must read the projects, snapshots, quotas and permissions that freeze_projects.py
// stored with release 0.4.0. If a test here fails, fix the change, and never regenerate the image.
#include <absl/strings/str_split.h>

#include "format/test_volume.h"
#include "node/api/projects.h"

namespace diskbound::frozen {
namespace {

class FrozenProjectsTest : public testing::Test {
 protected:
  static constexpr size_t kFileCount = 40;

  void SetUp() override { node_->Run(filesystem_.Mount()); }

  template <typename Value>
  Value TryRun(Task<Value> task) {
    return volume_.world.Run(node_->process, std::move(task));
  }
  // `path` is relative to the project's root.
  Result<Attributes> LookUpPath(const std::string& path) {
    Attributes attributes = {.id = filesystem_.GetSuperblock().GetRootInode()};
    const std::string volume_path = "project/" + path;
    for (const absl::string_view name : absl::StrSplit(volume_path, '/', absl::SkipEmpty())) {
      ASSIGN_OR_RETURN(attributes,
                       TryRun(filesystem_.Lookup(root_, {attributes.id, std::string(name)})));
    }
    return attributes;
  }
  std::string ReadSnapshotFile(const std::string& path) {
    const InodeId file = LookUpPath(".snapshots/" + path).value().id;
    const Bytes contents = node_->Run(filesystem_.ReadSnapshotFile(file, 0, kBlockSize));
    return {contents.begin(), contents.end()};
  }
  Result<FileHandle> OpenFile(const std::string& path, uint32_t uid, int flags) {
    const Credentials caller = {.uid = uid, .gid = uid};
    return TryRun(filesystem_.Open(caller, LookUpPath(path).value().id, flags));
  }
  project_protocol::ProjectInfo ReadProject() {
    const auto list =
        node_->Run(Projects(filesystem_)
                       .ListProjects(root_, LookUpPath("").value().id,
                                     {.includes_snapshots = true, .includes_usage = true}));
    return list.projects.at(0);
  }
  void WaitForReclamation() { volume_.world.RunFor(20 * filesystem_.GetSuperblock().lease_period); }

  TestVolume volume_{LoadImage(TEST_DIRECTORY "/format/projects3.img.gz")};
  const std::unique_ptr<TestNode> node_ = volume_.StartNode("reader");
  Filesystem& filesystem_ = node_->filesystem;
  const Credentials root_;
};

TEST_F(FrozenProjectsTest, SnapshotsKeepTheirContentsAfterTheRecovery) {
  WaitForReclamation();
  EXPECT_EQ(ReadSnapshotFile("first/changed"), "first");
  EXPECT_EQ(ReadSnapshotFile("second/changed"), "first second");
  EXPECT_EQ(ReadSnapshotFile("first/deleted"), "deleted");
  EXPECT_TRUE(HasErrorCode(LookUpPath(".snapshots/second/deleted"), ENOENT));
  EXPECT_TRUE(HasErrorCode(LookUpPath("removed"), ENOENT));
  for (size_t index = 0; index < kFileCount; ++index) {
    for (const char* directory : {"first/tiles/", "first/removed/", "second/removed/"}) {
      EXPECT_EQ(ReadSnapshotFile(directory + std::to_string(index)), std::to_string(index));
    }
  }
  node_->Run(filesystem_.Unmount());
  volume_.ExpectNoProblem();
}

TEST_F(FrozenProjectsTest, KeepsTheQuotaAndTheHold) {
  WaitForReclamation();
  const project_protocol::ProjectInfo project = ReadProject();
  EXPECT_EQ(project.max_bytes, 8'000'000);
  EXPECT_EQ(project.max_files, 1000);
  EXPECT_EQ(project.used_bytes, (kFileCount + 2) * kBlockSize);
  EXPECT_EQ(project.used_files, kFileCount + 3);
  ASSERT_EQ(project.snapshots.size(), 2);
  EXPECT_TRUE(project.snapshots[0].is_held);
  EXPECT_FALSE(project.snapshots[1].is_held);
}

TEST_F(FrozenProjectsTest, KeepsTheAclAndTheImmutableFlag) {
  EXPECT_TRUE(OpenFile("shared", 7, O_RDONLY).has_value());
  EXPECT_TRUE(HasErrorCode(OpenFile("shared", 8, O_RDONLY), EACCES));
  EXPECT_TRUE(HasErrorCode(OpenFile("changed", 0, O_WRONLY), EPERM));
}

}  // namespace
}  // namespace diskbound::frozen

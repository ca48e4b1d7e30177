#include <sys/statvfs.h>

#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

class OnlineGrowTest : public PosixFixture {
 protected:
  [[nodiscard]] ClusterOptions GetClusterOptions() const override {
    return {.disk_server_arguments = {"--size", "64M"}, .slot_count = 4};
  }

  void RestartDiskServer(const std::string& size) {
    const std::filesystem::path path = GetDirectory() / "cluster.json";
    nlohmann::json state = nlohmann::json::parse(ReadTextFile(path).value());
    auto& arguments = state.at("disk_server_arguments");
    arguments = ReplaceOption(arguments, "--size", size);
    ASSERT_THAT(WriteTextFile(path, state.dump()), Succeeds());
    ASSERT_THAT(LocalCluster::Open(GetDirectory())->Restart(ClusterMember::ForDiskServer()),
                Succeeds());
  }

  uint64_t GetCapacity(size_t node_index) {
    struct statvfs statistics{};
    EXPECT_EQ(GetErrno(statvfs(GetMountPoint(node_index).c_str(), &statistics)), 0);
    return statistics.f_blocks * statistics.f_frsize;
  }
};

TEST_F(OnlineGrowTest, MountedNodesUseEnlargedLun) {
  const File open_file(GetPath(0, "open"), O_RDWR | O_CREAT);
  open_file.Write(0, "before");
  ASSERT_LT(GetCapacity(0), 64'000'000);

  ASSERT_NO_FATAL_FAILURE(RestartDiskServer("256M"));
  ASSERT_THAT(RunDiskbound({"grow", GetCluster().GetDevice()}), ExitsWith(0));
  EXPECT_TRUE(WaitUntil([&] { return std::min(GetCapacity(0), GetCapacity(1)) > 200'000'000; }));

  open_file.Write(6, " and after");
  const std::string data = GenerateData(40'000'000, 1);
  RunOnBothNodes([&](size_t index) { WriteFile(GetPath(index, std::to_string(index)), data); });
  EXPECT_TRUE(ReadFile(GetPath(1, "0")) == data);
  EXPECT_TRUE(ReadFile(GetPath(0, "1")) == data);
  EXPECT_EQ(ReadFile(GetPath(1, "open")), "before and after");
}

}  // namespace
}  // namespace diskbound

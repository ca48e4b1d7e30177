#include "support/cluster_fixture.h"

#include "base/text_file.h"
#include "support/program_paths.h"

namespace diskbound {
namespace {

void ExpectCleanStop(const Result<std::vector<std::string>>& problems) {
  ASSERT_THAT(problems, Succeeds());
  EXPECT_THAT(*problems, testing::IsEmpty());
}

}  // namespace

void ClusterFixture::StartCluster(ClusterOptions options) {
  options.directory = GetDirectory();
  const char* const binary = std::getenv("DISKBOUND_BINARY");
  options.binary = binary != nullptr ? binary : kDiskboundPath;
  options.mount_arguments.insert(options.mount_arguments.begin(), {"-o", "read_leases=on"});
  Result<LocalCluster> cluster = LocalCluster::Start(std::move(options));
  ASSERT_THAT(cluster, Succeeds());
  cluster_ = std::move(*cluster);
}

void ClusterFixture::TearDown() {
  if (!cluster_) {
    return;
  }
  ExpectCleanStop(cluster_->StopNodes());
  EXPECT_THAT(RunDiskbound({"fsck", cluster_->GetDevice()}), ExitsWith(0));
  ExpectCleanStop(cluster_->Stop());
  if (HasFailure()) {
    for (const auto& log : std::filesystem::directory_iterator(GetDirectory() / "log")) {
      fmt::print("==> {} <==\n{}", log.path().native(), ReadTextFile(log.path()).value_or(""));
    }
  }
}

}  // namespace diskbound

#include "testing/local_cluster/cluster_options.h"

#include "support/run_diskbound.h"

namespace diskbound {
namespace {

using testing::ElementsAre;

TEST(ClusterOptionsTest, DefaultsToPersistent400TerabyteLun) {
  EXPECT_THAT(
      BuildDiskServerArguments({.directory = "/c"}).value(),
      ElementsAre("--data-directory", "/c/data", "--listen", "127.0.0.1:0", "--size", "400T"));
}

TEST(ClusterOptionsTest, ExplicitArgumentsOverrideProfileAndDefaults) {
  const ClusterOptions options{
      .profile = "flash", .disk_server_arguments = {"--memory", "--latency=1s", "--size", "1G"}};
  EXPECT_THAT(BuildDiskServerArguments(options).value(),
              ElementsAre("--memory", "--latency=1s", "--size", "1G", "--bandwidth", "6.4G",
                          "--listen", "127.0.0.1:0"));
}

TEST(ClusterOptionsTest, RejectsUnknownProfile) {
  EXPECT_TRUE(HasErrorCode(BuildDiskServerArguments({.profile = "tape"}), EINVAL));
}

TEST(ClusterOptionsTest, ReplaceOptionHandlesBothSyntaxes) {
  EXPECT_THAT(ReplaceOption({"--a", "1", "--ab"}, "--a", "2"), ElementsAre("--ab", "--a", "2"));
  EXPECT_THAT(ReplaceOption({"--a=1", "--ab"}, "--a", "2"), ElementsAre("--ab", "--a", "2"));
}

}  // namespace
}  // namespace diskbound

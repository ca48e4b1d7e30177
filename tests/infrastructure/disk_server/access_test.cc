// Which local users can reach a LUN. The tests that change the user need root.
#include <sys/fsuid.h>

#include <future>

#include "infrastructure/disk_server/server_fixture.h"
#include "support/program_paths.h"
#include "testing/disk_server/peer_user.h"

namespace diskbound {
namespace {

constexpr uid_t kOtherUser = 54321;

// Runs `action` on a thread whose new sockets and file accesses belong to `user`.
template <typename Action>
auto RunAsUser(uid_t user, Action action) {
  return std::async(std::launch::async,
                    [&] {
                      setfsuid(user);
                      return action();
                    })
      .get();
}

// The parameter is a loopback address.
class DiskAccessTest : public ServerFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "only root can act as another user";
    }
    options_.listen_address = fmt::format("[{}]:0", GetParam());
  }

  static Status OpenAsUser(uid_t user, const std::string& location) {
    return RunAsUser(user, [&] {
      EventLoop loop;
      return loop.Run(OpenDevice(loop, {location, "client", kLongTimeout})).map([](const auto&) {});
    });
  }
};

TEST_P(DiskAccessTest, WithoutTokenRefusesCommandsAndControlRequestsOfAnotherUser) {
  StartServer();
  const std::string location = server_->GetLocation();
  const auto get_status = [&] {
    return disk_server::SendControlRequest(location, {{"action", "status"}});
  };
  const Status status = OpenAsUser(kOtherUser, location);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().ToString(), testing::HasSubstr("the client is user 54321"));
  EXPECT_FALSE(RunAsUser(kOtherUser, get_status));
  EXPECT_THAT(OpenAsUser(0, location), Succeeds());
  EXPECT_THAT(get_status(), Succeeds());
}

TEST_P(DiskAccessTest, ServerThatRunsAsTheOverflowUserRefusesUnmappedUsers) {
  if (GetValue(RunCommand({"unshare", "--map-user=65534", "true"})).exit_code != 0) {
    GTEST_SKIP() << "user namespaces are unavailable";
  }
  constexpr const char* kScript = R"(
    exec 3< <(exec unshare --map-user=65534 "$0" disk-server --memory --size 1M --threads 1 --listen "$1")
    trap "kill $!" EXIT
    read -r _ _ location <&3
    exec 4<"$0"
    setpriv --reuid "$2" /proc/self/fd/4 fault "$location")";
  const CommandOutput output =
      GetValue(RunCommand({"bash", "-c", kScript, kDiskboundPath, options_.listen_address,
                           std::to_string(kOtherUser)}));
  EXPECT_EQ(output.exit_code, 1);
  EXPECT_THAT(output.standard_error, testing::HasSubstr("outside the server's namespace"));
}

TEST_P(DiskAccessTest, WithoutTokenAdmitsItsOwnUserAndRoot) {
  // The build directory may be inaccessible to the server's user.
  const std::filesystem::path binary = directory_.GetPath() / "diskbound";
  std::filesystem::copy_file(kDiskboundPath, binary);
  for (const auto& path : {directory_.GetPath(), binary}) {
    ASSERT_EQ(chown(path.c_str(), kOtherUser, 0), 0);
  }
  constexpr const char* kScript = R"(
    exec 3< <(exec setpriv --reuid "$2" "$0" disk-server --memory --size 1M --threads 1 --listen "$1")
    trap "kill $!" EXIT
    read -r _ _ location <&3
    for user in "$2" 0 $(($2 + 1)); do
      setpriv --reuid "$user" "$0" fault "$location" >/dev/null
      echo -n "$? "
    done)";
  const CommandOutput output = GetValue(RunCommand(
      {"bash", "-c", kScript, binary, options_.listen_address, std::to_string(kOtherUser)}));
  EXPECT_EQ(output.standard_output, "0 0 1 ");
  EXPECT_THAT(output.standard_error, testing::HasSubstr("the client is user 54322"));
}

TEST_P(DiskAccessTest, TokenAdmitsAnotherUser) {
  options_.token = "secret";
  StartServer();
  setenv("DISKBOUND_TOKEN", "secret", 1);
  EXPECT_THAT(OpenAsUser(kOtherUser, server_->GetLocation()), Succeeds());
  unsetenv("DISKBOUND_TOKEN");
}

TEST_P(DiskAccessTest, ClosedSocketIsNotTakenForRoot) {
  asio::ip::tcp::acceptor acceptor(loop_.GetContext(), {asio::ip::make_address(GetParam()), 0});
  for (const bool sends_reset : {false, true}) {
    asio::ip::tcp::socket client(loop_.GetContext());
    RunAsUser(kOtherUser, [&] { client.connect(acceptor.local_endpoint()); });
    asio::ip::tcp::socket accepted = acceptor.accept();
    EXPECT_EQ(GetValue(disk_server::GetPeerUser(accepted.native_handle())), kOtherUser);
    client.set_option(asio::socket_base::linger(sends_reset, 0));
    client.close();
    EXPECT_FALSE(disk_server::GetPeerUser(accepted.native_handle()));
  }
}

INSTANTIATE_TEST_SUITE_P(, DiskAccessTest, testing::Values("127.0.0.1", "::1"),
                         [](const auto& address) { return address.index == 0 ? "Ipv4" : "Ipv6"; });

using DiskFileModeTest = ServerFixture;

TEST_F(DiskFileModeTest, DataDirectoryAndItsFilesArePrivate) {
  namespace fs = std::filesystem;
  options_.data_directory = directory_.GetPath() / "data";
  options_.trace_path = directory_.GetPath() / "trace";
  StartServer();
  EXPECT_EQ(Write(Connect("node"), SectorNumber(0), 1), IoStatus::kOk);
  EXPECT_EQ(fs::status(options_.data_directory).permissions(), fs::perms::owner_all);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory_.GetPath())) {
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry;
  }
}

}  // namespace
}  // namespace diskbound

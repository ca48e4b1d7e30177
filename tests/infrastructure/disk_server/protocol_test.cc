#include <absl/cleanup/cleanup.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <thread>

#include "device/tcp/wire_protocol.h"
#include "infrastructure/disk_server/server_fixture.h"

namespace diskbound {
namespace {

using enum IoStatus;
using testing::HasSubstr;
using wire::FrameHeader;
using wire::Opcode;

std::string EncodeFrame(const FrameHeader& header, size_t payload_size = 0) {
  return std::string(wire::BytesToText(wire::AsBytes(header))) + std::string(payload_size, 'x');
}

class DiskProtocolTest : public ServerFixture {
 protected:
  // Sends `bytes` on a new connection, and returns all that the server sends until it closes.
  std::string SendBytes(const std::string& bytes) {
    asio::ip::tcp::socket socket(loop_.GetContext());
    socket.connect(GetEndpoint());
    asio::error_code ignored;
    asio::write(socket, asio::buffer(bytes), ignored);
    std::ignore = socket.shutdown(asio::socket_base::shutdown_send, ignored);
    std::string received;
    asio::read(socket, asio::dynamic_buffer(received), ignored);
    return received;
  }

  std::string GetOpenError(const std::string& location, const std::string& name = "node") {
    const auto device = loop_.Run(OpenDevice(loop_, {location, name}));
    return device ? "" : device.error().ToString();
  }

  const std::string login_ =
      EncodeFrame({.opcode = Opcode::kLogin, .tag = 1, .payload_size = 33}, 33);
};

TEST_F(DiskProtocolTest, MalformedRequestsGetAReasonAndChangeNothing) {
  StartServer();
  BlockDevice& device = Connect("node");
  EXPECT_THAT(SendBytes("GET / HTTP/1.0\r\n\r\n"), HasSubstr("not the disk server protocol"));
  EXPECT_THAT(
      SendBytes(EncodeFrame({.opcode = Opcode::kWrite, .tag = 1, .payload_size = 512}, 512)),
      HasSubstr("login must be the first"));
  EXPECT_THAT(
      SendBytes(login_ + EncodeFrame({.opcode = Opcode::kRead, .tag = 1, .read_size = 512})),
      HasSubstr("does not exceed the previous tag"));
  for (const FrameHeader& header : std::vector<FrameHeader>{
           {.opcode = Opcode{}, .tag = 2},
           {.opcode = Opcode::kRead, .tag = 2},
           {.opcode = Opcode::kRead, .tag = 2, .read_size = 2 << 20},
           {.opcode = Opcode::kWrite, .tag = 2, .payload_size = 513},
           {.opcode = Opcode::kWrite, .tag = 2, .payload_size = 1U << 31},
           {.opcode = Opcode::kWrite, .tag = 2, .read_size = 512, .payload_size = 512},
           {.opcode = Opcode::kCompareAndWrite, .tag = 2, .payload_size = 512},
           {.opcode = Opcode::kDrain, .tag = 2, .payload_size = 3}}) {
    EXPECT_THAT(SendBytes(login_ + EncodeFrame(header, 1024)), HasSubstr("malformed request"));
  }
  SendBytes(login_ + EncodeFrame({.opcode = Opcode::kWrite, .tag = 2, .payload_size = 1024}, 1023));
  EXPECT_EQ(Read(device, SectorNumber(0)), 0);
}

TEST_F(DiskProtocolTest, CorruptedStreamsLeaveTheServerWorking) {
  StartServer();
  const std::string stream =
      login_ + EncodeFrame({.opcode = Opcode::kRead, .tag = 2, .read_size = 512}) +
      EncodeFrame({.opcode = Opcode::kDrain, .tag = 3, .payload_size = 8}, 8) +
      EncodeFrame({.opcode = Opcode::kControl, .tag = 4, .payload_size = 2}, 2) +
      EncodeFrame({.opcode = Opcode::kRegister, .tag = 5});
  for (size_t bit = 0; bit < 8 * stream.size(); ++bit) {
    std::string corrupted = stream;
    corrupted[bit / 8] ^= 1 << (bit % 8);
    SendBytes(corrupted);
  }
  EXPECT_EQ(CompareAndWrite(Connect("node"), SectorNumber(0), 0, 1), kOk);
}

TEST_F(DiskProtocolTest, InvalidControlRequestsAreRefused) {
  StartServer();
  for (const char* text :
       {R"([])", R"({"action": "other"})", R"({"action": "add", "rule": {}})",
        R"({"action": "add", "rule": {"stall": "yes"}})",
        R"({"action": "add", "rule": {"latency_ns": -1}})",
        R"({"action": "add", "rule": {"stall": true, "kinds": ["trim"]}})",
        R"({"action": "add", "rule": {"crash": "now"}})", R"({"action": "release", "order": "x"})",
        R"({"action": "profile", "profile": 1})"}) {
    EXPECT_TRUE(HasErrorCode(
        disk_server::SendControlRequest(location_, nlohmann::json::parse(text)), EINVAL))
        << text;
  }
  EXPECT_TRUE(SendControl({{"action", "status"}})["rules"].empty());
}

TEST_F(DiskProtocolTest, TokenIsRequiredOnceTheServerHasOne) {
  const absl::Cleanup unset_token = [] { unsetenv(wire::kTokenVariable); };
  options_.token = "right";
  StartServer();
  EXPECT_THAT(GetOpenError(location_), HasSubstr("wrong token"));
  setenv(wire::kTokenVariable, "righ", 1);
  EXPECT_THAT(GetOpenError(location_), HasSubstr("wrong token"));
  EXPECT_TRUE(HasErrorCode(disk_server::ClearFaults(location_), EACCES));
  setenv(wire::kTokenVariable, "right", 1);
  EXPECT_EQ(Write(Connect("node"), SectorNumber(0), 1), kOk);
}

TEST_F(DiskProtocolTest, OnlyLoopbackDoesWithoutAToken) {
  options_.listen_address = "0.0.0.0:0";
  EXPECT_TRUE(HasErrorCode(DiskServer::Start(options_), EACCES));
}

TEST_F(DiskProtocolTest, OpenFailsWithTheReason) {
  EXPECT_THAT(GetOpenError(location_), HasSubstr("Connection refused"));
  EXPECT_THAT(GetOpenError("tcp://127.0.0.1"), HasSubstr("expected HOST:PORT"));
  EXPECT_THAT(GetOpenError("tcp://127.0.0.1:65536"), HasSubstr("expected HOST:PORT"));
  EXPECT_THAT(GetOpenError(location_, std::string(256, 'x')), HasSubstr("the limit is 255"));

  asio::io_context context;
  asio::ip::tcp::acceptor other_service(context, GetEndpoint());
  const std::jthread thread(
      [&] { other_service.accept().send(asio::buffer(std::string_view("220 ready\r\n"))); });
  EXPECT_THAT(GetOpenError(location_), HasSubstr("not the disk server protocol"));
}

TEST_F(DiskProtocolTest, RestartLosesSentCommandsAndKeepsUnsentOnes) {
  options_.data_directory = directory_.GetPath();
  StartServer();
  BlockDevice& device = Connect("node");
  AddFault({.hold = true});
  const PendingStatus sent = StartWrite(device, SectorNumber(0), 1);
  WaitForHeldCount(1);
  server_.reset();
  EXPECT_EQ(WaitForStatus(sent), kUnknown);
  const std::array unsent = {StartWrite(device, SectorNumber(1), 2),
                             StartWrite(device, SectorNumber(2), 3)};
  StartServer();
  EXPECT_EQ(WaitForStatus(unsent[0]), kOk);
  EXPECT_EQ(WaitForStatus(unsent[1]), kOk);
  EXPECT_EQ(Read(device, SectorNumber(0)), 0);
  EXPECT_EQ(Read(device, SectorNumber(2)), 3);
}

TEST_F(DiskProtocolTest, ClientRefusesAnotherLunAtTheSameAddress) {
  StartServer();
  BlockDevice& device = Connect("node", kShortTimeout);
  StartServer();
  EXPECT_EQ(Write(device, SectorNumber(0), 1), kUnknown);
  EXPECT_EQ(Write(device, SectorNumber(0), 1), kUnknown);
  EXPECT_TRUE(HasErrorCode(loop_.Run(device.Drain()), ETIMEDOUT));
  EXPECT_EQ(Read(Connect("other"), SectorNumber(0)), 0);
}

}  // namespace
}  // namespace diskbound

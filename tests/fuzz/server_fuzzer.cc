// Requests to a disk server inside this process, which must then still answer another client.
#include <spdlog/spdlog.h>

#include <asio/read.hpp>
#include <asio/write.hpp>

#include "device/tcp/tcp_socket.h"
#include "fuzz/frames.h"
#include "testing/disk_server/control_client.h"
#include "testing/disk_server/disk_server.h"

namespace diskbound {
namespace {

void SendRequests(const std::string& location, const std::string& requests) {
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  // libFuzzer's SIGALRM would fail a blocking connect with EINTR.
  socket.async_connect(ResolveAddress(location.substr(wire::kScheme.size())).value().front(),
                       [](asio::error_code error) { CHECK(!error); });
  context.run();
  // The server closes the connection after a malformed request.
  asio::error_code ignored;
  asio::write(socket, asio::buffer(requests), ignored);
  std::ignore = socket.shutdown(asio::socket_base::shutdown_send, ignored);
  std::string replies;
  asio::read(socket, asio::dynamic_buffer(replies), ignored);
}

std::string ConsumeRequests(FuzzedDataProvider& input) {
  uint64_t tag = 1;
  std::string requests;
  if (!input.ConsumeBool()) {
    requests = EncodeFrame({.opcode = wire::Opcode::kLogin, .tag = tag},
                           std::string(sizeof(wire::Proof), '\0') + "fuzzer");
  }
  while (input.remaining_bytes() > 0) {
    requests += input.ConsumeBool() ? EncodeFrame({.opcode = wire::Opcode::kControl, .tag = ++tag},
                                                  input.ConsumeRandomLengthString())
                                    : ConsumeFrame(input, ++tag);
  }
  return requests;
}

}  // namespace
}  // namespace diskbound

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace diskbound;
  spdlog::set_level(spdlog::level::critical);
  FuzzedDataProvider input(data, size);
  const std::string requests = ConsumeRequests(input);
  // That fault ends the process by design.
  if (requests.find("crash") != std::string::npos) {
    return -1;
  }
  const auto server =
      DiskServer::Start({.size = 128 * kSectorSize, .has_reservations = true, .thread_count = 1})
          .value();
  SendRequests(server->GetLocation(), requests);
  CHECK(disk_server::SendControlRequest(server->GetLocation(), {{"action", "status"}}));
  return 0;
}

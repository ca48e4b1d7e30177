// Replies from a mock server inside this process, to a TcpDevice with one request of each kind.
#include <spdlog/spdlog.h>

#include <asio/write.hpp>

#include "device/tcp/tcp_device.h"
#include "fuzz/frames.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// The pause after each frame lets the client send the requests that the next one answers.
Task<> SendReplies(EventLoop& loop, asio::ip::tcp::acceptor& acceptor, FuzzedDataProvider& input) {
  co_await loop.Sleep(20us);
  asio::ip::tcp::socket socket = acceptor.accept();
  socket.set_option(asio::ip::tcp::no_delay(true));
  socket.set_option(asio::socket_base::linger(true, 0));
  const wire::LunIdentity identity = {.sector_count = 128, .has_reservations = 1};
  const std::array handshake = {
      EncodeFrame({.tag = wire::kUnsolicitedTag}, std::string(sizeof(wire::Challenge), '\0')),
      EncodeFrame({.tag = 1}, wire::BytesToText(wire::AsBytes(identity)))};
  asio::error_code error;
  for (uint64_t tag = 0; !error && input.remaining_bytes() > 0; ++tag) {
    const std::string frame =
        tag < handshake.size() && !input.ConsumeBool() ? handshake[tag] : ConsumeFrame(input, tag);
    asio::write(socket, asio::buffer(frame), error);
    co_await loop.Sleep(50us);
  }
}

Task<> Await(auto task) { std::ignore = co_await task; }

Task<> SendRequests(EventLoop& loop, uint16_t port) {
  const DeviceOptions options = {fmt::format("tcp://127.0.0.1:{}", port), "fuzzer", 3ms};
  const Result<std::unique_ptr<TcpDevice>> opened = co_await TcpDevice::Open(loop, options);
  if (!opened) {
    co_return;
  }
  TcpDevice& device = **opened;
  const Sector source{};
  // On the heap, where the address sanitizer sees its bounds.
  std::vector<uint8_t> destination(kSectorSize);
  std::vector<Task<>> requests;
  requests.push_back(Await(device.Read(SectorNumber(0), destination)));
  requests.push_back(Await(device.Write(SectorNumber(1), source)));
  requests.push_back(Await(device.CompareAndWrite(SectorNumber(2), source, source)));
  requests.push_back(Await(device.Register(1)));
  requests.push_back(Await(device.PreemptAndAbort(2)));
  requests.push_back(Await(device.Drain()));
  requests.push_back(Await(device.SendControlRequest("{}")));
  co_await WhenAll(std::move(requests));
}

Task<> RunExchange(EventLoop& loop, asio::ip::tcp::acceptor& acceptor, FuzzedDataProvider& input) {
  std::vector<Task<>> sides;
  sides.push_back(SendRequests(loop, acceptor.local_endpoint().port()));
  sides.push_back(SendReplies(loop, acceptor, input));
  co_await WhenAll(std::move(sides));
}

}  // namespace
}  // namespace diskbound

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::critical);
  FuzzedDataProvider input(data, size);
  diskbound::EventLoop loop;
  // It stays open to the end, so a reconnection cannot reach another program.
  asio::ip::tcp::acceptor acceptor(loop.GetContext(), {asio::ip::address_v4::loopback(), 0});
  loop.Run(diskbound::RunExchange(loop, acceptor, input));
  return 0;
}

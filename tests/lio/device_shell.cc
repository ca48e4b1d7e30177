// Keeps a device open in a guest and runs BlockDevice calls for test_device.py.
// Usage: device_shell DEVICE TIMEOUT REQUEST_FIFO REPLY_FILE
// A request is a line with an operation and up to three numbers. Each gets one reply line.
#include <fcntl.h>

#include <algorithm>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/read_until.hpp>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/synchronization.h"
#include "base/units.h"
#include "device/open_device.h"

namespace diskbound {
namespace {

std::string FormatStatus(IoStatus status) {
  constexpr std::array kNames = {"ok", "miscompare", "conflict", "unknown", "failed"};
  return kNames[static_cast<size_t>(status)];
}

std::string FormatStatus(const Status& status) {
  return status ? "ok" : strerrorname_np(status.error().code);
}

// Each 8-byte word holds `value` times its position from 1, so that misplaced data is detected.
std::vector<uint8_t> MakePattern(uint64_t value, size_t size) {
  std::vector<uint8_t> pattern(size);
  for (size_t offset = 0; offset < size; offset += 8) {
    const uint64_t word = value * (offset / 8 + 1);
    std::memcpy(&pattern[offset], &word, 8);
  }
  return pattern;
}

// Replies with the value of the pattern.
Task<std::string> ReadPattern(BlockDevice& device, SectorNumber sector, size_t size) {
  std::vector<uint8_t> data(size);
  if (const IoStatus status = co_await device.Read(sector, data); status != IoStatus::kOk) {
    co_return FormatStatus(status);
  }
  uint64_t value = 0;
  std::memcpy(&value, data.data(), 8);
  co_return data == MakePattern(value, size) ? std::to_string(value) : "corrupt";
}

Task<IoStatus> WritePattern(BlockDevice& device, SectorNumber sector, uint64_t value, size_t size) {
  co_return co_await device.Write(sector, MakePattern(value, size), Priority::kData);
}

Task<IoStatus> SwapPattern(BlockDevice& device, SectorNumber sector, uint64_t expected,
                           uint64_t desired, Priority priority = Priority::kMetadata) {
  co_return co_await device.Execute({.kind = Command::Kind::kCompareAndWrite,
                                     .priority = priority,
                                     .sector = sector,
                                     .source = MakePattern(desired, kSectorSize),
                                     .expected = MakePattern(expected, kSectorSize)});
}

Task<std::string> IncrementCounter(BlockDevice& device, SectorNumber sector, uint64_t count) {
  while (count > 0) {
    const uint64_t value = std::stoull(co_await ReadPattern(device, sector, kSectorSize));
    const IoStatus status = co_await SwapPattern(device, sector, value, value + 1);
    if (status != IoStatus::kOk && status != IoStatus::kMiscompare) {
      co_return FormatStatus(status);
    }
    count -= status == IoStatus::kOk ? 1 : 0;
  }
  co_return "ok";
}

// Writes `count` adjacent extents at once, sends a heartbeat to sector 1 behind them, and verifies
// the extents. Replies with the number of writes that completed before the heartbeat.
Task<std::string> WriteExtents(BlockDevice& device, SectorNumber sector, uint64_t count,
                               size_t size) {
  uint64_t completed_count = 0;
  const auto write = [&](uint64_t index) -> Task<> {
    co_await WritePattern(device, sector + index * size / kSectorSize, sector.GetValue() + index,
                          size);
    ++completed_count;
  };
  const auto send_heartbeat = [&]() -> Task<std::string> {
    const IoStatus status =
        co_await SwapPattern(device, SectorNumber(1), 0, 0, Priority::kHeartbeat);
    co_return status == IoStatus::kOk ? std::to_string(completed_count) : FormatStatus(status);
  };
  const auto write_all = [&]() -> Task<bool> {
    std::vector<Task<>> writes;
    writes.reserve(count);
    for (uint64_t index = 0; index < count; ++index) {
      writes.push_back(write(index));
    }
    co_await WhenAll(std::move(writes));
    co_return true;
  };
  const std::string reply = (co_await WhenBoth(write_all(), send_heartbeat())).second;
  for (uint64_t index = 0; index < count; ++index) {
    if (co_await ReadPattern(device, sector + index * size / kSectorSize, size) !=
        std::to_string(sector.GetValue() + index)) {
      co_return "corrupt";
    }
  }
  co_return reply;
}

Task<std::string> RunRequest(BlockDevice& device, std::string request) {
  std::string operation;
  uint64_t first = 0;
  uint64_t second = 0;
  uint64_t third = 0;
  std::istringstream(request) >> operation >> first >> second >> third;
  if (operation == "read") {
    co_return co_await ReadPattern(device, SectorNumber(first), std::max(second, kSectorSize));
  }
  if (operation == "write") {
    co_return FormatStatus(
        co_await WritePattern(device, SectorNumber(first), second, std::max(third, kSectorSize)));
  }
  if (operation == "swap") {
    co_return FormatStatus(co_await SwapPattern(device, SectorNumber(first), second, third));
  }
  if (operation == "increment") {
    co_return co_await IncrementCounter(device, SectorNumber(first), second);
  }
  if (operation == "write-extents") {
    co_return co_await WriteExtents(device, SectorNumber(first), second, third);
  }
  if (operation == "register") {
    co_return FormatStatus(co_await device.Register(first));
  }
  if (operation == "preempt") {
    co_return FormatStatus(co_await device.PreemptAndAbort(first));
  }
  if (operation == "rotate") {
    const Result<uint64_t> key = co_await device.RotateKey(first, second);
    if (key == second) {
      device.ConfirmKeyRotation(first);
    }
    co_return key ? std::to_string(*key) : key.error().ToString();
  }
  if (operation == "reset") {
    co_return FormatStatus(co_await device.ResetLun(/*absent_key=*/0, {}));
  }
  CHECK(operation == "drain");
  co_return FormatStatus(co_await device.Drain());
}

Task<> ServeRequests(EventLoop& loop, BlockDevice& device, const char* request_path,
                     const char* reply_path) {
  // Opened for writing too, so that the FIFO has no end of file between two requests.
  asio::posix::stream_descriptor requests(loop.GetContext(), open(request_path, O_RDWR));
  std::ofstream replies(reply_path, std::ios::app);
  for (std::string reply = "ok";;) {
    replies << reply << '\n' << std::flush;
    std::string request;
    Event has_request(loop);
    asio::async_read_until(requests, asio::dynamic_buffer(request), '\n',
                           [&](const asio::error_code&, size_t) { has_request.Set(); });
    co_await has_request.Wait();
    reply = co_await RunRequest(device, request);
  }
}

}  // namespace
}  // namespace diskbound

// NOLINTNEXTLINE(bugprone-exception-escape): an exception must end the process and fail the test.
int main(int argument_count, char** arguments) {
  using namespace diskbound;
  CHECK(argument_count == 5);
  EventLoop loop;
  const auto device =
      loop.Run(OpenDevice(loop, {.location = arguments[1],
                                 .command_timeout = ParseDuration(arguments[2]).value(),
                                 .has_repeating_images = true,
                                 .allows_atomicity_defect = true}));
  if (!device) {
    std::ofstream(arguments[4], std::ios::app) << device.error().ToString() << '\n';
    return 1;
  }
  loop.Run(ServeRequests(loop, **device, arguments[3], arguments[4]));
}

#pragma once

#include <gmock/gmock.h>

#include <asio/ip/tcp.hpp>
#include <fstream>

#include "device/open_device.h"
#include "support/run_diskbound.h"
#include "support/temporary_directory.h"
#include "testing/disk_server/control_client.h"
#include "testing/disk_server/disk_server.h"

namespace diskbound {

inline Sector MakeSector(uint8_t value) {
  Sector sector;
  sector.fill(value);
  return sector;
}

// A disk server's port, which stays reserved across restarts, and clients on one event loop.
class ServerFixture : public testing::Test {
 protected:
  using PendingStatus = std::shared_ptr<std::optional<IoStatus>>;

  static constexpr uint64_t kLunSize = 400'000'000'000'000;
  static constexpr uint64_t kSectorCount = kLunSize / kSectorSize;
  static constexpr Duration kLongTimeout = std::chrono::seconds(60);
  // For commands whose reply never comes.
  static constexpr Duration kShortTimeout = std::chrono::milliseconds(500);

  ServerFixture() {
    port_reservation_.set_option(asio::socket_base::reuse_address(true));
    port_reservation_.bind({asio::ip::address_v4::loopback(), 0});
    options_.listen_address = fmt::format("127.0.0.1:{}", GetEndpoint().port());
    location_ = "tcp://" + options_.listen_address;
  }
  ~ServerFixture() override { loop_.DestroyTasks(); }

  template <typename T>
  static T GetValue(Result<T> result) {
    if (!result) {
      throw std::runtime_error(result.error().ToString());
    }
    return std::move(*result);
  }

  [[nodiscard]] asio::ip::tcp::endpoint GetEndpoint() const {
    return port_reservation_.local_endpoint();
  }

  // Starts or restarts the server inside this process.
  void StartServer() {
    server_.reset();
    server_ = GetValue(DiskServer::Start(options_));
  }

  BlockDevice& Connect(const std::string& name, Duration timeout = kLongTimeout) {
    return *devices_.emplace_back(
        GetValue(loop_.Run(OpenDevice(loop_, {location_, name, timeout}))));
  }

  IoStatus Write(BlockDevice& device, SectorNumber sector, uint8_t value) {
    return loop_.Run(device.Write(sector, MakeSector(value)));
  }

  IoStatus CompareAndWrite(BlockDevice& device, SectorNumber sector, uint8_t expected,
                           uint8_t desired) {
    return loop_.Run(device.CompareAndWrite(sector, MakeSector(expected), MakeSector(desired)));
  }

  // Returns the value of all bytes of the sector.
  uint8_t Read(BlockDevice& device, SectorNumber sector) {
    Sector contents = MakeSector(0xEE);
    EXPECT_EQ(loop_.Run(device.Read(sector, contents)), IoStatus::kOk);
    EXPECT_EQ(contents, MakeSector(contents[0]));
    return contents[0];
  }

  // Returns once the write has left, without its reply.
  PendingStatus StartWrite(BlockDevice& device, SectorNumber sector, uint8_t value) {
    auto status = std::make_shared<std::optional<IoStatus>>();
    loop_.Spawn(StoreWriteStatus(device, sector, MakeSector(value), status));
    loop_.Run(loop_.Sleep(std::chrono::milliseconds(2)));
    return status;
  }

  void WaitUntil(const std::function<bool()>& condition) {
    const Instant deadline = loop_.Now() + kLongTimeout;
    while (!condition()) {
      ASSERT_LT(loop_.Now(), deadline);
      loop_.Run(loop_.Sleep(std::chrono::milliseconds(1)));
    }
  }

  std::optional<IoStatus> WaitForStatus(const PendingStatus& status) {
    WaitUntil([&] { return status->has_value(); });
    return *status;
  }

  nlohmann::json SendControl(const nlohmann::json& request) {
    return GetValue(disk_server::SendControlRequest(location_, request));
  }
  void AddFault(const disk_server::FaultRule& rule) {
    ASSERT_THAT(disk_server::AddFault(location_, rule), Succeeds());
  }
  void WaitForHeldCount(size_t count) {
    WaitUntil([&] { return SendControl({{"action", "status"}})["held"].size() == count; });
  }
  void ReleaseHeldCommands() { SendControl({{"action", "release"}}); }

  // Returns "INITIATOR KIND RESULT" for each line.
  [[nodiscard]] std::vector<std::string> ReadTrace() const {
    std::vector<std::string> entries;
    std::ifstream file(options_.trace_path);
    for (std::string text; std::getline(file, text);) {
      const nlohmann::json line = nlohmann::json::parse(text);
      entries.push_back(fmt::format("{} {} {}", line.value("initiator", ""), line.value("kind", ""),
                                    line.value("result", "")));
    }
    return entries;
  }

  TemporaryDirectory directory_;
  DiskServerOptions options_{.size = kLunSize, .thread_count = 3};
  std::string location_;
  std::unique_ptr<DiskServer> server_;
  EventLoop loop_;
  std::vector<std::unique_ptr<BlockDevice>> devices_;

 private:
  static Task<> StoreWriteStatus(BlockDevice& device, SectorNumber sector, Sector contents,
                                 PendingStatus status) {
    *status = co_await device.Write(sector, contents);
  }

  asio::ip::tcp::socket port_reservation_{loop_.GetContext(), asio::ip::tcp::v4()};
};

}  // namespace diskbound

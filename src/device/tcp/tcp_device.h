// The LUN of a disk server.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "device/block_device.h"
#include "device/open_device.h"
#include "device/tcp/tcp_connection.h"

namespace diskbound {

// When the connection is lost, the commands that were sent complete with kUnknown. The others wait
// for a new connection to the same LUN until their timeout. Drain() ends every other connection
// with this initiator name, and leaves the commands that this device still awaits alone.
class TcpDevice final : public BlockDevice {
 public:
  static Task<Result<std::unique_ptr<TcpDevice>>> Open(EventLoop& loop, DeviceOptions options);
  ~TcpDevice() override;

  [[nodiscard]] uint64_t GetSectorCount() const override { return identity_->sector_count; }
  [[nodiscard]] uint64_t GetLunId() const override { return lun_id_; }
  [[nodiscard]] uint32_t GetMaxUnmapSectorCount() const override {
    return wire::kMaxUnmapSectorCount;
  }
  Task<IoStatus> Execute(Command command) override;
  Task<Status> Drain() override;
  void RenewClientId() override;
  [[nodiscard]] bool HasReservations() const override { return identity_->has_reservations != 0; }
  Task<Status> Register(uint64_t key) override;
  Task<Status> PreemptAndAbort(uint64_t victim_key) override;

  // Sends a JSON request to the server's fault and counter interface, and returns the JSON reply.
  Task<Result<std::string>> SendControlRequest(std::string request);

 private:
  struct Reply {
    std::optional<wire::ReplyCode> code;  // Empty if the outcome is unknown.
    std::string text;
  };

  TcpDevice(EventLoop& loop, DeviceOptions options, std::vector<asio::ip::tcp::endpoint> endpoints)
      : loop_(loop), options_(std::move(options)), endpoints_(std::move(endpoints)) {}

  [[nodiscard]] bool IsConnected() const { return connection_ && connection_->IsOpen(); }
  Task<Status> Connect(Instant deadline);
  Task<bool> WaitForConnection(Instant deadline);
  // Sends `request` at most once: it moves to a new connection only if no byte of it was sent.
  Task<Reply> SendRequest(TcpConnection::Request request);
  [[nodiscard]] Status ConvertToStatus(const Reply& reply) const;

  EventLoop& loop_;
  const DeviceOptions options_;
  const std::vector<asio::ip::tcp::endpoint> endpoints_;
  // Identifies this device across its connections.
  uint64_t client_id_ = loop_.GenerateRandom() | 1;
  bool may_be_fenced_ = false;
  std::optional<wire::LunIdentity> identity_;
  uint64_t lun_id_ = 0;
  std::shared_ptr<TcpConnection> connection_;
  bool is_reconnecting_ = false;
  WaitQueue reconnect_ended_{loop_};
  std::string last_connect_error_;
};

}  // namespace diskbound

#include "device/tcp/tcp_device.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "device/tcp/tcp_socket.h"

namespace diskbound {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(5);
constexpr Duration kReconnectInterval = std::chrono::milliseconds(50);

TcpConnection::Request MakeRequest(const Command& command) {
  switch (command.kind) {
    case Command::Kind::kRead:
      return {wire::Opcode::kRead, command.sector.GetValue(), {}, command.destination};
    case Command::Kind::kWrite:
      return {wire::Opcode::kWrite, command.sector.GetValue(), {command.source}, {}};
    case Command::Kind::kCompareAndWrite:
      return {wire::Opcode::kCompareAndWrite,
              command.sector.GetValue(),
              {command.expected, command.source},
              {}};
    case Command::Kind::kUnmap:
      return {wire::Opcode::kUnmap,
              command.sector.GetValue(),
              {wire::AsBytes(command.unmap_sector_count)},
              {}};
  }
  std::abort();
}

Status ReportFencedClient(Status status) {
  if (HasErrorKind(status, ErrorKind::kNotRegistered)) {
    return MakeError(ErrorKind::kRevoked, "another process has drained this initiator name");
  }
  return status;
}

}  // namespace

Task<Result<std::unique_ptr<TcpDevice>>> TcpDevice::Open(EventLoop& loop, DeviceOptions options) {
  if (!options.location.starts_with(wire::kScheme)) {
    co_return MakeError(EINVAL, "'{}' is not a disk server: expected tcp://HOST:PORT",
                        options.location);
  }
  if (options.initiator_name.size() > wire::kMaxInitiatorNameSize) {
    co_return MakeError(EINVAL, "the initiator name has {} bytes, and the limit is {}",
                        options.initiator_name.size(), wire::kMaxInitiatorNameSize);
  }
  CO_ASSIGN_OR_RETURN(auto endpoints,
                      ResolveAddress(options.location.substr(wire::kScheme.size())));
  std::unique_ptr<TcpDevice> device(new TcpDevice(loop, options, std::move(endpoints)));
  if (const Status status = co_await device->Connect(Instant::max()); !status) {
    co_return MakeError(status.error().code, "cannot open {}: {}", options.location,
                        status.error().ToString());
  }
  co_return device;
}

TcpDevice::~TcpDevice() {
  if (connection_) {
    connection_->Close({ESHUTDOWN, {}});
  }
}

Task<IoStatus> TcpDevice::Execute(Command command) {
  CHECK(command.GetSize() <= kMaxTransferSize && command.GetSize() % kSectorSize == 0);
  if (command.GetSize() == 0 && command.unmap_sector_count == 0) {
    co_return IoStatus::kOk;
  }
  const Reply reply = co_await SendRequest(MakeRequest(command));
  if (!reply.code) {
    co_return IoStatus::kUnknown;
  }
  switch (*reply.code) {
    case wire::ReplyCode::kOk:
      co_return IoStatus::kOk;
    case wire::ReplyCode::kMiscompare:
      co_return IoStatus::kMiscompare;
    case wire::ReplyCode::kReservationConflict:
      co_return IoStatus::kReservationConflict;
    case wire::ReplyCode::kAborted:
      co_return IoStatus::kUnknown;
    case wire::ReplyCode::kNoSpace:
      co_return IoStatus::kNoSpace;
    case wire::ReplyCode::kFailed:
      break;
  }
  spdlog::warn("{}: command at sector {} failed: {}", options_.location, command.sector,
               reply.text);
  co_return IoStatus::kFailed;
}

Task<Status> TcpDevice::Drain() {
  const Reply reply = co_await SendRequest({.opcode = wire::Opcode::kDrain});
  if (!reply.code && connection_) {
    // The request may be stuck behind commands that the server has no room for.
    connection_->Close({ETIMEDOUT, "a drain timed out"});
  }
  co_return ReportFencedClient(ConvertToStatus(reply));
}

void TcpDevice::RenewClientId() {
  if (std::exchange(may_be_fenced_, false)) {
    client_id_ = loop_.GenerateRandom() | 1;
    if (connection_) {
      connection_->Close({ESTALE, "a new login follows a reservation conflict"});
    }
  }
}

Task<Status> TcpDevice::Register(uint64_t key) {
  co_return ReportFencedClient(
      ConvertToStatus(co_await SendRequest({.opcode = wire::Opcode::kRegister, .argument = key})));
}

Task<Status> TcpDevice::PreemptAndAbort(uint64_t victim_key) {
  const Reply reply =
      co_await SendRequest({.opcode = wire::Opcode::kPreemptAndAbort, .argument = victim_key});
  co_return reply.code == wire::ReplyCode::kMiscompare ? MakeError(ErrorKind::kKeyAlreadyRemoved)
                                                       : ConvertToStatus(reply);
}

Task<Result<std::string>> TcpDevice::SendControlRequest(std::string request) {
  Reply reply = co_await SendRequest(
      {.opcode = wire::Opcode::kControl, .payload = {wire::TextToBytes(request)}});
  CO_RETURN_IF_ERROR(ConvertToStatus(reply));
  co_return std::move(reply.text);
}

Task<Status> TcpDevice::Connect(Instant deadline) {
  Error error;
  for (const asio::ip::tcp::endpoint& endpoint : endpoints_) {
    const auto connection = std::make_shared<TcpConnection>(loop_);
    absl::Cleanup close_connection = [&] { connection->Close({ESHUTDOWN, {}}); };
    const Duration peer_timeout = std::max(options_.command_timeout, kConnectTimeout);
    // Nothing repeats the first attempt, so a slow server gets as long as it does for a command.
    const Duration timeout = identity_ ? kConnectTimeout : peer_timeout;
    const Result<wire::LunIdentity> identity =
        co_await connection->Open(endpoint, options_.initiator_name, client_id_,
                                  std::min(deadline, loop_.Now() + timeout), peer_timeout);
    if (!identity) {
      error = identity.error();
    } else if (identity_ && !identity->CanReplace(*identity_)) {
      error = {ENXIO,
               "the server has another LUN, a smaller one, or another --reservations setting"};
    } else {
      std::move(close_connection).Cancel();
      if (!identity_) {
        // A copy of the server's data directory has the same serial number, at another address.
        lun_id_ = XXH3_64bits_withSeed(endpoint.data(), endpoint.size(), identity->serial_number);
      }
      identity_ = *identity;
      connection_ = connection;
      co_return Status();
    }
  }
  co_return tl::unexpected(error);
}

// One of the waiting commands makes the attempt, so the device needs no task of its own.
Task<bool> TcpDevice::WaitForConnection(Instant deadline) {
  while (!IsConnected() && loop_.Now() < deadline) {
    if (is_reconnecting_) {
      co_await reconnect_ended_.WaitFor(deadline - loop_.Now());
      continue;
    }
    is_reconnecting_ = true;
    const absl::Cleanup end_attempt = [this] {
      is_reconnecting_ = false;
      reconnect_ended_.NotifyAll();
    };
    if (connection_) {
      spdlog::warn("{}: connection lost: {}", options_.location,
                   connection_->GetCloseReason().ToString());
      connection_.reset();
    }
    const Status status = co_await Connect(deadline);
    if (status) {
      spdlog::info("{}: reconnected", options_.location);
      last_connect_error_.clear();
      continue;
    }
    if (const std::string text = status.error().ToString(); text != last_connect_error_) {
      spdlog::warn("{}: cannot reconnect: {}", options_.location, text);
      last_connect_error_ = text;
    }
    co_await loop_.Sleep(std::min(kReconnectInterval, deadline - loop_.Now()));
  }
  co_return IsConnected();
}

Task<TcpDevice::Reply> TcpDevice::SendRequest(TcpConnection::Request request) {
  const Instant deadline = loop_.Now() + options_.command_timeout;
  for (Duration timeout = options_.command_timeout; timeout > Duration::zero();
       timeout = deadline - loop_.Now()) {
    if (!IsConnected()) {
      co_await WaitForConnection(deadline);
      continue;
    }
    const std::shared_ptr<TcpConnection> connection = connection_;
    std::vector<uint64_t> awaited_tags;
    if (request.opcode == wire::Opcode::kDrain) {
      awaited_tags = connection->GetAwaitedTags();
      request.payload[0] = {reinterpret_cast<const uint8_t*>(awaited_tags.data()),
                            std::span(awaited_tags).size_bytes()};
    }
    TcpConnection::Exchange exchange(*connection, request);
    co_await exchange.Wait(timeout);
    if (exchange.WasSent()) {
      may_be_fenced_ |= exchange.reply_code == wire::ReplyCode::kReservationConflict;
      co_return Reply{exchange.reply_code, std::move(exchange.reply_text)};
    }
  }
  co_return Reply{};
}

Status TcpDevice::ConvertToStatus(const Reply& reply) const {
  if (reply.code == wire::ReplyCode::kOk) {
    return {};
  }
  if (reply.code == wire::ReplyCode::kReservationConflict) {
    return MakeError(ErrorKind::kNotRegistered, "initiator '{}' is not registered",
                     options_.initiator_name);
  }
  if (reply.code == wire::ReplyCode::kFailed) {
    return MakeError(EINVAL, "{}", reply.text);
  }
  return MakeError(ErrorKind::kUnavailable, "no answer from {}", options_.location);
}

}  // namespace diskbound

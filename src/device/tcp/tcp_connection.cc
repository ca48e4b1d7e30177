#include "device/tcp/tcp_connection.h"

#include <cstring>

#include "device/tcp/tcp_socket.h"

namespace diskbound {
namespace {

constexpr size_t kMaxReplyTextSize = 64 << 20;

std::span<uint8_t> ResizeText(std::string& text, size_t size) {
  text.resize(size);
  return {reinterpret_cast<uint8_t*>(text.data()), size};
}

}  // namespace

TcpConnection::Exchange::Exchange(TcpConnection& connection, const Request& request)
    : connection_(connection), destination_(request.destination), completion_(connection.loop_) {
  CHECK(connection.IsOpen());
  header.opcode = request.opcode;
  header.tag = ++connection.last_tag_;
  header.argument = request.argument;
  header.read_size = request.destination.size();
  payload = request.payload;
  connection.exchanges_.emplace(header.tag, this);
  connection.writer_.Push(*this);
  if (!std::exchange(connection.is_flush_scheduled_, true)) {
    connection.loop_.CallWhenIdle([self = connection.shared_from_this()] { self->Flush(); });
  }
}

TcpConnection::Exchange::~Exchange() {
  if (!reply_code) {
    connection_.exchanges_.erase(header.tag);
  }
  if (connection_.incoming_exchange_ == this) {
    connection_.incoming_exchange_ = nullptr;
    connection_.reader_.DiscardPayload();
  }
  // The rest of a frame that was sent in part is gone, so the stream cannot continue.
  if (is_linked() && WasSent()) {
    connection_.Close({ETIMEDOUT, "a request timed out while it was being sent"});
  }
}

Task<Result<wire::LunIdentity>> TcpConnection::Open(asio::ip::tcp::endpoint endpoint,
                                                    std::string initiator_name, uint64_t client_id,
                                                    Instant deadline, Duration peer_timeout) {
  socket_.async_connect(endpoint, [self = shared_from_this(), peer_timeout](auto error) {
    if (error) {
      self->Close({error.value(), {}});
    } else if (self->IsOpen()) {
      ConfigureSocket(self->socket_.native_handle(), peer_timeout);
      self->ReceiveWhenReady();
    }
  });
  if (!co_await has_challenge_or_closed_.WaitFor(deadline - loop_.Now())) {
    co_return MakeError(ETIMEDOUT);
  }
  if (!IsOpen()) {
    co_return tl::unexpected(close_reason_);
  }
  wire::Challenge challenge;
  std::memcpy(challenge.data(), unsolicited_payload_.data(), challenge.size());
  const wire::Proof proof =
      wire::ComputeProof(wire::GetTokenFromEnvironment(), challenge, initiator_name);
  Exchange login(*this, {.opcode = wire::Opcode::kLogin,
                         .argument = client_id,
                         .payload = {proof, wire::TextToBytes(initiator_name)}});
  co_await login.Wait(deadline - loop_.Now());
  if (!login.reply_code) {
    co_return IsOpen() ? MakeError(ETIMEDOUT) : tl::unexpected(close_reason_);
  }
  wire::LunIdentity identity;
  if (login.reply_code != wire::ReplyCode::kOk || login.reply_text.size() != sizeof(identity)) {
    co_return MakeError(EPROTO, "malformed reply to the login");
  }
  std::memcpy(&identity, login.reply_text.data(), sizeof(identity));
  co_return identity;
}

void TcpConnection::Close(Error reason) {
  if (close_reason_.code != 0) {
    return;
  }
  close_reason_ = std::move(reason);
  asio::error_code ignored;
  std::ignore = socket_.close(ignored);
  writer_.TakeQueue();
  has_challenge_or_closed_.Set();
  for (const auto& [tag, exchange] : exchanges_) {
    exchange->completion_.NotifyOne();
  }
}

std::vector<uint64_t> TcpConnection::GetAwaitedTags() const {
  std::vector<uint64_t> tags;
  tags.reserve(exchanges_.size());
  for (const auto& [tag, exchange] : exchanges_) {
    tags.push_back(tag);
  }
  return tags;
}

Result<std::span<uint8_t>> TcpConnection::BeginFrame(const wire::FrameHeader& header) {
  if (header.payload_size > kMaxReplyTextSize || header.code > wire::ReplyCode::kNoSpace) {
    return MakeError(EPROTO, "malformed reply: code {}, payload_size {}",
                     static_cast<int>(header.code), header.payload_size);
  }
  incoming_header_ = header;
  if (header.tag == wire::kUnsolicitedTag) {
    return ResizeText(unsolicited_payload_, header.payload_size);
  }
  const auto found = exchanges_.find(header.tag);
  if (found == exchanges_.end()) {
    return std::span<uint8_t>();  // The request has timed out.
  }
  incoming_exchange_ = found->second;
  const std::span<uint8_t> destination = incoming_exchange_->destination_;
  if (header.code != wire::ReplyCode::kOk || destination.empty()) {
    return ResizeText(incoming_exchange_->reply_text, header.payload_size);
  }
  if (header.payload_size != destination.size()) {
    return MakeError(EPROTO, "a read of {} bytes returned {}", destination.size(),
                     header.payload_size);
  }
  return destination;
}

Status TcpConnection::EndFrame() {
  if (incoming_header_.tag == wire::kUnsolicitedTag) {
    if (incoming_header_.code != wire::ReplyCode::kOk) {
      return MakeError(EACCES, "the disk server refused: {}", unsolicited_payload_);
    }
    if (unsolicited_payload_.size() != sizeof(wire::Challenge)) {
      return MakeError(EPROTO, "malformed challenge of {} bytes", unsolicited_payload_.size());
    }
    has_challenge_or_closed_.Set();
  } else if (Exchange* exchange = std::exchange(incoming_exchange_, nullptr)) {
    exchanges_.erase(incoming_header_.tag);
    exchange->reply_code = incoming_header_.code;
    exchange->completion_.NotifyOne();
  }
  return {};
}

void TcpConnection::ReceiveWhenReady() {
  socket_.async_wait(asio::socket_base::wait_read, [self = shared_from_this()](auto /*error*/) {
    if (!self->IsOpen()) {
      return;
    }
    if (Status status = self->reader_.Receive(self->socket_.native_handle(), *self); !status) {
      self->Close(std::move(status.error()));
    } else {
      self->ReceiveWhenReady();
    }
  });
}

void TcpConnection::Flush() {
  FrameWriter::Queue sent;
  if (Status status = writer_.Send(socket_.native_handle(), sent); !status) {
    Close(std::move(status.error()));
  }
  is_flush_scheduled_ = !writer_.IsEmpty();
  if (is_flush_scheduled_) {
    socket_.async_wait(asio::socket_base::wait_write,
                       [self = shared_from_this()](auto /*error*/) { self->Flush(); });
  }
}

}  // namespace diskbound

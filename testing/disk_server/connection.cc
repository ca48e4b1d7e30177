#include "testing/disk_server/connection.h"

#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <unistd.h>

#include "device/block_device.h"
#include "device/tcp/tcp_socket.h"
#include "testing/disk_server/control_handler.h"
#include "testing/disk_server/peer_user.h"
#include "testing/disk_server/worker.h"

namespace diskbound::disk_server {
namespace {

using wire::Opcode;
using wire::ReplyCode;

constexpr Duration kLoginTimeout = std::chrono::seconds(10);
constexpr Duration kPeerTimeout = std::chrono::seconds(60);
constexpr size_t kMaxControlRequestSize = 16 << 10;
// The server stops reading from a connection whose unanswered requests have this many buffer bytes.
constexpr size_t kMaxOutstandingSize = 256 << 20;

// The limit bounds the effect of a step of the wall clock.
Duration GetTimeInSocket(const FrameReader& reader) {
  const Duration now = GetWallTime();
  return std::clamp<Duration>(now - reader.GetReceiveTime().value_or(now), Duration::zero(),
                              std::chrono::milliseconds(1));
}

bool IsTransferSize(size_t size) {
  return size > 0 && size <= kMaxTransferSize && size % kSectorSize == 0;
}

bool HasValidSizes(const wire::FrameHeader& header) {
  const size_t size = header.payload_size;
  if (header.opcode != Opcode::kRead && header.read_size != 0) {
    return false;
  }
  switch (header.opcode) {
    case Opcode::kRead:
      return size == 0 && IsTransferSize(header.read_size);
    case Opcode::kWrite:
      return IsTransferSize(size);
    case Opcode::kCompareAndWrite:
      return size == 2 * kSectorSize;
    case Opcode::kUnmap:
      return size == sizeof(uint32_t);
    case Opcode::kRegister:
    case Opcode::kPreemptAndAbort:
      return size == 0;
    case Opcode::kLogin:
      return size > sizeof(wire::Proof) &&
             size <= sizeof(wire::Proof) + wire::kMaxInitiatorNameSize;
    case Opcode::kDrain:
      return size <= kMaxTransferSize && size % sizeof(uint64_t) == 0;
    case Opcode::kControl:
      return size <= kMaxControlRequestSize;
  }
  return false;
}

Status CheckPeerIsOwnerOrRoot(const File& socket) {
  const Result<uid_t> user = GetPeerUser(socket.GetDescriptor());
  if (user && (*user == 0 || *user == geteuid())) {
    return {};
  }
  return MakeError(
      EPROTO,
      "without a token the server admits only root and user {}, and the client is {}: "
      "set {} on the server and its clients",
      geteuid(),
      user ? fmt::format("user {}", *user) : fmt::format("unknown ({})", user.error().ToString()),
      wire::kTokenVariable);
}

}  // namespace

void Connection::Start() {
  ConfigureSocket(socket_.GetDescriptor(), kPeerTimeout);
  const int is_enabled = 1;
  setsockopt(socket_.GetDescriptor(), SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
  login_deadline_ = GetMonotonicTime() + kLoginTimeout;
  events_ = EPOLLIN;
  worker_.Watch(EPOLL_CTL_ADD, socket_, events_, this);
  randombytes_buf(challenge_.data(), challenge_.size());
  SendUnsolicited(ReplyCode::kOk, wire::BytesToText(challenge_));
}

void Connection::Receive() {
  if (!IsOpen()) {
    return;
  }
  const Status status = reader_.Receive(socket_.GetDescriptor(), *this);
  if (status) {
    UpdateEvents();
    return;
  }
  if (status.error().code == EPROTO) {
    spdlog::warn("closing a connection: {}", status.error().message);
    SendUnsolicited(ReplyCode::kFailed, status.error().message);
  }
  Close();
}

Result<std::span<uint8_t>> Connection::BeginFrame(const wire::FrameHeader& header) {
  if (!HasValidSizes(header)) {
    return MakeError(EPROTO, "malformed request: opcode {}, read_size {}, payload_size {}",
                     static_cast<int>(header.opcode), header.read_size, header.payload_size);
  }
  if ((header.opcode == Opcode::kLogin) != (initiator == nullptr)) {
    return MakeError(EPROTO, "a login must be the first request, and the only one");
  }
  if (header.tag <= last_tag_) {
    return MakeError(EPROTO, "tag {} does not exceed the previous tag {}", header.tag, last_tag_);
  }
  last_tag_ = header.tag;
  incoming_ = AllocateRequest(header);
  return incoming_->GetData().first(header.payload_size);
}

Status Connection::EndFrame() {
  ServerState& state = worker_.GetState();
  Request& request = *incoming_;
  if (request.command.opcode == Opcode::kLogin) {
    RETURN_IF_ERROR(LogIn(request));
  } else if (request.command.opcode == Opcode::kControl) {
    auto reply = HandleControlRequest(state, wire::BytesToText(request.GetData()));
    request.SetReply(reply ? ReplyCode::kOk : ReplyCode::kFailed,
                     reply ? std::move(*reply) : reply.error().ToString());
  } else if (request.command.opcode == Opcode::kDrain) {
    state.lun->Execute(request);
    state.wake_workers();
  } else if (const Status status = state.lun->Validate(request); !status) {
    request.SetReply(ReplyCode::kFailed, status.error().ToString());
  } else {
    worker_.Submit(std::move(incoming_), GetTimeInSocket(reader_));
    return {};
  }
  QueueReply(std::move(incoming_));
  return {};
}

Status Connection::LogIn(Request& request) {
  ServerState& state = worker_.GetState();
  const std::string name(wire::BytesToText(request.GetData().subspan(sizeof(wire::Proof))));
  const wire::Proof expected_proof = wire::ComputeProof(state.token, challenge_, name);
  if (state.token.empty()) {
    RETURN_IF_ERROR(CheckPeerIsOwnerOrRoot(socket_));
  } else if (crypto_verify_32(expected_proof.data(), request.GetData().data()) != 0) {
    return MakeError(EPROTO, "wrong token: set {} to the server's value", wire::kTokenVariable);
  }
  client_id = request.command.argument;
  if (const Status status = state.lun->LogIn(*this, name); !status) {
    return MakeError(EPROTO, "{}", status.error().message);
  }
  login_deadline_ = Instant::max();
  request.SetReply(ReplyCode::kOk,
                   std::string(wire::BytesToText(wire::AsBytes(state.lun->GetIdentity()))));
  return {};
}

void Connection::QueueReply(std::unique_ptr<Request> request) {
  if (!std::exchange(is_flush_scheduled_, true)) {
    worker_.ScheduleFlush(shared_from_this());
  }
  if (!IsOpen() || HasFault(*request, &FaultRule::drop_reply)) {
    RecycleRequest(std::move(request));
  } else {
    writer_.Push(*request.release());
  }
}

void Connection::PostReply(std::unique_ptr<Request> request) {
  worker_.PostExecutedRequest(std::move(request));
}

void Connection::Flush() {
  is_flush_scheduled_ = false;
  if (!IsOpen()) {
    return;
  }
  FrameWriter::Queue sent;
  const Status status = writer_.Send(socket_.GetDescriptor(), sent);
  RecycleFrames(std::move(sent));
  if (status) {
    UpdateEvents();
  } else {
    Close();
  }
}

void Connection::Close() {
  if (IsOpen()) {
    worker_.Watch(EPOLL_CTL_DEL, socket_, 0, this);
    socket_ = File();
    RecycleFrames(writer_.TakeQueue());
    incoming_.reset();
    worker_.ScheduleSweep();
  }
}

std::unique_ptr<Request> Connection::AllocateRequest(const wire::FrameHeader& header) {
  auto request = worker_.GetPool().Allocate(header.read_size + header.payload_size);
  request->command = header;
  request->session = shared_from_this();
  request->preemption_epoch = initiator == nullptr ? 0 : initiator->preemption_epoch.load();
  outstanding_size_ += request->buffer_size;
  return request;
}

void Connection::RecycleRequest(std::unique_ptr<Request> request) {
  outstanding_size_ -= request->buffer_size;
  worker_.GetPool().Recycle(std::move(request));
}

void Connection::RecycleFrames(FrameWriter::Queue frames) {
  frames.clear_and_dispose([this](OutgoingFrame* frame) {
    RecycleRequest(std::unique_ptr<Request>(static_cast<Request*>(frame)));
  });
}

void Connection::SendUnsolicited(wire::ReplyCode code, std::string_view text) {
  std::unique_ptr<Request> request = AllocateRequest({.tag = wire::kUnsolicitedTag});
  request->SetReply(code, std::string(text));
  writer_.Push(*request.release());
  Flush();
}

void Connection::UpdateEvents() {
  const bool is_send_blocked = !writer_.IsEmpty() && !is_flush_scheduled_;
  const uint32_t events = (outstanding_size_ < kMaxOutstandingSize ? uint32_t{EPOLLIN} : 0) |
                          (is_send_blocked ? uint32_t{EPOLLOUT} : 0);
  if (std::exchange(events_, events) != events) {
    worker_.Watch(EPOLL_CTL_MOD, socket_, events, this);
  }
}

}  // namespace diskbound::disk_server

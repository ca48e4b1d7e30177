#include "device/tcp/frame_stream.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

namespace diskbound {
namespace {

// Payload bytes that arrive with their header pass through a buffer of this size.
constexpr size_t kReceiveBufferSize = 16 << 10;
// One call of Receive stops after this many bytes.
constexpr size_t kMaxReceiveSize = 256 << 10;
// A frame has a header and up to two payload parts. One system call has room for 64 of them.
constexpr size_t kVectorsPerFrame = 3;
constexpr size_t kMaxVectorCount = 64 * kVectorsPerFrame;

std::optional<Duration> ParseTimestamp(msghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) {
    return std::nullopt;
  }
  timespec time{};
  std::memcpy(&time, CMSG_DATA(control), sizeof(time));
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Status FrameReader::Receive(int descriptor, Handler& handler) {
  std::array<uint8_t, kReceiveBufferSize> buffer;
  for (size_t total_size = 0; total_size < kMaxReceiveSize;) {
    const size_t direct_capacity = destination_.size();
    std::array<iovec, 2> vectors{
        {{destination_.data(), direct_capacity}, {buffer.data(), buffer.size()}}};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec))> control;
    msghdr message{.msg_iov = vectors.data(),
                   .msg_iovlen = vectors.size(),
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t result = recvmsg(descriptor, &message, MSG_DONTWAIT);
    if (result < 0) {
      return errno == EAGAIN ? Status() : MakeError(errno);
    }
    if (result == 0) {
      return MakeError(ECONNRESET, "the peer closed the connection");
    }
    receive_time_ = ParseTimestamp(message);
    const size_t size = result;
    const size_t direct_size = std::min(size, direct_capacity);
    if (direct_size > 0) {
      RETURN_IF_ERROR(ConsumePayload(direct_size, handler));
    }
    RETURN_IF_ERROR(Parse(std::span(buffer).first(size - direct_size), handler));
    if (size < direct_capacity + buffer.size()) {
      break;
    }
    total_size += size;
  }
  return {};
}

Status FrameReader::Parse(std::span<const uint8_t> bytes, Handler& handler) {
  while (!bytes.empty()) {
    if (header_size_ < sizeof(header_)) {
      const size_t size = std::min(bytes.size(), sizeof(header_) - header_size_);
      std::memcpy(reinterpret_cast<uint8_t*>(&header_) + header_size_, bytes.data(), size);
      bytes = bytes.subspan(size);
      header_size_ += size;
      if (header_size_ >= sizeof(header_.magic) && header_.magic != wire::kMagic) {
        return MakeError(EPROTO, "not the disk server protocol: magic number {:#x}, expected {:#x}",
                         header_.magic, wire::kMagic);
      }
      if (header_size_ < sizeof(header_)) {
        break;
      }
      ASSIGN_OR_RETURN(destination_, handler.BeginFrame(header_));
      remaining_size_ = header_.payload_size;
      CHECK(destination_.empty() || destination_.size() == remaining_size_);
    }
    const size_t size = std::min(bytes.size(), remaining_size_);
    if (!destination_.empty()) {
      std::memcpy(destination_.data(), bytes.data(), size);
    }
    bytes = bytes.subspan(size);
    RETURN_IF_ERROR(ConsumePayload(size, handler));
  }
  return {};
}

Status FrameReader::ConsumePayload(size_t size, Handler& handler) {
  remaining_size_ -= size;
  destination_ = destination_.subspan(std::min(size, destination_.size()));
  if (remaining_size_ > 0) {
    return {};
  }
  header_size_ = 0;
  return handler.EndFrame();
}

void FrameWriter::Push(OutgoingFrame& frame) {
  frame.header.payload_size = frame.payload[0].size() + frame.payload[1].size();
  frame.sent_size = 0;
  queue_.push_back(frame);
}

Status FrameWriter::Send(int descriptor, Queue& sent) {
  while (!queue_.empty()) {
    std::array<iovec, kMaxVectorCount> vectors;
    msghdr message{.msg_iov = vectors.data()};
    size_t offered_size = 0;
    for (auto frame = queue_.begin();
         frame != queue_.end() && message.msg_iovlen + kVectorsPerFrame <= vectors.size();
         ++frame) {
      size_t skip_size = frame->sent_size;
      for (auto part : {wire::AsBytes(frame->header), frame->payload[0], frame->payload[1]}) {
        const size_t offset = std::min(skip_size, part.size());
        skip_size -= offset;
        part = part.subspan(offset);
        if (!part.empty()) {
          vectors[message.msg_iovlen++] = {const_cast<uint8_t*>(part.data()), part.size()};
          offered_size += part.size();
        }
      }
    }
    const ssize_t result = sendmsg(descriptor, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (result < 0) {
      return errno == EAGAIN ? Status() : MakeError(errno);
    }
    for (size_t size = result; size > 0;) {
      OutgoingFrame& frame = queue_.front();
      const size_t frame_size = sizeof(frame.header) + frame.header.payload_size;
      const size_t step = std::min(size, frame_size - frame.sent_size);
      frame.sent_size += step;
      size -= step;
      if (frame.sent_size == frame_size) {
        queue_.pop_front();
        sent.push_back(frame);
      }
    }
    if (static_cast<size_t>(result) < offered_size) {
      break;
    }
  }
  return {};
}

}  // namespace diskbound

// Frames over a stream socket, with many frames per system call and no copy of large payloads.
// Nothing here blocks.
#pragma once

#include <array>
#include <span>

#include "base/runtime.h"
#include "device/tcp/wire_protocol.h"

namespace diskbound {

class FrameReader {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Returns where to store the payload, or an empty span to discard it. An error ends the stream.
    virtual Result<std::span<uint8_t>> BeginFrame(const wire::FrameHeader& header) = 0;
    virtual Status EndFrame() = 0;
  };

  // Parses what `descriptor` has ready, up to a bound that keeps one stream from holding the
  // thread. Fails at the end of the stream, on a wrong magic number and with the handler's errors.
  Status Receive(int descriptor, Handler& handler);

  // The wall-clock time at which the kernel received the latest of the bytes that are being parsed.
  // Only a socket with SO_TIMESTAMPNS has it.
  [[nodiscard]] std::optional<Duration> GetReceiveTime() const { return receive_time_; }

  // Stops storing the current frame's payload.
  void DiscardPayload() { destination_ = {}; }

 private:
  Status Parse(std::span<const uint8_t> bytes, Handler& handler);
  Status ConsumePayload(size_t size, Handler& handler);

  std::optional<Duration> receive_time_;
  wire::FrameHeader header_;
  size_t header_size_ = 0;
  size_t remaining_size_ = 0;
  std::span<uint8_t> destination_;
};

// A frame in a FrameWriter's queue. It leaves the queue when it is sent or destroyed.
struct OutgoingFrame : internal::ListHook {
  wire::FrameHeader header;
  std::array<std::span<const uint8_t>, 2> payload;
  size_t sent_size = 0;
};

class FrameWriter {
 public:
  using Queue = internal::List<OutgoingFrame>;

  // Sets the frame's `payload_size` and queues it.
  void Push(OutgoingFrame& frame);
  [[nodiscard]] bool IsEmpty() const { return queue_.empty(); }

  // Sends until the queue is empty or the socket is full. Moves finished frames to `sent`.
  Status Send(int descriptor, Queue& sent);
  Queue TakeQueue() { return std::move(queue_); }

 private:
  Queue queue_;
};

}  // namespace diskbound

// One connection to the disk server, from login to loss.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/ip/tcp.hpp>
#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/synchronization.h"
#include "device/tcp/frame_stream.h"

namespace diskbound {

class TcpConnection final : public std::enable_shared_from_this<TcpConnection>,
                            private FrameReader::Handler {
 public:
  struct Request {
    wire::Opcode opcode{};
    uint64_t argument = 0;
    std::array<std::span<const uint8_t>, 2> payload;
    std::span<uint8_t> destination;  // kRead
  };

  // One request and its reply. Destroying it abandons the request and releases its buffers.
  class Exchange : private OutgoingFrame {
   public:
    // Queues the request. The requests of one loop iteration leave in one system call.
    Exchange(TcpConnection& connection, const Request& request);
    Exchange(const Exchange&) = delete;
    Exchange& operator=(const Exchange&) = delete;
    ~Exchange();

    // Resumes on the reply, on the loss of the connection or after `timeout`. Await it at once.
    WaitQueue::Awaiter Wait(Duration timeout) { return completion_.WaitFor(timeout); }
    [[nodiscard]] bool WasSent() const { return sent_size > 0; }

    std::optional<wire::ReplyCode> reply_code;
    // The reply's payload, unless it went to the request's `destination`.
    std::string reply_text;

   private:
    friend class TcpConnection;

    TcpConnection& connection_;
    std::span<uint8_t> destination_;
    WaitQueue completion_;
  };

  explicit TcpConnection(EventLoop& loop) : loop_(loop), socket_(loop.GetContext()) {}

  // Connects and logs in by `deadline`. Call it once, and Close() in the end whatever it returns.
  Task<Result<wire::LunIdentity>> Open(asio::ip::tcp::endpoint endpoint, std::string initiator_name,
                                       uint64_t client_id, Instant deadline, Duration peer_timeout);
  // Wakes every Exchange. The first reason is kept.
  void Close(Error reason);

  [[nodiscard]] bool IsOpen() const { return socket_.is_open(); }
  [[nodiscard]] const Error& GetCloseReason() const { return close_reason_; }
  [[nodiscard]] std::vector<uint64_t> GetAwaitedTags() const;

 private:
  Result<std::span<uint8_t>> BeginFrame(const wire::FrameHeader& header) override;
  Status EndFrame() override;
  void ReceiveWhenReady();
  void Flush();

  EventLoop& loop_;
  asio::ip::tcp::socket socket_;
  Error close_reason_;
  Event has_challenge_or_closed_{loop_};
  FrameReader reader_;
  FrameWriter writer_;
  bool is_flush_scheduled_ = false;
  uint64_t last_tag_ = wire::kUnsolicitedTag;
  absl::flat_hash_map<uint64_t, Exchange*> exchanges_;

  wire::FrameHeader incoming_header_;
  Exchange* incoming_exchange_ = nullptr;
  std::string unsolicited_payload_;
};

}  // namespace diskbound

// The server's side of one TCP connection: login, checks of requests, and replies.
#pragma once

#include <memory>

#include "testing/disk_server/file.h"
#include "testing/disk_server/request.h"

namespace diskbound::disk_server {

class Worker;

// Used on its worker's thread, except for PostReply. A malformed request gets a frame with the
// reason and ends the connection. The commands that have arrived still execute after the end.
class Connection final : public Session,
                         public std::enable_shared_from_this<Connection>,
                         private FrameReader::Handler {
 public:
  Connection(Worker& worker, File socket) : worker_(worker), socket_(std::move(socket)) {}

  // Registers the socket with the worker and sends the challenge.
  void Start();
  void Receive();
  // Queues the reply of `request` for the worker's next Flush().
  void QueueReply(std::unique_ptr<Request> request);
  void PostReply(std::unique_ptr<Request> request) override;
  void Flush();
  void Close();

  [[nodiscard]] bool IsOpen() const { return socket_.IsOpen(); }
  // Instant::max() after the login.
  [[nodiscard]] Instant GetLoginDeadline() const { return login_deadline_; }

 private:
  Result<std::span<uint8_t>> BeginFrame(const wire::FrameHeader& header) override;
  Status EndFrame() override;
  Status LogIn(Request& request);
  std::unique_ptr<Request> AllocateRequest(const wire::FrameHeader& header);
  void RecycleRequest(std::unique_ptr<Request> request);
  void RecycleFrames(FrameWriter::Queue frames);
  void SendUnsolicited(wire::ReplyCode code, std::string_view text);
  void UpdateEvents();

  Worker& worker_;
  File socket_;
  uint32_t events_ = 0;
  wire::Challenge challenge_{};
  Instant login_deadline_{};
  FrameReader reader_;
  FrameWriter writer_;  // Owns its requests.
  std::unique_ptr<Request> incoming_;
  uint64_t last_tag_ = wire::kUnsolicitedTag;
  size_t outstanding_size_ = 0;
  bool is_flush_scheduled_ = false;
};

}  // namespace diskbound::disk_server

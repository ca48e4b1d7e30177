// A request inside the disk server, from its arrival until its reply has been sent.
#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "device/tcp/frame_stream.h"
#include "testing/disk_server/service_queue.h"
#include "testing/disk_server/store.h"

namespace diskbound::disk_server {

struct ActiveRule;
struct Initiator;
struct Request;

// The clocks of the disk server.
inline Instant GetMonotonicTime() { return std::chrono::steady_clock::now().time_since_epoch(); }

inline Duration GetWallTime() { return std::chrono::system_clock::now().time_since_epoch(); }

// What the LUN knows of one connection. It lives on while the connection's requests do.
struct Session {
  virtual ~Session() = default;
  // Sends the reply of an executed request. Any thread may call it.
  virtual void PostReply(std::unique_ptr<Request> request) = 0;

  Initiator* initiator = nullptr;  // Null until the login.
  uint64_t client_id = 0;          // The same after a reconnection. Clients up to 0.2.0 send 0.
  // The rest is written under the initiator's mutex, by the connection's thread.
  uint64_t drain_epoch = 0;
  // The last drain aborted the requests before `drain_tag`, except for the sorted `awaited_tags`.
  uint64_t drain_tag = 0;
  std::vector<uint64_t> awaited_tags;
};

// The OutgoingFrame is the reply.
struct Request : OutgoingFrame {
  // The bytes that a read, a write, a compare-and-write or an unmap covers on the LUN, or else 0.
  [[nodiscard]] size_t GetLength() const;
  // The payload, or the destination of a read.
  [[nodiscard]] std::span<uint8_t> GetData() const {
    return {buffer.get(), command.read_size + command.payload_size};
  }
  // "read", "write", "caw", "unmap", "register", "preempt", or "drain".
  [[nodiscard]] std::string_view GetKindName() const;
  void SetReply(wire::ReplyCode code, std::string text = {});

  wire::FrameHeader command;
  std::shared_ptr<Session> session;
  std::unique_ptr<uint8_t[]> buffer;
  size_t buffer_size = 0;
  std::string reply_text;

  uint64_t preemption_epoch = 0;  // Of the initiator, at arrival.
  std::vector<std::shared_ptr<ActiveRule>> faults;
  ServiceQueue::Schedule schedule;
  WriteSequence required_sequence = 0;  // The reply waits until this is durable.
};

}  // namespace diskbound::disk_server

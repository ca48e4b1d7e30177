// What commands do: atomicity, reservations, aborts, counters and the trace.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "testing/disk_server/control_messages.h"
#include "testing/disk_server/file.h"
#include "testing/disk_server/request.h"
#include "testing/disk_server/store.h"

namespace diskbound::disk_server {

// The exit code of a server that has reached an injected crash point.
inline constexpr int kCrashExitCode = 70;

// All connections with one initiator name. A command executes under `mutex`, so whoever takes it
// and advances an epoch knows that no older command is running or will run.
struct alignas(64) Initiator {
  std::string name;
  std::mutex mutex;
  std::atomic<uint64_t> drain_epoch = 0;
  std::atomic<uint64_t> preemption_epoch = 0;
  bool may_write = true;
  // The ids of the clients that have sent a command other than a read since the last drain, and of
  // those that another client's drain has fenced.
  std::set<uint64_t> active_clients;
  std::set<uint64_t> fenced_clients;
  Counters counters;
};

// Whether another connection has drained this session's initiator, which ends the session.
inline bool IsSuperseded(const Session& session) {
  return session.initiator != nullptr && session.drain_epoch != session.initiator->drain_epoch;
}

// Returns the initiator, the kind, and the sector and length or the key.
nlohmann::ordered_json DescribeRequest(const Request& request);

// Thread-safe. The lock order is trace, table, initiator, stripe.
class Lun {
 public:
  // `trace` may be closed. Otherwise commands execute one at a time, and each appends a line.
  Lun(std::unique_ptr<Store> store, uint64_t sector_count, bool has_reservations, File trace);

  [[nodiscard]] const wire::LunIdentity& GetIdentity() const { return identity_; }
  [[nodiscard]] WriteSequence GetDurableSequence() const { return store_->GetDurableSequence(); }

  Status LogIn(Session& session, const std::string& initiator_name);
  // Fails if a well-formed command cannot apply to this LUN.
  [[nodiscard]] Status Validate(const Request& request) const;
  // Executes a valid command or a drain, and sets its reply.
  void Execute(Request& request);

  CounterReport GetCounters();
  ReservationTable GetReservations();

 private:
  struct alignas(64) Stripe {
    std::mutex mutex;
  };

  void ExecuteUnderLock(Request& request, std::unique_lock<std::mutex>& initiator_lock);
  wire::ReplyCode Transfer(Request& request, size_t length);
  wire::ReplyCode Unmap(Request& request);
  wire::ReplyCode CompareAndWrite(Request& request);
  wire::ReplyCode ChangeReservation(const Request& request);
  void AppendTrace(const Request& request, std::string_view result);
  [[noreturn]] void Crash(const Request& request, std::string_view point);

  const std::unique_ptr<Store> store_;
  const wire::LunIdentity identity_;
  const Instant start_time_ = GetMonotonicTime();
  std::array<Stripe, kStripeCount> stripes_;

  std::mutex trace_mutex_;
  const File trace_;

  std::mutex table_mutex_;
  std::map<std::string, Initiator> initiators_;
  ReservationTable reservations_;
  // The keys that a preemption has removed since this process started.
  std::set<uint64_t> preempted_keys_;
};

}  // namespace diskbound::disk_server

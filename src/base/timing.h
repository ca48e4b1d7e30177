// Every duration that follows from a volume's lease period, and the order that the protocols need.
#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace diskbound {

inline constexpr Duration kMinLeasePeriod = std::chrono::milliseconds(100);
inline constexpr Duration kMaxLeasePeriod = std::chrono::hours(1);

// A node measures a peer's silence in its own acknowledged heartbeats, so that a stall of the
// device stops the count. After this many missed heartbeats:
// - `status` shows the peer as unresponsive, and its reported latency no longer delays aborts.
inline constexpr int kLateHeartbeatCount = 2;
// - a grace period treats the peer as unresponsive.
inline constexpr int kUnresponsiveHeartbeatCount = 3;
// - the peer is taken over.
inline constexpr int kSuspicionHeartbeatCount = 16;
// After this many heartbeats without progress, some peers assist a recovery, and then all do.
inline constexpr int kStalledRecoveryHeartbeatCount = 2;
inline constexpr int kAbandonedRecoveryHeartbeatCount = 6;

struct Timing {
  // Also the limit of a wait for a peer.
  Duration lease_period;
  // Also the period of background work and of its retries.
  Duration heartbeat_interval = lease_period / 20;

  // Heartbeats.
  Duration takeover_delay = heartbeat_interval * kSuspicionHeartbeatCount;
  // A heartbeat waits this long for the report of open files.
  Duration max_report_delay = heartbeat_interval / 4;
  // A node leaves a slot whose two sectors have been damaged for this long.
  Duration max_slot_damage_time = takeover_delay / 2;
  // Up to this, a delay of consecutive heartbeats is no stall of the device.
  Duration max_steady_heartbeat_delay = takeover_delay * 3 / 4;
  // Without a renewal for this long, a node expects its takeover.
  Duration renewal_overdue_time = takeover_delay - heartbeat_interval * 3;
  Duration space_pressure_duration = heartbeat_interval * 3;
  Duration bandwidth_sample_interval = heartbeat_interval * 4;

  // Read leases.
  // How long after the sending of a heartbeat its node may answer without a command.
  Duration read_lease_duration = lease_period / 5;
  // What a recovery waits for a read lease. The margin covers the drift between two clocks.
  Duration read_lease_wait_time = read_lease_duration * 5 / 4;
  Duration min_read_lease_extension_interval = heartbeat_interval / 2;

  // Keys.
  Duration key_poll_interval = heartbeat_interval / 10;
  // How long a directory change waits for the holders that it knows, apart from round trips.
  Duration listed_recall_timeout = heartbeat_interval / 8;
  // A contents key is taken for what no peer has changed for this long, and ends when it is idle.
  Duration contents_settle_time = lease_period / 2;
  Duration contents_idle_timeout = lease_period * 3 / 2;
  // How long after the last change of a file's size a holder of its size key polls the inode.
  Duration size_watch_duration = heartbeat_interval * 5;
  Duration reserved_key_lifetime = heartbeat_interval * 2;
  Duration busy_key_removal_delay = heartbeat_interval * 8;

  // Write locks.
  // The range of the interval at which a holder polls while no peer has asked recently.
  Duration min_lock_poll_interval = heartbeat_interval / 100;
  Duration max_lock_poll_interval = heartbeat_interval / 10;
  Duration lock_contention_duration = heartbeat_interval / 10;
  Duration max_stream_yield_time = heartbeat_interval / 50;
  Duration max_requested_lock_hold_time = heartbeat_interval;
  Duration lock_release_retry_delay = heartbeat_interval / 2;
  // How long writes stay uncommitted, and an unused lock is kept.
  Duration max_lock_age = heartbeat_interval * 2;
  // How long a write of a stream waits for the node's earlier streams.
  Duration max_stream_wait_time = lease_period / 2;
  // The range of the doubling delay after a medium error in a commit of acknowledged writes.
  Duration min_commit_retry_delay = heartbeat_interval / 20;
  Duration max_commit_retry_delay = heartbeat_interval / 2;

  // Advisory locks.
  // How long the head of a queue may repeat its request, and the limit of that for a whole queue.
  Duration max_lock_time_slice = heartbeat_interval / 10;
  Duration max_lock_queue_cycle = heartbeat_interval;
  // After this long, apart from round trips, a lock's holder leaves the head of its queue.
  Duration max_queued_lock_hold_time = heartbeat_interval / 4;
  Duration delegation_suspension_time = heartbeat_interval / 2;

  // Transactions.
  // What a peer allows the owner of an intent, apart from round trips, before it aborts it.
  Duration abort_scheduling_delay = heartbeat_interval / 50;
  Duration max_backoff_delay = heartbeat_interval / 4;
  // The limit of a wait for a slow peer's intent, claim or listing.
  Duration max_peer_priority_time = lease_period / 4;
  Duration max_deferred_intent_age = heartbeat_interval * 3;
  Duration intent_sweep_interval = heartbeat_interval / 20;
  // How long after the sending of a commit its node may answer lookups from its deferred intents,
  // and what a peer waits for that after an abort.
  Duration intent_lease_duration = heartbeat_interval / 25;
  Duration intent_lease_wait_time = intent_lease_duration * 5 / 4;
  Duration journal_backup_interval = lease_period / 4;
  // Between reads of a sector whose change, or whose answer, is awaited.
  Duration reread_interval = heartbeat_interval / 4;
  Duration max_latency_sample = heartbeat_interval / 2;

  // Space.
  Duration refill_poll_interval = heartbeat_interval / 10;
  Duration max_release_pause = heartbeat_interval / 10;
  Duration orphan_batch_delay = heartbeat_interval * 2;
  Duration max_urgent_release_delay = lease_period / 5;
  // A medium error can be transient, so work that damage has stopped is repeated after this delay.
  Duration damage_retry_delay = lease_period / 2;
  Duration damaged_block_retirement_time = lease_period * 180;

  // Calls and tools.
  // The limit of all of a call's waits for peers together.
  Duration max_call_time = lease_period * 2;
  // A call that has lasted a lease period waits only this long for any further peer.
  Duration max_overdue_wait_time = lease_period - takeover_delay;
  // After this long, a create proceeds without a permit.
  Duration max_admission_wait_time = lease_period / 2;
  // A command that has timed out is repeated within this time, or never.
  Duration max_command_retry_delay = heartbeat_interval;
  Duration command_timeout = lease_period * 3 / 4;
  Duration tool_poll_interval = heartbeat_interval / 2;
};

constexpr bool IsStrictlyIncreasing(std::initializer_list<Duration> durations) {
  return std::ranges::adjacent_find(durations, std::greater_equal()) == durations.end();
}

// All durations are proportional to the lease period, so one instance proves their order.
inline constexpr Timing kMinTiming = {kMinLeasePeriod};

// A node notices its own failure before its peers act on it, and they act before their calls fail.
static_assert(IsStrictlyIncreasing({kMinTiming.max_slot_damage_time,
                                    kMinTiming.max_steady_heartbeat_delay,
                                    kMinTiming.renewal_overdue_time, kMinTiming.takeover_delay,
                                    kMinTiming.lease_period, kMinTiming.max_call_time}));
// A steadily late heartbeat does not time out, and one that times out can be repeated in time.
static_assert(IsStrictlyIncreasing({kMinTiming.max_steady_heartbeat_delay,
                                    kMinTiming.command_timeout, kMinTiming.takeover_delay}));
// A read lease outlasts the next heartbeat, and has ended before a takeover.
static_assert(IsStrictlyIncreasing({kMinTiming.heartbeat_interval + kMinTiming.max_report_delay,
                                    kMinTiming.read_lease_duration, kMinTiming.read_lease_wait_time,
                                    kMinTiming.takeover_delay}));
// A holder polls at least once before a recall gives up on it.
static_assert(kMinTiming.key_poll_interval < kMinTiming.listed_recall_timeout);
// A lock is polled while it is held, and a deferred intent outlasts the writes that will use it.
static_assert(IsStrictlyIncreasing({kMinTiming.min_lock_poll_interval,
                                    kMinTiming.max_lock_poll_interval,
                                    kMinTiming.max_requested_lock_hold_time,
                                    kMinTiming.max_lock_age, kMinTiming.max_deferred_intent_age}));
// A call that waits for a slow peer, or for deferred frees, still has time to succeed.
static_assert(kMinTiming.max_peer_priority_time < kMinTiming.lease_period);
static_assert(kMinTiming.max_urgent_release_delay + kMinTiming.damage_retry_delay <
              kMinTiming.lease_period);
static_assert(kLateHeartbeatCount < kUnresponsiveHeartbeatCount &&
              kUnresponsiveHeartbeatCount < kSuspicionHeartbeatCount);
static_assert(kStalledRecoveryHeartbeatCount < kAbandonedRecoveryHeartbeatCount);

}  // namespace diskbound

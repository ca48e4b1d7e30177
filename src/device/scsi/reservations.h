// SCSI-3 persistent reservations over several paths.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <set>

#include "device/scsi/path_set.h"
#include "device/scsi/registration_scope.h"

namespace diskbound::scsi {

// A Write Exclusive, All Registrants reservation ends with its last registration, and a preempted
// host that is still paused could then write again. So the last host stays registered, under
// this key ("DISKBOUN" in ASCII), which no incarnation uses.
inline constexpr uint64_t kPlaceholderKey = 0x4449534B424F554E;

// Returns 0 if the LUN is not reserved.
Task<Result<uint8_t>> ReadReservationType(PathSet& paths);

// Invariant: a path's key is replaced or removed only after every write has ended on that path and
// on those that may share its registration. Otherwise a new key would admit the old writes, and a
// peer that finds the old key absent would take them to be aborted.
class Reservations {
 public:
  explicit Reservations(PathSet& paths) : paths_(paths), mutex_(paths.GetRuntime(), 1) {}

  // Registers `key` on the paths in service and reserves the LUN. Maintain() adds the other paths.
  // Fails with EBUSY if another process on this host has registered, or if the LUN has a
  // reservation of another type.
  Task<Status> Register(uint64_t key);

  enum class UnregisterMode : uint8_t {
    // Leaves the placeholder key unless another host has done so.
    kKeepReservation,
    // For a key that found the LUN reserved, and has neither written nor preempted. It still
    // leaves a placeholder if it has replaced the LUN's last key.
    kRemoveKey,
  };
  Task<Status> Unregister(UnregisterMode mode);

  // See BlockDevice::PreemptAndAbort.
  Task<Status> PreemptAndAbort(uint64_t victim_key);

  // Whether a Register() of this process has removed `key`, after the writes of its paths had
  // ended.
  [[nodiscard]] bool HasReplacedKey(uint64_t key) const { return replaced_keys_.contains(key); }

  // Registers the paths that lack the key, and checks that the reservation still exists.
  Task<> Maintain();

  // Returns the key of each registration, of all hosts.
  Task<Result<std::multiset<uint64_t>>> ReadKeys();

 private:
  // A key that is no longer listed counts as removed by another host, which is safe.
  static constexpr size_t kMaxPreemptedKeyCount = 4096;

  Task<Result<bool>> IsReserved();
  Task<Status> EnsureReserved();
  // Fails with EACCES, and stops all writes, if `keys` lacks this host's key.
  Status CheckRegistered(const std::multiset<uint64_t>& keys);
  // Lets `path` carry writes under the current key.
  void AdmitPath(const std::shared_ptr<Path>& path);
  // If no path may carry writes, admits one for which the target has kept the key.
  Task<> AdmitRegisteredPaths();
  // Stops all writes if only paths without the key answer, so that the node joins again with a new
  // one: at once if the key has been preempted, and otherwise after the command timeout.
  Task<> AbandonUnusableKey();
  // Returns the result of PreemptAndAbort for a key that is no longer registered.
  Status CheckCommandsEnded(uint64_t absent_key);

  // Registers a random key on one of `paths`, and records which others then have it. No path may be
  // carrying writes.
  Task<> MeasureScope(const PathSet::PathList& paths);
  // Waits for the writes that the invariant names, then sends a registration that leaves `path`
  // with `new_key`.
  Task<Status> ReplaceKey(std::shared_ptr<Path> path, ReserveOutAction action, uint64_t old_key,
                          uint64_t new_key);
  // Returns whether `path` is registered with `key`, or nothing if the target does not
  // say within `timeout`, by default the path timeout.
  Task<std::optional<bool>> QueryRegistration(Path& path, uint64_t key,
                                              std::optional<Duration> timeout = std::nullopt);
  // Returns whether the target confirms that `path` is registered with the current key.
  Task<bool> ConfirmRegistration(Path& path);
  Task<> RegisterReturningPath(std::shared_ptr<Path> path);

  PathSet& paths_;
  Semaphore mutex_;  // Held while registrations change.
  RegistrationScope scope_;
  // The paths on which the current key may have been registered after its preemption.
  std::set<std::weak_ptr<Path>, std::owner_less<>> unconfirmed_registrations_;
  std::set<uint64_t> replaced_keys_;
  // Since when only paths without the key have answered.
  std::optional<Instant> unusable_key_time_;
  // By victim key, the path on which a PREEMPT AND ABORT had no answer.
  std::map<uint64_t, std::shared_ptr<Path>> unanswered_preemptions_;
  // Keys for which a PREEMPT AND ABORT of this process succeeded.
  boost::circular_buffer<uint64_t> preempted_keys_{kMaxPreemptedKeyCount};
};

}  // namespace diskbound::scsi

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
// peer that finds the old key absent would take them to be aborted. A rotation does not wait for
// writes in flight, because its peers preempt both keys.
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

  // See BlockDevice.
  [[nodiscard]] bool MayBePreempting(uint64_t absent_key) const {
    return !ended_keys_.contains(absent_key);
  }
  Task<Status> ResetLun(uint64_t absent_key, std::span<const uint64_t> other_keys);
  [[nodiscard]] bool CanRotateKey() const;
  Task<Result<uint64_t>> RotateKey(uint64_t old_key, uint64_t new_key);

  // Registers the paths that lack the key, and checks that the reservation still exists.
  Task<> Maintain();

  // Returns the key of each registration, of all hosts.
  Task<Result<std::multiset<uint64_t>>> ReadKeys();

 private:
  // A key that is no longer listed counts as removed by another host, which is safe.
  static constexpr size_t kMaxPreemptedKeyCount = 4096;

  enum class RotationState : uint8_t {
    kNone,
    // Paths may have the new key, and none is known to. Commands that name a key must wait.
    kRegistering,
    // The new key is the current one.
    kRegistered,
    // A preemption of the old key may have been sent.
    kPreempting,
  };

  // The steps of RotateKey, in key_rotation.cc. Returns the paths that can take a new key without
  // passing it on to a write that had no answer.
  [[nodiscard]] PathSet::PathList ListRotatablePaths() const;
  Task<Status> RegisterRotatedKey(uint64_t new_key);
  // Returns whether `path` is known to have `new_key`.
  Task<bool> RotatePath(std::shared_ptr<Path> path, uint64_t new_key);
  Task<Status> RemoveOldKey(uint64_t old_key);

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
  RotationState rotation_state_ = RotationState::kNone;
  size_t running_preemption_count_ = 0;
  // The paths on which the current key may have been registered after its preemption.
  std::set<std::weak_ptr<Path>, std::owner_less<>> unconfirmed_registrations_;
  // The keys that Register() has removed after the writes of their paths had ended, and those that
  // were absent before a reset.
  std::set<uint64_t> ended_keys_;
  Semaphore reset_mutex_{paths_.GetRuntime(), 1};
  // Since when only paths without the key have answered.
  std::optional<Instant> unusable_key_time_;
  // By victim key, the path on which a PREEMPT AND ABORT had no answer.
  std::map<uint64_t, std::shared_ptr<Path>> unanswered_preemptions_;
  // Keys for which a PREEMPT AND ABORT of this process succeeded.
  boost::circular_buffer<uint64_t> preempted_keys_{kMaxPreemptedKeyCount};
};

}  // namespace diskbound::scsi

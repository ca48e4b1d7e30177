// All paths to the LUN: admission, path selection, failover and the return of failed paths.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "device/scsi/path.h"

namespace diskbound::scsi {

class PathSet {
 public:
  using PathList = std::vector<std::shared_ptr<Path>>;

  // A path that the host has removed with a lost write, and that has not answered again.
  struct UndrainedPath {
    PathInfo info;
    uint64_t confirmed_key = 0;
    std::optional<uint64_t> write_key;
  };

  PathSet(Runtime& runtime, std::unique_ptr<Transport> transport, Duration command_timeout);
  PathSet(const PathSet&) = delete;
  PathSet& operator=(const PathSet&) = delete;

  // Finds the paths. Fails if none answers, or if they lead to different LUNs.
  Task<Status> Connect();
  // Follows changes in the host's list of paths, tries each path that is out of service, and checks
  // the identity of the others once per failover timeout. Spawns a task for each check.
  void Refresh();

  // Sends `request` on the best path, and replies within the command timeout, apart from the
  // identity check after its answer. A read or a heartbeat's compare-and-write also goes to
  // another path after each path timeout, and the first answer counts. Any other write is sent
  // again only if it is known not to have been executed. Writes are sent only under the key that
  // was current at this call. Without a key, a reservation conflict counts only once no other path
  // accepts the command. Never replies kRetry, kNotReady or kPathUnavailable: these end as
  // kNoAnswer, without a sense key.
  Task<Reply> Send(Request request, Priority priority);
  // Sends a command that changes nothing, and returns its data.
  Task<Result<Buffer>> Query(std::string command_name, Request request);

  // Has every path answer a new command. Fails with ETIMEDOUT if none does, and with ENOTSUP if
  // only some do.
  Task<Status> VerifyAllPaths();
  // Waits for the writes that had no answer. Fails with ETIMEDOUT if no path answers, and with
  // ENOTSUP if such a write is on a path that does not.
  Task<Status> WaitUntilDrained();

  // Restricts writes to the paths whose confirmed_key is `key`. 0 lifts the restriction.
  void SetKey(uint64_t key) { key_epoch_ += std::exchange(key_, key) != key ? 1 : 0; }
  // Like SetKey, but the writes that have started continue under `key`.
  void SetRotatedKey(uint64_t key) { key_ = key; }
  // Whether a write without an answer can take effect for as long as `key` is registered.
  [[nodiscard]] bool HasStrayWrite(uint64_t key) const;
  // Records that `key` has no registration and no running command any more.
  void MarkFenced(uint64_t key);
  [[nodiscard]] uint64_t GetKey() const { return key_; }
  // Whether `key` is still current, and is 0 or confirmed on a path, which may be out of service
  // or removed.
  [[nodiscard]] bool MayWrite(uint64_t key) const;
  // Makes writes fail with kReservationConflict until a path has confirmed the key again.
  void ClearConfirmedKeys();
  // Returns the best path that may carry a write, whatever its load, or null.
  std::shared_ptr<Path> SelectWritePath();
  [[nodiscard]] bool HasWritePath() const;

  [[nodiscard]] const PathList& GetPaths() const { return paths_; }
  [[nodiscard]] PathList GetPathsInService() const;
  [[nodiscard]] const std::vector<UndrainedPath>& GetUndrainedPaths() const {
    return undrained_paths_;
  }
  // The largest transfer that every path in service, now or later, accepts.
  [[nodiscard]] size_t GetMaxTransferSize() const { return max_transfer_size_; }
  [[nodiscard]] Duration GetCommandTimeout() const { return command_timeout_; }
  // How long to wait for one path when another could do the work.
  [[nodiscard]] Duration GetPathTimeout() const { return command_timeout_ / 5; }
  SharedLunState& GetLunState() { return lun_state_; }
  [[nodiscard]] const SharedLunState& GetLunState() const { return lun_state_; }
  Transport& GetTransport() { return *transport_; }
  Runtime& GetRuntime() { return runtime_; }

 private:
  void UpdatePathList();
  // Lets the first queued command of each priority select a path again.
  void NotifyQueuedCommands();
  Task<> CheckPath(std::shared_ptr<Path> path);
  // Returns the eligible paths of the best rank, the least loaded first.
  PathList ListCandidates(bool is_write, const PathList& excluded_paths = {});
  [[nodiscard]] bool IsEligible(const Path& path, bool is_write) const;
  [[nodiscard]] bool HasAlternative(const Path& path, bool is_write) const;

  Runtime& runtime_;
  const std::unique_ptr<Transport> transport_;
  const Duration command_timeout_;
  std::array<WaitQueue, 3> admission_queues_;  // By priority.
  SharedLunState lun_state_;
  PathList paths_;
  std::vector<UndrainedPath> undrained_paths_;
  size_t max_transfer_size_ = kMaxTransferSize;
  uint64_t key_ = 0;
  uint64_t key_epoch_ = 0;
  // The target keeps the registration of a path that the host has removed.
  uint64_t removed_path_key_ = 0;
  size_t rotation_ = 0;
  // Path::write_key of the paths that left the host's list with a stray write.
  std::set<uint64_t> orphaned_write_keys_;
};

}  // namespace diskbound::scsi

// The order in which a node's write streams use a LUN that cannot keep up with them.
#pragma once

#include <map>
#include <vector>

#include "device/admission_device.h"
#include "node/file/open_files.h"

namespace diskbound {

// Streams that share the bandwidth all finish late. Meanwhile their unfinished files fill the
// volume, interleave in its groups and commit in small steps, so a backlog would raise the cost of
// each byte. Therefore one stream, the leader, writes freely. The others write only while the node
// has no backlog, in the order of their tickets, and the first of them is the next leader.
// journal/bug-312-overload-outlasts-stall.md has the measurements.
class StreamScheduler {
 public:
  StreamScheduler(const Volume& volume, AdmissionDevice& admission)
      : volume_(volume), admission_(admission) {}

  // Precedes a write of `size` bytes, which `file->write_stream` has begun. The wait ends early
  // after Timing::max_stream_wait_time, if the call is cancelled, or if the write lock is released.
  // A write without that lock never waits, because a peer's call can depend on its end.
  Task<> WaitForTurn(Session& session, std::shared_ptr<File> file, size_t size);
  // Follows each write. By then its data is queued, so the waiter sees the backlog that it adds.
  void NotifyFirstWaiter();

 private:
  // Whether data waits for the device, or a write for blocks.
  [[nodiscard]] bool HasBacklog(Session& session) const;
  [[nodiscard]] bool HasLeader() const;
  // Counts `file` as a stream. Returns whether the cluster has so few, and so much free space, that
  // turns would only add waits.
  bool MayShareBandwidth(Session& session, const std::shared_ptr<File>& file);
  [[nodiscard]] bool HasUsedTurn(Session& session, const StreamTurn& turn) const;

  const Volume& volume_;
  AdmissionDevice& admission_;
  uint64_t last_ticket_ = 0;
  std::weak_ptr<File> leader_;
  std::vector<std::weak_ptr<File>> streams_;
  // By ticket.
  std::multimap<uint64_t, WaitQueue*> waiters_;
};

}  // namespace diskbound

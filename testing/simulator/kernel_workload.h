// Programs that map, read, write and truncate one file through SimulatedKernel, and their checks.
#pragma once

#include "testing/simulator/register_history.h"
#include "testing/simulator/simulated_cluster.h"
#include "testing/simulator/simulated_kernel.h"

namespace diskbound {

// The file is an array of cells. Each has two registers: its value, and whether the size covers it.
// No call may return a value or a size that was replaced before the call began, no peer's write may
// come between the parts of a write, and only IsExpectedError may fail a call.
class KernelWorkload {
 public:
  struct Client {
    size_t node_index = 0;
    SimulatedKernel* kernel = nullptr;
    // The open flags that the client chooses from.
    std::vector<int> flag_choices{};
    std::optional<SimulatedKernel::Descriptor> descriptor{};
    // The node may have been taken over since `descriptor` was opened.
    bool may_have_failed_descriptor = false;
    // The writes and stores through `descriptor` since its last fsync.
    std::vector<RegisterWrite*> unsynced_writes{};
  };

  explicit KernelWorkload(SimulatedCluster& cluster);

  Task<> RunCalls(Client& client, size_t call_count);
  // Precedes a crash or a possible takeover of the client's node. Until EndFailure, that node may
  // lose unsynced writes.
  void BeginFailure(Client& client);
  // The failed node has two heartbeat intervals from now to rejoin and to set its kernel's size.
  void RecordResume();
  void EndFailure() { failed_node_index_.reset(); }

 private:
  struct Call {
    Client& client;
    const char* name;
    // Also the value that the call writes.
    uint64_t start_tick;
    uint64_t cell_index;
    // The node's incarnation at `start_tick`.
    Incarnation incarnation;
    Instant start_time;
  };
  // After a race with a peer's truncation, an append extends the kernel's size beyond the file's.
  struct ExcessSize {
    const SimulatedInode* file;
    uint64_t size;
    uint64_t return_tick;
  };

  Task<Status> OpenFile(Call call);
  Task<Status> CloseFile(Call call);
  Task<Status> SyncFile(Call call);
  Task<Status> ReadCell(Call call);
  Task<Status> LoadCell(Call call);
  Task<Status> StoreCell(Call call);
  Task<Status> WriteCells(Call call);
  Task<Status> TruncateFile(Call call);
  Task<Status> QuerySize(Call call);

  [[nodiscard]] bool WasTakenOver(const Call& call) const;
  [[nodiscard]] bool IsExpectedError(const Call& call, const Error& error) const;
  // Records the start of a write or a truncation, which holds the result until it ends.
  std::shared_ptr<void> BeginChange(const Call& call);
  void CompleteWrite(const Call& call, RegisterWrite& write);
  [[nodiscard]] bool IsSizeOfConcurrentAppend(const Call& call, uint64_t size) const;
  void CheckValue(const Call& call, uint64_t value);
  void CheckPresence(const Call& call, uint64_t cell_index, bool is_present);
  void CheckSize(const Call& call, uint64_t size);
  // Checks that FIONREAD, under a suspended size, is neither too large nor negative after the read.
  void CheckAvailableSize(const Call& call, bool has_read_cell);
  void ReportViolation(const Call& call, const std::string& description);

  SimulatedCluster& cluster_;
  Random random_;
  const uint64_t cell_count_;
  const double truncation_probability_;
  const Duration max_idle_time_;
  RegisterHistory values_;
  RegisterHistory presences_;
  std::vector<ExcessSize> excess_sizes_;
  uint64_t tick_ = 0;
  // The node whose request of a write was applied last.
  size_t last_writer_index_ = 0;
  const std::shared_ptr<void> change_token_ = std::make_shared<int>();
  uint64_t last_change_tick_ = 0;
  // The size after a truncation and any synced writes, if no other change has overlapped them. FUSE
  // cannot give an append the right position beside concurrent changes.
  std::optional<uint64_t> exact_size_;
  std::optional<size_t> failed_node_index_;
  Instant size_refresh_deadline_{};
  bool has_had_failure_ = false;
};

}  // namespace diskbound

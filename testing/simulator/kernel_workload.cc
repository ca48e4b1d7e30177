#include "testing/simulator/kernel_workload.h"

#include <fcntl.h>

#include "base/coverage.h"
#include "testing/simulator/trace.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// A cell's value is in its last bytes.
constexpr uint64_t kCellSize = kSimulatedPageSize / 4;

uint64_t GetValueOffset(uint64_t cell_index) {
  return (cell_index + 1) * kCellSize - sizeof(uint64_t);
}

uint8_t* FindValueInPage(SimulatedInode::Page& page, uint64_t cell_index) {
  return &page.bytes[GetValueOffset(cell_index) % kSimulatedPageSize];
}

// A write may be lost only if the next fsync or close of its descriptor, with `status`, fails.
Status ConfirmUnsyncedWrites(KernelWorkload::Client& client, Status status) {
  for (RegisterWrite* const write : std::exchange(client.unsynced_writes, {})) {
    write->is_certain |= status.has_value();
  }
  return status;
}

}  // namespace

KernelWorkload::KernelWorkload(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.GetWorld().GetRandom().Generate()),
      cell_count_(random_.ChooseValue({4, 8, 16})),
      truncation_probability_(random_.ChooseValue({0.0, 0.2, 1.0})),
      max_idle_time_(random_.ChooseValue<Duration>({100us, 10ms, 100ms})) {}

Task<> KernelWorkload::RunCalls(Client& client, size_t call_count) {
  struct Choice {
    const char* name;
    Task<Status> (KernelWorkload::*run)(Call);
    double probability;
  };
  while (call_count > 0) {
    const int mode = client.descriptor ? client.descriptor->flags & O_ACCMODE : O_RDONLY;
    const Choice choice =
        !client.descriptor
            ? Choice{"kernel.open", &KernelWorkload::OpenFile, 1}
            : random_.ChooseValue<Choice>(
                  {{"kernel.close", &KernelWorkload::CloseFile, 0.2},
                   {"kernel.fsync", &KernelWorkload::SyncFile, 0.2},
                   {"kernel.size_query", &KernelWorkload::QuerySize, 0.4},
                   {"kernel.read", &KernelWorkload::ReadCell, mode != O_WRONLY ? 0.4 : 0},
                   {"kernel.load", &KernelWorkload::LoadCell, mode != O_WRONLY ? 1.0 : 0},
                   {"kernel.store", &KernelWorkload::StoreCell, mode == O_RDWR ? 1.0 : 0},
                   {"kernel.write", &KernelWorkload::WriteCells, mode != O_RDONLY ? 1.0 : 0},
                   {"kernel.truncate", &KernelWorkload::TruncateFile,
                    mode != O_RDONLY ? truncation_probability_ : 0}});
    if (!random_.GenerateBool(choice.probability)) {
      continue;
    }
    --call_count;
    co_await cluster_.GetNode(client.node_index)
        .process->Sleep(random_.GenerateDuration(1us, max_idle_time_));
    const Call call = {client,
                       choice.name,
                       ++tick_,
                       random_.GenerateBelow(cell_count_),
                       cluster_.GetIncarnation(client.node_index),
                       cluster_.GetWorld().Now()};
    const auto trace_event = [&](std::string_view event) {
      Trace(cluster_.GetWorld(), [&] {
        return fmt::format("node-{} #{} {} of cell {} {}", client.node_index, call.start_tick,
                           choice.name, call.cell_index, event);
      });
    };
    trace_event("starts");
    const Status status = co_await (this->*choice.run)(call);
    trace_event(status ? "succeeds" : "fails: " + status.error().ToString());
    CountBranch(status ? choice.name : "kernel.call_failed");
    if (!status && !IsExpectedError(call, status.error())) {
      ReportViolation(call, "fails: " + status.error().ToString());
    }
    if (failed_node_index_ != client.node_index &&
        cluster_.GetWorld().Now() - call.start_time > 2 * cluster_.GetLeasePeriod()) {
      ReportViolation(call, "waits for longer than two lease periods");
    }
  }
}

bool KernelWorkload::WasTakenOver(const Call& call) const {
  return cluster_.GetHistory().GetFailureTick(call.incarnation) != kNever;
}

bool KernelWorkload::IsExpectedError(const Call& call, const Error& error) const {
  if (error.code == ETIMEDOUT && failed_node_index_) {
    return WasTakenOver(call) ||
           cluster_.GetWorld().Now() - call.start_time >= cluster_.GetLeasePeriod();
  }
  return WasTakenOver(call) || (call.client.may_have_failed_descriptor && error.code == EIO) ||
         (has_had_failure_ && error.kind == ErrorKind::kDataLoss);
}

void KernelWorkload::BeginFailure(Client& client) {
  has_had_failure_ = true;
  exact_size_.reset();
  failed_node_index_ = client.node_index;
  client.may_have_failed_descriptor = true;
  for (RegisterWrite* const write : client.unsynced_writes) {
    write->is_certain = false;
  }
}

void KernelWorkload::RecordResume() {
  size_refresh_deadline_ =
      cluster_.GetWorld().Now() + 2 * cluster_.GetSuperblock().GetHeartbeatInterval();
}

Task<Status> KernelWorkload::OpenFile(Call call) {
  Client& client = call.client;
  client.unsynced_writes.clear();
  client.may_have_failed_descriptor = failed_node_index_ == client.node_index;
  CO_ASSIGN_OR_RETURN(client.descriptor,
                      co_await client.kernel->Open(random_.ChooseElement(client.flag_choices)));
  co_return Status();
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): RunCalls needs a member pointer.
Task<Status> KernelWorkload::CloseFile(Call call) {
  Client& client = call.client;
  co_return ConfirmUnsyncedWrites(
      client, co_await client.kernel->Close(*std::exchange(client.descriptor, {})));
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): RunCalls needs a member pointer.
Task<Status> KernelWorkload::SyncFile(Call call) {
  Client& client = call.client;
  co_return ConfirmUnsyncedWrites(client, co_await client.kernel->Sync(*client.descriptor));
}

Task<Status> KernelWorkload::ReadCell(Call call) {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  CO_ASSIGN_OR_RETURN(const size_t size,
                      co_await call.client.kernel->Read(*call.client.descriptor,
                                                        GetValueOffset(call.cell_index), bytes));
  CheckPresence(call, call.cell_index, size > 0);
  CheckValue(call, std::bit_cast<uint64_t>(bytes));
  CheckAvailableSize(call, size > 0);
  co_return Status();
}

// Checks the value as a mapping shows it, and the size at which splice(2) stops.
Task<Status> KernelWorkload::LoadCell(Call call) {
  const SimulatedKernel::Descriptor descriptor = *call.client.descriptor;
  const uint64_t offset = GetValueOffset(call.cell_index);
  CO_ASSIGN_OR_RETURN(const auto page, co_await call.client.kernel->FaultPage(descriptor, offset));
  // The kernel serves cached pages until the node has noticed its takeover.
  if (WasTakenOver(call)) {
    co_return Status();
  }
  const bool may_have_stale_size = failed_node_index_ == call.client.node_index &&
                                   cluster_.GetWorld().Now() < size_refresh_deadline_;
  if (!may_have_stale_size && !IsSizeOfConcurrentAppend(call, descriptor.file->size)) {
    CheckPresence(call, call.cell_index, offset < descriptor.file->size);
  }
  if (page) {
    uint64_t value = 0;
    std::memcpy(&value, FindValueInPage(*page, call.cell_index), sizeof(value));
    CheckValue(call, value);
  }
  co_return Status();
}

Task<Status> KernelWorkload::StoreCell(Call call) {
  CO_ASSIGN_OR_RETURN(const auto page,
                      co_await call.client.kernel->FaultPage(*call.client.descriptor,
                                                             GetValueOffset(call.cell_index)));
  // POSIX does not define the effect of a store beyond the size.
  if (page && !presences_.MayRead(call.cell_index, 0, call.start_tick)) {
    std::memcpy(FindValueInPage(*page, call.cell_index), &call.start_tick, sizeof(uint64_t));
    page->is_dirty = true;
    RegisterWrite& write =
        *values_.AddWrite({call.cell_index, call.cell_index + 1, call.start_tick, ++tick_});
    CompleteWrite(call, write);
    // A store through a failed descriptor can be lost, which ConfirmUnsyncedWrites checks.
    write.is_certain &= !call.client.may_have_failed_descriptor;
  }
  co_return Status();
}

Task<Status> KernelWorkload::WriteCells(Call call) {
  struct Progress {
    std::vector<RegisterWrite*> values;
    std::vector<RegisterWrite*> presences;
  };
  const SimulatedKernel::Descriptor descriptor = *call.client.descriptor;
  const bool is_append = (descriptor.flags & O_APPEND) != 0;
  const std::optional<uint64_t> expected_position = exact_size_;
  const std::shared_ptr<void> change = BeginChange(call);
  const size_t part_count = is_append ? 1 : random_.ChooseValue({1, 1, 3});
  Bytes part(is_append || part_count > 1 ? kCellSize : sizeof(uint64_t));
  std::memcpy(&part[part.size() - sizeof(uint64_t)], &call.start_tick, sizeof(uint64_t));
  // The node can call the observer after a write has timed out.
  const auto progress = std::make_shared<Progress>();
  const SimulatedKernel::WriteObserver observer = [this, call, progress](uint64_t offset) {
    if (std::exchange(last_writer_index_, call.client.node_index) != call.client.node_index &&
        !progress->values.empty() && !failed_node_index_) {
      ReportViolation(call, "has a peer's write between its parts");
    }
    const uint64_t index = offset / kCellSize;
    progress->values.push_back(values_.AddWrite({index, index + 1, call.start_tick, ++tick_}));
    progress->presences.push_back(presences_.AddWrite({0, index + 1, 1, tick_}));
  };
  const std::optional<uint64_t> offset =
      is_append ? std::nullopt : std::optional((call.cell_index + 1) * kCellSize - part.size());
  CO_ASSIGN_OR_RETURN(const uint64_t position, co_await call.client.kernel->Write(
                                                   descriptor, offset, part, part_count, observer));
  for (size_t index = 0; index < progress->values.size(); ++index) {
    RegisterWrite& write = *progress->values[index];
    if (is_append && index + 1 < progress->values.size()) {
      // The node has repeated the append, so no later call may find this attempt's value or size.
      CountBranch("kernel.append_repeated");
      write.end_index = write.first_index;
      progress->presences[index]->end_index = 0;
    } else {
      CompleteWrite(call, write);
    }
  }
  if (is_append && position / kCellSize > progress->values.back()->first_index) {
    excess_sizes_.push_back({descriptor.file, position + part.size(), ++tick_});
  }
  if (is_append && expected_position && last_change_tick_ == call.start_tick) {
    CountBranch("kernel.append_position_checked");
    if (position != expected_position) {
      ReportViolation(call,
                      fmt::format("appends at {}; expected {}", position, *expected_position));
    }
  }
  if (random_.GenerateBool(0.5)) {
    CO_RETURN_IF_ERROR(co_await SyncFile(call));
  }
  for (RegisterWrite* const write : progress->presences) {
    CompleteWrite(call, *write);
  }
  if (expected_position && last_change_tick_ == call.start_tick && !failed_node_index_) {
    exact_size_ = std::max(*expected_position, position + part_count * part.size());
  }
  co_return Status();
}

Task<Status> KernelWorkload::TruncateFile(Call call) {
  const uint64_t cell_count = random_.ChooseValue({call.cell_index, cell_count_});
  Trace(cluster_.GetWorld(),
        [&] { return fmt::format("#{} leaves {} cells", call.start_tick, cell_count); });
  const bool is_alone = change_token_.use_count() == 1 && !failed_node_index_;
  const std::shared_ptr<void> change = BeginChange(call);
  const std::array writes = {values_.AddWrite({cell_count, UINT64_MAX, 0, call.start_tick}),
                             presences_.AddWrite({cell_count, UINT64_MAX, 0, call.start_tick}),
                             presences_.AddWrite({0, cell_count, 1, call.start_tick})};
  CO_RETURN_IF_ERROR(
      co_await call.client.kernel->Truncate(*call.client.descriptor, cell_count * kCellSize));
  for (RegisterWrite* const write : writes) {
    write->end_tick = ++tick_;
    write->is_certain = true;
  }
  if (is_alone && last_change_tick_ == call.start_tick && !failed_node_index_) {
    exact_size_ = cell_count * kCellSize;
  }
  co_return Status();
}

Task<Status> KernelWorkload::QuerySize(Call call) {
  const bool is_seek = call.cell_index % 2 == 0;
  CO_ASSIGN_OR_RETURN(const uint64_t size,
                      co_await call.client.kernel->QuerySize(*call.client.descriptor, is_seek));
  if (!is_seek || !IsSizeOfConcurrentAppend(call, size)) {
    CheckSize(call, size);
  }
  co_return Status();
}

std::shared_ptr<void> KernelWorkload::BeginChange(const Call& call) {
  exact_size_.reset();
  last_change_tick_ = call.start_tick;
  return change_token_;
}

void KernelWorkload::CompleteWrite(const Call& call, RegisterWrite& write) {
  write.end_tick = ++tick_;
  write.is_certain = failed_node_index_ != call.client.node_index;
  call.client.unsynced_writes.push_back(&write);
}

bool KernelWorkload::IsSizeOfConcurrentAppend(const Call& call, uint64_t size) const {
  return std::ranges::any_of(excess_sizes_, [&](const ExcessSize& excess) {
    return excess.file == call.client.descriptor->file && excess.size == size &&
           call.start_tick < excess.return_tick;
  });
}

void KernelWorkload::CheckValue(const Call& call, uint64_t value) {
  if (!values_.MayRead(call.cell_index, value, call.start_tick)) {
    ReportViolation(call,
                    fmt::format("finds the stale value {} in cell {}", value, call.cell_index));
  }
}

void KernelWorkload::CheckPresence(const Call& call, uint64_t cell_index, bool is_present) {
  if (!presences_.MayRead(cell_index, is_present ? 1 : 0, call.start_tick)) {
    ReportViolation(call, fmt::format("finds a stale size, which {} cell {}",
                                      is_present ? "includes" : "excludes", cell_index));
  }
}

void KernelWorkload::CheckSize(const Call& call, uint64_t size) {
  CheckPresence(call, size / kCellSize, false);
  if (size > 0) {
    CheckPresence(call, (size - 1) / kCellSize, true);
  }
}

void KernelWorkload::CheckAvailableSize(const Call& call, bool has_read_cell) {
  const uint64_t kernel_size = call.client.descriptor->file->size;
  if (kernel_size < kMinSuspendedSize || has_had_failure_) {
    return;
  }
  CountBranch("kernel.suspended_size_checked");
  const auto size = static_cast<uint32_t>(kernel_size);
  if (size > 0) {
    CheckPresence(call, (size - 1) / kCellSize, true);
  }
  if (has_read_cell && size <= GetValueOffset(call.cell_index)) {
    CheckPresence(call, call.cell_index, false);
  }
}

void KernelWorkload::ReportViolation(const Call& call, const std::string& description) {
  cluster_.ReportViolation(fmt::format("{} #{} on node-{} {}", call.name, call.start_tick,
                                       call.client.node_index, description));
}

}  // namespace diskbound

#include "testing/simulator/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "format/slot_area.h"
#include "testing/simulator/commit_detection.h"
#include "testing/simulator/offline_tools.h"
#include "testing/simulator/operation_runner.h"
#include "testing/simulator/refusal_rules.h"
#include "testing/simulator/trace.h"

namespace diskbound {

SimulatedCluster::SimulatedCluster(uint64_t seed, const SimulatedClusterOptions& options)
    : world_(seed),
      lun_(world_, CreateFormattedStore(world_.GetRandom().Generate(), options.format),
           options.lun),
      superblock_(*DecodeSuperblock(lun_.GetStore().ReadSector(kSuperblockSector))),
      history_{.root = superblock_.GetRootInode(),
               .lease_period = superblock_.lease_period,
               .io_timeout = options.io_timeout.value_or(2 * superblock_.lease_period),
               .supports_drain = options.lun.supports_drain},
      nodes_(options.node_count) {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    nodes_[index].name = fmt::format("node-{}", index);
    nodes_[index].machine = &world_.AddMachine();
  }
  lun_.SetInterceptor([this](const LunCommand& command, CommandPlan& plan) {
    write_checker_.RecordSubmission(command);
    if (command.priority == Priority::kHeartbeat &&
        command.kind == Command::Kind::kCompareAndWrite) {
      heartbeat_ticks_[write_checker_.GetIncarnation(command.process)] = ++tick_;
    }
    if (hooks_.intercept_command) {
      hooks_.intercept_command(command, plan);
    }
    Trace(
        world_, [&] { return "sends " + FormatCommand(command, superblock_); },
        spdlog::level::trace);
  });
  lun_.SetWriteObserver(std::bind_front(&SimulatedCluster::ObserveWrite, this));
  lun_.SetRefusalObserver(std::bind_front(&SimulatedCluster::ObserveRefusal, this));
}

SimulatedCluster::~SimulatedCluster() {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    EndProcess(index);
  }
}

size_t SimulatedCluster::GetNodeIndex(const SimulatedProcess& process) const {
  return process.GetIdentity().machine_id - nodes_.front().machine->machine_id;
}

void SimulatedCluster::ReportViolation(const std::string& description) {
  Trace(world_, [&] { return "violation: " + description; });
  if (status_) {
    status_ = MakeError(EPROTO, "{}", description);
  }
}

void SimulatedCluster::StartNode(size_t index) {
  SimulatedNode& node = nodes_[index];
  if (node.IsRunning()) {
    return;
  }
  Trace(world_, [&] { return node.name + " starts"; });
  node.process = &world_.StartProcess(*node.machine);
  node.device = std::make_unique<SimulatedDevice>(lun_, *node.process, node.name);
  node.filesystem = std::make_unique<Filesystem>(*node.process, *node.device, *node.process,
                                                 node.name, history_.io_timeout);
  world_.Start(*node.process, Mount(index));
}

Task<> SimulatedCluster::Mount(size_t index) {
  SimulatedNode& node = nodes_[index];
  const Instant start = world_.Now();
  const Status status = co_await node.filesystem->Mount();
  const std::string outcome = status ? "success" : status.error().ToString();
  Trace(world_, [&] { return fmt::format("{} mounts: {}", node.name, outcome); });
  node.is_mounted = status.has_value();
  if (!status) {
    CountBranch("result.mount_failed");
    if ((status.error().code != EAGAIN && status.error().code != EUSERS &&
         !HasRefusal(*node.process, status.error().code)) ||
        !history_.HasFaultBetween(start, world_.Now())) {
      ReportViolation(fmt::format("{} cannot mount: {}", node.name, outcome));
    }
    ScheduleExit(index, GetLeasePeriod() / 4);
  } else if (hooks_.run_clients) {
    co_await hooks_.run_clients(index);
  }
}

Status SimulatedCluster::MountAll() {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    StartNode(index);
  }
  return WaitUntil([&] { return std::ranges::all_of(nodes_, &SimulatedNode::is_mounted); },
                   5 * GetLeasePeriod(), "every node to mount");
}

Task<> SimulatedCluster::Unmount(size_t index) {
  SimulatedNode& node = nodes_[index];
  ReleaseAll(index);
  Trace(world_, [&] { return node.name + " unmounts"; });
  node.is_mounted = false;
  node.is_unmounting = true;
  const Instant start = world_.Now();
  if (const Status status = co_await node.filesystem->Unmount(); !status) {
    CountBranch("result.unmount_failed");
    if (!history_.HasFaultBetween(start, world_.Now())) {
      ReportViolation(fmt::format("{} cannot unmount: {}", node.name, status.error().ToString()));
    }
    RecordFailure(write_checker_.GetIncarnation(node.process));
  }
  ScheduleExit(index, std::nullopt);
}

void SimulatedCluster::ScheduleExit(size_t index, std::optional<Duration> restart_delay) {
  world_.Schedule({}, [this, index, restart_delay, process = nodes_[index].process] {
    if (process->HasCrashed()) {
      return;
    }
    EndProcess(index);
    if (restart_delay) {
      RecordFault({});
      world_.Schedule(*restart_delay, [this, index] { StartNode(index); });
    }
  });
}

void SimulatedCluster::EndProcess(size_t index) {
  SimulatedNode& node = nodes_[index];
  if (!node.IsRunning()) {
    return;
  }
  ResumeNode(index);
  node.process->Crash();
  node.filesystem.reset();
  node.device.reset();
  node.open_handles.clear();
  node.is_mounted = node.is_unmounting = false;
}

void SimulatedCluster::CrashNode(size_t index, bool reboots_machine) {
  SimulatedNode& node = nodes_[index];
  if (!node.IsRunning()) {
    return;
  }
  Trace(world_, [&] { return node.name + (reboots_machine ? " reboots" : " crashes"); });
  const Incarnation incarnation = write_checker_.GetIncarnation(node.process);
  RecordFailure(incarnation);
  for (Operation* operation : unfinished_operations_[node.process]) {
    if (operation->return_tick == kNever) {
      operation->incarnation = incarnation;
    }
  }
  EndProcess(index);
  if (reboots_machine) {
    node.machine->Reboot();
  }
}

void SimulatedCluster::PauseNode(size_t index) {
  SimulatedNode& node = nodes_[index];
  if (node.IsRunning() && !node.pause_fault) {
    Trace(world_, [&] { return node.name + " pauses"; });
    node.process->Pause();
    node.pause_fault = history_.faults.size();
    history_.faults.push_back({world_.Now(), Instant::max(), index});
  }
}

void SimulatedCluster::ResumeNode(size_t index) {
  SimulatedNode& node = nodes_[index];
  if (const std::optional<size_t> fault = std::exchange(node.pause_fault, std::nullopt)) {
    Trace(world_, [&] { return node.name + " resumes"; });
    node.process->Resume();
    history_.faults[*fault].end = world_.Now();
    node.pause_duration += world_.Now() - history_.faults[*fault].start;
  }
}

void SimulatedCluster::RecordFault(Duration duration, std::optional<size_t> node_index) {
  history_.faults.push_back({world_.Now(), world_.Now() + duration, node_index});
}

// A node can end its own incarnation long before the takeover. It then stops heartbeating.
void SimulatedCluster::RecordFailure(Incarnation incarnation) {
  history_.failure_ticks.emplace(incarnation, heartbeat_ticks_[incarnation]);
  const SimulatedProcess* const process = write_checker_.FindProcess(incarnation);
  RecordFault({}, process != nullptr ? std::optional(GetNodeIndex(*process)) : std::nullopt);
}

void SimulatedCluster::Heal() {
  Trace(world_, [] { return "faults end"; });
  hooks_.intercept_command = nullptr;
  hooks_.on_takeover = nullptr;
  lun_.Heal();
  for (size_t index = 0; index < nodes_.size(); ++index) {
    ResumeNode(index);
  }
  for (History::Interval& fault : history_.faults) {
    fault.end = std::min(fault.end, world_.Now());
  }
}

bool SimulatedCluster::HasConflictingOperation(size_t index, const Operation& request) const {
  const auto unfinished = unfinished_operations_.find(nodes_[index].process);
  return unfinished != unfinished_operations_.end() &&
         std::ranges::any_of(unfinished->second, [&](const Operation* other) {
           return other->return_tick == kNever && MayChangeSameValue(request, *other);
         });
}

Task<const Operation*> SimulatedCluster::Execute(size_t index, Operation request) {
  SimulatedNode& node = nodes_[index];
  CHECK(node.is_mounted && !HasConflictingOperation(index, request));
  Operation& operation = history_.operations.emplace_back(std::move(request));
  operation.id = history_.operations.size();
  operation.node_index = index;
  operation.process_id = node.process->GetIdentity().process_id;
  operation.inode = operation.opener != nullptr ? operation.opener->inode : operation.inode;
  operation.incarnation = operation.first_incarnation = write_checker_.GetIncarnation(node.process);
  operation.invocation_tick = ++tick_;
  operation.invocation_time = world_.Now();
  operation.preceding_transaction = last_transactions_[node.process];
  const Duration initial_pause_duration = node.pause_duration;
  std::vector<Operation*>& unfinished = unfinished_operations_[node.process];
  unfinished.push_back(&operation);
  Trace(world_, [&] { return "invokes " + operation.ToString(); });

  const Status status = co_await RunOperation(*node.filesystem, operation);
  operation.error = status ? 0 : status.error().code;
  // A loss that fsync or close reports as ENOSPC must pass the checks of any other loss.
  if (HasErrorKind(status, ErrorKind::kDataLoss) && operation.error == ENOSPC &&
      (operation.type == OperationType::kSync || operation.type == OperationType::kFlush)) {
    operation.error = EIO;
  }
  operation.error_kind = status ? ErrorKind::kPosix : status.error().kind;
  operation.incarnation = write_checker_.GetIncarnation(node.process);
  operation.return_tick = ++tick_;
  operation.return_time = world_.Now();
  operation.last_transaction = last_transactions_[node.process];
  operation.pause_duration = node.pause_duration - initial_pause_duration;
  operation.was_volume_full =
      (operation.error == ENOSPC || operation.error == ENOLCK) && IsVolumeFull(operation);
  if (operation.handle != 0) {
    node.open_handles[operation.handle] = &operation;
  }
  if (operation.error != EAGAIN && operation.error != EIO) {
    std::erase(unfinished, &operation);
  }
  Trace(world_, [&] {
    return fmt::format("returns {} {}", operation.ToString(), status ? "" : status.error().message);
  });
  co_return &operation;
}

const Operation& SimulatedCluster::Run(size_t index, Operation request) {
  return *world_.Run(*nodes_[index].process, Execute(index, std::move(request)));
}

void SimulatedCluster::Release(const Operation& opener) {
  SimulatedNode& node = nodes_[opener.node_index];
  Trace(world_, [&] { return fmt::format("{} releases #{}", node.name, opener.id); });
  const auto entry = node.open_handles.extract(opener.handle);
  CHECK(entry);
  entry.mapped()->release_tick = ++tick_;
  entry.mapped()->release_time = world_.Now();
  node.filesystem->Release(opener.handle);
}

void SimulatedCluster::ReleaseAll(size_t index) {
  while (!nodes_[index].open_handles.empty()) {
    Release(*nodes_[index].open_handles.begin()->second);
  }
}

// Nodes learn that a quarantine has ended only from its slot, which changes after the bitmap.
uint64_t SimulatedCluster::CountReleasedQuarantine(const CheckReport& report) const {
  uint64_t block_count = 0;
  for (const SlotIndex index : superblock_.GetSlotIndexes()) {
    const Slot slot = view_.ReadRecord<Slot>(Superblock::GetSlotAddress(index)).value_or(Slot());
    block_count += slot.state == SlotState::kQuarantined ? slot.pool_block_count : 0;
  }
  return block_count - std::min(block_count, report.quarantined_block_count);
}

// Pools and orphans count as used, because their blocks may be promised to other operations.
bool SimulatedCluster::IsVolumeFull(const Operation& operation) {
  if (!full_volume_time_ || *full_volume_time_ < operation.invocation_time - GetLeasePeriod()) {
    const Result<CheckReport> report = CheckVolumeCopy();
    Trace(world_,
          [&] { return fmt::format("{} blocks are free", report ? report->free_block_count : 0); });
    // The volume reserve is 1/64 of a small volume. A request also needs the node's reserve of 16
    // blocks, and blocks for its metadata.
    constexpr uint64_t kOverheadBlockCount = 32;
    if (!report || report->free_block_count >
                       CountReleasedQuarantine(*report) + report->capacity_block_count / 64 +
                           kOverheadBlockCount + operation.size / kBlockSize) {
      return false;
    }
    full_volume_time_ = world_.Now();
  }
  return true;
}

void SimulatedCluster::ObserveWrite(const LunCommand& command, SectorNumber sector,
                                    std::span<const uint8_t> bytes) {
  Trace(
      world_, [&] { return "executes " + FormatCommand(command, superblock_); },
      spdlog::level::trace);
  digest_ =
      ComputeChecksum(bytes.first(kSectorSize), digest_ + sector.GetValue() + world_.Now().count());
  if (const Status status = write_checker_.CheckWrite(command, sector, bytes); !status) {
    ReportViolation(
        fmt::format("{}: {}", status.error().ToString(), FormatCommand(command, superblock_)));
    return;
  }
  if (command.kind != Command::Kind::kCompareAndWrite) {
    return;
  }
  const VolumeView after = view_.CreateViewAfterWrite(sector, bytes);
  const RecordImage image = *after.ReadImage(sector);
  const Bytes& body = image.body;
  if (image.previous_body) {
    TransactionId& last = last_transactions_[command.process];
    last = std::max(last, TransactionId(image.stamp.incarnation, image.stamp.sequence));
  }
  if (const std::optional<Journal> journal = DecodeBody<Journal>(body)) {
    ObserveCommit(command, after);
    if (journal->is_closed) {
      ObserveJournalClose(superblock_.GetJournalOwner(sector), after);
    }
  } else if (const std::optional<Slot> slot = DecodeBody<Slot>(body)) {
    ObserveSlotChange(command, view_.ReadRecord<Slot>({sector}), *slot);
  } else if (const std::optional<SlotBackup> backup = DecodeBody<SlotBackup>(body)) {
    const std::optional<SlotBackup> before = view_.ReadRecord<SlotBackup>({sector});
    ObserveSlotChange(command, before ? std::optional(before->slot) : std::nullopt, backup->slot);
  }
}

void SimulatedCluster::ObserveRefusal(const LunCommand& command, const CommandPlan& plan) {
  // In the order of SectorUse.
  constexpr std::array kCounterNames = {"refusal.membership", "refusal.journal",
                                        "refusal.directory",  "refusal.file_inode",
                                        "refusal.allocation", "refusal.contents"};
  const SectorNumber sector = command.sector + plan.refused_sector_offset;
  const History::Refusal refusal = {
      .process_id = command.process->GetIdentity().process_id,
      .use = command.kind == Command::Kind::kWrite ? SectorUse::kAllocation
                                                   : GetSectorUse(view_, sector),
      .block = GetContainingBlock(sector),
      .error = plan.refusal_status == IoStatus::kNoSpace ? ENOSPC : EIO};
  CountBranch(kCounterNames.at(static_cast<size_t>(refusal.use)));
  Trace(world_, [&] { return "refuses " + FormatCommand(command, superblock_); });
  history_.refusals.emplace(refusal, world_.Now());
}

bool SimulatedCluster::HasRefusal(const SimulatedProcess& process, int error) const {
  return std::ranges::any_of(history_.refusals, [&](const auto& entry) {
    return entry.first.process_id == process.GetIdentity().process_id && entry.first.error == error;
  });
}

void SimulatedCluster::ObserveCommit(const LunCommand& command, const VolumeView& after) {
  std::vector<const Operation*> committed;
  std::vector<const Operation*> affected;
  for (Operation* const unfinished : unfinished_operations_[command.process]) {
    Operation& operation = *unfinished;
    if (!DetectChange(operation, view_, after)) {
      continue;
    }
    const std::optional<CommittedValues> values = DetectCommit(operation, after);
    (values ? committed : affected).push_back(&operation);
    if (!values) {
      continue;
    }
    if (operation.commit_tick != kNever) {
      ReportViolation("an operation changed the namespace twice: " + operation.ToString());
    }
    operation.commit_tick = ++tick_;
    operation.committed_values = *values;
    Trace(world_, [&] { return fmt::format("commits #{}", operation.id); });
  }
  for (const Operation* operation : affected) {
    if (std::ranges::none_of(committed, [&](const Operation* other) {
          return MayChangeSameValue(*operation, *other);
        })) {
      ReportViolation("a transaction started after its operation had returned: " +
                      operation->ToString());
    }
  }
}

void SimulatedCluster::ObserveJournalClose(Incarnation incarnation, const VolumeView& after) {
  history_.journal_close_ticks[incarnation] = ++tick_;
  std::set<InodeId> inodes;
  for (const Operation& operation : history_.operations) {
    inodes.insert({operation.inode, operation.committed_values.entry});
  }
  for (const InodeId id : inodes) {
    if (const std::optional<Inode> inode = after.ReadRecord<Inode>(id.GetAddress());
        inode && inode->writer == incarnation) {
      history_.void_locks.push_back(
          {id, write_checker_.FindProcess(incarnation)->GetIdentity().process_id, tick_});
    }
  }
}

void SimulatedCluster::ObserveSlotChange(const LunCommand& command,
                                         const std::optional<Slot>& before, const Slot& after) {
  const SimulatedProcess* const owner = write_checker_.FindProcess(after.incarnation);
  // A test may run a mount of its own, on a machine that is none of the cluster's nodes.
  const auto is_unmounting = [&] {
    const size_t index = GetNodeIndex(*owner);
    return index >= nodes_.size() || nodes_[index].is_unmounting;
  };
  if (after.state != SlotState::kRecovering || !before || before->state != SlotState::kLive ||
      (owner == command.process && is_unmounting())) {
    return;
  }
  Trace(world_, [&] {
    return fmt::format("{} takes over incarnation {}", command.initiator, after.incarnation);
  });
  ++takeover_count_;
  CountBranch(owner->HasCrashed() ? "check.takeover_of_ended_process"
              : owner->IsPaused() ? "check.takeover_of_paused_process"
                                  : "check.takeover_of_running_process");
  if (!owner->HasCrashed() && !history_.HasFaultBetween(world_.Now(), world_.Now())) {
    ReportViolation(fmt::format("no fault explains the takeover of {}", after.node_name));
  }
  RecordFailure(after.incarnation);
  if (hooks_.on_takeover) {
    hooks_.on_takeover(*command.process);
  }
}

Status SimulatedCluster::WaitUntil(const std::function<bool()>& is_done, Duration timeout,
                                   const char* description) {
  if (!world_.RunUntil([&] { return !status_ || is_done(); }, timeout)) {
    std::string running;
    for (const SimulatedNode& node : nodes_) {
      for (const Operation* operation : unfinished_operations_[node.process]) {
        running += node.IsRunning() && operation->return_tick == kNever
                       ? "; " + operation->ToString()
                       : "";
      }
    }
    ReportViolation(fmt::format("timeout while waiting for {}{}", description, running));
  }
  return status_;
}

Result<CheckReport> SimulatedCluster::CheckVolumeCopy(bool verify_data) {
  CountBranch("check.fsck");
  Result<CheckReport> report = CheckStore(lun_.GetStore(), verify_data);
  if (!report || !report->IsClean()) {
    ReportViolation("fsck: " +
                    (report ? report->problems.front().ToString() : report.error().ToString()));
    return tl::unexpected(status_.error());
  }
  return report;
}

}  // namespace diskbound

#include "testing/simulator/workload.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/coverage.h"
#include "testing/simulator/snapshot_workload.h"

namespace diskbound {
namespace {

using enum OperationType;

constexpr int kMaxRunningMutationCount = 4;
constexpr int kMaxUnreadMutationCount = 10;
constexpr size_t kMaxOpenFileCount = 3;
constexpr size_t kMaxLockBurstCount = 8;
constexpr size_t kMaxChurnCount = 3;

}  // namespace

Workload::Workload(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.GetWorld().GetRandom().Generate()),
      options_(GenerateWorkloadOptions(random_, cluster.GetNodeCount())),
      generator_(random_, options_, cluster.GetRoot()) {}

void Workload::SchedulePhases() {
  if (options_.user_probability > 0) {
    cluster_.Run(0, {.type = kChangeMode, .inode = cluster_.GetRoot(), .mode = ACCESSPERMS});
  }
  Instant start = cluster_.GetWorld().Now();
  const Duration lease_period = cluster_.GetLeasePeriod();
  for (size_t count = random_.GenerateBetween(2, 10); count > 0; --count) {
    phase_starts_.push_back(start);
    start += random_.GenerateDuration(lease_period / 50, lease_period * 3 / 2);
  }
  const size_t client_count = options_.clients_per_node * cluster_.GetNodeCount();
  operations_per_client_phase_ =
      static_cast<double>(random_.GenerateLogarithmic(60, 600) + 3 * cluster_.GetNodeCount()) /
      static_cast<double>(client_count * phase_starts_.size());
}

Task<> Workload::FillVolume(uint64_t free_block_count) {
  const Superblock& superblock = cluster_.GetSuperblock();
  const VolumeView view(cluster_.GetLun().GetStore(), superblock);
  const uint64_t capacity = superblock.GetCapacity(
      view.ReadRecord<VolumeRecord>(Superblock::GetVolumeAddress())->group_count);
  Client client = {0};
  for (uint64_t used_count = 0; used_count + free_block_count < capacity;) {
    const uint64_t block_count =
        std::min(random_.GenerateBetween(16, kMaxTransferSize / kBlockSize),
                 capacity - free_block_count - used_count);
    const EntryName entry = {cluster_.GetRoot(), fmt::format("fill{}", used_count)};
    if (!(co_await Execute(client, {.type = kCreate, .entry = entry, .flags = O_RDWR}))
             ->HasSucceeded()) {
      break;
    }
    co_await Execute(
        client,
        {.type = kWrite, .opener = client.openers.back(), .size = block_count * kBlockSize});
    co_await CloseFile(client, 0);
    used_count += block_count + 1;
  }
}

void Workload::RequestRemount(size_t node_index, Duration downtime) {
  remount_downtimes_[node_index] = downtime;
}

Task<> Workload::RunClients(size_t node_index) {
  ++running_node_count_;
  const absl::Cleanup count_exit = [this] { --running_node_count_; };
  std::vector<Task<>> clients;
  clients.reserve(options_.clients_per_node);
  for (size_t count = 0; count < options_.clients_per_node; ++count) {
    clients.push_back(RunClient(node_index));
  }
  if (cluster_.GetHistory().uses_snapshots) {
    clients.push_back(RunSnapshotClient(node_index));
  }
  if (constexpr size_t kMaxTreeClientCount = 4; trees_ && node_index < kMaxTreeClientCount) {
    clients.push_back(RunTreeClient(node_index));
  }
  co_await WhenAll(std::move(clients));
  if (const auto remount = remount_downtimes_.extract(node_index)) {
    co_await cluster_.Unmount(node_index);
    cluster_.GetWorld().Schedule(remount.mapped(), [this, node_index] {
      if (!is_stopped_) {
        cluster_.StartNode(node_index);
      }
    });
  }
}

Task<> Workload::RunClient(size_t node_index) {
  Runtime& runtime = *cluster_.GetNode(node_index).process;
  const World& world = cluster_.GetWorld();
  const Duration max_think_time = 8 * cluster_.GetLun().GetOptions().max_latency;
  Client client = {node_index};
  // A node that has just mounted joins the phase that started last.
  const size_t first_phase =
      std::ranges::upper_bound(phase_starts_, world.Now()) - phase_starts_.begin();
  for (const Instant start :
       std::span(phase_starts_).subspan(std::max<size_t>(first_phase, 1) - 1)) {
    // Directories have settled by then, and the phase's first changes and faults meet their keys.
    if (options_.scan_probability > 0) {
      co_await runtime.Sleep(start - cluster_.GetLeasePeriod() / 10 - world.Now());
      co_await ScanDirectory(client);
    }
    co_await runtime.Sleep(start - world.Now());
    if (options_.open_file_count > 0 && !has_opened_many_files_ && random_.GenerateBool(0.1)) {
      co_await OpenManyFiles(client);
    }
    if (options_.fills_lock_list && !has_filled_lock_list_ && random_.GenerateBool(0.1)) {
      co_await FillLockList(client);
    }
    if (options_.repeats_locks && lock_burst_count_ < kMaxLockBurstCount &&
        random_.GenerateBool(0.4)) {
      co_await RepeatLocks(client);
    }
    if (options_.churns_files && churn_count_ < kMaxChurnCount && random_.GenerateBool(0.3)) {
      co_await ChurnFiles(client);
    }
    for (double count = operations_per_client_phase_; random_.GenerateBool(count); --count) {
      if (is_stopped_ || remount_downtimes_.contains(node_index)) {
        co_return;
      }
      co_await runtime.Sleep(random_.GenerateDuration(max_think_time / 1000, max_think_time));
      co_await RunRandomOperation(client);
    }
  }
}

// Its calls are spread over the time that the other clients need for a phase.
Task<> Workload::RunSnapshotClient(size_t node_index) {
  constexpr double kCallsPerRun = 24;
  Runtime& runtime = *cluster_.GetNode(node_index).process;
  const World& world = cluster_.GetWorld();
  const double call_count =
      kCallsPerRun / static_cast<double>(phase_starts_.size() * cluster_.GetNodeCount());
  const Duration max_delay =
      std::min(cluster_.GetLeasePeriod() / 4,
               cluster_.GetLun().GetOptions().max_latency *
                   static_cast<int64_t>(1 + 16 * operations_per_client_phase_ / (1 + call_count)));
  for (const Instant start : phase_starts_) {
    if (start + max_delay < world.Now()) {
      continue;
    }
    co_await runtime.Sleep(start - world.Now());
    for (double count = call_count; random_.GenerateBool(count); --count) {
      co_await runtime.Sleep(Duration(random_.GenerateBelow(max_delay.count())));
      if (is_stopped_ || remount_downtimes_.contains(node_index)) {
        co_return;
      }
      co_await RunSnapshotOperation(cluster_, node_index, random_);
    }
  }
}

// A removal takes several heartbeats, so its calls also run between the phases.
Task<> Workload::RunTreeClient(size_t node_index) {
  const Duration lease_period = cluster_.GetLeasePeriod();
  while (!is_stopped_ && !remount_downtimes_.contains(node_index)) {
    co_await trees_->RunOperation(node_index);
    co_await cluster_.GetNode(node_index)
        .process->Sleep(random_.GenerateDuration(lease_period / 500, lease_period / 3));
  }
}

Task<> Workload::RunRandomOperation(Client& client) {
  if (client.openers.size() > kMaxOpenFileCount ||
      (!client.openers.empty() && random_.GenerateBool(options_.close_probability))) {
    co_await CloseFile(client, random_.GenerateBelow(client.openers.size()));
  }
  if (options_.scan_probability > 0 && random_.GenerateBool(options_.scan_probability)) {
    co_await ScanDirectory(client);
  }
  if (random_.GenerateBool(options_.publish_probability)) {
    co_return co_await PublishFile(client);
  }
  if (random_.GenerateBool(options_.path_probability)) {
    co_return co_await RunPathOperation(client);
  }
  Operation request = generator_.GenerateRandomRequest(client.openers);
  if (request.type == kPublish && random_.GenerateBool(0.4)) {
    co_await PublishBatch(client);
  } else if (request.type >= kOpen) {
    co_await AccessFile(client, std::move(request));
  } else {
    co_await Execute(client, std::move(request));
  }
}

Task<> Workload::AccessFile(Client& client, Operation request) {
  FileState& file = file_states_[request.inode];
  const bool is_mutation =
      request.type == kWrite || request.type == kAllocate || request.IsTruncation();
  const bool is_blocked =
      is_mutation && (file.running_mutation_count >= kMaxRunningMutationCount ||
                      file.unread_mutation_count >= kMaxUnreadMutationCount ||
                      (request.opener != nullptr && request.opener->flags == O_RDONLY));
  if (is_blocked && request.opener == nullptr) {
    co_await Execute(client, {.type = kOpen, .inode = request.inode, .flags = O_RDWR});
  } else if (is_blocked || (request.type == kRead && random_.GenerateBool(0.3))) {
    const int covered_count = file.unread_mutation_count - file.running_mutation_count;
    const Operation* const read = co_await Execute(
        client, {.type = kRead, .opener = request.opener, .offset = 0, .size = file.max_size + 1});
    if (read->HasSucceeded()) {
      file.unread_mutation_count =
          std::max(0, file.unread_mutation_count - std::max(0, covered_count));
    }
  } else if (is_mutation) {
    if (request.type == kWrite && !request.offset && file.max_size > 2 * options_.file_span) {
      request.offset = 0;
    }
    const uint64_t offset = request.IsTruncation() ? 0 : request.offset.value_or(file.max_size);
    file.max_size = std::max(file.max_size, offset + request.size);
    ++file.unread_mutation_count;
    ++file.running_mutation_count;
    const absl::Cleanup count_exit = [&] { --file.running_mutation_count; };
    co_await Execute(client, std::move(request));
  } else {
    co_await Execute(client, std::move(request));
  }
}

Task<> Workload::PublishFile(Client& client) {
  const EntryName temporary = generator_.GenerateEntry();
  const Operation* const opener =
      co_await Execute(client, {.type = kCreate, .entry = temporary, .flags = O_RDWR | O_EXCL});
  if (opener == nullptr || !opener->HasSucceeded()) {
    co_return;
  }
  const uint64_t size = random_.GenerateBetween(1, options_.max_write_size);
  co_await AccessFile(client,
                      {.type = kWrite, .inode = opener->inode, .opener = opener, .size = size});
  if (random_.GenerateBool(0.2)) {
    co_await Execute(client, {.type = kChangeMode, .inode = opener->inode, .mode = 0766});
  }
  if (random_.GenerateBool(0.5)) {
    co_await Execute(client, {.type = kSync, .opener = opener});
  }
  EntryName target = {temporary.directory, std::string(GetStem(temporary.name))};
  if (target.name == temporary.name || random_.GenerateBool(0.1)) {
    target = generator_.ChooseEntry(0.5);
  }
  // The kernel looks both names up, which the file's deferred intents may answer.
  for (const EntryName& entry : std::array{temporary, target}) {
    const PathHint hint = {.directory = entry.directory, .names = {entry.name}};
    const Operation lookup = {.type = kLookup, .entry = entry};
    if (const PathWalkPointer walk =
            random_.GenerateBool(0.5) ? cluster_.BeginWalk(client.node_index, 0, hint) : nullptr) {
      co_await cluster_.Execute(client.node_index, lookup, walk);
    }
  }
  co_await Execute(client, {.type = kRename, .entry = temporary, .target = target});
  co_await CloseFile(client, client.openers.size() - 1);
}

// Resolves a path from the root, as the kernel does, in a tree with two names per directory. All
// nodes therefore move, remove and create again the directories that the others traverse.
Task<EntryName> Workload::ResolvePath(Client& client, uint32_t caller) {
  EntryName entry = {cluster_.GetRoot(), options_.names[random_.GenerateBelow(2)]};
  size_t depth = random_.GenerateBelow(4);
  // Other clients also draw from `random_`, so the hint's later names are often wrong.
  PathHint hint = {.directory = entry.directory, .names = {entry.name}, .changes_entry = true};
  for (Random preview = random_; hint.names.size() <= depth;) {
    hint.names.push_back(options_.names[preview.GenerateBelow(2)]);
  }
  const PathWalkPointer walk =
      depth > 0 ? cluster_.BeginWalk(client.node_index, caller, hint) : nullptr;
  for (const Operation* lookup = nullptr; depth > 0; --depth) {
    const Operation request = {.type = kLookup,
                               .entry = entry,
                               .caller = caller,
                               .previous_lookup = walk ? lookup : nullptr};
    lookup = co_await (walk ? cluster_.Execute(client.node_index, request, walk)
                            : Execute(client, request));
    if (walk) {
      generator_.LearnFromResult(*lookup);
    }
    if (!S_ISDIR(lookup->attributes.mode)) {
      break;
    }
    entry = {lookup->attributes.id, options_.names[random_.GenerateBelow(2)]};
  }
  co_return entry;
}

Task<> Workload::RunPathOperation(Client& client) {
  Operation request = generator_.GenerateRequest(
      random_.ChooseValue({kMakeDirectory, kMakeDirectory, kMakeDirectory, kRemoveDirectory,
                           kRemoveDirectory, kRename, kRename, kLookup, kCreate, kUnlink, kUnlink,
                           kList, options_.user_probability > 0 ? kChangeMode : kGetAttributes}));
  const EntryName entry = co_await ResolvePath(client, request.caller);
  if (request.entry.name.empty()) {
    request.inode = entry.directory;
  } else {
    request.entry = entry;
  }
  if (request.type == kRename) {
    request.target = co_await ResolvePath(client, request.caller);
  }
  co_await Execute(client, std::move(request));
}

// Files of equal size have inodes at a constant stride. Most are unlinked, and all are read after
// the reclaimer has had time to free them. They stay open until the client closes them one by one.
Task<> Workload::OpenManyFiles(Client& client) {
  has_opened_many_files_ = true;
  const uint64_t size = random_.ChooseValue({0, 1, 3}) * kBlockSize;
  for (size_t count = 0; count < options_.open_file_count && !is_stopped_; ++count) {
    const EntryName entry = {cluster_.GetRoot(), fmt::format("open{}", count)};
    const Operation* const opener =
        co_await Execute(client, {.type = kCreate, .entry = entry, .flags = O_RDWR | O_SYNC});
    if (opener->HasSucceeded() && size > 0) {
      co_await AccessFile(client,
                          {.type = kWrite, .inode = opener->inode, .opener = opener, .size = size});
    }
    if (random_.GenerateBool(0.8)) {
      co_await Execute(client, {.type = kUnlink, .entry = entry});
    }
  }
  co_await cluster_.GetNode(client.node_index).process->Sleep(cluster_.GetLeasePeriod() / 2);
  for (const Operation* opener : client.openers) {
    co_await Execute(client, {.type = kRead, .opener = opener, .offset = 0, .size = kBlockSize});
  }
}

// Locks on alternate bytes do not merge.
Task<> Workload::FillLockList(Client& client) {
  has_filled_lock_list_ = true;
  const EntryName entry = {cluster_.GetRoot(), "locks"};
  const Operation* const opener =
      co_await Execute(client, {.type = kCreate, .entry = entry, .flags = O_RDWR});
  for (uint64_t index = 0;
       index < NodeLock::kMaxCount + 4 && opener->HasSucceeded() && !is_stopped_; ++index) {
    co_await Execute(client,
                     {.type = kSetLock,
                      .opener = opener,
                      .lock = {LockKind::kFcntl, LockMode::kExclusive, 2 * index, 2 * index}});
  }
}

// Enough grants for a delegation, which the next burst of a peer recalls.
Task<> Workload::RepeatLocks(Client& client) {
  ++lock_burst_count_;
  const EntryName entry = {cluster_.GetRoot(), "delegated"};
  const Operation* const opener =
      co_await Execute(client, {.type = kCreate, .entry = entry, .flags = O_RDWR});
  const LockMode strongest_mode = random_.ChooseValue({LockMode::kShared, LockMode::kExclusive});
  for (size_t count = 60; count > 0 && opener != nullptr && opener->HasSucceeded() && !is_stopped_;
       --count) {
    Operation request = generator_.GenerateRequest(kSetLock);
    request.opener = opener;
    request.lock.mode = std::min(request.lock.mode, strongest_mode);
    // The burst ends without a lock.
    if (count <= 2) {
      request.lock = {count == 2 ? LockKind::kFcntl : LockKind::kFlock, LockMode::kUnlocked};
    }
    co_await Execute(client, std::move(request));
  }
}

// So many concurrent changes from one node that its journal, allocation log and orphan queue fill
// up.
Task<> Workload::ChurnFiles(Client& client) {
  const InodeId directory = generator_.ChooseDirectory();
  const size_t churn_index = churn_count_++;
  const size_t file_count = random_.GenerateBetween(20, 90);
  for (const OperationType type : {kMakeSymlink, kUnlink}) {
    std::vector<Task<const Operation*>> operations;
    operations.reserve(file_count);
    for (size_t index = 0; index < file_count; ++index) {
      operations.push_back(
          Execute(client, {.type = type,
                           .entry = {directory, fmt::format("c{}-{}", churn_index, index)},
                           .size = 1}));
    }
    co_await WhenAll(std::move(operations));
  }
}

Task<> Workload::CloseFile(Client& client, size_t opener_index) {
  const Operation* const opener = client.openers[opener_index];
  client.openers.erase(client.openers.begin() + opener_index);
  co_await Execute(client, {.type = kFlush, .opener = opener});
  cluster_.Release(*opener);
}

Task<const Operation*> Workload::Execute(Client& client, Operation request) {
  if (cluster_.HasConflictingOperation(client.node_index, request)) {
    co_return nullptr;
  }
  const auto has_timed_out = [](const Operation& attempt) {
    return attempt.error_kind == ErrorKind::kUnavailable ||
           attempt.error_kind == ErrorKind::kUnknownOutcome;
  };
  const Operation* operation = co_await cluster_.Execute(client.node_index, request);
  while (has_timed_out(*operation) && !is_stopped_ &&
         random_.GenerateBool(options_.retry_probability)) {
    CountBranch("run.operation_retried");
    operation = co_await cluster_.Execute(client.node_index, request);
  }
  if (operation->handle != 0) {
    client.openers.push_back(operation);
  }
  generator_.LearnFromResult(*operation);
  co_return operation;
}

}  // namespace diskbound

#include "simulator/workload.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "simulator/lock_checker.h"

namespace diskbound {
namespace {

using enum OperationType;

constexpr int kMaxRunningMutationCount = 4;
constexpr int kMaxUnreadMutationCount = 10;
constexpr size_t kMaxOpenFileCount = 3;

// No uid that kChangeOwner sets is as high.
constexpr uint32_t kFirstUser = 1'000'000;

using WeightedType = std::pair<OperationType, size_t>;
constexpr auto kBaseWeights = std::to_array<WeightedType>({{kLookup, 3},
                                                           {kList, 2},
                                                           {kGetAttributes, 2},
                                                           {kChangeOwner, 1},
                                                           {kCreate, 5},
                                                           {kMakeDirectory, 2},
                                                           {kMakeSymlink, 1},
                                                           {kReadLink, 1},
                                                           {kLink, 1},
                                                           {kUnlink, 3},
                                                           {kRemoveDirectory, 2},
                                                           {kRename, 4},
                                                           {kOpen, 3},
                                                           {kRead, 4},
                                                           {kWrite, 10},
                                                           {kTruncate, 1},
                                                           {kSync, 2},
                                                           {kFlush, 1},
                                                           {kAllocate, 1}});
// A run uses each of these groups wholly or not at all.
constexpr auto kPermissionWeights =
    std::to_array<WeightedType>({{kChangeMode, 5}, {kCheckAccess, 1}});
constexpr auto kExtendedAttributeWeights =
    std::to_array<WeightedType>({{kGetExtendedAttribute, 2},
                                 {kListExtendedAttributes, 1},
                                 {kSetExtendedAttribute, 4},
                                 {kRemoveExtendedAttribute, 1}});
constexpr auto kLockWeights =
    std::to_array<WeightedType>({{kOpen, 3}, {kSetLock, 8}, {kTestLock, 2}});

template <typename T>
void MoveToBack(std::vector<T>& values, const T& value) {
  std::erase(values, value);
  values.push_back(value);
}

}  // namespace

Workload::Workload(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.GetWorld().GetRandom().Generate()),
      clients_per_node_(random_.GenerateLogarithmic(1, cluster.GetNodeCount() > 8 ? 2 : 8)),
      max_directory_count_(random_.GenerateLogarithmic(1, 8)),
      file_span_(random_.ChooseValue({2, 8, 8, 32, 64, 128}) * kBlockSize),
      max_write_size_(
          std::min<uint64_t>(file_span_, random_.ChooseValue({100, 5000, 20000, 200000}))),
      publish_probability_(random_.ChooseValue({0.0, 0.02, 0.2})),
      close_probability_(random_.ChooseValue({0.01, 0.05, 0.2})),
      opens_many_files_(random_.GenerateBool(0.05)),
      churns_files_(random_.GenerateBool(0.1)),
      path_probability_(random_.ChooseValue({0.0, 0.0, 0.0, 0.1, 0.7})),
      user_probability_(random_.ChooseValue({0.0, 0.0, 0.3, 0.9})),
      directories_{cluster.GetRoot()} {
  const bool is_data_heavy = random_.GenerateBool(0.3);
  for (const auto& [type, weight] : kBaseWeights) {
    size_t factor =
        type == kCreate ? random_.ChooseValue({1, 1, 3}) : random_.ChooseValue({0, 1, 1, 1, 4});
    factor = is_data_heavy && type >= kOpen ? (factor + 1) * 8 : factor;
    weighted_types_.insert(weighted_types_.end(), weight * factor, type);
  }
  const auto add_group = [&](std::span<const WeightedType> group, size_t factor) {
    for (const auto& [type, weight] : group) {
      weighted_types_.insert(weighted_types_.end(), weight * factor, type);
    }
  };
  add_group(kPermissionWeights, user_probability_ > 0 ? random_.ChooseValue({1, 4}) : 0);
  add_group(kExtendedAttributeWeights, random_.ChooseValue({0, 0, 0, 1, 6}));
  add_group(kLockWeights, random_.ChooseValue({0, 0, 0, 2, 12}));
  const size_t max_name_size = random_.ChooseValue<size_t>({8, 100, kMaxNameSize, kMaxNameSize});
  for (size_t count = random_.GenerateLogarithmic(2, 100); count > 0; --count) {
    std::string& name = names_.emplace_back(fmt::format("n{}", count));
    name.resize(random_.GenerateBetween(name.size(), max_name_size), '_');
  }
}

void Workload::ScheduleRounds() {
  if (user_probability_ > 0) {
    cluster_.Run(0, {.type = kChangeMode, .inode = cluster_.GetRoot(), .mode = ACCESSPERMS});
  }
  Instant start = cluster_.GetWorld().Now();
  const Duration lease_period = cluster_.GetLeasePeriod();
  for (size_t count = random_.GenerateBetween(2, 10); count > 0; --count) {
    round_starts_.push_back(start);
    start += random_.GenerateDuration(lease_period / 50, lease_period * 3 / 2);
  }
  const size_t client_count = clients_per_node_ * cluster_.GetNodeCount();
  operations_per_client_round_ =
      static_cast<double>(random_.GenerateLogarithmic(60, 600) + 3 * cluster_.GetNodeCount()) /
      static_cast<double>(client_count * round_starts_.size());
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
  clients.reserve(clients_per_node_);
  for (size_t count = 0; count < clients_per_node_; ++count) {
    clients.push_back(RunClient(node_index));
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
  // A node that has just mounted joins the round that started last.
  const size_t first_round =
      std::ranges::upper_bound(round_starts_, world.Now()) - round_starts_.begin();
  for (const Instant start :
       std::span(round_starts_).subspan(std::max<size_t>(first_round, 1) - 1)) {
    co_await runtime.Sleep(start - world.Now());
    if (opens_many_files_ && random_.GenerateBool(0.1)) {
      co_await OpenManyFiles(client);
    }
    if (churns_files_ && churn_count_ < 3 && random_.GenerateBool(0.3)) {
      co_await ChurnFiles(client);
    }
    for (double count = operations_per_client_round_; random_.GenerateBool(count); --count) {
      if (is_stopped_ || remount_downtimes_.contains(node_index)) {
        co_return;
      }
      co_await runtime.Sleep(random_.GenerateDuration(max_think_time / 1000, max_think_time));
      co_await RunRandomOperation(client);
    }
  }
}

Task<> Workload::RunRandomOperation(Client& client) {
  if (client.openers.size() > kMaxOpenFileCount ||
      (!client.openers.empty() && random_.GenerateBool(close_probability_))) {
    co_await CloseFile(client, random_.GenerateBelow(client.openers.size()));
  }
  if (random_.GenerateBool(publish_probability_)) {
    co_return co_await PublishFile(client);
  }
  if (random_.GenerateBool(path_probability_)) {
    co_return co_await RunPathOperation(client);
  }
  OperationType type = random_.ChooseElement(weighted_types_);
  const bool needs_handle = type > kOpen && type != kTruncate;
  if (needs_handle && client.openers.empty()) {
    type = kOpen;
  }
  if ((files_.empty() && (type == kOpen || type == kTruncate || type == kLink)) ||
      (type == kMakeDirectory && directories_.size() >= max_directory_count_ &&
       random_.GenerateBool(0.7))) {
    type = kCreate;
  }
  Operation request = GenerateRequest(type == kReadLink && symlinks_.empty() ? kMakeSymlink : type);
  if (needs_handle && !client.openers.empty()) {
    request.opener = random_.ChooseElement(client.openers);
    request.inode = request.opener->inode;
  }
  if (request.type >= kOpen) {
    co_await AccessFile(client, std::move(request));
  } else {
    co_await Execute(client, std::move(request));
  }
}

Operation Workload::GenerateRequest(OperationType type) {
  Operation request = {.type = type, .caller = GenerateCaller()};
  if (user_probability_ > 0) {
    request.mode = GenerateMode(type);
  }
  const auto generate_offset = [&] {
    const uint64_t offset = random_.GenerateBelow(file_span_);
    return random_.GenerateBool(0.5) ? offset / kBlockSize * kBlockSize : offset;
  };
  switch (type) {
    case kList:
      request.inode = random_.ChooseElement(directories_);
      break;
    case kGetAttributes:
    case kChangeOwner:
      request.inode = ChooseInode(0.2);
      break;
    case kChangeMode:
      request.inode = ChooseInode(0.6);
      break;
    case kCheckAccess:
      request.inode = ChooseInode(0.6);
      request.caller = std::max(request.caller, kFirstUser);
      request.flags = static_cast<int>(random_.GenerateBetween(1, R_OK | W_OK | X_OK));
      break;
    case kSetExtendedAttribute:
      request.flags = random_.ChooseValue<int>({0, 0, XATTR_CREATE, XATTR_REPLACE});
      request.size = random_.GenerateLogarithmic(1, 1000);
      [[fallthrough]];
    case kGetExtendedAttribute:
    case kRemoveExtendedAttribute:
      request.attribute_name = random_.ChooseValue({"user.a", "user.a", "user.b", "user.c"});
      [[fallthrough]];
    case kListExtendedAttributes:
      request.inode = ChooseInode(0.3);
      break;
    case kAllocate:
      request.flags = random_.ChooseValue({0, FALLOC_FL_KEEP_SIZE}) |
                      random_.ChooseValue({0, FALLOC_FL_ZERO_RANGE, FALLOC_FL_ZERO_RANGE});
      request.offset = generate_offset();
      request.size = std::max<uint64_t>(1, generate_offset());
      break;
    case kSetLock:
    case kTestLock:
      request.lock = GenerateLock(type);
      break;
    case kReadLink:
      request.inode = ChooseRecent(symlinks_);
      break;
    case kCreate:
    case kMakeDirectory:
    case kMakeSymlink:
    case kLink:
      request.entry = ChooseEntry(0.1);
      request.flags = type == kCreate ? O_RDWR | random_.ChooseValue({0, O_EXCL}) : 0;
      request.size = type == kMakeSymlink ? random_.GenerateLogarithmic(1, 4000) : 0;
      request.inode = type == kLink ? ChooseRecent(files_) : InodeId();
      break;
    case kRename:
      request.rename_mode = random_.ChooseValue({RenameMode::kReplace, RenameMode::kReplace,
                                                 RenameMode::kNoReplace, RenameMode::kExchange});
      request.target = ChooseEntry(request.rename_mode == RenameMode::kExchange ? 0.8 : 0.3);
      [[fallthrough]];
    case kLookup:
    case kUnlink:
    case kRemoveDirectory:
      request.entry = ChooseEntry(0.85);
      break;
    case kOpen:
    case kTruncate:
      request.inode = ChooseRecent(files_);
      if (type == kOpen) {
        request.flags = random_.GenerateBool(0.1) ? O_RDWR | O_TRUNC
                                                  : random_.ChooseValue({O_RDONLY, O_RDWR, O_RDWR});
      } else {
        request.size = generate_offset();
      }
      break;
    case kRead:
    case kWrite:
      request.size =
          random_.GenerateBool(0.3) ? kBlockSize : random_.GenerateBetween(1, max_write_size_);
      if (type == kRead || random_.GenerateBool(0.7)) {
        request.offset = generate_offset();
      }
      break;
    case kSync:
    case kFlush:
      break;
  }
  return request;
}

uint32_t Workload::GenerateCaller() {
  return random_.GenerateBool(user_probability_) ? kFirstUser + random_.GenerateBelow(2) : 0;
}

uint32_t Workload::GenerateMode(OperationType type) {
  if (random_.GenerateBool(type == kChangeMode ? 0.5 : 0.8)) {
    return ACCESSPERMS;
  }
  return random_.ChooseValue<uint32_t>(
      {0, 0700, 0770, 0755, 0711, 0666, 0733, S_ISVTX | ACCESSPERMS});
}

LockRange Workload::GenerateLock(OperationType type) {
  LockRange lock = {.kind = random_.ChooseValue({LockKind::kFcntl, LockKind::kFlock}),
                    .mode = type == kSetLock && random_.GenerateBool(0.3)
                                ? LockMode::kUnlocked
                                : random_.ChooseValue({LockMode::kShared, LockMode::kExclusive})};
  if (lock.kind == LockKind::kFcntl) {
    lock.first_offset = random_.GenerateBelow(kLockedByteCount);
    lock.last_offset = random_.GenerateBetween(lock.first_offset, kLockedByteCount - 1);
  }
  return lock;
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
    if (request.type == kWrite && !request.offset && file.max_size > 2 * file_span_) {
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
  const EntryName temporary = GenerateEntry();
  const Operation* const opener =
      co_await Execute(client, {.type = kCreate, .entry = temporary, .flags = O_RDWR | O_EXCL});
  if (opener == nullptr || !opener->HasSucceeded()) {
    co_return;
  }
  const uint64_t size = random_.GenerateBetween(1, max_write_size_);
  co_await AccessFile(client,
                      {.type = kWrite, .inode = opener->inode, .opener = opener, .size = size});
  if (random_.GenerateBool(0.5)) {
    co_await Execute(client, {.type = kSync, .opener = opener});
  }
  co_await Execute(client, {.type = kRename, .entry = temporary, .target = ChooseEntry(0.5)});
  co_await CloseFile(client, client.openers.size() - 1);
}

// Resolves a path from the root, as the kernel does, in a tree with two names per directory. All
// nodes therefore move, remove and create again the directories that the others traverse.
Task<EntryName> Workload::ResolvePath(Client& client, uint32_t caller) {
  EntryName entry = {cluster_.GetRoot(), names_[random_.GenerateBelow(2)]};
  for (size_t depth = random_.GenerateBelow(4); depth > 0; --depth) {
    const Operation* const lookup =
        co_await Execute(client, {.type = kLookup, .entry = entry, .caller = caller});
    if (!S_ISDIR(lookup->attributes.mode)) {
      break;
    }
    entry = {lookup->attributes.id, names_[random_.GenerateBelow(2)]};
  }
  co_return entry;
}

Task<> Workload::RunPathOperation(Client& client) {
  Operation request = GenerateRequest(
      random_.ChooseValue({kMakeDirectory, kMakeDirectory, kMakeDirectory, kRemoveDirectory,
                           kRemoveDirectory, kRename, kRename, kLookup, kCreate, kUnlink, kUnlink,
                           kList, user_probability_ > 0 ? kChangeMode : kGetAttributes}));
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

// More files than a slot can list. They stay open until the client closes them one by one.
Task<> Workload::OpenManyFiles(Client& client) {
  opens_many_files_ = false;
  for (size_t count = 0; count < Slot::kMaxOpenInodeCount + 8; ++count) {
    const EntryName entry = {cluster_.GetRoot(), fmt::format("open{}", count)};
    co_await Execute(client, {.type = kCreate, .entry = entry, .flags = O_RDWR});
    if (random_.GenerateBool(0.5)) {
      co_await Execute(client, {.type = kUnlink, .entry = entry});
    }
  }
}

// So many concurrent changes from one node that its journal, ledger and orphan queue fill up.
Task<> Workload::ChurnFiles(Client& client) {
  const InodeId directory = random_.ChooseElement(directories_);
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
  const Operation* const operation =
      co_await cluster_.Execute(client.node_index, std::move(request));
  if (operation->handle != 0) {
    client.openers.push_back(operation);
  }
  LearnFromResult(*operation);
  co_return operation;
}

void Workload::LearnFromResult(const Operation& operation) {
  const auto learn_inode = [&](InodeId id, uint32_t mode) {
    MoveToBack(S_ISDIR(mode) ? directories_ : S_ISLNK(mode) ? symlinks_ : files_, id);
  };
  const auto forget_entry = [&](const EntryName& entry) {
    std::erase_if(entries_, [&](const EntryName& other) {
      return other.directory == entry.directory && other.name == entry.name;
    });
  };
  const auto learn_entry = [&](const EntryName& entry) {
    forget_entry(entry);
    entries_.push_back(entry);
  };
  if (operation.error == ESTALE || operation.error == ENOENT) {
    forget_entry(operation.entry);
    const bool is_creation = operation.type >= kCreate && operation.type <= kMakeSymlink;
    for (const InodeId id :
         {operation.inode, is_creation ? operation.entry.directory : InodeId()}) {
      for (std::vector<InodeId>* inodes : {&directories_, &files_, &symlinks_}) {
        std::erase(*inodes, id == cluster_.GetRoot() ? InodeId() : id);
      }
    }
  }
  if (operation.error != 0) {
    return;
  }
  if (operation.type == kUnlink || operation.type == kRemoveDirectory ||
      (operation.type == kRename && operation.rename_mode != RenameMode::kExchange)) {
    forget_entry(operation.entry);
  } else if (!operation.entry.name.empty()) {
    learn_entry(operation.entry);
  }
  if (operation.type == kRename) {
    learn_entry(operation.target);
  } else if (!operation.entry.name.empty() && operation.attributes.id != InodeId()) {
    learn_inode(operation.attributes.id, operation.attributes.mode);
  }
}

InodeId Workload::ChooseInode(double directory_probability) {
  return ChooseRecent(files_.empty() || random_.GenerateBool(directory_probability) ? directories_
                                                                                    : files_);
}

EntryName Workload::GenerateEntry() {
  return {random_.ChooseElement(directories_), random_.ChooseElement(names_)};
}

EntryName Workload::ChooseEntry(double existing_probability) {
  return !entries_.empty() && random_.GenerateBool(existing_probability) ? ChooseRecent(entries_)
                                                                         : GenerateEntry();
}

template <typename T>
T Workload::ChooseRecent(const std::vector<T>& values) {
  return values[values.size() - random_.GenerateLogarithmic(1, values.size())];
}

}  // namespace diskbound

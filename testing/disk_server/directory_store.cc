#include "testing/disk_server/directory_store.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "device/tcp/wire_protocol.h"

namespace diskbound::disk_server {
namespace {

// ext4 limits a file to just under 16 TiB.
constexpr uint64_t kSegmentSize = uint64_t{8} << 40;
constexpr size_t kMaxPendingSize = 16 << 20;
constexpr size_t kMaxPendingCount = 4096;
constexpr int kFormatVersion = 1;
constexpr const char* kMetadataName = "lun.json";
// MessagePack, because initiator names need not be UTF-8.
constexpr const char* kReservationsName = "reservations";

}  // namespace

Result<std::unique_ptr<DirectoryStore>> DirectoryStore::Open(Options options) try {
  std::unique_ptr<DirectoryStore> store(new DirectoryStore(std::move(options)));
  RETURN_IF_ERROR(store->LockDirectory());
  if (!std::filesystem::exists(store->options_.directory / kMetadataName)) {
    RETURN_IF_ERROR(store->Create());
  }
  RETURN_IF_ERROR(store->LoadMetadata());
  RETURN_IF_ERROR(store->Recover());
  store->commit_thread_ = std::jthread(&DirectoryStore::RunCommits, store.get());
  return store;
} catch (const std::filesystem::filesystem_error& error) {
  return MakeError(error.code().value(), "cannot use {}: {}", error.path1().string(),
                   error.code().message());
}

DirectoryStore::~DirectoryStore() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  has_work_.notify_one();
}

// The logs, then the segments.
std::vector<std::filesystem::path> DirectoryStore::GetDataPaths(uint64_t size) const {
  std::vector paths{options_.directory / "log-0", options_.directory / "log-1"};
  for (uint64_t offset = 0; offset < size; offset += kSegmentSize) {
    paths.push_back(options_.directory / fmt::format("segment-{:03}", offset / kSegmentSize));
  }
  return paths;
}

Status DirectoryStore::LockDirectory() {
  // An existing directory may have other uses and keeps its mode. The files are private in any
  // case.
  if (std::filesystem::create_directories(options_.directory)) {
    std::filesystem::permissions(options_.directory, std::filesystem::perms::owner_all);
  }
  ASSIGN_OR_RETURN(directory_lock_, File::Open(options_.directory, O_RDONLY | O_DIRECTORY));
  if (flock(directory_lock_.GetDescriptor(), LOCK_EX | LOCK_NB) != 0) {
    return MakeError(EBUSY, "{} is in use by another disk server", options_.directory.string());
  }
  // A killed process may have left a rename in the page cache only.
  return directory_lock_.Sync();
}

Status DirectoryStore::CreateDataFiles(size_t first_path_index) {
  std::vector<std::filesystem::path> paths = GetDataPaths(options_.size);
  paths.erase(paths.begin(), paths.begin() + first_path_index);
  for (const std::filesystem::path& path : paths) {
    if (std::filesystem::exists(path) && !std::filesystem::is_empty(path)) {
      return MakeError(EEXIST, "{} holds data, but {} is missing or does not list it",
                       path.string(), kMetadataName);
    }
  }
  for (const std::filesystem::path& path : paths) {
    RETURN_IF_ERROR(File::Open(path, O_WRONLY | O_CREAT));
  }
  return directory_lock_.Sync();
}

Status DirectoryStore::Create() {
  RETURN_IF_ERROR(CreateDataFiles(0));
  SaveReservations({});
  // Any of the ancestors may be new.
  for (auto path = std::filesystem::canonical(options_.directory); path.has_relative_path();) {
    path = path.parent_path();
    std::ignore = SyncDirectory(path);  // An older one may be unreadable or read-only.
  }
  serial_number_ = GenerateNonce();
  return SaveMetadata();
}

Status DirectoryStore::SaveMetadata() {
  const nlohmann::json metadata = {{"format_version", kFormatVersion},
                                   {"serial_number", serial_number_},
                                   {"size", options_.size}};
  return ReplaceFile(options_.directory / kMetadataName, wire::TextToBytes(metadata.dump()));
}

Status DirectoryStore::LoadMetadata() try {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(options_.directory / kMetadataName));
  const nlohmann::json metadata = nlohmann::json::parse(text);
  if (const int version = metadata.at("format_version"); version != kFormatVersion) {
    return MakeError(EINVAL, "{} has format version {}, expected {}", options_.directory.string(),
                     version, kFormatVersion);
  }
  const uint64_t size = metadata.at("size");
  if (size > options_.size) {
    return MakeError(EINVAL, "{} holds a LUN of {} bytes, but --size is {}; a LUN cannot shrink",
                     options_.directory.string(), size, options_.size);
  }
  serial_number_ = metadata.at("serial_number");
  ASSIGN_OR_RETURN(const std::string keys, ReadTextFile(options_.directory / kReservationsName));
  reservations_ =
      ReservationTable(nlohmann::json::from_msgpack(keys).get<ReservationTable::Keys>());
  if (size == options_.size) {
    return {};
  }
  RETURN_IF_ERROR(CreateDataFiles(GetDataPaths(size).size()));
  return SaveMetadata();
} catch (const nlohmann::json::exception& error) {
  return MakeError(EIO, "{} or {} in {} is damaged: {}", kMetadataName, kReservationsName,
                   options_.directory.string(), error.what());
}

void DirectoryStore::SaveReservations(const ReservationTable& table) {
  ExitOnError(ReplaceFile(options_.directory / kReservationsName,
                          nlohmann::json::to_msgpack(table.GetKeys())));
}

Status DirectoryStore::Recover() {
  const std::vector<std::filesystem::path> paths = GetDataPaths(options_.size);
  for (size_t index = 0; index < paths.size(); ++index) {
    if (index < logs_.size()) {
      ASSIGN_OR_RETURN(logs_[index], WriteLog::Open(paths[index]));
    } else {
      ASSIGN_OR_RETURN(segments_.emplace_back(), File::Open(paths[index], O_RDWR));
    }
  }
  if (logs_[0].GetGeneration() > logs_[1].GetGeneration()) {
    std::swap(logs_[0], logs_[1]);
  }
  for (WriteLog& log : logs_) {
    RETURN_IF_ERROR(log.Replay([this](const LoggedWrite& write) { return Apply(write); }));
    RETURN_IF_ERROR(Checkpoint(log));
  }
  return logs_[0].Start(1);
}

Status DirectoryStore::Apply(const LoggedWrite& write) {
  if (write.offset >= options_.size) {
    return MakeError(EIO, "the log has a write at offset {}, past the end", write.offset);
  }
  const File& segment = segments_[write.offset / kSegmentSize];
  return write.bytes.empty() ? segment.PunchHole(write.offset % kSegmentSize, kChunkSize)
                             : segment.Write(write.offset % kSegmentSize, write.bytes);
}

Status DirectoryStore::Checkpoint(WriteLog& log) {
  if (log.GetGeneration() == 0) {
    return {};
  }
  for (const File& segment : segments_) {
    RETURN_IF_ERROR(segment.Sync());
  }
  return log.Retire();
}

// The caller's stripe lock keeps new writes away. An older write may reach the segment during the
// read, but its copy in `overlapping_writes` then replaces those bytes.
WriteSequence DirectoryStore::Read(uint64_t offset, std::span<uint8_t> destination) {
  std::vector<PendingWrite> overlapping_writes;
  const uint64_t end = offset + destination.size();
  {
    const std::lock_guard lock(mutex_);
    for (const PendingWrite& write : pending_writes_) {
      if (write.offset / kChunkSize == offset / kChunkSize && write.offset < end &&
          (write.bytes->empty() || offset < write.offset + write.bytes->size())) {
        overlapping_writes.push_back(write);
      }
    }
  }
  ExitOnError(segments_[offset / kSegmentSize].Read(offset % kSegmentSize, destination));
  for (const PendingWrite& write : overlapping_writes) {
    if (write.bytes->empty()) {
      std::ranges::fill(destination, uint8_t{0});
      continue;
    }
    const uint64_t start = std::max(offset, write.offset);
    std::memcpy(&destination[start - offset], &(*write.bytes)[start - write.offset],
                std::min(end, write.offset + write.bytes->size()) - start);
  }
  return overlapping_writes.empty() ? 0 : overlapping_writes.back().sequence;
}

WriteSequence DirectoryStore::Write(uint64_t offset, std::span<const uint8_t> source) {
  auto bytes = std::make_shared<const std::vector<uint8_t>>(source.begin(), source.end());
  std::unique_lock lock(mutex_);
  has_room_.wait(lock, [this] {
    return pending_size_ < kMaxPendingSize && pending_writes_.size() < kMaxPendingCount;
  });
  pending_writes_.push_back({offset, ++last_sequence_, std::move(bytes)});
  pending_size_ += source.size();
  has_work_.notify_one();
  return last_sequence_;
}

void DirectoryStore::RunCommits() {
  std::future<void> checkpoint;
  std::vector<LoggedWrite> batch;
  for (size_t log_index = 0;;) {
    std::unique_lock lock(mutex_);
    for (const LoggedWrite& write : batch) {
      pending_size_ -= write.bytes.size();
      pending_writes_.pop_front();
    }
    has_room_.notify_all();
    has_work_.wait(lock, [this] { return is_stopping_ || !pending_writes_.empty(); });
    if (pending_writes_.empty()) {
      return;
    }
    batch.clear();
    for (const PendingWrite& write : pending_writes_) {
      batch.push_back({write.offset, *write.bytes});
    }
    const WriteSequence sequence = last_sequence_;
    lock.unlock();

    WriteLog& log = logs_[log_index];
    ExitOnError(log.Append(batch));
    durable_sequence_ = sequence;
    options_.on_commit();
    for (const LoggedWrite& write : batch) {
      ExitOnError(Apply(write));
    }
    if (log.GetSize() >= options_.log_size) {
      if (checkpoint.valid()) {
        checkpoint.get();
      }
      log_index = 1 - log_index;
      ExitOnError(logs_[log_index].Start(log.GetGeneration() + 1));
      checkpoint = std::async(std::launch::async, [this, &log] { ExitOnError(Checkpoint(log)); });
    }
  }
}

}  // namespace diskbound::disk_server

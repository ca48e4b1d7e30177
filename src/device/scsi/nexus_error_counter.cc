#include "device/scsi/nexus_error_counter.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <array>

namespace diskbound::scsi {

std::shared_ptr<NexusErrorCounter::FileList> NexusErrorCounter::ListCounterFiles() {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (files_ && now - listing_time_ < std::chrono::seconds(1)) {
    return files_;
  }
  listing_time_ = now;
  files_ = std::make_shared<FileList>();
  std::error_code error;
  for (std::filesystem::directory_iterator entry(target_directory_, error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (const auto path = entry->path() / "ioerr_cnt"; std::filesystem::exists(path, error)) {
      files_->emplace_back(path, 0);
    }
  }
  return files_;
}

std::optional<uint64_t> NexusErrorCounter::ReadCount() {
  const std::shared_ptr<FileList> files = ListCounterFiles();
  if (files->empty() || files->size() > kMaxLunCount) {
    return std::nullopt;
  }
  // Each counter has 32 bits.
  uint64_t total_count = files->size() << 48;
  for (DeviceFile& file : *files) {
    const Result<int> descriptor = file.Open();
    std::array<char, 32> text{};
    const ssize_t size = descriptor ? pread(*descriptor, text.data(), text.size(), 0) : -1;
    uint64_t count = 0;
    if (size <= 0 || !absl::SimpleHexAtoi({text.data(), static_cast<size_t>(size)}, &count)) {
      return std::nullopt;
    }
    total_count += count;
  }
  return total_count;
}

}  // namespace diskbound::scsi

#include "frontend/linux/cache_expiration.h"

#include <pthread.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <iterator>

namespace diskbound {
namespace {

constexpr size_t kMaxDirtyPageCount = 4096;
// A dirty page also blocks the calls of the larger ranges in which it is the first.
constexpr size_t kMaxExpirationThreadCount = 4 * kMaxDirtyPageCount;

}  // namespace

void LimitDirtyPages(dev_t mount_device) {
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}-fuseblk/max_bytes", major(mount_device),
                            minor(mount_device)))
      << kMaxDirtyPageCount * getpagesize();
}

CacheExpiration::CacheExpiration(HelperMount mount, CacheRegistry& registry, Instant expiry_time)
    : mount_(std::move(mount)), registry_(registry), expiry_time_(expiry_time) {
  for (size_t slot_index = 0; const RegisteredFile file : registry.LoadFiles()) {
    if (file.expired_size_bits > 0) {
      files_[slot_index] = file;
    }
    ++slot_index;
    if (file.page_limit_bits > 0) {
      queued_ranges_.push_back({.type = HelperCall::Type::kInvalidatePages,
                                .node_id = file.node_id,
                                .size = uint64_t{1} << file.page_limit_bits});
    }
  }
}

bool CacheExpiration::Poll() {
  const std::scoped_lock lock(mutex_);
  missing_thread_count_ += 2 * SplitBlockedCalls();
  missing_thread_count_ = std::min(missing_thread_count_, queued_ranges_.size());
  StartThreads(std::min(missing_thread_count_, kMaxExpirationThreadCount - thread_count_));
  if (!queued_ranges_.empty() || !active_calls_.empty()) {
    return true;
  }
  RaiseSizes();
  return thread_count_ > 0;
}

void CacheExpiration::RunQueuedCalls() {
  constexpr auto kSplitDelay = std::chrono::milliseconds(5);
  std::unique_lock lock(mutex_);
  while (!queued_ranges_.empty()) {
    const auto call = std::make_shared<const Call>(
        Call{queued_ranges_.front(), std::chrono::steady_clock::now() + kSplitDelay});
    queued_ranges_.pop_front();
    active_calls_.push_back(call);
    const auto node_id_entry = running_node_ids_.insert(call->range.node_id);
    lock.unlock();
    // Fails only if the inode or the mount is gone.
    std::ignore = ExecuteHelperCall(mount_, {call->range});
    lock.lock();
    running_node_ids_.erase(node_id_entry);
  }
  --thread_count_;
}

size_t CacheExpiration::SplitBlockedCalls() {
  constexpr uint64_t kPartCount = 256;
  const auto now = std::chrono::steady_clock::now();
  size_t blocked_count = 0;
  for (; !active_calls_.empty(); active_calls_.pop_front()) {
    const std::shared_ptr<const Call> call = active_calls_.front().lock();
    if (!call) {
      continue;
    }
    if (now < call->split_time) {
      break;
    }
    ++blocked_count;
    const HelperCall::Arguments& range = call->range;
    HelperCall::Arguments part = range;
    part.size = std::max<uint64_t>(range.size / kPartCount, getpagesize());
    for (; part.size < range.size && part.offset < range.offset + range.size;
         part.offset += part.size) {
      queued_ranges_.push_back(part);
    }
  }
  return blocked_count;
}

void CacheExpiration::StartThreads(size_t count) {
  const auto run = [](void* expiration) -> void* {
    static_cast<CacheExpiration*>(expiration)->RunQueuedCalls();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 128 << 10);
  pthread_attr_setguardsize(&attributes, 0);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  // The next Poll repeats a failed creation.
  for (pthread_t thread{}; count > 0 && pthread_create(&thread, &attributes, run, this) == 0;
       --count) {
    ++thread_count_;
    --missing_thread_count_;
  }
  pthread_attr_destroy(&attributes);
}

// Beside a valid page, the size would expose the zeros beyond the file's end. So a file waits for
// the end of its invalidation, and is skipped if the node may have answered a page read since the
// start.
void CacheExpiration::RaiseSizes() {
  std::map<size_t, RegisteredFile> files;
  std::ranges::copy_if(files_, std::inserter(files, files.end()), [this](const auto& entry) {
    return !running_node_ids_.contains(entry.second.node_id);
  });
  if (files.empty()) {
    return;
  }
  registry_.raise_sequence_number |= 1;
  for (const auto& [index, file] : files) {
    files_.erase(index);
    uint8_t size_bits = file.expired_size_bits;
    if (const pid_t thread_id = registry_.LoadWriter(index)) {
      size_bits = std::min<uint8_t>(size_bits, std::bit_width(GetMaxExpiredSize(thread_id)) - 1);
    }
    if (size_bits > 0 && registry_.LoadFile(index) == file &&
        registry_.expiry_time.load() <= expiry_time_) {
      registry_.RecordRaisedSize(index, size_bits);
      std::ignore = ExecuteHelperCall(mount_, {{.type = HelperCall::Type::kRaiseSize,
                                                .node_id = file.node_id,
                                                .size = uint64_t{1} << size_bits}});
    }
  }
  ++registry_.raise_sequence_number;
}

}  // namespace diskbound

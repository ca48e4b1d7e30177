#include "frontend/kernel/cache_registry.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "frontend/kernel/kernel.h"

namespace diskbound {

static_assert(std::atomic_ref<RegisteredFile>::is_always_lock_free &&
              std::atomic<Instant>::is_always_lock_free);

// The kernel checks an append against RLIMIT_FSIZE before any request, and sends SIGXFSZ.
uint64_t GetMaxExpiredSize(pid_t thread_id) {
  rlimit limit{};
  if (prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit) != 0) {
    return kExpiredSize;
  }
  return std::clamp<uint64_t>(limit.rlim_cur / 2, 1, kExpiredSize);
}

Result<CacheRegistry*> CacheRegistry::Create() {
  void* const memory = mmap(nullptr, sizeof(CacheRegistry), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    return MakeSystemError("map", "the registry of cached files");
  }
  return new (memory) CacheRegistry;
}

void CacheRegistry::StoreFile(size_t slot_index, RegisteredFile file) {
  std::atomic_ref(slots_.at(slot_index)) = file;
  slot_count_ = std::max(slot_count_.load(), slot_index + 1);
}

RegisteredFile CacheRegistry::LoadFile(size_t slot_index) {
  return std::atomic_ref(slots_.at(slot_index));
}

void CacheRegistry::StoreWriter(size_t slot_index, pid_t thread_id) {
  if (slot_index < kCapacity) {
    std::atomic_ref(writer_thread_ids_.at(slot_index)) = thread_id;
  }
}

pid_t CacheRegistry::LoadWriter(size_t slot_index) {
  return std::atomic_ref(writer_thread_ids_.at(slot_index));
}

void CacheRegistry::RecordRaisedSize(size_t slot_index, uint8_t size_bits) {
  const std::atomic_ref recorded(raised_size_bits_.at(slot_index));
  recorded = std::max(recorded.load(), size_bits);
}

uint8_t CacheRegistry::TakeRaisedSizeBits(size_t slot_index) {
  return slot_index < kCapacity ? std::atomic_ref(raised_size_bits_[slot_index]).exchange(0) : 0;
}

std::vector<RegisteredFile> CacheRegistry::LoadFiles() {
  std::vector<RegisteredFile> files(slot_count_);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = LoadFile(index);
  }
  return files;
}

bool CacheRegistry::HasOrphanedPages(int fuse_descriptor) {
  // POLLERR needs no bit in `events`.
  pollfd event = {.fd = fuse_descriptor};
  return !has_invalidated_orphaned_pages && poll(&event, 1, 0) > 0 &&
         std::ranges::any_of(LoadFiles(),
                             [](RegisteredFile file) { return file.page_limit_bits > 0; });
}

void CacheRegistry::RecordTerminatedMapper(const TerminatedMapper& mapper) {
  if (terminated_mapper_count_ < terminated_mappers_.size()) {
    terminated_mappers_[terminated_mapper_count_] = mapper;
    ++terminated_mapper_count_;
  }
}

std::vector<TerminatedMapper> CacheRegistry::TakeTerminatedMappers() {
  const size_t first_index = std::exchange(taken_mapper_count_, terminated_mapper_count_.load());
  return {terminated_mappers_.begin() + first_index,
          terminated_mappers_.begin() + taken_mapper_count_};
}

}  // namespace diskbound

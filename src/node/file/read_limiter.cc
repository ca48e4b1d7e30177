#include "node/file/read_limiter.h"

namespace diskbound {
namespace {

constexpr size_t kMaxLargeReadsPerNode = 128;
constexpr size_t kMaxLargeReadsPerFile = 32;
// The kernel's limit on background requests bounds the reads of up to this size.
constexpr size_t kMaxUnlimitedReadSize = 32 << 10;

}  // namespace

ReadLimiter::ReadLimiter(Runtime& runtime)
    : runtime_(runtime), node_semaphore_(runtime, kMaxLargeReadsPerNode) {}

Task<ReadLimiter::Permits> ReadLimiter::AcquirePermits(InodeId id, size_t size) {
  Permits permits;
  if (size <= kMaxUnlimitedReadSize) {
    co_return permits;
  }
  std::weak_ptr<Semaphore>& entry = file_semaphores_[id];
  permits.file_semaphore = entry.lock();
  if (!permits.file_semaphore) {
    const auto delete_semaphore = [this, id](const Semaphore* semaphore) {
      file_semaphores_.erase(id);
      delete semaphore;
    };
    permits.file_semaphore.reset(new Semaphore(runtime_, kMaxLargeReadsPerFile), delete_semaphore);
    entry = permits.file_semaphore;
  }
  permits.file_permit = co_await permits.file_semaphore->Acquire();
  permits.node_permit = co_await node_semaphore_.Acquire();
  co_return permits;
}

}  // namespace diskbound

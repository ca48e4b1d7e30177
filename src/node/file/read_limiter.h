// Bounds the memory of the reads in flight, of which asynchronous I/O can start thousands.
#pragma once

#include <map>

#include "base/synchronization.h"
#include "format/inode_records.h"

namespace diskbound {

class ReadLimiter {
 public:
  struct Permits {
    std::shared_ptr<Semaphore> file_semaphore;
    Semaphore::Permit file_permit;
    // A read must release this before it waits for a peer, so that other files are not delayed.
    Semaphore::Permit node_permit;
  };

  explicit ReadLimiter(Runtime& runtime);

  // Waits until a read of the file `id` may allocate a buffer of `size` bytes.
  Task<Permits> AcquirePermits(InodeId id, size_t size);

 private:
  Runtime& runtime_;
  Semaphore node_semaphore_;
  // Of the files that have a read.
  std::map<InodeId, std::weak_ptr<Semaphore>> file_semaphores_;
};

}  // namespace diskbound

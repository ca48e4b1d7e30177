#include "frontend/callers/lock_arguments.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>

#include "frontend/callers/caller_memory.h"
#include "frontend/callers/system_call.h"

namespace diskbound {
namespace {

// The start of struct flock and of struct flock64 on i386.
template <typename Offset>
struct [[gnu::packed]] I386Lock {
  int16_t l_type;
  int16_t l_whence;
  Offset l_start;
  Offset l_len;
};

template <typename Lock>
std::optional<LockArgument> ReadLockStructure(pid_t thread_id, uint64_t address) {
  Lock lock{};
  if (!ReadCallerMemory(thread_id, {address, sizeof(lock)}, &lock)) {
    return std::nullopt;
  }
  // A negative length selects the bytes before the start.
  const int64_t length = lock.l_len;
  return LockArgument{lock.l_whence, lock.l_start + std::min<int64_t>(length, 0)};
}

}  // namespace

std::optional<LockArgument> ReadLockArgument(pid_t thread_id) {
  // The last of F_GETLK, F_SETLK and F_SETLKW on i386. All later commands take 64-bit offsets.
  constexpr uint32_t kMaxNarrowCommand = 7;
  const SystemCall call = InspectThread(thread_id);
  if (call.number != SYS_fcntl) {
    return std::nullopt;
  }
  const uint64_t address = call.arguments[2];
  if (!call.has_32_bit_pointers) {
    return ReadLockStructure<struct flock>(thread_id, address);
  }
  return static_cast<uint32_t>(call.arguments[1]) <= kMaxNarrowCommand
             ? ReadLockStructure<I386Lock<int32_t>>(thread_id, address)
             : ReadLockStructure<I386Lock<int64_t>>(thread_id, address);
}

}  // namespace diskbound

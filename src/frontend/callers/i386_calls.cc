#include "frontend/callers/i386_calls.h"

#include <sys/syscall.h>

#include <algorithm>
#include <utility>

#include "frontend/callers/caller_memory.h"

namespace diskbound {
namespace {

int64_t GetNativeCallNumber([[maybe_unused]] int64_t i386_number) {
#ifdef __x86_64__
  static constexpr auto kNumbers =
      std::to_array<std::pair<int64_t, int64_t>>({{3, SYS_read},
                                                  {4, SYS_write},
                                                  {5, SYS_open},
                                                  {8, SYS_creat},
                                                  {9, SYS_link},
                                                  {10, SYS_unlink},
                                                  {11, SYS_execve},
                                                  {12, SYS_chdir},
                                                  {36, SYS_sync},
                                                  {38, SYS_rename},
                                                  {54, SYS_ioctl},
                                                  {55, SYS_fcntl},
                                                  {133, SYS_fchdir},
                                                  {145, SYS_readv},
                                                  {146, SYS_writev},
                                                  {180, SYS_pread64},
                                                  {181, SYS_pwrite64},
                                                  {187, SYS_sendfile},
                                                  {221, SYS_fcntl},
                                                  {239, SYS_sendfile},
                                                  {248, SYS_io_submit},
                                                  {295, SYS_openat},
                                                  {301, SYS_unlinkat},
                                                  {302, SYS_renameat},
                                                  {303, SYS_linkat},
                                                  {313, SYS_splice},
                                                  {324, SYS_fallocate},
                                                  {333, SYS_preadv},
                                                  {334, SYS_pwritev},
                                                  {344, SYS_syncfs},
                                                  {350, SYS_finit_module},
                                                  {353, SYS_renameat2},
                                                  {358, SYS_execveat},
                                                  {377, SYS_copy_file_range},
                                                  {378, SYS_preadv2},
                                                  {379, SYS_pwritev2},
                                                  {426, SYS_io_uring_enter},
                                                  {437, SYS_openat2}});
  for (const auto& [number, native_number] : kNumbers) {
    if (number == i386_number) {
      return native_number;
    }
  }
#endif
  return -1;
}

}  // namespace

bool IsI386Call(pid_t thread_id, uint64_t stack_pointer, uint64_t program_counter) {
  // "int $0x80". The vDSO's faster instructions also return to the address after one.
  constexpr std::array<uint8_t, 2> kInstruction = {0xcd, 0x80};
  return std::max(stack_pointer, program_counter) <= UINT32_MAX &&
         std::ranges::equal(kInstruction, ReadCallerArray<uint8_t>(
                                              thread_id, program_counter - kInstruction.size(),
                                              kInstruction.size()));
}

SystemCall TranslateI386Call(SystemCall call) {
  call.number = GetNativeCallNumber(call.number);
  call.has_32_bit_pointers = true;
  // The offset occupies two registers.
  if (call.IsAnyOf(
          {SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2})) {
    call.arguments[3] |= std::exchange(call.arguments[4], 0) << 32;
  }
  return call;
}

}  // namespace diskbound

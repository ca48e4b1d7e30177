// An LD_PRELOAD library that removes FUSE_HAS_RESEND from the INIT request, as on Linux 6.6 to 6.8.
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <unistd.h>

struct InitRequest {
  struct fuse_in_header header;
  struct fuse_init_in body;
};

ssize_t read(int descriptor, void* buffer, size_t size) {
  const ssize_t result = syscall(SYS_read, descriptor, buffer, size);
  struct InitRequest* const request = buffer;
  if (result == sizeof(*request) && request->header.len == result &&
      request->header.opcode == FUSE_INIT) {
    request->body.flags2 &= ~(1U << (39 - 32));
  }
  return result;
}

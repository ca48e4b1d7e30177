// A preloaded library that limits CLOCK_BOOTTIME to the nanoseconds in the file CLOCK_LIMIT_PATH,
// if that file exists.
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  const int saved_errno = errno;
  const int descriptor =
      clock_id == CLOCK_BOOTTIME ? open(getenv("CLOCK_LIMIT_PATH"), O_RDONLY | O_CLOEXEC) : -1;
  if (descriptor >= 0) {
    long limit = 0;
    if (read(descriptor, &limit, sizeof(limit)) == sizeof(limit) &&
        time->tv_sec * 1000000000 + time->tv_nsec > limit) {
      *time = (struct timespec){limit / 1000000000, limit % 1000000000};
    }
    close(descriptor);
  }
  errno = saved_errno;
  return result;
}

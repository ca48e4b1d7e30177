// A preloaded library that subtracts the nanoseconds in the file CLOCK_OFFSET_PATH from all clocks.
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  static volatile long* offset;
  if (offset == NULL) {
    const int descriptor = open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY);
    offset = mmap(NULL, sizeof(*offset), PROT_READ, MAP_SHARED, descriptor, 0);
  }
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  const long nanoseconds = time->tv_sec * 1000000000 + time->tv_nsec - *offset;
  *time = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
  return result;
}

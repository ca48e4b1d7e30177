// ThreadSanitizer ignores these functions in the helper process; see tests/tsan.supp.
#include "frontend/transfers/mapped_buffer.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

namespace diskbound {
namespace {

TEST(MappedBufferTest, CallsOfTheHelperProcessAreThreadSafe) {
  const uint64_t size = getpagesize();
  const int descriptor = memfd_create("buffer", MFD_CLOEXEC);
  struct stat status{};
  ASSERT_EQ(ftruncate(descriptor, getpagesize()), 0);
  ASSERT_EQ(fstat(descriptor, &status), 0);
  void* const mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
  ASSERT_NE(mapping, MAP_FAILED);
  const pid_t thread_id = gettid();
  HelperCall::Arguments request;
  request.caller_thread_id = thread_id;
  request.size = size;
  const SystemCall call = {.number = SYS_pread64, .arguments = {0, 0, size, 0}};
  const auto run_calls = [&] {
    std::ignore = InspectThread(thread_id);
    EXPECT_EQ(FillMappedBuffer(request, call, status.st_dev).value(), MappingUse::kOutsideBuffer);
    EXPECT_TRUE(DirtyMappedBuffer(thread_id, {reinterpret_cast<uint64_t>(mapping), size}));
  };
  std::thread thread(run_calls);
  run_calls();
  thread.join();
  munmap(mapping, size);
}

}  // namespace
}  // namespace diskbound

// When a reading thread is inspected for a buffer in a shared mapping.
#include "frontend/transfers/inspection_history.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "frontend/transfers/mapped_buffer.h"

namespace diskbound {
namespace {

bool NeedsSecondInspection(const std::string& kernel_release, MappingUse use) {
  InspectionHistory history(kernel_release);
  history.RecordInspection(1, history.GetEventCount(), use);
  return history.NeedsInspection(1);
}

TEST(InspectionHistoryTest, ProcessWithAMappingIsAlwaysInspectedIfWritebackCopiesPages) {
  EXPECT_TRUE(NeedsSecondInspection("6.6.0", MappingUse::kOutsideBuffer));
  EXPECT_TRUE(NeedsSecondInspection("6.15.11+deb13-amd64", MappingUse::kOutsideBuffer));
  EXPECT_FALSE(NeedsSecondInspection("6.12.0", MappingUse::kNone));
  EXPECT_FALSE(NeedsSecondInspection("6.16.0", MappingUse::kOutsideBuffer));
  EXPECT_FALSE(NeedsSecondInspection("7.3.0", MappingUse::kOutsideBuffer));
  EXPECT_TRUE(NeedsSecondInspection("7.3.0", MappingUse::kInBuffer));
}

TEST(InspectionHistoryTest, EventDuringAnInspectionRequiresAnother) {
  InspectionHistory history("7.3.0");
  const uint64_t event_count = history.GetEventCount();
  history.RecordEvent();
  history.RecordInspection(1, event_count, MappingUse::kNone);
  EXPECT_TRUE(history.NeedsInspection(1));
}

TEST(InspectionHistoryTest, InspectionFindsAMappingOutsideTheBuffer) {
  const int descriptor = memfd_create("mapped", MFD_CLOEXEC);
  struct stat status{};
  ASSERT_EQ(fstat(descriptor, &status), 0);
  void* const mapping = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  char buffer = 0;
  const HelperCall::Arguments request = {.size = 1, .caller_thread_id = gettid()};
  const SystemCall call = {.number = SYS_pread64,
                           .arguments = {0, reinterpret_cast<uint64_t>(&buffer), 1, 0}};
  EXPECT_EQ(FillMappedBuffer(request, call, status.st_dev).value(), MappingUse::kOutsideBuffer);
  EXPECT_EQ(FillMappedBuffer(request, call, ~dev_t{0}).value(), MappingUse::kNone);
  munmap(mapping, 1);
  close(descriptor);
}

TEST(InspectionHistoryTest, BufferIsAnonymousOnlyIfEveryPageIsPresentAndPrivate) {
  const uint64_t page_size = getpagesize();
  constexpr int kProtection = PROT_READ | PROT_WRITE;
  constexpr int kFlags = MAP_ANONYMOUS | MAP_POPULATE;
  void* const buffer = mmap(nullptr, 3 * page_size, kProtection, kFlags | MAP_PRIVATE, -1, 0);
  ASSERT_NE(buffer, MAP_FAILED);
  void* const shared_page = mmap(static_cast<char*>(buffer) + page_size, page_size, kProtection,
                                 kFlags | MAP_SHARED | MAP_FIXED, -1, 0);
  ASSERT_NE(shared_page, MAP_FAILED);
  const SystemCall call = {.number = SYS_pread64,
                           .arguments = {0, reinterpret_cast<uint64_t>(buffer), 3 * page_size, 7}};
  EXPECT_TRUE(HasAnonymousBuffer(gettid(), call, 7, page_size));
  EXPECT_TRUE(HasAnonymousBuffer(gettid(), call, 7 + 2 * page_size, page_size));
  EXPECT_FALSE(HasAnonymousBuffer(gettid(), call, 8, page_size));
  // An invalidation unmaps the page too.
  ASSERT_EQ(madvise(shared_page, page_size, MADV_DONTNEED), 0);
  EXPECT_FALSE(HasAnonymousBuffer(gettid(), call, 8, page_size));
  munmap(buffer, 3 * page_size);
}

}  // namespace
}  // namespace diskbound

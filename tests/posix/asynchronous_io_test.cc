// Writes through io_submit(2), which the kernel sends and cleans up differently from write(2).
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

using AsynchronousIoTest = PosixFixture;

// Beyond the largest file size, so the node fails a write at this offset with EFBIG.
constexpr off_t kInvalidOffset = off_t{1} << 60;

// Submits one write and waits for it. Returns the number of bytes written, or the negated errno.
int64_t WriteAsynchronously(const File& file, off_t offset, std::string_view data) {
  aio_context_t context = 0;
  EXPECT_EQ(GetErrno(syscall(SYS_io_setup, 1, &context)), 0);
  iocb request{.aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<uint32_t>(file.Get()),
               .aio_buf = reinterpret_cast<uintptr_t>(data.data()),
               .aio_nbytes = data.size(),
               .aio_offset = offset};
  std::array requests{&request};
  io_event completion{};
  EXPECT_EQ(syscall(SYS_io_submit, context, 1, requests.data()), 1);
  EXPECT_EQ(syscall(SYS_io_getevents, context, 1, 1, &completion, nullptr), 1);
  EXPECT_EQ(GetErrno(syscall(SYS_io_destroy, context)), 0);
  return completion.res;
}

TEST_F(AsynchronousIoTest, FailedWriteKeepsAnotherNodesData) {
  const File file(GetPath(0, "file"), O_WRONLY | O_CREAT | O_DIRECT);
  WriteFile(GetPath(1, "file"), "contents");
  EXPECT_EQ(WriteAsynchronously(file, kInvalidOffset, "x"), -EFBIG);
  EXPECT_EQ(ReadFile(GetPath(1, "file")), "contents");
}

// The kernel sends no WRITE. Most of the preceding calls send a GETXATTR, as ftruncate(2) does.
TEST_F(AsynchronousIoTest, WriteFromUnreadableBufferKeepsAnotherNodesData) {
  const std::map<std::string, std::function<void(int descriptor)>> preceding_calls = {
      {"none", [](int) {}},
      {"open", [&](int) { std::ignore = File(GetPath(0, "open"), O_WRONLY | O_TRUNC); }},
      {"ftruncate", [](int descriptor) { EXPECT_EQ(ftruncate(descriptor, 1), 0); }},
      {"fallocate", [](int descriptor) { EXPECT_EQ(fallocate(descriptor, 0, 0, 1), 0); }},
      {"fchown", [](int descriptor) { EXPECT_EQ(fchown(descriptor, -1, -1), 0); }},
      {"capability",
       [](int descriptor) { fgetxattr(descriptor, "security.capability", nullptr, 0); }},
      {"other_capability",
       [&](int) { getxattr(GetMountPoint(0).c_str(), "security.capability", nullptr, 0); }},
      {"fgetxattr", [](int descriptor) { fgetxattr(descriptor, "user.name", nullptr, 0); }}};
  void* const buffer = mmap(nullptr, 4, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (const auto& [name, make_call] : preceding_calls) {
    const File peer(GetPath(1, name), O_RDWR | O_CREAT | O_SYNC);
    const File file(GetPath(0, name), O_WRONLY | O_TRUNC | O_DIRECT);
    make_call(file.Get());
    peer.Write(0, "contents");
    EXPECT_EQ(WriteAsynchronously(file, 0, {static_cast<char*>(buffer), 4}), -EFAULT) << name;
    EXPECT_EQ(peer.ReadAll(), "contents") << name;
  }
  munmap(buffer, 4);
}

TEST_F(AsynchronousIoTest, FtruncateSucceedsAfterTruncatingOpen) {
  // The first open creates the file.
  for (const off_t size : {1, 2}) {
    const File file(GetPath(0, "file"), O_WRONLY | O_CREAT | O_TRUNC);
    EXPECT_EQ(GetErrno(ftruncate(file.Get(), size)), 0);
    EXPECT_EQ(GetStat(GetPath(1, "file")).st_size, size);
  }
}

TEST_F(AsynchronousIoTest, FtruncateSucceedsAfterAFailedWrite) {
  const File file(GetPath(0, "file"), O_WRONLY | O_CREAT | O_DIRECT);
  // After fallocate(2), the kernel may cache that the file has no capabilities.
  EXPECT_EQ(GetErrno(fallocate(file.Get(), 0, 0, 3)), 0);
  EXPECT_EQ(GetErrno(pwrite(file.Get(), "x", 1, kInvalidOffset)), EFBIG);
  EXPECT_EQ(GetErrno(ftruncate(file.Get(), 2)), 0);
  EXPECT_EQ(WriteAsynchronously(file, kInvalidOffset, "x"), -EFBIG);
  EXPECT_EQ(GetErrno(ftruncate(file.Get(), 1)), 0);
  EXPECT_EQ(GetStat(GetPath(1, "file")).st_size, 1);
}

// The kernel sends all parts at once. The last is the smallest, and waits least for free blocks.
TEST_F(AsynchronousIoTest, PartsOfALargeAppendStayInOrder) {
  const std::string data = GenerateData((16 << 20) + 1, 1);
  const File file(GetPath(0, "file"), O_WRONLY | O_CREAT | O_APPEND | O_DIRECT);
  EXPECT_EQ(WriteAsynchronously(file, 0, data), std::ssize(data));
  EXPECT_TRUE(ReadFile(GetPath(1, "file")) == data);
}

// ETIMEDOUT promises that a system call had no effect.
class PartialEffectTest : public BothFencingModesFixture {
 protected:
  void SetFault(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"fault", GetCluster().GetDevice()});
    ASSERT_THAT(RunDiskbound(arguments), ExitsWith(0));
  }
};

// The node buffers the first parts, and the others wait for the LUN.
TEST_P(PartialEffectTest, AppendWhoseLastPartsTimeOutFailsWithEio) {
  const File file(GetPath(0, "file"), O_WRONLY | O_CREAT | O_APPEND | O_DIRECT);
  SetFault({"--kind=write", "--stall"});
  EXPECT_EQ(WriteAsynchronously(file, 0, std::string(80 << 20, 'x')), -EIO);
  SetFault({"--clear"});
}

TEST_P(PartialEffectTest, CloseThatTimesOutFailsWithEio) {
  File file(GetPath(0, "file"), O_WRONLY | O_CREAT);
  SetFault({"--kind=write", "--stall"});
  file.Write(0, "contents");
  EXPECT_EQ(file.Close(), EIO);
  SetFault({"--clear"});
}

INSTANTIATE_TEST_SUITE_P(Reservations, PartialEffectTest, testing::Bool());

}  // namespace
}  // namespace diskbound

#include "frontend/linux/linux_kernel.h"

#include <poll.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>

#include "base/text_file.h"

namespace diskbound {
namespace {

HelperCall MakeHelperCall(HelperCall::Type type, KernelInode inode, uint64_t offset = 0,
                          uint64_t size = 0) {
  return {.arguments = {type, inode.node_id, inode.id.allocation_id, inode.id.block.GetValue(),
                        offset, size}};
}

// Without CAP_SYS_ADMIN, a mount gets at most this number of asynchronous requests.
size_t ReadUserBackgroundLimit() {
  const std::string text = ReadTextFile("/sys/module/fuse/parameters/max_user_bgreq").value_or("");
  const size_t limit = std::strtoul(text.c_str(), nullptr, 10);
  return limit > 0 ? limit : SIZE_MAX;
}

}  // namespace

LinuxKernel::LinuxKernel(HelperProcess& helper, NodeIdTable& node_ids, const size_t& request_count)
    : helper_(helper),
      node_ids_(node_ids),
      request_count_(request_count),
      background_limit_(std::min(kMaxBackgroundCount, ReadUserBackgroundLimit())) {}

std::string GetKernelRelease() {
  utsname system{};
  uname(&system);
  return system.release;
}

Task<Status> LinuxKernel::RunCall(HelperCall call, std::string_view action, pid_t& thread_id) {
  const uint64_t inode_number = call.arguments.inode_number;
  const Result<uint64_t> result = co_await helper_.Run(std::move(call), thread_id);
  if (result || HasErrorCode(result, ENOENT) || HasErrorCode(result, ENOTCONN) ||
      HasErrorCode(result, kUnreachableErrno)) {
    co_return result.map([](uint64_t /*value*/) {});
  }
  co_return MakeError(EIO, "cannot {} of inode {} in the kernel: {}", action, inode_number,
                      result.error().ToString());
}

Task<Status> LinuxKernel::InvalidatePages(KernelInode inode, ByteRange range, pid_t& thread_id) {
  ++running_invalidation_count_;
  const Status status = co_await RunCall(MakeHelperCall(HelperCall::Type::kInvalidatePages, inode,
                                                        range.begin, range.end - range.begin),
                                         "invalidate the pages", thread_id);
  --running_invalidation_count_;
  // A recall ends even after a failure.
  if (!status) {
    co_await helper_.WaitForOrphanedPages();
  }
  co_return status;
}

Task<> LinuxKernel::WaitForFinalInvalidation() { return helper_.WaitForCleanup(); }

Task<Status> LinuxKernel::WriteDirtyPages(KernelInode inode, pid_t& thread_id) {
  writeback_thread_ids_.push_back(&thread_id);
  const Status status = co_await RunCall(MakeHelperCall(HelperCall::Type::kWriteDirtyPages, inode),
                                         "write the dirty pages", thread_id);
  std::erase(writeback_thread_ids_, &thread_id);
  co_return status;
}

bool LinuxKernel::IsWritebackThread(pid_t thread_id) {
  if (thread_id == 0 || writeback_thread_ids_.empty()) {
    return false;
  }
  helper_.ReceiveReplies();
  return std::ranges::any_of(writeback_thread_ids_,
                             [&](const pid_t* other) { return *other == thread_id; });
}

Task<Status> LinuxKernel::RaiseSize(KernelInode inode, uint64_t size, pid_t& thread_id) {
  return RunCall(MakeHelperCall(HelperCall::Type::kRaiseSize, inode, 0, size), "raise the size",
                 thread_id);
}

Task<Status> LinuxKernel::LowerSize(KernelInode inode, uint64_t size, pid_t& thread_id) {
  return RunCall(MakeHelperCall(HelperCall::Type::kLowerSize, inode, 0, size), "lower the size",
                 thread_id);
}

Task<Status> LinuxKernel::PassInodeLock(KernelInode inode, pid_t& thread_id) {
  return RunCall(MakeHelperCall(HelperCall::Type::kPassInodeLock, inode), "acquire the lock",
                 thread_id);
}

Task<Status> LinuxKernel::HoldInodeLock(KernelInode inode, pid_t& thread_id) {
  return RunCall(MakeHelperCall(HelperCall::Type::kHoldInodeLock, inode), "hold the lock",
                 thread_id);
}

Task<Result<uint64_t>> LinuxKernel::ReadSize(KernelInode inode) {
  pid_t thread_id = 0;
  co_return co_await helper_.Run(MakeHelperCall(HelperCall::Type::kReadSize, inode), thread_id);
}

Task<Result<uint64_t>> LinuxKernel::RunRefresh(HelperCall call) {
  const auto thread_id = refresh_thread_ids_.emplace(refresh_thread_ids_.end());
  const Result<uint64_t> result = co_await helper_.Run(std::move(call), *thread_id);
  refresh_thread_ids_.erase(thread_id);
  co_return result;
}

Task<Result<uint64_t>> LinuxKernel::RefreshLinkCount(KernelInode inode) {
  return RunRefresh(MakeHelperCall(HelperCall::Type::kRefreshLinkCount, inode));
}

Task<Result<bool>> LinuxKernel::RefreshPermissions(KernelInode inode) {
  const Result<uint64_t> result =
      co_await RunRefresh(MakeHelperCall(HelperCall::Type::kRefreshPermissions, inode));
  co_return result.map([](uint64_t value) { return value != 0; });
}

bool LinuxKernel::IsRefreshThread(pid_t thread_id) {
  if (refresh_thread_ids_.empty() || thread_id == 0) {
    return false;
  }
  helper_.ReceiveReplies();
  return std::ranges::count(refresh_thread_ids_, thread_id) > 0;
}

ThreadState LinuxKernel::GetThreadState(pid_t thread_id) {
  // Not "stat", whose reader waits for a lock that execve holds during its filesystem calls.
  const std::string status = ReadTextFile(fmt::format("/proc/{}/status", thread_id)).value_or("");
  helper_.ReceiveReplies();
  if (status.find("\nState:\tD") != std::string::npos) {
    return ThreadState::kBlocked;
  }
  return status.find("\nState:\tR") != std::string::npos ? ThreadState::kRunnable
                                                         : ThreadState::kOther;
}

Duration LinuxKernel::GetThreadCpuTime(pid_t thread_id) {
  const std::string text = ReadTextFile(fmt::format("/proc/{}/schedstat", thread_id)).value_or("");
  return std::chrono::nanoseconds(std::strtoll(text.c_str(), nullptr, 10));
}

bool LinuxKernel::HasQueuedRequest() {
  pollfd event = {fuse_descriptor_, POLLIN};
  return poll(&event, 1, 0) > 0 && event.revents == POLLIN;
}

// The other half covers replies that are still being written, and requests of the helper.
bool LinuxKernel::MayWithholdRequests() const { return request_count_ > background_limit_ / 2; }

uint64_t LinuxKernel::GetPageSize() const { return getpagesize(); }

void LinuxKernel::RetireInode(KernelInode inode) {
  if (node_ids_.GetInode(inode.node_id) == inode.id) {
    node_ids_.RetireNodeId(inode.node_id);
  }
}

}  // namespace diskbound

#include "frontend/linux/kernel_self_test.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include "frontend/transfers/truncation_filter.h"

namespace diskbound {
namespace {

constexpr uint64_t kTestFileSize = 1;

void SendRawReply(int descriptor, const fuse_in_header& request, int error_code, iovec body = {}) {
  fuse_out_header header = {static_cast<uint32_t>(sizeof(header) + body.iov_len), -error_code,
                            request.unique};
  const std::array<iovec, 2> parts = {{{&header, sizeof(header)}, body}};
  // Fails only if the mount has ended.
  std::ignore = writev(descriptor, parts.data(), parts.size());
}

template <typename Body>
void SendRawResult(int descriptor, const fuse_in_header& request, Body body) {
  SendRawReply(descriptor, request, 0, {&body, sizeof(body)});
}

fuse_attr MakeTestFileAttributes() {
  return {.size = kTestFileSize,
          .mode = S_IFREG | 0600,
          .nlink = 1,
          .uid = geteuid(),
          .gid = getegid()};
}

// No other attribute that the kernel queries has a name of this length.
bool IsCapabilityQuery(const fuse_in_header& request) {
  return request.opcode == FUSE_GETXATTR &&
         request.len == sizeof(request) + sizeof(fuse_getxattr_in) +
                            TruncationFilter::kAttributeName.size() + 1;
}

tl::unexpected<Error> MakeUnsupportedError(std::string_view reason) {
  return MakeError(EOPNOTSUPP, "this kernel cannot keep cached files coherent: {}", reason);
}

}  // namespace

Task<Status> KernelSelfTest::Run(int fuse_descriptor) {
  fuse_descriptor_ = fuse_descriptor;
  const auto [use_status, check_status] = co_await WhenBoth(UseFile(), CheckDuringWrite());
  co_await helper_.StartSession();
  // The mount has been detached already, or its owner may not use its root directory.
  for (const int code : {ENODEV, kUnreachableErrno, ENOTCONN, EACCES}) {
    if (HasErrorCode(use_status, code)) {
      spdlog::warn("cannot test the kernel's FUSE behaviour: {}", use_status.error().ToString());
      co_return Status();
    }
  }
  if (HasErrorCode(use_status, EPROTO)) {
    co_return MakeUnsupportedError("ftruncate does not remove security.capability");
  }
  if (!use_status) {
    co_return MakeUnsupportedError("a write to a test file failed: " +
                                   use_status.error().ToString());
  }
  co_return check_status;
}

Task<Status> KernelSelfTest::UseFile() {
  HelperCall call{{.type = HelperCall::Type::kUseFile}, ".diskbound-self-test"};
  const Result<uint64_t> result = co_await helper_.Run(std::move(call), user_thread_id_);
  has_user_ended_ = true;
  co_return result.map([](uint64_t /*value*/) {});
}

Task<Status> KernelSelfTest::CheckDuringWrite() {
  // Without a timeout, because the kernel may first ask the device for the root's attributes.
  while (!co_await WaitUntil([&] { return held_request_ || has_user_ended_; })) {
  }
  Status status = co_await CheckSizeChanges();
  if (status) {
    status = co_await CheckInodeLock();
  }
  AnswerWrite();
  co_return status;
}

Task<Status> KernelSelfTest::CheckSizeChanges() {
  constexpr uint64_t kRaisedSize = 100'000;
  pid_t thread_id = 0;
  CO_RETURN_IF_ERROR(co_await kernel_.RaiseSize(inode_, kRaisedSize, thread_id));
  if ((co_await kernel_.ReadSize(inode_)).value_or(0) != kRaisedSize) {
    co_return MakeUnsupportedError("FUSE_NOTIFY_STORE does not raise the size before it copies");
  }
  CO_RETURN_IF_ERROR(co_await kernel_.LowerSize(inode_, kTestFileSize, thread_id));
  if ((co_await kernel_.ReadSize(inode_)).value_or(0) != kTestFileSize) {
    co_return MakeUnsupportedError("the reply to a GETATTR does not lower the size");
  }
  co_return co_await kernel_.InvalidatePages(inode_, {}, thread_id);
}

Task<Status> KernelSelfTest::CheckInodeLock() {
  pid_t thread_id = 0;
  bool has_passed = false;
  const auto pass_lock = [&]() -> Task<Status> {
    const Status status = co_await kernel_.PassInodeLock(inode_, thread_id);
    has_passed = true;
    co_return status;
  };
  const auto observe_wait = [&]() -> Task<bool> {
    // Twice, because the start of a thread can also block briefly.
    int blocked_count = 0;
    co_await WaitUntil([&] {
      blocked_count += kernel_.GetThreadState(thread_id) == ThreadState::kBlocked ? 1 : 0;
      return has_passed || blocked_count == 2;
    });
    AnswerWrite();
    co_return blocked_count == 2 && thread_id != 0;
  };
  const auto [status, has_waited] = co_await WhenBoth(pass_lock(), observe_wait());
  CO_RETURN_IF_ERROR(status);
  if (!has_waited) {
    co_return MakeUnsupportedError(
        "FUSE_NOTIFY_INVAL_ENTRY does not wait for a running write, or /proc does not show the "
        "node's PID namespace");
  }
  co_return Status();
}

Task<bool> KernelSelfTest::WaitUntil(absl::FunctionRef<bool()> condition) {
  // Counts polls, because a pause of the process must not use the timeout up.
  constexpr int kMaxPollCount = 50'000;
  for (int count = 0; count < kMaxPollCount; ++count) {
    if (condition()) {
      co_return true;
    }
    co_await runtime_.Sleep(std::chrono::microseconds(200));
  }
  co_return false;
}

void KernelSelfTest::AnswerWrite() {
  const std::optional<fuse_in_header> request = std::exchange(held_request_, std::nullopt);
  if (request && request->opcode == FUSE_WRITE) {
    SendRawResult(fuse_descriptor_, *request, fuse_write_out{.size = 1});
  } else if (request) {
    SendRawReply(fuse_descriptor_, *request, 0);
  }
}

bool KernelSelfTest::InterceptRequest(const fuse_in_header& request) {
  if (!has_user_ended_ && request.opcode == FUSE_LOOKUP) {
    helper_.ReceiveReplies();
    if (request.pid != 0 && std::cmp_equal(request.pid, user_thread_id_)) {
      SendRawResult(
          fuse_descriptor_, request,
          fuse_entry_out{.nodeid = node_ids_.AddLookup({}), .attr = MakeTestFileAttributes()});
      return true;
    }
  }
  if (request.nodeid != inode_.node_id || request.opcode == FUSE_FORGET) {
    return false;
  }
  const bool follows_removal = std::exchange(previous_opcode_, request.opcode) == FUSE_REMOVEXATTR;
  if (request.opcode == FUSE_OPEN) {
    SendRawResult(fuse_descriptor_, request, fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
  } else if ((request.opcode == FUSE_WRITE || request.opcode == FUSE_FSYNC) &&
             !std::exchange(has_held_request_, true)) {
    held_request_ = request;
  } else if (request.opcode == FUSE_SETATTR && !follows_removal) {
    SendRawReply(fuse_descriptor_, request, EPROTO);
  } else if (request.opcode == FUSE_GETATTR || request.opcode == FUSE_SETATTR) {
    SendRawResult(fuse_descriptor_, request, fuse_attr_out{.attr = MakeTestFileAttributes()});
  } else if (IsCapabilityQuery(request)) {
    SendRawResult(fuse_descriptor_, request,
                  fuse_getxattr_out{.size = TruncationFilter::kReportedSize});
  } else {
    SendRawReply(fuse_descriptor_, request, request.opcode == FUSE_GETXATTR ? ENODATA : 0);
  }
  return true;
}

}  // namespace diskbound

// Enforces ctest's label single_thread, whose tests do not run under ThreadSanitizer.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/single_threaded.h>
#include <sys/syscall.h>

#include <array>
#include <cstdlib>
#include <iostream>

namespace diskbound {
namespace {

// Ends this process or any descendant with SIGSYS when it starts a thread.
class SingleThreadGuard : public testing::Environment {
 public:
  void SetUp() override {
    if (std::getenv("DISKBOUND_EXPECTS_SINGLE_THREAD") == nullptr) {
      return;
    }
    std::cout << "A thread ends this test with SIGSYS. If the test needs one, add its suite to "
                 "tests/ci/threaded_suites.txt.\n"
              << std::flush;
    ASSERT_TRUE(__libc_single_threaded);
    // A filter cannot read the flags of clone3. After ENOSYS, glibc calls clone.
    std::array<sock_filter, 8> instructions = {{
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone3, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
        BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, CLONE_THREAD, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    }};
    const sock_fprog program = {instructions.size(), instructions.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
  }
};

const testing::Environment* RegisterSingleThreadGuard() noexcept {
  return testing::AddGlobalTestEnvironment(new (std::nothrow) SingleThreadGuard);
}

const testing::Environment* const kSingleThreadGuard = RegisterSingleThreadGuard();

}  // namespace
}  // namespace diskbound

// For LD_PRELOAD: runs the shell command HOOK_COMMAND before each call of the function HOOKED_CALL.
// If the command fails, the call fails with ENOSPC.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

static int RunHook(const char* call_name) {
  if (strcmp(getenv("HOOKED_CALL"), call_name) != 0 || system(getenv("HOOK_COMMAND")) == 0) {
    return 1;
  }
  errno = ENOSPC;
  return 0;
}

__attribute__((constructor)) static void ExemptChildren(void) { unsetenv("LD_PRELOAD"); }

int chown(const char* path, uid_t owner, gid_t group) {
  return RunHook(__func__) ? syscall(SYS_fchownat, AT_FDCWD, path, owner, group, 0) : -1;
}

int setxattr(const char* path, const char* name, const void* value, size_t size, int flags) {
  return RunHook(__func__) ? syscall(SYS_setxattr, path, name, value, size, flags) : -1;
}

int utimensat(int directory, const char* path, const struct timespec times[2], int flags) {
  return RunHook(__func__) ? syscall(SYS_utimensat, directory, path, times, flags) : -1;
}

int linkat(int old_directory, const char* old_path, int directory, const char* path, int flags) {
  return RunHook(__func__) ? syscall(SYS_linkat, old_directory, old_path, directory, path, flags) : -1;
}

int renameat2(int old_directory, const char* old_path, int directory, const char* path, unsigned flags) {
  return RunHook(__func__) ? syscall(SYS_renameat2, old_directory, old_path, directory, path, flags) : -1;
}

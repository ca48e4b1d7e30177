#include "frontend/diagnosis/request_statistics.h"

#include <linux/fuse.h>

#include <map>

namespace diskbound {

std::vector<KindStatistics> RequestStatistics::ListKinds() const {
  const std::map<uint32_t, std::string> names = {{FUSE_LOOKUP, "lookup"},
                                                 {FUSE_GETATTR, "getattr"},
                                                 {FUSE_SETATTR, "setattr"},
                                                 {FUSE_READLINK, "readlink"},
                                                 {FUSE_SYMLINK, "symlink"},
                                                 {FUSE_MKNOD, "mknod"},
                                                 {FUSE_MKDIR, "mkdir"},
                                                 {FUSE_UNLINK, "unlink"},
                                                 {FUSE_RMDIR, "rmdir"},
                                                 {FUSE_RENAME, "rename"},
                                                 {FUSE_LINK, "link"},
                                                 {FUSE_OPEN, "open"},
                                                 {FUSE_READ, "read"},
                                                 {FUSE_WRITE, "write"},
                                                 {FUSE_STATFS, "statfs"},
                                                 {FUSE_RELEASE, "release"},
                                                 {FUSE_FSYNC, "fsync"},
                                                 {FUSE_SETXATTR, "setxattr"},
                                                 {FUSE_GETXATTR, "getxattr"},
                                                 {FUSE_LISTXATTR, "listxattr"},
                                                 {FUSE_REMOVEXATTR, "removexattr"},
                                                 {FUSE_FLUSH, "flush"},
                                                 {FUSE_OPENDIR, "opendir"},
                                                 {FUSE_READDIR, "readdir"},
                                                 {FUSE_RELEASEDIR, "releasedir"},
                                                 {FUSE_FSYNCDIR, "fsyncdir"},
                                                 {FUSE_GETLK, "getlk"},
                                                 {FUSE_SETLK, "setlk"},
                                                 {FUSE_SETLKW, "setlkw"},
                                                 {FUSE_ACCESS, "access"},
                                                 {FUSE_CREATE, "create"},
                                                 {FUSE_IOCTL, "ioctl"},
                                                 {FUSE_FALLOCATE, "fallocate"},
                                                 {FUSE_READDIRPLUS, "readdirplus"},
                                                 {FUSE_RENAME2, "rename2"},
                                                 {FUSE_LSEEK, "lseek"},
                                                 {FUSE_COPY_FILE_RANGE, "copy_file_range"},
                                                 {FUSE_SYNCFS, "syncfs"},
                                                 {FUSE_TMPFILE, "tmpfile"}};
  std::vector<KindStatistics> result;
  for (uint32_t opcode = 0; opcode < kinds_.size(); ++opcode) {
    if (kinds_[opcode].latencies.GetCount() > 0) {
      result.push_back(kinds_[opcode]);
      result.back().name =
          names.contains(opcode) ? names.at(opcode) : fmt::format("opcode_{}", opcode);
    }
  }
  return result;
}

}  // namespace diskbound

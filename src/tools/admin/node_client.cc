#include "tools/admin/node_client.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "tools/admin/text.h"

namespace diskbound {
namespace {

tl::unexpected<Error> MakeForeignMountError(const std::string& path) {
  return MakeError(ENOTTY, "{} is not in a Diskbound mount of this release", QuoteText(path));
}

}  // namespace

Result<Bytes> QueryNode(int directory, admin_protocol::Operation operation, const Bytes& argument) {
  admin_protocol::Message message = {.operation = operation, .size = argument.size()};
  if (argument.size() > message.data.size()) {
    return MakeError(E2BIG, "the request has {} bytes; the limit is {}", argument.size(),
                     message.data.size());
  }
  std::ranges::copy(argument, message.data.begin());
  Bytes result;
  int error_code = 0;
  do {
    if (ioctl(directory, admin_protocol::kCommand, &message) < 0) {
      // A FUSE filesystem without any ioctl gives ENOSYS.
      return errno == ENOSYS ? MakeError(ENOTTY) : MakeSystemError("cannot call", "the node");
    }
    error_code = result.empty() ? message.error_code : error_code;
    const std::span part = std::span(message.data).first(message.size);
    result.reserve(message.total_size);
    result.insert(result.end(), part.begin(), part.end());
    message.operation = admin_protocol::Operation::kContinue;
    message.offset = result.size();
  } while (result.size() < message.total_size);
  if (error_code != 0) {
    return MakeError(error_code, "{}", std::string(result.begin(), result.end()));
  }
  return result;
}

Result<Bytes> CallNode(const std::string& path, admin_protocol::Operation operation,
                       NodeAccess access, const Bytes& argument, ErrorSubject subject) {
  const int directory = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (directory < 0) {
    return MakeSystemError("cannot open the directory", QuoteText(path));
  }
  const absl::Cleanup close_directory = [directory] { close(directory); };
  struct statfs filesystem{};
  if (fstatfs(directory, &filesystem) == 0 && filesystem.f_type != FUSE_SUPER_MAGIC) {
    return MakeForeignMountError(path);
  }
  if (access == NodeAccess::kChange &&
      fsetxattr(directory, admin_protocol::kWriteIntentAttributeName, "", 0, 0) != 0) {
    return errno == EOPNOTSUPP ? MakeForeignMountError(path)
                               : MakeSystemError("cannot change", QuoteText(path));
  }
  // The node reports a probe that has not arrived.
  if (operation == admin_protocol::kRemoveTree) {
    unlinkat(directory, admin_protocol::GetFileProbeName().c_str(), 0);
    unlinkat(directory, admin_protocol::GetDirectoryProbeName().c_str(), AT_REMOVEDIR);
  }
  Result<Bytes> result = QueryNode(directory, operation, argument);
  if (HasErrorCode(result, ENOTTY)) {
    return MakeForeignMountError(path);
  }
  return result || subject == ErrorSubject::kArgument
             ? std::move(result)
             : MakeError(result.error().code, "{}: {}", QuoteText(path), result.error().ToString());
}

}  // namespace diskbound

// diskbound trim: returns a volume's free space to the array's thin pool, through a mount.
#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/trim_protocol.h"
#include "base/units.h"
#include "cli/command.h"
#include "tools/admin/text.h"
#include "tools/restore/descriptors.h"

namespace diskbound {
namespace {

struct TrimArguments {
  std::string mount_point;
  bool prints_json = false;
};

tl::unexpected<Error> DescribeTrimFailure() {
  switch (errno) {
    // A FUSE filesystem without any ioctl gives ENOSYS.
    case ENOSYS:
    case ENOTTY:
      return MakeError(EINVAL, "it is not a Diskbound mount, or its node is of an earlier release");
    case EPERM:
      return MakeError(EPERM, "only root can trim a volume");
    case ENOTSUP:
      return MakeError(ENOTSUP, "its LUN is not thin, or has no UNMAP that zeroes sectors");
    case ERANGE:
      return MakeError(ERANGE, "its LUN's unmap granularity exceeds what a node can unmap at once");
    case EROFS:
      return MakeError(EROFS, "the mount is read-only, or the array has reported a lost write");
    case EREMOTEIO:
      return MakeError(EREMOTEIO, "its LUN refused an UNMAP; no data is affected");
    case EBUSY:
      return MakeError(EBUSY, "a write of its node has had no answer; retry, or use another host");
    default:
      return MakeCallError("trim it");
  }
}

// Returns the number of unmapped bytes.
Result<uint64_t> RequestTrim(const std::string& mount_point) {
  ASSIGN_OR_RETURN(const OwnedDescriptor directory,
                   OpenDescriptor(AT_FDCWD, mount_point, O_RDONLY | O_DIRECTORY, "open it"));
  const bool shows_progress = isatty(STDERR_FILENO) != 0;
  uint64_t unmapped_size = 0;
  trim_protocol::Step step;
  do {
    if (ioctl(directory.Get(), trim_protocol::kCommand, &step) < 0) {
      return DescribeTrimFailure();
    }
    unmapped_size += step.unmapped_size;
    if (shows_progress) {
      fmt::print(std::cerr, "{}% done, {} unmapped\033[K\r",
                 100 * step.next_group / step.group_count, FormatSize(unmapped_size));
    }
  } while (step.next_group < step.group_count);
  if (shows_progress) {
    fmt::print(std::cerr, "\033[K");
  }
  return unmapped_size;
}

Status TrimMount(const TrimArguments& arguments) {
  const Result<uint64_t> size = RequestTrim(arguments.mount_point);
  if (!size) {
    return MakeError(size.error().code, "{}: {}", QuoteText(arguments.mount_point),
                     size.error().ToString());
  }
  if (arguments.prints_json) {
    PrintJson({{"unmapped_bytes", *size}});
  } else {
    fmt::print(std::cout, "unmapped {}\n", FormatSize(*size));
  }
  return {};
}

void DefineTrim(CLI::App& application) {
  const auto arguments = std::make_shared<TrimArguments>();
  CLI::App& command = *application.add_subcommand(
      "trim", "Return a mounted volume's free space to the array's thin pool");
  command.add_option("MOUNTPOINT", arguments->mount_point, "A directory in a mount of the volume")
      ->required();
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  SetAction(command, [arguments] { return TrimMount(*arguments); });
}

const CommandRegistration kTrimRegistration(DefineTrim);

}  // namespace
}  // namespace diskbound

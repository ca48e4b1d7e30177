#include "frontend/dentries/nested_mounts.h"

#include <filesystem>

#include "base/text_file.h"
#include "frontend/linux/mount_table.h"

namespace diskbound {
namespace {

bool IsAboveNestedMount(const std::string& name) {
  std::set<std::filesystem::path> namespaces;
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error), end; process != end;
       process.increment(error)) {
    if (!namespaces.insert(std::filesystem::read_symlink(process->path() / "ns/mnt", error))
             .second) {
      continue;
    }
    for (const std::filesystem::path& path :
         ParseNestedMountPoints(ReadTextFile(process->path() / "mountinfo").value_or(""))) {
      if (std::find(path.begin(), path.end(), name) != path.end()) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

Task<Error> ProtectNestedMounts(WorkerPool& workers, std::string name, Error error) {
  const auto inspect = std::bind_front(IsAboveNestedMount, name);
  if ((co_await workers.RunFunction(inspect)).value_or(true)) {
    co_return MakeError(ENOMEM, "the lookup of {:?} gives ENOMEM to keep the mounts below it: {}",
                        name, error.ToString())
        .value();
  }
  co_return error;
}

}  // namespace diskbound

#include "frontend/dentries/nested_mounts.h"

#include <filesystem>

#include "base/text_file.h"
#include "frontend/linux/mount_table.h"

namespace diskbound {
namespace {

bool IsAboveNestedMount(const std::string& name) {
  for (const std::filesystem::path& process : ListMountViews()) {
    for (const std::filesystem::path& path :
         ParseNestedMountPoints(ReadTextFile(process / "mountinfo").value_or(""))) {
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

#include "frontend/dentries/nested_mounts.h"

#include <filesystem>

#include "base/text_file.h"
#include "frontend/linux/mount_table.h"

namespace diskbound {

std::set<std::string> ListNestedMountNames() {
  std::set<std::string> names;
  for (const std::filesystem::path& process : ListMountViews()) {
    for (const std::filesystem::path& path :
         ParseNestedMountPoints(ReadTextFile(process / "mountinfo").value_or(""))) {
      names.insert(path.begin(), path.end());
    }
  }
  return names;
}

Task<Error> ProtectNestedMounts(WorkerPool& workers, std::string name, Error error) {
  const auto names = co_await workers.RunFunction(ListNestedMountNames);
  if (!names || names->contains(name)) {
    co_return MakeError(ENOMEM, "the lookup of {:?} gives ENOMEM to keep the mounts below it: {}",
                        name, error.ToString())
        .value();
  }
  co_return error;
}

}  // namespace diskbound

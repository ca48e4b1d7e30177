#include "frontend/fuse/workarounds/walk_prediction.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>

#include "base/limits.h"

namespace diskbound {
namespace {

std::optional<PredictedNames> InspectWalk(pid_t thread_id, const std::string& name) {
  const SystemCall call = InspectThread(thread_id);
  const std::optional<std::vector<PathArgument>> arguments = call.GetPathArguments();
  // A symbolic link outside the mount can make any component the last, and such an open then
  // succeeds without a further request.
  if (!arguments || (call.GetOpenFlags().value_or(0) & O_PATH) != 0) {
    return std::nullopt;
  }
  std::vector<std::string> paths;
  for (const PathArgument& argument : *arguments) {
    std::optional<std::string> path = ReadPathArgument(thread_id, argument.address);
    if (!path) {
      return std::nullopt;
    }
    paths.push_back(std::move(*path));
  }
  return PredictNames(paths, name);
}

}  // namespace

std::optional<PredictedNames> PredictNames(std::span<const std::string> paths,
                                           const std::string& name) {
  const auto is_name = [](absl::string_view part) { return !part.empty() && part != "."; };
  const auto has_no_lookup = [](const std::string& part) {
    return part == ".." || part.size() > kMaxNameSize;
  };
  std::optional<PredictedNames> names;
  for (const std::string& path : paths) {
    const std::vector<std::string> parts = absl::StrSplit(path, '/', is_name);
    if (std::ranges::any_of(parts, has_no_lookup) || (!parts.empty() && parts.back() == name)) {
      return std::nullopt;
    }
    // The walk may be at any occurrence of `name`, so only their common continuation is certain.
    for (auto part = parts.begin(); part != parts.end(); ++part) {
      if (*part == name) {
        PredictedNames next(part + 1, parts.end() - 1);
        if (names) {
          next.erase(std::ranges::mismatch(next, *names).in1, next.end());
        }
        names = std::move(next);
      }
    }
  }
  return names;
}

Task<std::optional<PredictedNames>> PredictWalk(WorkerPool& workers, pid_t thread_id,
                                                std::string name) {
  const auto inspect = [thread_id, name] { return InspectWalk(thread_id, name); };
  co_return (co_await workers.RunFunction(inspect)).value_or(std::nullopt);
}

}  // namespace diskbound

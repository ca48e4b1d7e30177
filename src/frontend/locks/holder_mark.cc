#include "frontend/locks/holder_mark.h"

#include <sys/resource.h>

#include <optional>
#include <vector>

#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

// A limit consists of kMarkPrefix and the two ids. It is positive as a signed number too.
constexpr int kIdBitCount = 22;
constexpr rlim_t kIdMask = (rlim_t{1} << kIdBitCount) - 1;
constexpr rlim_t kMarkPrefix = 0x7D15C;

// Returns nothing unless the limit is a mark or unlimited.
std::optional<HolderMark> ReadReplaceableMark(pid_t process_id) {
  rlimit limit{};
  if (process_id == 0 || prlimit(process_id, RLIMIT_LOCKS, nullptr, &limit) != 0 ||
      limit.rlim_max != RLIM_INFINITY) {
    return std::nullopt;
  }
  if (limit.rlim_cur >> (2 * kIdBitCount) == kMarkPrefix) {
    return HolderMark{static_cast<pid_t>(limit.rlim_cur & kIdMask),
                      static_cast<pid_t>((limit.rlim_cur >> kIdBitCount) & kIdMask)};
  }
  return limit.rlim_cur == RLIM_INFINITY ? std::optional(HolderMark()) : std::nullopt;
}

bool WriteMark(pid_t process_id, HolderMark mark) {
  const rlim_t prefix = (kMarkPrefix << kIdBitCount) | static_cast<rlim_t>(mark.outer_holder_id);
  const rlimit limit = {(prefix << kIdBitCount) | static_cast<rlim_t>(mark.holder_id),
                        RLIM_INFINITY};
  return prlimit(process_id, RLIMIT_LOCKS, &limit, nullptr) == 0;
}

}  // namespace

HolderMark ReadHolderMark(pid_t process_id) {
  return ReadReplaceableMark(process_id).value_or(HolderMark());
}

void MarkHolder(pid_t thread_id) {
  const pid_t holder_id = ReadProcessId(thread_id);
  const pid_t outer_id = ReadHolderMark(holder_id).holder_id;
  if (outer_id == holder_id) {
    return;
  }
  for (std::vector<pid_t> pending_ids = {holder_id}; !pending_ids.empty();) {
    const pid_t id = pending_ids.back();
    pending_ids.pop_back();
    const std::optional<HolderMark> mark = ReadReplaceableMark(id);
    // An adopted process keeps the mark that shows its origin.
    if (!mark || mark->GetInheritedId(id) != outer_id) {
      continue;
    }
    if (mark->holder_id == id) {
      WriteMark(id, {id, holder_id});
    } else if (WriteMark(id, {holder_id, outer_id})) {
      // After the mark, because the process can fork meanwhile.
      const std::vector<pid_t> child_ids = ListChildren(id).value_or(std::vector<pid_t>());
      pending_ids.insert(pending_ids.end(), child_ids.begin(), child_ids.end());
    }
  }
}

}  // namespace diskbound

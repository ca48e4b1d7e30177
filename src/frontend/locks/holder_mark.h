// Marks the holders of locks with a value that their descendants inherit, and that outlasts an
// adoption, execve(2) and this node: the soft RLIMIT_LOCKS, which Linux does not enforce.
// journal/bug-2981-missed-orphans.md has the alternatives.
#pragma once

#include <sys/types.h>

namespace diskbound {

struct HolderMark {
  // Returns the `holder_id` that `process_id`, which has this mark, has got from its parent.
  [[nodiscard]] pid_t GetInheritedId(pid_t process_id) const {
    return holder_id == process_id ? outer_holder_id : holder_id;
  }

  // The nearest marked holder among the process and those from which it descends, or 0.
  pid_t holder_id = 0;
  // The next one above that holder, or 0.
  pid_t outer_holder_id = 0;
};

// Both ids are 0 if the process has no mark, or may not be inspected.
HolderMark ReadHolderMark(pid_t process_id);

// Marks the thread's process and its descendants. Skips those whose limit the user has set.
void MarkHolder(pid_t thread_id);

}  // namespace diskbound

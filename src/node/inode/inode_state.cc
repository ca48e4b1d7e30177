#include "node/inode/inode_state.h"

#include "base/runtime.h"

namespace diskbound {

int64_t AdvanceTime(int64_t previous, int64_t now) {
  constexpr int64_t kMaxSkew = Duration(std::chrono::minutes(1)).count();
  return now > previous || previous > now + kMaxSkew ? now : previous + 1;
}

int64_t AdvanceModificationTime(const Inode& inode, int64_t now) {
  return AdvanceTime(std::min(inode.modification_time, inode.change_time), now);
}

tl::unexpected<Error> MapDirectoryError(Error error) {
  return tl::unexpected(error.code == ESTALE ? Error{.code = ENOENT, .sector = error.sector}
                                             : std::move(error));
}

Status CheckNotReclaimed(const Inode& inode) {
  return inode.reclaim_cursor.empty() ? Status() : MakeError(ESTALE);
}

}  // namespace diskbound

#include "node/inode/inode_state.h"

#include "base/runtime.h"

namespace diskbound {

int64_t AdvanceTime(int64_t previous, int64_t now) {
  constexpr int64_t kMaxSkew = Duration(std::chrono::minutes(1)).count();
  return now > previous || previous > now + kMaxSkew ? now : previous + 1;
}

int64_t ChooseModificationTime(int64_t previous, int64_t now) {
  constexpr int64_t kSecond = Duration(std::chrono::seconds(1)).count();
  return previous / kSecond == now / kSecond ? std::max(now, previous + 1) : now;
}

tl::unexpected<Error> MapDirectoryError(Error error) {
  return tl::unexpected(error.code == ESTALE ? Error{.code = ENOENT, .sector = error.sector}
                                             : std::move(error));
}

Status CheckNotReclaimed(const Inode& inode) {
  return inode.reclaim_cursor.empty() ? Status() : MakeError(ESTALE);
}

}  // namespace diskbound

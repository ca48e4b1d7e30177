#include "node/session/move_tracker.h"

#include <algorithm>

namespace diskbound {

MoveTracker::Operation::~Operation() {
  if (is_counted_) {
    --tracker_.running_move_count_;
    tracker_.has_ended_move_ = true;
  }
}

void MoveTracker::Operation::AddMove(InodeId id) {
  if (tracker_.unmoved_files_.Find(id) != nullptr) {
    tracker_.unmoved_files_.Erase(id);
    first_moves_.push_back(id);
  } else if (std::ranges::count(first_moves_, id) == 0 && !std::exchange(is_counted_, true)) {
    ++tracker_.running_move_count_;
  }
}

uint32_t MoveTracker::TakeMoveNumber() {
  if (std::exchange(has_ended_move_, false) || running_move_count_ > 0) {
    move_number_ = std::max(move_number_ + 1, kFirstMoveNumber);
  }
  return move_number_;
}

}  // namespace diskbound

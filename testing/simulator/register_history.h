// The writes to an array of registers, and the values that a read may return.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

namespace diskbound {

// Ticks order the starts and ends of calls.
struct RegisterWrite {
  uint64_t first_index = 0;
  uint64_t end_index = UINT64_MAX;
  uint64_t value = 0;
  uint64_t start_tick = 0;
  // The write has no effect after this tick.
  uint64_t end_tick = UINT64_MAX;
  // Whether it has certainly replaced the earlier values by then.
  bool is_certain = false;
};

class RegisterHistory {
 public:
  // All registers start with 0.
  RegisterHistory() { AddWrite({.end_tick = 0, .is_certain = true}); }

  // The result stays valid, so that the caller can record the outcome.
  RegisterWrite* AddWrite(RegisterWrite write) { return &writes_.emplace_back(write); }

  // Whether a read of register `index` that began at `start_tick` may return `value` now: some
  // write of that value had not been replaced by then.
  [[nodiscard]] bool MayRead(uint64_t index, uint64_t value, uint64_t start_tick) const {
    const auto covers_index = [&](const RegisterWrite& write) {
      return write.first_index <= index && index < write.end_index;
    };
    uint64_t min_end_tick = 0;
    for (const RegisterWrite& write : writes_) {
      if (covers_index(write) && write.is_certain && write.end_tick < start_tick) {
        min_end_tick = std::max(min_end_tick, write.start_tick);
      }
    }
    return std::ranges::any_of(writes_, [&](const RegisterWrite& write) {
      return covers_index(write) && write.value == value && write.end_tick >= min_end_tick;
    });
  }

 private:
  std::deque<RegisterWrite> writes_;
};

}  // namespace diskbound

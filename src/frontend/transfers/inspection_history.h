// Which reading threads MappedReads must inspect.
#pragma once

#include <sys/types.h>

#include <cstring>

#include "base/bounded_cache.h"
#include "base/limits.h"

namespace diskbound {

// What an inspection has found out about the shared mappings of this mount.
enum class MappingUse : uint8_t {
  // The process has none.
  kNone,
  // It may have one, and the read's buffer was not found.
  kUnknownBuffer,
  kOutsideBuffer,
  kInBuffer,
};

class InspectionHistory {
 public:
  // `kernel_release` is from uname(2).
  explicit InspectionHistory(const std::string& kernel_release)
      : is_writeback_copied_(strverscmp(kernel_release.c_str(), "6.16") < 0) {}

  // Records something that a page's invalidation may follow.
  void RecordEvent() { ++event_count_; }
  [[nodiscard]] uint64_t GetEventCount() const { return event_count_; }

  // `event_count` is the result of GetEventCount before the inspection.
  void RecordInspection(pid_t thread_id, uint64_t event_count, MappingUse use) {
    const Inspection* const previous = inspections_.Find(thread_id);
    const bool has_used_mapping = previous != nullptr && previous->use == MappingUse::kInBuffer;
    inspections_.Insert(thread_id, {event_count, has_used_mapping ? MappingUse::kInBuffer : use});
  }

  bool NeedsInspection(pid_t thread_id) {
    const Inspection* const previous = inspections_.Find(thread_id);
    return previous == nullptr || previous->event_count != event_count_ ||
           previous->use == MappingUse::kInBuffer || MayRaceWithWriteback(thread_id);
  }

  // Whether every read of `thread_id` needs an inspection, although none has used a mapping.
  bool MayRaceWithWriteback(pid_t thread_id) {
    const Inspection* const previous = inspections_.Find(thread_id);
    return is_writeback_copied_ && previous != nullptr &&
           (previous->use == MappingUse::kOutsideBuffer ||
            previous->use == MappingUse::kUnknownBuffer);
  }

 private:
  struct Inspection {
    uint64_t event_count = 0;
    MappingUse use = MappingUse::kNone;
  };

  // The kernel copies a page when it queues its WRITE, instead of when the node receives that. A
  // WRITE that is not an event yet can then lack the data of a reply.
  bool is_writeback_copied_;
  uint64_t event_count_ = 0;
  BoundedCache<pid_t, Inspection> inspections_{kThreadHistorySize};
};

}  // namespace diskbound

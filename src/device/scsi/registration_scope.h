// Which of a host's paths share one registration. SPC gives each path its own, but some arrays keep
// one per adapter or per host, and no capability bit says so.
#pragma once

#include <algorithm>

#include "device/scsi/transport.h"

namespace diskbound::scsi {

// Generalizes from the pairs of paths that have been compared to all pairs of the same kind.
class RegistrationScope {
 public:
  // True unless an observation excludes it.
  [[nodiscard]] bool MayShare(const PathInfo& first, const PathInfo& second) const {
    return GetRelation(first, second) != Relation::kSeparate;
  }
  [[nodiscard]] bool IsKnown(const PathInfo& first, const PathInfo& second) const {
    return GetRelation(first, second) != Relation::kUnknown;
  }
  void RecordObservation(const PathInfo& first, const PathInfo& second, bool is_shared) {
    Relation& relation = first.adapter == second.adapter ? within_adapter_ : between_adapters_;
    relation = std::max(relation, is_shared ? Relation::kShared : Relation::kSeparate);
  }

 private:
  // A later enumerator overrides an earlier one.
  enum class Relation : uint8_t { kUnknown, kSeparate, kShared };

  [[nodiscard]] Relation GetRelation(const PathInfo& first, const PathInfo& second) const {
    if (first.adapter == second.adapter) {
      return within_adapter_;
    }
    return within_adapter_ == Relation::kSeparate ? std::max(between_adapters_, Relation::kSeparate)
                                                  : between_adapters_;
  }

  Relation within_adapter_ = Relation::kUnknown;
  Relation between_adapters_ = Relation::kUnknown;
};

}  // namespace diskbound::scsi

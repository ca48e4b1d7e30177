// Tracks the epochs in which the write locks of one incarnation were taken.
#pragma once

#include <algorithm>
#include <map>
#include <memory>

namespace diskbound {

class LockEpochs {
 public:
  // Exists from before the commit that takes a lock until after the commit that releases it.
  using Reference = std::shared_ptr<const uint32_t>;

  // `epoch` has begun before the call.
  Reference AddReference(uint32_t epoch) {
    Reference reference = references_[epoch].lock();
    if (!reference) {
      references_[epoch] = reference = std::make_shared<const uint32_t>(epoch);
    }
    return reference;
  }

  // Returns the minimum of `current_epoch` and the epochs of all references.
  uint32_t FindMinEpoch(uint32_t current_epoch) {
    std::erase_if(references_, [](const auto& entry) { return entry.second.expired(); });
    return references_.empty() ? current_epoch
                               : std::min(current_epoch, references_.begin()->first);
  }

 private:
  std::map<uint32_t, std::weak_ptr<const uint32_t>> references_;
};

}  // namespace diskbound

// SCSI-3 persistent reservations of type Write Exclusive, All Registrants.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"

namespace diskbound {

// The state machine alone: its owner provides locking and persistence, and aborts commands. A key
// belongs to an initiator name, which stands for a path, and not to a connection or a command. The
// reservation exists as long as there is a registrant. Reads are always allowed.
class ReservationTable {
 public:
  using Keys = std::map<std::string, uint64_t>;
  // No client can log in with an empty name.
  static constexpr const char* kPlaceholderInitiator = "";

  ReservationTable() = default;
  explicit ReservationTable(Keys keys) : keys_(std::move(keys)) {}

  // REGISTER AND IGNORE EXISTING KEY, then RESERVE. Key 0 unregisters.
  void Register(const std::string& initiator, uint64_t key) {
    if (key == 0) {
      keys_.erase(initiator);
    } else {
      keys_[initiator] = key;
    }
  }

  // Unregisters every other initiator that has `victim_key`, and returns their names. The caller
  // must abort their queued commands. Fails with EACCES if `initiator` is not registered.
  Result<std::vector<std::string>> Preempt(const std::string& initiator, uint64_t victim_key) {
    if (!keys_.contains(initiator)) {
      return MakeError(EACCES);
    }
    std::vector<std::string> victims;
    for (const auto& [name, key] : keys_) {
      if (key == victim_key && name != initiator) {
        victims.push_back(name);
      }
    }
    for (const std::string& victim : victims) {
      keys_.erase(victim);
      // Like the SCSI back end's placeholder key: if the reservation ended with its last
      // registrant, the victim could write again.
      keys_[kPlaceholderInitiator] = UINT64_MAX;
    }
    return victims;
  }

  // Whether a write or a compare-and-write of `initiator` may execute now.
  [[nodiscard]] bool MayWrite(const std::string& initiator) const {
    return keys_.empty() || keys_.contains(initiator);
  }

  [[nodiscard]] const Keys& GetKeys() const { return keys_; }

 private:
  Keys keys_;
};

}  // namespace diskbound

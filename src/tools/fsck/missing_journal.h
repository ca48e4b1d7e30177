// What the tools assume about the transactions of a damaged journal.
#pragma once

#include <map>

#include "format/node_records.h"

namespace diskbound {

struct MissingJournal {
  // Returns a closed journal with `deferred_outcomes` and the outcomes of `backup`, on which nodes
  // may have acted. It commits the rest, since all but a few of the ordinary intents that exist at
  // any time are committed.
  [[nodiscard]] Journal BuildReplacement() const;

  // Empty if the backup is damaged too.
  Journal backup;
  // `backup` is the journal's last value, so the replacement is not a guess.
  bool is_exact = false;
  // By sequence number, for the deferred intents to which the rule for ordinary ones does not
  // apply.
  std::map<uint64_t, Outcome> deferred_outcomes;
};

}  // namespace diskbound

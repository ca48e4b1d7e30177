// What the tools assume about the transactions of a damaged journal.
#pragma once

#include <map>

#include "format/inode_records.h"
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
  // The files that may or may not have been renamed, with their temporary names. A repair moves
  // them to lost+found.
  std::map<InodeId, std::string> undecided_files;
};

}  // namespace diskbound

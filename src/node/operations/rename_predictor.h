// Chooses the deferred intent of a new file's entry. It affects speed only.
#pragma once

#include "node/api/types.h"

namespace diskbound {

// A right prediction saves the rename one CAW, and a wrong one costs one in the background. Each
// intent spends a credit and each rename earns two, so a node that never renames places none. Names
// with and without a temporary suffix have separate credits, because they are different programs'.
class RenamePredictor {
 public:
  [[nodiscard]] bool ExpectsRename(std::string_view name) const {
    return (GetStem(name) != name ? suffix_credit_ : other_credit_) > 0;
  }

  // Records the create of `name`, and returns the effect of its intent.
  EntryEffect RecordCreate(std::string_view name) {
    const bool has_suffix = GetStem(name) != name;
    int& credit = has_suffix ? suffix_credit_ : other_credit_;
    if (credit == 0) {
      return EntryEffect::kNone;
    }
    --credit;
    return has_suffix && was_renamed_to_stem_ ? EntryEffect::kRenameToStem : EntryEffect::kRemove;
  }

  // Records the rename of a file that this node has just created.
  void RecordRename(const EntryName& source, const EntryName& target) {
    const auto stem = GetStem(source.name);
    const bool has_suffix = stem != source.name;
    int& credit = has_suffix ? suffix_credit_ : other_credit_;
    credit = std::min(credit + 2, kMaxCredit);
    if (has_suffix) {
      was_renamed_to_stem_ = source.directory == target.directory && stem == target.name;
    }
  }

 private:
  // More than the entry intents that a journal lists at a time.
  static constexpr int kMaxCredit = 64;

  // A temporary suffix is reason enough to expect a rename.
  int suffix_credit_ = kMaxCredit;
  int other_credit_ = 0;
  bool was_renamed_to_stem_ = true;
};

}  // namespace diskbound

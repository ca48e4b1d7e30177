// Changes to directory entries within one transaction.
#pragma once

#include "node/directory/hash_trie.h"
#include "node/session/session.h"

namespace diskbound {

class EntryEditor {
 public:
  // A name whose leaf the transaction has read.
  struct Position {
    SectorNumber sector;
    std::string_view name;
    // As it was before the transaction.
    std::optional<DirectoryEntry> entry;
  };

  EntryEditor(Session& session, HashTrie& trie, Transaction& transaction)
      : session_(session), runner_(session.GetRunner()), trie_(trie), transaction_(transaction) {}

  [[nodiscard]] Transaction& GetTransaction() const { return transaction_; }
  [[nodiscard]] Session& GetSession() const { return session_; }

  // `name` must outlive the editor.
  Task<Result<Position>> Find(InodeId directory, std::string_view name);
  // Adds the entry or replaces its target.
  void Put(const Position& position, InodeId inode, uint8_t type);
  // Gives the entry that Put has added a deferred intent with `effect`, or with kRemove in place of
  // kRenameToStem, if the journal has room.
  void AddDeferredIntent(const Position& position, EntryEffect effect);
  void Remove(const Position& position);
  // Makes Finish write the leaves instead of committing the deferred intents of their entries.
  void DisableDeferredCommits() { allows_deferred_commits_ = false; }
  // Like Transaction::Lock, for the leaf of `position`.
  void LockLeaf(const Position& position) {
    transaction_.Lock(leaves_.at(position.sector).leaf.version->address);
  }

  // Writes the changed leaves, splitting them where needed, and arranges for the directories' times
  // to advance and for empty leaves to be merged.
  Task<Status> Finish();
  // Instead of Finish: splits the leaf of `position` without a change of its entries or its tag.
  Task<Status> SplitUnchanged(const Position& position);

 private:
  struct EditedLeaf {
    InodeId directory;
    Leaf leaf;
    bool is_changed = false;
    bool has_new_name = false;
    // The entries, as they were, whose unused deferred intents cover a name that was found.
    std::vector<DirectoryEntry> covering_entries;
    // A name that none of them covers was found.
    bool has_uncovered_name = false;
  };

  // Tells peers that this node is slow after two conflicts, and for as long as they change the
  // same leaves.
  void UpdateSlowWriterClaim(const EditedLeaf& edited);
  // Makes the transaction commit the intents of `covering_entries` that have exactly its effect on
  // their names, and cancels the others. Returns whether the leaf must be written all the same.
  Result<bool> SettleOwnIntents(const EditedLeaf& edited);
  // Changes or decides the intent of `entry`, which a split is about to separate from its stem.
  Task<Status> DetachFromStem(DirectoryEntry& entry);
  // The size up to which a leaf has room for the tags of its next intent.
  [[nodiscard]] size_t GetMaxLeafSize() const;
  // Whether `body` can replace the leaf of `edited` without a split.
  [[nodiscard]] bool FitsInLeaf(const EditedLeaf& edited, const Bytes& body) const;
  Task<Status> WriteLeaf(const EditedLeaf& edited);
  // Writes a block of children for `entries`, and returns the body of their parent at `depth`.
  Task<Result<Bytes>> Split(const std::vector<DirectoryEntry>& entries, size_t depth);

  Session& session_;
  TransactionRunner& runner_;
  HashTrie& trie_;
  Transaction& transaction_;
  std::map<SectorNumber, EditedLeaf> leaves_;
  // From AddDeferredIntent.
  std::optional<Stamp> new_intent_;
  bool allows_deferred_commits_ = true;
};

// Splits the leaf `version` of `directory`, which has no tag and no room for one, unless it has
// changed. Every snapshot that contains the leaf finds the same entries in its children.
Task<Status> SplitFullLeaf(Session& session, HashTrie& trie, InodeId directory,
                           RecordVersionPointer version);

}  // namespace diskbound

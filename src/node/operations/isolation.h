// The steps that the online repairs of files and of directories share.
//
// The blocks of an unreadable inode or bucket are unknown, and the sector may work again. So a
// repair frees nothing: it isolates the inode, by moving its entry to lost+found.
#pragma once

#include "node/api/filesystem.h"
#include "node/operations/entry_change.h"

namespace diskbound {

// A read must fail this many times before a repair acts on it.
inline constexpr int kDamageAttemptCount = 3;

// Like LocateEntry, but fails with ENOENT if there is no entry.
Task<Result<EntryEditor::Position>> LocateExistingEntry(Node& node, EntryEditor& editor,
                                                        const Credentials& caller,
                                                        const EntryName& name);

// Returns the entry `name` without reading its inode.
Task<Result<DirectoryEntry>> FindExistingEntry(Node& node, Session& session,
                                               const Credentials& caller, const EntryName& name);

// Like FindExistingEntry, but fails with EPERM unless `caller` is root.
Task<Result<DirectoryEntry>> FindEntryForRepair(Node& node, Session& session,
                                                const Credentials& caller, const EntryName& name);

// Returns whether `access` fails with damage of `block` in each of a few attempts. Damage of
// any other block, such as a journal's, is an error.
Task<Result<bool>> KeepsMeetingDamage(Session& session, BlockNumber block,
                                      absl::FunctionRef<Task<Status>()> access);

// Returns whether the linked inode `id` cannot be read or written. One that has been unlinked
// counts too, so the caller must find its entry again afterwards.
Task<Result<bool>> IsInodeDamaged(Node& node, Session& session, InodeId id);

// Returns whether Filesystem::RepairEntry would rebuild the directory `id`, whose inode is
// readable. Writes nothing.
Task<Result<bool>> IsDirectoryDamaged(Node& node, InodeId id);

struct LostAndFound {
  // The entry for the isolated inode `isolated_id`. Its further hard links have `index` above 0.
  [[nodiscard]] EntryName GetEntryName(InodeId isolated_id, uint32_t index = 0) const;
  // Returns the path of `entry` from the volume's root.
  [[nodiscard]] std::string GetPath(const EntryName& entry) const;

  InodeId id;
  std::string name;
};

// Creates the directory `entry`, for root alone, if it is missing. Fails with ENOTDIR if the name
// is not that of such a directory, and with EIO if the directory is damaged.
Task<Result<Attributes>> OpenPrivateDirectory(Filesystem& filesystem, const Credentials& caller,
                                              const EntryName& entry);

// Creates the directory if it is missing. Never returns `damaged_id`, which is to move there.
Task<Result<LostAndFound>> OpenLostAndFound(Filesystem& filesystem, const Credentials& caller,
                                            InodeId damaged_id);

// Like OpenLostAndFound, but prefers the one in which an interrupted rebuild has left
// `successor_name`. Fails with EPERM if other users can enter that one.
Task<Result<LostAndFound>> OpenLostAndFoundForRebuild(Filesystem& filesystem,
                                                      const Credentials& caller, InodeId damaged_id,
                                                      const std::string& successor_name);

// Filesystem::RepairEntry for a file whose inode, `entry.expected_inode`, is intact. Fails with
// EBUSY if its data is damaged and it changes during every attempt.
Task<Result<std::string>> IsolateIfDataIsDamaged(Filesystem& filesystem, Node& node,
                                                 const Credentials& caller, const EntryName& entry);

}  // namespace diskbound

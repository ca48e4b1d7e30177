#include "node/operations/entry_identity.h"

#include "format/name_hash.h"
#include "node/quota/quotas.h"

namespace diskbound {
namespace {

// The fields are the XOR over the entries, so they are exact again when one entry is left.
void ToggleEntry(const Session& session, const EntryName& entry, Inode& inode) {
  const NameHash hash(entry.name, session.GetVolume().GetSuperblock().volume_key);
  inode.parent = {BlockNumber(inode.parent.block.GetValue() ^ entry.directory.block.GetValue()),
                  inode.parent.allocation_id ^ entry.directory.allocation_id};
  inode.stem_hash ^= hash.GetLowBits(HashInput::kStem);
  inode.name_hash ^= hash.GetLowBits(HashInput::kName);
}

// A file of an earlier format, or one that a repair has moved, does not know its entry.
Task<Status> CorrectOnlyEntry(Session& session, InodeId id, const EntryName& entry, Inode& inode) {
  if (!S_ISDIR(inode.mode) && inode.link_count == 1) {
    if (inode.identifies_entry && inode.parent != entry.directory) {
      CO_RETURN_IF_ERROR(co_await session.GetCoverage().PreserveMembership(id, inode));
    }
    inode.has_contents_mark = inode.has_contents_mark && inode.parent == entry.directory;
    SetOnlyEntry(session, entry, inode);
  }
  co_return Status();
}

}  // namespace

void SetOnlyEntry(const Session& session, const EntryName& entry, Inode& inode) {
  if (S_ISDIR(inode.mode)) {
    inode.parent = entry.directory;
    return;
  }
  inode.identifies_entry = true;
  inode.parent = {};
  inode.stem_hash = inode.name_hash = 0;
  ToggleEntry(session, entry, inode);
}

Task<Status> RecordAddedEntry(Session& session, const EntryName& entry, Inode& inode) {
  CO_ASSIGN_OR_RETURN(const auto project, co_await FindChargedProject(session, inode));
  inode.project = project.value_or(kVolumeProject);
  inode.has_had_links = true;
  if (inode.identifies_entry) {
    ToggleEntry(session, entry, inode);
  }
  co_return Status();
}

Task<Status> RecordRemovedEntry(Session& session, InodeId id, const EntryName& entry,
                                Inode& inode) {
  CO_RETURN_IF_ERROR(co_await CorrectOnlyEntry(session, id, entry, inode));
  CO_RETURN_IF_ERROR(co_await session.GetCoverage().PreserveMembership(id, inode));
  if (inode.identifies_entry && inode.link_count > 1) {
    ToggleEntry(session, entry, inode);
  }
  co_return Status();
}

Task<Status> RecordMovedEntry(Session& session, InodeId id, const EntryName& source,
                              const EntryName& target, Inode& inode) {
  CO_RETURN_IF_ERROR(co_await CorrectOnlyEntry(session, id, source, inode));
  if (source.directory != target.directory) {
    CO_RETURN_IF_ERROR(co_await session.GetCoverage().PreserveMembership(id, inode));
    // The change of the source's leaf recalls the keys that rely on the mark.
    inode.has_contents_mark = false;
    if (inode.link_count == 1 && HasStoredProject(inode)) {
      CO_ASSIGN_OR_RETURN(const auto project,
                          co_await FindChargedProject(session, target.directory));
      inode.project = project.value_or(inode.project);
    }
  }
  if (inode.identifies_entry) {
    ToggleEntry(session, source, inode);
    ToggleEntry(session, target, inode);
  } else if (source.directory != target.directory) {
    inode.parent = target.directory;
  }
  co_return Status();
}

}  // namespace diskbound

#include "node/operations/entry_identity.h"

#include "format/entry_fields.h"
#include "format/lost_and_found.h"
#include "format/name_hash.h"
#include "format/rebuild_marks.h"
#include "node/quota/quotas.h"

namespace diskbound {
namespace {

void ToggleEntry(const Session& session, const EntryName& entry, Inode& inode) {
  ToggleEntryFields(entry.directory,
                    NameHash(entry.name, session.GetVolume().GetSuperblock().volume_key), inode);
}

// Returns the project that a file of `charged` stores once it has a link in `directory`. A project
// with a quota admits the file now, since it cannot refuse the unlink of the file's other links.
Task<Result<ProjectId>> ChooseStoredProject(Session& session, std::optional<ProjectId> charged,
                                            InodeId directory) {
  if (charged && !HasQuota(session)) {
    co_return *charged;
  }
  CO_ASSIGN_OR_RETURN(const auto target, co_await FindChargedProject(session, directory));
  co_return target&& HasQuota(session, target) ? *target
                                               : charged.value_or(target.value_or(kVolumeProject));
}

// Whether `inode` is known to have a link in its stored project beside `entry`. Its fields identify
// the other link only if it has two.
Task<Result<bool>> HasOtherLinkInProject(Session& session, const EntryName& entry, Inode inode) {
  if (inode.link_count != 2 || !inode.identifies_entry) {
    co_return false;
  }
  ToggleEntry(session, entry, inode);
  CO_ASSIGN_OR_RETURN(const auto project, co_await FindChargedProject(session, inode.parent));
  co_return project == inode.project;
}

// Updates the stored project of `inode`, whose link `source` moves to another directory.
Task<Status> MoveStoredProject(Session& session, const EntryName& source, InodeId target,
                               Inode& inode) {
  CO_ASSIGN_OR_RETURN(const auto from, co_await FindChargedProject(session, source.directory));
  CO_ASSIGN_OR_RETURN(const auto to, co_await FindChargedProject(session, target));
  // The quota could not refuse the unlink that returns the file, after any growth.
  if (to && HasQuota(session, inode.project) && !HasQuota(session, to)) {
    CO_ASSIGN_OR_RETURN(const bool keeps_link,
                        co_await HasOtherLinkInProject(session, source, inode));
    if (keeps_link) {
      co_return Status();
    }
  }
  // The stored project may lose its last link, and its recounts would then omit the file.
  if (to && (inode.link_count == 1 || from == inode.project || !from ||
             (from != to && HasQuota(session, to)))) {
    inode.project = *to;
  }
  co_return Status();
}

}  // namespace

void CorrectEntryFields(Session& session, InodeId id, const EntryName& entry, Inode& inode) {
  const bool is_isolated = IsIsolatedName(entry.name, id.block);
  // The XOR may include the previous name, which is unknown. The file keeps its stored project.
  if (inode.link_count > 1 && is_isolated) {
    inode.identifies_entry = false;
    inode.predates_format3 = true;
    inode.parent = {};
    inode.stem_hash = inode.name_hash = 0;
  }
  if (inode.link_count != 1) {
    return;
  }
  if (HasWrongParent(inode, entry.directory) || (is_isolated && inode.parent != entry.directory)) {
    session.GetCoverage().PreserveUnknownMembership(inode);
    if (S_ISDIR(inode.mode) && is_isolated) {
      MarkAsReplaced(inode);
    }
  }
  inode.has_contents_mark = inode.has_contents_mark && inode.parent == entry.directory;
  SetOnlyEntry(session, entry, inode);
}

void SetOnlyEntry(const Session& session, const EntryName& entry, Inode& inode) {
  SetOnlyEntryFields(entry.directory,
                     NameHash(entry.name, session.GetVolume().GetSuperblock().volume_key), inode);
}

Task<Status> RecordAddedEntry(Session& session, const EntryName& entry, Inode& inode) {
  CO_ASSIGN_OR_RETURN(const auto project, co_await FindChargedProject(session, inode));
  CO_ASSIGN_OR_RETURN(inode.project,
                      co_await ChooseStoredProject(session, project, entry.directory));
  inode.has_had_links = true;
  if (inode.identifies_entry) {
    ToggleEntry(session, entry, inode);
  }
  co_return Status();
}

Task<Status> RecordRemovedEntry(Session& session, InodeId id, const EntryName& entry,
                                Inode& inode) {
  CorrectEntryFields(session, id, entry, inode);
  CO_RETURN_IF_ERROR(co_await session.GetCoverage().PreserveMembership(id, inode));
  if (inode.identifies_entry && inode.link_count > 1) {
    ToggleEntry(session, entry, inode);
  }
  co_return Status();
}

Task<Status> RecordMovedEntry(Session& session, InodeId id, const EntryName& source,
                              const EntryName& target, Inode& inode) {
  CorrectEntryFields(session, id, source, inode);
  if (source.directory != target.directory) {
    CO_RETURN_IF_ERROR(co_await session.GetCoverage().PreserveMembership(id, inode));
    // The change of the source's leaf recalls the keys that rely on the mark.
    inode.has_contents_mark = false;
    if (HasStoredProject(inode)) {
      CO_RETURN_IF_ERROR(co_await MoveStoredProject(session, source, target.directory, inode));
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

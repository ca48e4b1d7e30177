// RepairEntry. A damaged directory is rebuilt in two steps, which a repeated call resumes:
//
// 1. One transaction per readable leaf moves its entries to a new directory in lost+found, and
//    seals the leaf with a tombstone. Calls on its names then fail with EIO, and never with ENOENT.
// 2. One transaction gives the new directory the old one's entry, and moves that to lost+found.
//
// Descriptors and running path walks still lead to the old directory, where an empty leaf would
// hide files and accept new ones. So the seals stay until the entry in lost+found is repaired.
#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/entry_fields.h"
#include "format/lost_and_found.h"
#include "format/rebuild_marks.h"
#include "node/file/attachment.h"
#include "node/operations/call.h"
#include "node/operations/entry_identity.h"
#include "node/operations/isolation.h"
#include "node/operations/path_keys.h"
#include "node/operations/quota_checks.h"
#include "node/paths/directory_change.h"
#include "node/volume/immutable_block.h"

namespace diskbound {
namespace {

struct RebuildPlan {
  // The entries of the damaged directory and of its successor, each with `expected_inode`.
  EntryName old_entry;
  EntryName new_entry;
  // The damaged directory's future entry in lost+found.
  EntryName isolated_entry;
  bool is_inode_damaged = false;
  // These blocks stay with the damaged directory.
  std::vector<Attachment> damaged_attachments;
};

struct BucketView {
  bool is_damaged = false;
  bool is_tombstone = false;
  std::optional<BlockPointer> children;
  // Of a leaf.
  std::vector<DirectoryEntry> entries;
};

Result<BucketView> ViewBucket(const RecordVersion& version) {
  if (version.Is<Tombstone>()) {
    return BucketView{.is_tombstone = true};
  }
  if (const auto interior = DecodeBody<InteriorBucket>(version.body)) {
    return BucketView{.children = interior->children};
  }
  if (std::optional<LeafBucket> leaf = DecodeBody<LeafBucket>(version.body)) {
    return BucketView{.entries = std::move(leaf->entries)};
  }
  return MakeDamageError(ErrorKind::kCorruption, version.address.sector,
                         "invalid directory bucket");
}

Task<Result<BucketView>> LoadBucket(Transaction& transaction, RecordAddress address) {
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                      co_await transaction.Load(address, /*allows_cached=*/false));
  co_return ViewBucket(*version);
}

Task<Result<BucketView>> InspectBucket(Node& /*node*/, Session& session, RecordAddress address) {
  BucketView view;
  const auto read = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                        co_await session.GetRunner().ReadResolvedRecord(address));
    CO_ASSIGN_OR_RETURN(view, ViewBucket(*version));
    co_return Status();
  };
  CO_ASSIGN_OR_RETURN(
      const bool is_damaged,
      co_await KeepsMeetingDamage(session, GetContainingBlock(address.sector), read));
  view.is_damaged = is_damaged;
  co_return view;
}

Task<Result<bool>> IsStateDamaged(Node& node, Session& session, InodeId id) {
  const auto read = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                        co_await node.reader.Read(id.GetAddress(kDirectoryStateIndex)));
    co_return version->Is<DirectoryState>()
        ? Status()
        : MakeDamageError(ErrorKind::kCorruption, version->address.sector,
                          "invalid directory state");
  };
  co_return co_await KeepsMeetingDamage(session, id.block, read);
}

Task<Result<std::vector<Attachment>>> FindDamagedAttachments(Node& /*node*/, Session& session,
                                                             InodeId id) {
  CO_ASSIGN_OR_RETURN(Inode inode, co_await session.GetRunner().ReadInode(id));
  std::vector<Attachment> damaged;
  for (const Attachment& attachment : ListAttachments(inode)) {
    const auto read = [&]() -> Task<Status> {
      Bytes bytes(kBlockSize);
      Status status = co_await ReadChecked(session.GetVolume(), attachment.block,
                                           attachment.checksum, bytes, Priority::kMetadata);
      if (HasErrorKind(status, ErrorKind::kChecksumMismatch)) {
        status.error().kind = ErrorKind::kCorruption;
      }
      co_return status;
    };
    CO_ASSIGN_OR_RETURN(const bool is_damaged,
                        co_await KeepsMeetingDamage(session, attachment.block, read));
    // A change of the attachment frees its block.
    CO_ASSIGN_OR_RETURN(inode, co_await session.GetRunner().ReadInode(id));
    if (is_damaged && std::ranges::count(ListAttachments(inode), attachment) > 0) {
      damaged.push_back(attachment);
    }
  }
  co_return damaged;
}

// Gets the addresses of a bucket and, unless that is the root, of its parent. Returns the bucket.
using BucketVisitor =
    absl::FunctionRef<Task<Result<BucketView>>(RecordAddress, std::optional<RecordAddress>)>;

// Visits an interior bucket again after its children, in case those have merged meanwhile. Returns
// the children of the bucket at `address`.
Task<Result<std::optional<BlockPointer>>> VisitBuckets(BucketVisitor visit, RecordAddress address,
                                                       std::optional<RecordAddress> parent = {},
                                                       size_t depth = 0) {
  for (std::optional<BlockPointer> visited;;) {
    CO_ASSIGN_OR_RETURN(const BucketView view, co_await visit(address, parent));
    if (!view.children || view.children == visited) {
      co_return view.children;
    }
    if (depth == kMaxTrieDepth) {
      co_return ReportDamage(address.sector, "the directory trie is too deep");
    }
    visited = view.children;
    const auto indexes = std::views::iota(size_t{0}, size_t{kSectorsPerBlock});
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        indexes, depth == 0 ? kSectorsPerBlock : 1, [&](size_t index) -> Task<Status> {
          CO_RETURN_IF_ERROR(
              co_await VisitBuckets(visit, visited->GetAddress(index), address, depth + 1));
          co_return Status();
        }));
  }
}

// Like DirectoryChange::Run, for changes of the buckets of `id`. Its inode may be damaged.
Task<Status> ChangeOldDirectory(Node& node, DirectoryChange& change, InodeId id,
                                bool is_inode_damaged, TransactionBody body) {
  std::multiset<InodeId>& rebuilt = node.removal_guard.GetRebuiltDirectories();
  const absl::Cleanup erase_directory =
      [&rebuilt, position = rebuilt.insert(is_inode_damaged ? id : InodeId())] {
        rebuilt.erase(position);
      };
  co_return co_await change.Run(body);
}

// One call's transaction of steps 1 and 2.
class RebuildStep {
 public:
  RebuildStep(Node& node, Session& session, const Credentials& caller, const RebuildPlan& plan)
      : node_(node),
        session_(session),
        caller_(caller),
        plan_(plan),
        old_id_(plan.old_entry.expected_inode.value()),
        new_id_(plan.new_entry.expected_inode.value()) {}

  // The result has the bucket's `children` afterwards.
  Task<Result<BucketView>> SealBucket(RecordAddress address) {
    CO_ASSIGN_OR_RETURN(BucketView view, co_await Inspect(address));
    if (view.is_damaged || view.children) {
      co_return view;
    }
    const auto seal = [&](Transaction& transaction) {
      return WriteSeal(transaction, address, view);
    };
    Status status = co_await Run(seal);
    while (!status) {
      CO_RETURN_IF_ERROR(co_await PrepareRetry(view.entries, status));
      status = co_await Run(seal);
    }
    co_return view;
  }

  // Returns false if the root bucket has other children than `sealed_children`.
  Task<Result<bool>> ExchangeDirectories(std::optional<BlockPointer> sealed_children) {
    const RecordAddress root = old_id_.GetAddress(kRootBucketIndex);
    CO_ASSIGN_OR_RETURN(BucketView view, co_await Inspect(root));
    const auto is_sealed = [&] {
      return view.is_damaged || (view.children && view.children == sealed_children);
    };
    CO_RETURN_IF_ERROR(co_await Run([&](Transaction& transaction) -> Task<Status> {
      if (!view.is_damaged) {
        CO_ASSIGN_OR_RETURN(view, co_await LoadBucket(transaction, root));
        if (!is_sealed()) {
          co_return view.is_tombstone ? MakeError(ENOENT) : Status();
        }
        transaction.Lock(root);
      }
      EntryEditor editor(session_, node_.trie, transaction);
      CO_ASSIGN_OR_RETURN(const EntryEditor::Position old_position,
                          co_await LocateExistingEntry(node_, editor, caller_, plan_.old_entry));
      CO_ASSIGN_OR_RETURN(const EntryEditor::Position new_position,
                          co_await LocateExistingEntry(node_, editor, caller_, plan_.new_entry));
      CO_ASSIGN_OR_RETURN(const LocatedEntry isolated,
                          co_await LocateEntry(node_, editor, caller_, plan_.isolated_entry));
      if (isolated.position.entry) {
        co_return MakeError(EEXIST, "lost+found already has an entry {:?}",
                            plan_.isolated_entry.name);
      }
      editor.Put(old_position, new_id_, DT_DIR);
      editor.Remove(new_position);
      editor.Put(isolated.position, old_id_, DT_DIR);
      CO_RETURN_IF_ERROR(
          co_await MoveDirectory(transaction, new_id_, plan_.new_entry, plan_.old_entry));
      CO_RETURN_IF_ERROR(
          co_await MoveDirectory(transaction, old_id_, plan_.old_entry, plan_.isolated_entry));
      CO_RETURN_IF_ERROR(co_await TransferAttributes(transaction));
      co_return co_await editor.Finish();
    }));
    co_return is_sealed();
  }

 private:
  // Also finds the directories whose parent cannot be changed.
  Task<Result<BucketView>> Inspect(RecordAddress address) {
    CO_ASSIGN_OR_RETURN(BucketView view, co_await InspectBucket(node_, session_, address));
    if (plan_.is_inode_damaged) {
      damaged_inodes_.insert(old_id_);
    }
    for (const DirectoryEntry& entry : view.entries) {
      if (entry.type == DT_DIR) {
        CO_ASSIGN_OR_RETURN(const bool is_damaged,
                            co_await IsInodeDamaged(node_, session_, entry.inode));
        if (is_damaged) {
          damaged_inodes_.insert(entry.inode);
        }
      }
    }
    co_return view;
  }

  // Sets `view` to the bucket at `address`, and moves its entries if it is a leaf.
  Task<Status> WriteSeal(Transaction& transaction, RecordAddress address, BucketView& view) {
    CO_ASSIGN_OR_RETURN(view, co_await LoadBucket(transaction, address));
    if (view.children || view.is_tombstone) {
      co_return Status();
    }
    EntryEditor editor(session_, node_.trie, transaction);
    CO_RETURN_IF_ERROR(co_await MoveEntries(editor, view.entries));
    CO_RETURN_IF_ERROR(co_await editor.Finish());
    // An empty leaf needs the recall of the contents key too.
    transaction.SetDirectory(address, old_id_);
    if (address != old_id_.GetAddress(kRootBucketIndex)) {
      transaction.Write(address, Seal());
      co_return Status();
    }
    // A tombstone in the root bucket means a removal, so that gets sealed children.
    CO_ASSIGN_OR_RETURN(view.children, co_await session_.GetAllocator().AllocateRecordBlock(
                                           transaction, ReserveAccess::kNodeReserve));
    transaction.WriteRecords(*view.children, std::vector(kSectorsPerBlock, EncodeBody(Seal())));
    transaction.Write(address, InteriorBucket{*view.children});
    co_return Status();
  }

  // Removes the cause of `failure`, the result of a move of `entries`, or else returns it.
  Task<Status> PrepareRetry(const std::vector<DirectoryEntry>& entries, Status failure) {
    // The copies of the subdirectories exceed the allocation log, so each gets a transaction.
    if (HasErrorCode(failure, E2BIG) &&
        std::exchange(copied_epoch_, session_.GetCoverage().GetEpoch()) !=
            session_.GetCoverage().GetEpoch()) {
      for (const DirectoryEntry& entry : entries) {
        if (entry.type == DT_DIR && !damaged_inodes_.contains(entry.inode)) {
          CO_RETURN_IF_ERROR(co_await AdvanceChangeTime(entry.inode));
        }
      }
      co_return Status();
    }
    const SectorNumber sector(IsDamage(failure) ? failure.error().sector.value_or(0) : 0);
    for (const DirectoryEntry& entry : entries) {
      if (entry.inode.block == GetContainingBlock(sector) &&
          damaged_inodes_.insert(entry.inode).second) {
        co_return Status();
      }
    }
    co_return failure;
  }

  Task<Status> AdvanceChangeTime(InodeId directory) {
    co_return co_await Run([&](Transaction& transaction) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(Inode inode, co_await ReadEntryInode(transaction, directory));
      inode.change_time = AdvanceTime(inode.change_time, node_.GetWallTime());
      transaction.Write(directory.GetAddress(), inode);
      change_.AddDirectory(transaction, directory);
      co_return Status();
    });
  }

  // The entries pass through lost+found only on their way back, and stay charged to their project.
  Task<Status> Run(TransactionBody body) {
    const auto run_uncharged = [&](Transaction& transaction) {
      transaction.SetUncharged();
      return body(transaction);
    };
    CO_RETURN_IF_ERROR(co_await ChangeOldDirectory(node_, change_, old_id_, plan_.is_inode_damaged,
                                                   run_uncharged));
    for (const InodeId id : moved_directories_) {
      co_await RecallPathKey(session_, id);
    }
    co_return Status();
  }

  // `entries` must outlive `editor`.
  Task<Status> MoveEntries(EntryEditor& editor, const std::vector<DirectoryEntry>& entries) {
    Transaction& transaction = editor.GetTransaction();
    // An intent on an unreadable sector could not be rolled back, so no cached inode may be used.
    const auto load_inode = [&](const DirectoryEntry& entry) -> Task<Status> {
      node_.reader.Evict(entry.inode.GetAddress());
      if (!damaged_inodes_.contains(entry.inode)) {
        std::ignore = co_await transaction.Load(entry.inode.GetAddress(), /*allows_cached=*/false);
      }
      co_return Status();
    };
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(entries, kRecordCapacity, load_inode));
    for (const DirectoryEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const EntryEditor::Position source,
                          co_await editor.Find(old_id_, entry.name));
      CO_ASSIGN_OR_RETURN(const EntryEditor::Position target,
                          co_await editor.Find(new_id_, entry.name));
      if (target.entry) {
        co_return MakeError(EEXIST, "{:?} in lost+found already has an entry {:?}",
                            plan_.new_entry.name, entry.name);
      }
      editor.Remove(source);
      editor.Put(target, entry.inode, entry.type);
      const EntryName old_name = {old_id_, entry.name};
      const EntryName new_name = {new_id_, entry.name};
      if (entry.type == DT_DIR) {
        CO_RETURN_IF_ERROR(co_await MoveDirectory(transaction, entry.inode, old_name, new_name));
      } else if (Status status = co_await MoveInode(transaction, entry.inode, old_name, new_name);
                 !IsDamage(status)) {
        CO_RETURN_IF_ERROR(status);
      }
    }
    co_return Status();
  }

  // A damaged inode keeps its `parent`, which CorrectParent sets once the sector works again.
  Task<Status> MoveInode(Transaction& transaction, InodeId id, const EntryName& source,
                         const EntryName& target) {
    moves_.AddMove(id);
    if (damaged_inodes_.contains(id)) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(Inode inode, co_await ReadEntryInode(transaction, id));
    const ProjectId charged_project = inode.project;
    CO_RETURN_IF_ERROR(co_await RecordMovedEntry(session_, id, source, target, inode));
    inode.project = charged_project;
    transaction.Write(id.GetAddress(), inode);
    co_return Status();
  }

  Task<Status> MoveDirectory(Transaction& transaction, InodeId id, const EntryName& source,
                             const EntryName& target) {
    CO_RETURN_IF_ERROR(co_await LockAncestors(session_, transaction, id, target.directory));
    CO_RETURN_IF_ERROR(co_await MoveInode(transaction, id, source, target));
    change_.AddDirectory(transaction, id);
    moved_directories_.insert(id);
    co_return Status();
  }

  Task<Status> TransferAttributes(Transaction& transaction) {
    CO_ASSIGN_OR_RETURN(Inode new_inode, co_await ReadEntryInode(transaction, new_id_));
    if (plan_.is_inode_damaged) {
      new_inode.access_time = repair_protocol::kLostInodeAccessTime;
      transaction.Write(new_id_.GetAddress(), new_inode);
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(Inode old_inode, co_await ReadEntryInode(transaction, old_id_));
    MarkAsReplaced(old_inode);
    // A damaged leaf has no seal, and would accept entries if its sector worked again.
    new_inode.mode = std::exchange(old_inode.mode, S_IFDIR);
    new_inode.uid = old_inode.uid;
    new_inode.gid = old_inode.gid;
    new_inode.is_immutable = std::exchange(old_inode.is_immutable, false);
    new_inode.is_append_only = std::exchange(old_inode.is_append_only, false);
    transaction.Write(old_id_.GetAddress(), old_inode);
    CO_RETURN_IF_ERROR(co_await CopyAttachment<ExtendedAttribute>(
        transaction, &Inode::extended_attributes, old_inode, new_inode));
    CO_RETURN_IF_ERROR(co_await CopyAttachment<AclEntry>(transaction, &Inode::access_control_list,
                                                         old_inode, new_inode));
    transaction.Write(new_id_.GetAddress(), new_inode);
    co_return Status();
  }

  // The old block stays with the old inode, through which snapshots retain it.
  template <typename Entry>
  Task<Status> CopyAttachment(Transaction& transaction, Attachment Inode::* field,
                              const Inode& old_inode, Inode& new_inode) {
    if (std::ranges::count(plan_.damaged_attachments, old_inode.*field) > 0) {
      new_inode.access_time = repair_protocol::kIncompleteAccessTime;
      if (field == &Inode::access_control_list) {
        new_inode.mode = RestrictModeToOwner(new_inode.mode);
      }
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(AttachedList<Entry> list,
                        co_await ReadAttachedList<Entry>(session_, transaction, old_id_, field));
    list.inode = new_inode;
    CO_RETURN_IF_ERROR(co_await WriteAttachedList(session_, transaction, new_id_, field, list,
                                                  FreeMethod::kGarbageInode));
    new_inode = std::move(list.inode);
    co_return Status();
  }

  Node& node_;
  Session& session_;
  const Credentials& caller_;
  const RebuildPlan& plan_;
  const InodeId old_id_;
  const InodeId new_id_;
  DirectoryChange change_{node_.directory_keys, session_};
  MoveTracker::Operation moves_{session_.GetMoveTracker()};
  std::set<InodeId> damaged_inodes_;
  std::set<InodeId> moved_directories_;
  // The epoch in which PrepareRetry has had the subdirectories copied.
  std::optional<uint32_t> copied_epoch_;
};

Task<Result<BucketView>> SealOldBucket(Node& node, Session& session, const Credentials& caller,
                                       const RebuildPlan& plan, RecordAddress address) {
  RebuildStep step(node, session, caller, plan);
  co_return co_await step.SealBucket(address);
}

Task<Result<bool>> ExchangeWithSuccessor(Node& node, Session& session, const Credentials& caller,
                                         const RebuildPlan& plan,
                                         std::optional<BlockPointer> sealed_children) {
  RebuildStep step(node, session, caller, plan);
  co_return co_await step.ExchangeDirectories(sealed_children);
}

// Like InspectBucket, but what a merge has left behind counts as an empty leaf. A merge changes the
// parent together with the children, so any other tombstone is a seal.
Task<Result<BucketView>> InspectLinkedBucket(Node& node, Session& session, RecordAddress address,
                                             std::optional<RecordAddress> parent) {
  CO_ASSIGN_OR_RETURN(BucketView view, co_await InspectBucket(node, session, address));
  if (!parent) {
    view.is_tombstone = false;
  } else if (view.is_damaged || view.is_tombstone) {
    CO_ASSIGN_OR_RETURN(const BucketView current, co_await InspectBucket(node, session, *parent));
    if (current.children.value_or(BlockPointer()).allocation_id != address.allocation_id) {
      view = {};
    }
  }
  co_return view;
}

Task<Result<BucketView>> UnsealBucket(Node& node, Session& session, InodeId id,
                                      bool is_inode_damaged, RecordAddress address,
                                      std::optional<RecordAddress> parent) {
  CO_ASSIGN_OR_RETURN(BucketView view,
                      co_await InspectLinkedBucket(node, session, address, parent));
  const auto unseal = [&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer above,
                        co_await transaction.Load(*parent, false));
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer bucket,
                        co_await transaction.Load(address, false));
    const auto interior = DecodeBody<InteriorBucket>(above->body);
    if (bucket->Is<Tombstone>() && interior &&
        interior->children.allocation_id == address.allocation_id) {
      transaction.Lock(*parent);
      transaction.Write(address, LeafBucket());
      transaction.SetOwner(address, id);
    }
    co_return Status();
  };
  if (view.is_tombstone) {
    DirectoryChange change(node.directory_keys, session);
    CO_RETURN_IF_ERROR(co_await ChangeOldDirectory(node, change, id, is_inode_damaged, unseal));
  }
  co_return view;
}

// For a move between both directories whose transactions have not transferred all usage.
Task<Status> RecountProjects(Node& node, Session& session, InodeId source, InodeId target) {
  co_await RecountAfterTreeRemoval(node, session, source);
  co_await RecountAfterTreeRemoval(node, session, target);
  co_return Status();
}

// Completes the move of an inode that was unreadable at the time.
Task<Status> CorrectParent(Node& node, Session& session, const Credentials& caller,
                           const EntryName& entry) {
  const InodeId id = entry.expected_inode.value();
  DirectoryChange change(node.directory_keys, session);
  std::optional<InodeId> previous_parent;
  CO_RETURN_IF_ERROR(co_await change.Run([&](Transaction& transaction) -> Task<Status> {
    previous_parent.reset();
    EntryEditor editor(session, node.trie, transaction);
    CO_ASSIGN_OR_RETURN(const EntryEditor::Position position,
                        co_await LocateExistingEntry(node, editor, caller, entry));
    CO_ASSIGN_OR_RETURN(Inode inode, co_await ReadEntryInode(transaction, id));
    const Inode original = inode;
    CorrectEntryFields(session, id, entry, inode);
    // A file from an earlier format is right without its entry.
    if (inode != original &&
        (original.identifies_entry || HasWrongParent(original, entry.directory))) {
      previous_parent = original.link_count == 1 ? std::optional(original.parent) : std::nullopt;
      node.removal_guard.RecordLookup(entry, id, original);
      editor.LockLeaf(position);
      transaction.SetUncharged();
      transaction.Write(id.GetAddress(), inode);
      if (S_ISDIR(inode.mode)) {
        change.AddDirectory(transaction, id);
      }
    }
    co_return Status();
  }));
  co_return previous_parent
      ? co_await RecountProjects(node, session, *previous_parent, entry.directory)
      : Status();
}

// Rewrites `entry` unchanged.
Task<Status> CheckEntryIsWritable(Node& node, Session& session, const Credentials& caller,
                                  const EntryName& entry) {
  co_return co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    EntryEditor editor(session, node.trie, transaction);
    CO_ASSIGN_OR_RETURN(const EntryEditor::Position position,
                        co_await LocateExistingEntry(node, editor, caller, entry));
    editor.Put(position, position.entry->inode, position.entry->type);
    co_return co_await editor.Finish();
  });
}

// Rewrites unchanged the inodes that step 2 locks, and the leaf that gets `plan.isolated_entry`.
Task<Status> CheckDestinationsAreWritable(Node& node, Session& session, const RebuildPlan& plan) {
  co_return co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    EntryEditor editor(session, node.trie, transaction);
    CO_ASSIGN_OR_RETURN(
        const EntryEditor::Position position,
        co_await editor.Find(plan.isolated_entry.directory, plan.isolated_entry.name));
    editor.LockLeaf(position);
    const InodeId id = plan.old_entry.expected_inode.value();
    CO_RETURN_IF_ERROR(co_await LockAncestors(session, transaction, id, plan.old_entry.directory));
    co_return co_await LockAncestors(session, transaction, id, plan.new_entry.directory);
  });
}

// Rewrites the bucket at `address` unchanged, if a rebuild writes or locks it.
Task<Result<BucketView>> CheckBucketIsWritable(Node& node, Session& session, RecordAddress address,
                                               std::optional<RecordAddress> parent) {
  CO_ASSIGN_OR_RETURN(BucketView view, co_await InspectBucket(node, session, address));
  const auto rewrite_bucket = [&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(view, co_await LoadBucket(transaction, address));
    // The block of a tombstone can be free.
    if (!view.is_tombstone) {
      transaction.Lock(address);
    }
    co_return Status();
  };
  if (!view.is_damaged && (!view.children || !parent)) {
    CO_RETURN_IF_ERROR(co_await session.Run(rewrite_bucket));
  }
  co_return view;
}

// A seal makes names fail until step 2, so a readable record that refuses writes must stop the
// rebuild before the first seal.
Task<Status> CheckRecordsAreWritable(Node& node, const Credentials& caller,
                                     const RebuildPlan& plan) {
  constexpr CallType kType = CallType::kDirectoryChange;
  CO_RETURN_IF_ERROR(co_await RunCall<CheckEntryIsWritable>(node, kType, caller, plan.old_entry));
  CO_RETURN_IF_ERROR(co_await RunCall<CheckDestinationsAreWritable>(node, kType, plan));
  const auto check_bucket = [&](RecordAddress address, std::optional<RecordAddress> parent) {
    return RunCall<CheckBucketIsWritable>(node, kType, address, parent);
  };
  const InodeId id = plan.old_entry.expected_inode.value();
  CO_RETURN_IF_ERROR(co_await VisitBuckets(check_bucket, id.GetAddress(kRootBucketIndex)));
  co_return Status();
}

// Fails with ENOSPC unless the trie of `id` has a seal already, or its successor is likely to fit
// into `available_block_count`.
Task<Status> CheckSuccessorFits(Node& node, InodeId id, uint64_t available_block_count) {
  // Each interior bucket needs a block, and the move of each leaf can split one of the successor.
  std::set<uint64_t> allocating_sectors;
  bool has_seal = false;
  const auto count_bucket = [&](RecordAddress address,
                                std::optional<RecordAddress> parent) -> Task<Result<BucketView>> {
    CO_ASSIGN_OR_RETURN(BucketView view, co_await RunCall<InspectLinkedBucket>(
                                             node, CallType::kQuery, address, parent));
    has_seal |= view.is_tombstone;
    if (view.children || (parent && !view.entries.empty())) {
      allocating_sectors.insert(address.sector.GetValue());
    }
    co_return view;
  };
  CO_RETURN_IF_ERROR(co_await VisitBuckets(count_bucket, id.GetAddress(kRootBucketIndex)));
  constexpr uint64_t kCopiedAttachmentCount = 2;
  const uint64_t block_count = allocating_sectors.size() + kCopiedAttachmentCount;
  if (!has_seal && block_count > available_block_count) {
    co_return MakeError(ENOSPC, "the rebuild needs {} available blocks, and the volume has {}",
                        block_count, available_block_count);
  }
  co_return Status();
}

// Also true for a directory with sealed leaves.
Task<Result<bool>> HasDamagedRecords(Node& node, InodeId id) {
  CO_ASSIGN_OR_RETURN(bool is_damaged,
                      co_await RunCall<IsStateDamaged>(node, CallType::kQuery, id));
  const auto inspect = [&](RecordAddress address,
                           std::optional<RecordAddress> parent) -> Task<Result<BucketView>> {
    CO_ASSIGN_OR_RETURN(BucketView view, co_await RunCall<InspectLinkedBucket>(
                                             node, CallType::kQuery, address, parent));
    is_damaged |= view.is_damaged || view.is_tombstone;
    co_return view;
  };
  CO_RETURN_IF_ERROR(co_await VisitBuckets(inspect, id.GetAddress(kRootBucketIndex)));
  co_return is_damaged;
}

Task<Status> UnsealTrie(Node& node, InodeId id, bool is_inode_damaged) {
  const auto unseal = [&](RecordAddress address, std::optional<RecordAddress> parent) {
    return RunCall<UnsealBucket>(node, CallType::kDirectoryChange, id, is_inode_damaged, address,
                                 parent);
  };
  CO_RETURN_IF_ERROR(co_await VisitBuckets(unseal, id.GetAddress(kRootBucketIndex)));
  co_return Status();
}

Task<Status> RebuildDirectory(Node& node, const Credentials& caller, const RebuildPlan& plan) {
  const InodeId id = plan.old_entry.expected_inode.value();
  const auto seal = [&](RecordAddress address, std::optional<RecordAddress> /*parent*/) {
    return RunCall<SealOldBucket>(node, CallType::kDirectoryChange, caller, plan, address);
  };
  for (bool is_exchanged = false; !is_exchanged;) {
    CO_ASSIGN_OR_RETURN(const std::optional<BlockPointer> children,
                        co_await VisitBuckets(seal, id.GetAddress(kRootBucketIndex)));
    CO_ASSIGN_OR_RETURN(is_exchanged,
                        co_await RunCall<ExchangeWithSuccessor>(node, CallType::kDirectoryChange,
                                                                caller, plan, children));
  }
  CountBranch("repair.directory_rebuilt");
  // The damaged part has left the project. The cut also ends what nodes know of the successor.
  co_return co_await RunCall<RecountProjects>(node, CallType::kDirectoryChange,
                                              plan.old_entry.directory, plan.new_entry.directory);
}

}  // namespace

Task<Result<bool>> IsDirectoryDamaged(Node& node, InodeId id) {
  CO_ASSIGN_OR_RETURN(const std::vector<Attachment> damaged_attachments,
                      co_await RunCall<FindDamagedAttachments>(node, CallType::kQuery, id));
  if (!damaged_attachments.empty()) {
    co_return true;
  }
  co_return co_await HasDamagedRecords(node, id);
}

Task<Result<std::string>> Filesystem::RepairEntry(const Credentials& caller, EntryName entry) {
  CO_ASSIGN_OR_RETURN(const DirectoryEntry found, co_await RunCall<FindEntryForRepair>(
                                                      *node_, CallType::kQuery, caller, entry));
  entry.expected_inode = found.inode;
  if (found.type != DT_DIR) {
    const Result<std::string> path = co_await IsolateFile(caller, entry, std::nullopt);
    if (!HasErrorCode(path, EALREADY)) {
      co_return path;
    }
    CO_RETURN_IF_ERROR(
        co_await RunCall<CorrectParent>(*node_, CallType::kDirectoryChange, caller, entry));
    co_return co_await IsolateIfDataIsDamaged(*this, *node_, caller, entry);
  }
  CO_ASSIGN_OR_RETURN(const bool is_inode_damaged,
                      co_await RunCall<IsInodeDamaged>(*node_, CallType::kQuery, found.inode));
  std::vector<Attachment> damaged_attachments;
  if (!is_inode_damaged) {
    CO_ASSIGN_OR_RETURN(damaged_attachments, co_await RunCall<FindDamagedAttachments>(
                                                 *node_, CallType::kQuery, found.inode));
    CO_RETURN_IF_ERROR(
        co_await RunCall<CorrectParent>(*node_, CallType::kDirectoryChange, caller, entry));
    CO_ASSIGN_OR_RETURN(const bool is_damaged, co_await HasDamagedRecords(*node_, found.inode));
    if (!is_damaged && damaged_attachments.empty()) {
      co_return std::string();
    }
  }
  // The records of a directory that has been removed meanwhile also count as damaged.
  CO_RETURN_IF_ERROR(co_await RunCall<FindEntryForRepair>(*node_, CallType::kQuery, caller, entry));
  // The catalog and the snapshots name the inode, which a rebuild would replace.
  if (const Result<CatalogPointer> catalog = co_await node_->catalog.Read();
      catalog && (*catalog)->FindProject(found.inode) != nullptr) {
    co_return MakeError(repair_protocol::kProjectRootError);
  }
  // Operators delete isolated names, and an interrupted rebuild leaves intact files under this one.
  const std::string successor_name = fmt::format("{}{}", kSuccessorNamePrefix, found.inode.block);
  CO_ASSIGN_OR_RETURN(
      const LostAndFound directory,
      co_await OpenLostAndFoundForRebuild(*this, caller, found.inode, successor_name));
  if (entry.directory == directory.id && IsIsolatedName(found.name, found.inode.block)) {
    CO_RETURN_IF_ERROR(co_await UnsealTrie(*node_, found.inode, is_inode_damaged));
    CO_ASSIGN_OR_RETURN(const bool is_damaged, co_await HasDamagedRecords(*node_, found.inode));
    co_return is_damaged || is_inode_damaged || !damaged_attachments.empty()
        ? directory.GetPath(entry)
        : std::string();
  }
  const EntryName new_entry = {directory.id, successor_name};
  RebuildPlan plan = {entry, new_entry, directory.GetEntryName(found.inode), is_inode_damaged,
                      damaged_attachments};
  CO_RETURN_IF_ERROR(co_await CheckRecordsAreWritable(*node_, caller, plan));
  // Damage in the space records must not prevent the repair.
  if (const Result<SpaceStatistics> space = co_await GetSpaceStatistics()) {
    CO_RETURN_IF_ERROR(
        co_await CheckSuccessorFits(*node_, found.inode, space->available_block_count));
  }
  CO_ASSIGN_OR_RETURN(const Attributes successor,
                      co_await OpenPrivateDirectory(*this, caller, plan.new_entry));
  plan.new_entry.expected_inode = successor.id;
  CO_RETURN_IF_ERROR(co_await RebuildDirectory(*node_, caller, plan));
  const std::string path = directory.GetPath(plan.isolated_entry);
  spdlog::warn("rebuilt the directory {:?} as inode {}; its damaged part is now {:?}", entry.name,
               successor.id.block, path);
  co_return path;
}

}  // namespace diskbound

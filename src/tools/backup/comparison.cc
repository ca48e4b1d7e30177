#include "tools/backup/comparison.h"

#include <fcntl.h>

#include <atomic>

#include "tools/tree/task_stack.h"

namespace diskbound {
namespace {

constexpr size_t kComparisonThreadCount = 16;

// By directory: the names that may differ. An empty name stands for all.
using HintTable = std::map<InodeId, std::vector<std::string>>;

// Walks the directories of both trees in pairs that have one inode. A directory that only one name
// of a pair refers to waits for its counterpart, which makes it a rename. It counts as removed or
// added, with everything below it, only when nothing else is left to compare.
class TreeComparison {
 public:
  // Without `hints`, compares all names.
  TreeComparison(const SnapshotSource* old_snapshot, const SnapshotSource& new_snapshot,
                 const HintTable* hints, ChangeSet& changes)
      : old_(old_snapshot), new_(new_snapshot), hints_(hints), changes_(changes) {}

  Status Run(const BackupCallbacks& callbacks) {
    RETURN_IF_ERROR(CompareRoots());
    while (true) {
      RETURN_IF_ERROR(tasks_.Run(kComparisonThreadCount, [&] {
        callbacks.report_progress(fmt::format("compared {} names", name_count_.load()));
      }));
      if (unmatched_old_.empty() && unmatched_new_.empty()) {
        return changes_.Finish();
      }
      // What has moved out of a removed directory is found below it.
      const bool is_old = !unmatched_old_.empty();
      for (const auto& [id, entry] : std::exchange(is_old ? unmatched_old_ : unmatched_new_, {})) {
        RETURN_IF_ERROR(is_old ? AddRemovedTree(entry) : AddNewTree(entry));
      }
    }
  }

 private:
  struct Entry {
    std::string path;
    FetchedFile file;
  };
  using Names = std::vector<std::string>;
  using NameVisitor = std::function<Status(const Names&)>;

  Status CompareRoots() {
    const Names names = {"."};
    ASSIGN_OR_RETURN(const FetchedFiles root, new_.Fetch("", names, FetchDetail::kAttributes));
    if (old_ == nullptr) {
      return AddNewTree({"", root.files.at(0)});
    }
    ASSIGN_OR_RETURN(const FetchedFiles old_root, old_->Fetch("", names, FetchDetail::kAttributes));
    return CompareEntries({"", old_root.files.at(0)}, {"", root.files.at(0)});
  }

  // Passes the names of `directory` to `visit`, in batches and from several tasks.
  void VisitNames(const SnapshotSource& snapshot, const Entry& directory, NameVisitor visit) {
    if (directory.file.is_nested_project) {
      return;
    }
    tasks_.Push([this, &snapshot, path = directory.path, visit = std::move(visit)]() -> Status {
      ASSIGN_OR_RETURN(const OwnedDescriptor descriptor, snapshot.OpenEntry(path, O_PATH));
      const std::string description = snapshot.Describe(path);
      ASSIGN_OR_RETURN(NameReader reader,
                       AddPathToError(description, NameReader::Open(descriptor.Get(), "list it")));
      return VisitNextNames(std::make_shared<NameReader>(std::move(reader)), description, visit);
    });
  }

  Status VisitNextNames(const std::shared_ptr<NameReader>& reader, const std::string& description,
                        const NameVisitor& visit) {
    NameBatch batch;
    while (!batch.IsFull()) {
      ASSIGN_OR_RETURN(auto name, AddPathToError(description, reader->ReadName()));
      if (!name) {
        return batch.names.empty() ? Status() : visit(batch.names);
      }
      batch.Add(std::move(*name));
    }
    tasks_.Push(std::bind_front(&TreeComparison::VisitNextNames, this, reader, description, visit));
    return visit(batch.names);
  }

  // A file whose old inode is damaged gets only its id and type, so it counts as removed or
  // changed.
  Result<FetchedFiles> FetchDamagedOldFiles(const std::string& directory, const Names& names) {
    ASSIGN_OR_RETURN(FetchedFiles fetched, old_->Fetch(directory, names, FetchDetail::kExistence));
    for (size_t index = 0; index < names.size(); ++index) {
      FetchedFile& file = fetched.files.at(index);
      const Result<FetchedFiles> single =
          old_->Fetch(directory, {names[index]}, FetchDetail::kAttributes);
      if (HasErrorCode(single, EIO) && file.mode != 0 && !S_ISDIR(file.mode)) {
        file.link_count = 1;
        changes_.AddDamagedName(names[index]);
        continue;
      }
      RETURN_IF_ERROR(single);
      file = single->files.at(0);
    }
    return fetched;
  }

  Result<std::vector<Entry>> FetchEntries(const SnapshotSource& snapshot,
                                          const std::string& directory, const Names& names,
                                          FetchDetail detail = FetchDetail::kAttributes) {
    Result<FetchedFiles> result = snapshot.Fetch(directory, names, detail);
    if (&snapshot == old_ && HasErrorCode(result, EIO)) {
      result = FetchDamagedOldFiles(directory, names);
    }
    ASSIGN_OR_RETURN(const FetchedFiles fetched, std::move(result));
    std::vector<Entry> entries;
    entries.reserve(names.size());
    for (size_t index = 0; index < names.size(); ++index) {
      entries.push_back({directory + '/' + names[index], fetched.files.at(index)});
    }
    return entries;
  }

  // Passes each entry of `directory`, which the other tree lacks, to `handle`.
  void HandleAllEntries(const SnapshotSource& snapshot, const Entry& directory,
                        Status (TreeComparison::*handle)(const Entry&)) {
    VisitNames(snapshot, directory,
               [this, &snapshot, path = directory.path, handle](const Names& names) -> Status {
                 ASSIGN_OR_RETURN(const auto entries, FetchEntries(snapshot, path, names));
                 name_count_ += names.size();
                 for (const Entry& entry : entries) {
                   RETURN_IF_ERROR((this->*handle)(entry));
                 }
                 return {};
               });
  }

  Status AddRemovedTree(const Entry& entry) {
    RETURN_IF_ERROR(changes_.AddRemovedName(entry.path, entry.file));
    HandleAllEntries(*old_, entry, &TreeComparison::HandleOldEntry);
    return {};
  }

  Status AddNewTree(const Entry& entry) {
    RETURN_IF_ERROR(changes_.AddNewName(entry.path, entry.file));
    HandleAllEntries(new_, entry, &TreeComparison::HandleNewEntry);
    return {};
  }

  // Removes and returns the counterpart of `entry`, or else makes `entry` wait for it.
  std::optional<Entry> MatchDirectory(const Entry& entry, bool is_old) {
    const std::scoped_lock lock(mutex_);
    if (auto found = (is_old ? unmatched_new_ : unmatched_old_).extract(entry.file.id)) {
      return std::move(found.mapped());
    }
    (is_old ? unmatched_old_ : unmatched_new_).emplace(entry.file.id, entry);
    return std::nullopt;
  }

  Status HandleOldEntry(const Entry& entry) {
    if (!S_ISDIR(entry.file.mode)) {
      return changes_.AddRemovedName(entry.path, entry.file);
    }
    const std::optional<Entry> target = MatchDirectory(entry, /*is_old=*/true);
    return target ? CompareRenamed(entry, *target) : Status();
  }

  Status HandleNewEntry(const Entry& entry) {
    if (!S_ISDIR(entry.file.mode)) {
      return changes_.AddNewName(entry.path, entry.file);
    }
    if (!changes_.MayBeOld(entry.file)) {
      return AddNewTree(entry);
    }
    const std::optional<Entry> source = MatchDirectory(entry, /*is_old=*/false);
    return source ? CompareRenamed(*source, entry) : Status();
  }

  Status CompareRenamed(const Entry& old_entry, const Entry& entry) {
    RETURN_IF_ERROR(
        changes_.AddRenamedDirectory(old_entry.path, old_entry.file, entry.path, entry.file));
    return CompareDirectories(old_entry, entry);
  }

  // For one name in a pair of directories.
  Status CompareEntries(const Entry& old_entry, const Entry& entry) {
    const FetchedFile& old_file = old_entry.file;
    const FetchedFile& file = entry.file;
    if (old_file.id == file.id) {
      RETURN_IF_ERROR(changes_.AddKeptName(entry.path, old_file, file));
      return S_ISDIR(file.mode) ? CompareDirectories(old_entry, entry) : Status();
    }
    if (!old_file.Exists()) {
      return HandleNewEntry(entry);
    }
    RETURN_IF_ERROR(changes_.AddChangedParent(GetParentPath(entry.path)));
    RETURN_IF_ERROR(HandleOldEntry(old_entry));
    if (!file.Exists()) {
      return {};
    }
    // An archive has no member for a socket, which would replace the old file.
    return S_ISDIR(old_file.mode) || S_ISDIR(file.mode) || S_ISSOCK(file.mode)
               ? HandleNewEntry(entry)
               : changes_.AddNewName(entry.path, file, old_entry.path);
  }

  Status CompareNames(const std::string& old_path, const std::string& path, const Names& names) {
    ASSIGN_OR_RETURN(const auto old_entries, FetchEntries(*old_, old_path, names));
    ASSIGN_OR_RETURN(const auto entries, FetchEntries(new_, path, names));
    name_count_ += names.size();
    for (size_t index = 0; index < names.size(); ++index) {
      RETURN_IF_ERROR(CompareEntries(old_entries[index], entries[index]));
    }
    return {};
  }

  Status CompareRemovedNames(const std::string& old_path, const std::string& path,
                             const Names& names) {
    ASSIGN_OR_RETURN(const FetchedFiles found, new_.Fetch(path, names, FetchDetail::kExistence));
    Names removed_names;
    for (size_t index = 0; index < names.size(); ++index) {
      if (!found.files.at(index).Exists()) {
        removed_names.push_back(names[index]);
      }
    }
    return removed_names.empty() ? Status() : CompareNames(old_path, path, removed_names);
  }

  Status CompareDirectories(const Entry& old_entry, const Entry& entry) {
    if (old_entry.file.is_nested_project || entry.file.is_nested_project) {
      HandleAllEntries(*old_, old_entry, &TreeComparison::HandleOldEntry);
      HandleAllEntries(new_, entry, &TreeComparison::HandleNewEntry);
      return old_entry.file.is_nested_project ? Status() : changes_.AddChangedParent(entry.path);
    }
    const auto compare =
        std::bind_front(&TreeComparison::CompareNames, this, old_entry.path, entry.path);
    if (hints_ != nullptr && !hints_->contains(entry.file.id)) {
      return {};
    }
    if (hints_ == nullptr || hints_->at(entry.file.id).front().empty()) {
      VisitNames(new_, entry, compare);
      VisitNames(
          *old_, old_entry,
          std::bind_front(&TreeComparison::CompareRemovedNames, this, old_entry.path, entry.path));
      return {};
    }
    const Names& names = hints_->at(entry.file.id);
    for (auto name = names.begin(); name != names.end();) {
      NameBatch batch;
      while (name != names.end() && !batch.IsFull()) {
        batch.Add(*name++);
      }
      tasks_.Push(std::bind_front(compare, std::move(batch.names)));
    }
    return {};
  }

  const SnapshotSource* const old_;
  const SnapshotSource& new_;
  const HintTable* const hints_;
  ChangeSet& changes_;
  TaskStack tasks_;
  std::atomic<uint64_t> name_count_ = 0;
  std::mutex mutex_;
  std::map<InodeId, Entry> unmatched_old_;
  std::map<InodeId, Entry> unmatched_new_;
};

HintTable MakeHintTable(std::vector<backup_protocol::ChangeHint> hints) {
  HintTable table;
  for (backup_protocol::ChangeHint& hint : hints) {
    table[hint.directory].push_back(std::move(hint.name));
  }
  return table;
}

}  // namespace

Result<std::unique_ptr<ChangeSet>> CompareSnapshots(const SnapshotSource* old_snapshot,
                                                    const SnapshotSource& new_snapshot,
                                                    const BackupCallbacks& callbacks) {
  const auto compare = [&](const HintTable* hints) -> Result<std::unique_ptr<ChangeSet>> {
    ASSIGN_OR_RETURN(
        std::unique_ptr<ChangeSet> changes,
        ChangeSet::Create(old_snapshot != nullptr ? std::optional(old_snapshot->GetEpoch())
                                                  : std::nullopt));
    const Status status =
        TreeComparison(old_snapshot, new_snapshot, hints, *changes).Run(callbacks);
    if (old_snapshot != nullptr && HasErrorCode(status, EIO)) {
      return MakeError(EIO, "{}; if the older snapshot is damaged, continue with a full backup",
                       status.error().ToString());
    }
    RETURN_IF_ERROR(status);
    return changes;
  };
  if (old_snapshot == nullptr) {
    return compare(nullptr);
  }
  callbacks.report_progress("reading the list of changes");
  ASSIGN_OR_RETURN(auto list, new_snapshot.ListChangeHints(*old_snapshot));
  if (list.failure.empty()) {
    const HintTable hints = MakeHintTable(std::move(list.hints));
    ASSIGN_OR_RETURN(std::unique_ptr<ChangeSet> changes, compare(&hints));
    ASSIGN_OR_RETURN(const bool has_all_links, changes->HasAllHardLinks());
    if (has_all_links) {
      return changes;
    }
    list.failure = "the other names of a new hard link's file are unknown";
  }
  callbacks.report_notice("comparing all files: " + list.failure);
  return compare(nullptr);
}

}  // namespace diskbound

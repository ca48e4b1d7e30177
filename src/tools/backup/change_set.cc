#include "tools/backup/change_set.h"

#include <xxhash.h>

namespace diskbound {
namespace {

// Paths are keys of ConvertPathToKey. `kind` is a ChangeKind: 1 is added, 2 modified, 3 renamed and
// 4 removed. Only a file that may have another name in either tree has an `inode`.
constexpr const char* kChangeSchema = R"(
  CREATE TABLE new_names(path PRIMARY KEY, kind, is_member, type, data_size, depth, inode,
                         fingerprint, link_count, may_be_old, replaced_path) WITHOUT ROWID;
  CREATE TABLE old_names(path PRIMARY KEY, is_directory, depth, path_hash, inode, fingerprint,
                         new_path) WITHOUT ROWID;
  CREATE INDEX new_inodes ON new_names(inode, is_member, path) WHERE inode IS NOT NULL;
)";

constexpr const char* kMatchingScript = R"(
  CREATE TEMP VIEW added AS SELECT path, inode FROM new_names
    WHERE inode IS NOT NULL AND kind = 1 AND may_be_old;
  UPDATE old_names SET new_path = target.path
    FROM (SELECT path, inode, row_number() OVER (PARTITION BY inode ORDER BY path) AS number
          FROM old_names WHERE inode IN (SELECT inode FROM added)) AS source
    JOIN (SELECT path, inode, row_number() OVER (PARTITION BY inode ORDER BY path) AS number
          FROM added) AS target USING (inode, number)
    WHERE old_names.path = source.path;
  UPDATE new_names SET kind = 3, is_member = new_names.fingerprint != old_names.fingerprint
    FROM old_names WHERE old_names.new_path = new_names.path AND NOT old_names.is_directory;
  UPDATE new_names SET kind = 2 FROM old_names
    WHERE kind = 1 AND old_names.path = replaced_path AND new_path IS NULL;
  DELETE FROM old_names WHERE path IN (SELECT replaced_path FROM new_names WHERE kind = 2);
  CREATE TABLE renames AS SELECT path, new_path, row_number() OVER (ORDER BY path) AS number
    FROM old_names WHERE new_path IS NOT NULL;
)";

int64_t GetPathDepth(const std::string& path) { return std::ranges::count(path, '/'); }

std::string EncodeInodeKey(const FetchedFile& file) {
  const Bytes bytes = admin_protocol::EncodeValue(file.id);
  return {bytes.begin(), bytes.end()};
}

// The result points into `bytes`.
Database::Value MakeNullIfEmpty(const std::string& bytes) {
  return bytes.empty() ? Database::Value() : bytes;
}

size_t GetNameBucket(const std::string& name) { return XXH3_64bits(name.data(), name.size()) % 64; }

}  // namespace

uint64_t ComputeEntryHash(const std::string& path, const FetchedFile& file,
                          uint64_t damaged_buckets) {
  if (path.empty() || S_ISSOCK(file.mode)) {
    return 0;
  }
  std::string text = GetLastName(path);
  const bool is_damaged = (damaged_buckets >> GetNameBucket(text) & 1) != 0;
  if (!S_ISDIR(file.mode)) {
    text += fmt::format("/{}", file.mode & S_IFMT);
    text += is_damaged ? "" : fmt::format("/{}/{}", file.size, file.modification_time);
  }
  return XXH3_64bits(text.data(), text.size());
}

Result<std::unique_ptr<ChangeSet>> ChangeSet::Create(std::optional<uint32_t> old_epoch) {
  std::unique_ptr<ChangeSet> changes(new ChangeSet(old_epoch));
  RETURN_IF_ERROR(changes->database_.RunScript(kChangeSchema));
  return changes;
}

void ChangeSet::AddEntryHash(const std::string& path, const FetchedFile& file, int factor) {
  auto& differences = hash_differences_.at(path.empty() ? 0 : GetNameBucket(GetLastName(path)));
  differences[0] += ComputeEntryHash(path, file, 0) * factor;
  differences[1] += ComputeEntryHash(path, file, UINT64_MAX) * factor;
}

void ChangeSet::AddDamagedName(const std::string& name) {
  damaged_buckets_ |= uint64_t{1} << GetNameBucket(name);
}

uint64_t ChangeSet::GetTreeHashDifference(uint64_t damaged_buckets) const {
  uint64_t sum = 0;
  for (size_t bucket = 0; bucket < hash_differences_.size(); ++bucket) {
    sum += hash_differences_[bucket][damaged_buckets >> bucket & 1];
  }
  return sum;
}

Status ChangeSet::InsertNewRow(const std::string& path, const FetchedFile& file,
                               const NewRow& row) {
  const bool may_be_old = MayBeOld(file);
  const bool has_inode = !S_ISDIR(file.mode) && (may_be_old || file.link_count > 1);
  const std::string inode = has_inode ? EncodeInodeKey(file) : "";
  const std::scoped_lock lock(mutex_);
  return database_.Run(
      "INSERT OR IGNORE INTO new_names VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
      {ConvertPathToKey(path), static_cast<int64_t>(row.kind), int64_t{row.is_member},
       int64_t{file.mode & S_IFMT}, static_cast<int64_t>(std::min(file.size, file.allocated_bytes)),
       GetPathDepth(path), MakeNullIfEmpty(inode),
       static_cast<int64_t>(has_inode ? file.fingerprint : 0), int64_t{file.link_count},
       int64_t{may_be_old}, MakeNullIfEmpty(ConvertPathToKey(row.replaced_path))});
}

Status ChangeSet::InsertOldRow(const std::string& old_path, const FetchedFile& file,
                               const std::string& new_path) {
  const std::scoped_lock lock(mutex_);
  return database_.Run(
      "INSERT INTO old_names VALUES (?, ?, ?, ?, ?, ?, ?)",
      {ConvertPathToKey(old_path), int64_t{S_ISDIR(file.mode)}, GetPathDepth(old_path),
       static_cast<int64_t>(XXH32(old_path.data(), old_path.size(), 0)), EncodeInodeKey(file),
       static_cast<int64_t>(file.fingerprint), MakeNullIfEmpty(ConvertPathToKey(new_path))});
}

Status ChangeSet::AddNewName(const std::string& path, const FetchedFile& file,
                             const std::string& replaced_path) {
  AddEntryHash(path, file, 1);
  return InsertNewRow(path, file, {ChangeKind::kAdded, /*is_member=*/true, replaced_path});
}

Status ChangeSet::AddRemovedName(const std::string& old_path, const FetchedFile& file) {
  AddEntryHash(old_path, file, -1);
  return InsertOldRow(old_path, file, "");
}

Status ChangeSet::AddKeptName(const std::string& path, const FetchedFile& old_file,
                              const FetchedFile& file) {
  if (old_file.fingerprint != file.fingerprint) {
    AddEntryHash(path, file, 1);
    AddEntryHash(path, old_file, -1);
    return InsertNewRow(path, file, {ChangeKind::kModified, /*is_member=*/true});
  }
  // A new link of the file can refer to this name.
  return file.link_count > 1 ? InsertNewRow(path, file, {}) : Status();
}

Status ChangeSet::AddRenamedDirectory(const std::string& old_path, const FetchedFile& old_file,
                                      const std::string& path, const FetchedFile& file) {
  AddEntryHash(path, file, 1);
  AddEntryHash(old_path, old_file, -1);
  RETURN_IF_ERROR(InsertOldRow(old_path, old_file, path));
  return InsertNewRow(path, file, {ChangeKind::kRenamed, old_file.fingerprint != file.fingerprint});
}

Status ChangeSet::AddChangedParent(const std::string& path) {
  return InsertNewRow(path, {.mode = S_IFDIR}, {});
}

Status ChangeSet::Finish() {
  RETURN_IF_ERROR(AddChangedParent(""));
  return database_.RunScript(kMatchingScript);
}

Result<bool> ChangeSet::HasAllHardLinks() {
  bool has_all = true;
  RETURN_IF_ERROR(database_.Run(
      R"(SELECT 1 FROM new_names WHERE inode IS NOT NULL AND may_be_old
         GROUP BY inode HAVING min(is_member) AND count(*) < max(link_count) LIMIT 1)",
      {}, [&](const Database::Row& /*row*/) {
        has_all = false;
        return Status();
      }));
  return has_all;
}

Status ChangeSet::VisitChanges(const std::function<Status(const Change&)>& visit) {
  return database_.Run(
      R"(SELECT path, 0 AS position, 4, NULL, is_directory FROM old_names WHERE new_path IS NULL
         UNION ALL SELECT new_path, 1, 3, path, is_directory FROM old_names
           WHERE new_path IS NOT NULL
         UNION ALL SELECT path, 2, min(kind, 2), NULL, type = ? FROM new_names WHERE is_member
         ORDER BY 1, position)",
      {int64_t{S_IFDIR}}, [&](const Database::Row& row) {
        return visit({static_cast<ChangeKind>(row.GetInteger(2)), ConvertKeyToPath(row.GetBytes(0)),
                      ConvertKeyToPath(row.GetBytes(3)), row.GetInteger(4) != 0});
      });
}

Status ChangeSet::VisitMembers(const std::function<Status(const PlannedMember&)>& visit) {
  // The last directory that has been visited.
  std::string directory;
  const auto visit_row = [&](const Database::Row& row) -> Status {
    PlannedMember member = {ConvertKeyToPath(row.GetBytes(0)),
                            static_cast<mode_t>(row.GetInteger(1)),
                            static_cast<uint64_t>(row.GetInteger(2))};
    while (!IsWithinDirectory(member.path, directory)) {
      directory = GetParentPath(directory);
    }
    for (size_t end = 0;
         (end = member.path.find('/', directory.size() + 1)) != std::string::npos;) {
      directory = member.path.substr(0, end);
      RETURN_IF_ERROR(visit({directory, S_IFDIR}));
    }
    if (member.type == S_IFDIR) {
      directory = member.path;
    } else if (row.GetInteger(3) == 0) {
      return {};
    } else if (std::string source = ConvertKeyToPath(row.GetBytes(4));
               !source.empty() && source != member.path) {
      member.hard_link_source = std::move(source);
      member.data_size = 0;
    }
    return visit(member);
  };
  // A hard link refers to an unchanged name if there is one, and otherwise to the first member.
  return database_.Run(
      R"(SELECT path, type, data_size, is_member,
           CASE WHEN link_count > 1 THEN
             (SELECT path FROM new_names AS link WHERE link.inode = new_names.inode
              ORDER BY is_member, path LIMIT 1) END
         FROM new_names WHERE kind != 0 OR type = ? ORDER BY path)",
      {int64_t{S_IFDIR}}, visit_row);
}

Status ChangeSet::VisitOperations(const OperationVisitor& visit) {
  using enum TreeOperation::Kind;
  // The kernel changes one entry of a directory at a time, so the hash mixes the directories.
  RETURN_IF_ERROR(database_.Run(
      R"(SELECT path, is_directory, number FROM old_names LEFT JOIN renames USING (path)
         ORDER BY depth DESC, path_hash, path)",
      {}, [&](const Database::Row& row) {
        const auto number = static_cast<uint64_t>(row.GetInteger(2));
        const TreeOperation::Kind removal = row.GetInteger(1) != 0 ? kRemoveDirectory : kUnlink;
        return visit({number != 0 ? kDetach : removal, number, ConvertKeyToPath(row.GetBytes(0))});
      }));
  return database_.Run(
      R"(SELECT new_path, number FROM renames JOIN new_names ON new_names.path = new_path
         ORDER BY depth, number)",
      {}, [&](const Database::Row& row) {
        return visit(
            {kAttach, static_cast<uint64_t>(row.GetInteger(1)), ConvertKeyToPath(row.GetBytes(0))});
      });
}

}  // namespace diskbound

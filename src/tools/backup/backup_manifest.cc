#include "tools/backup/backup_manifest.h"

namespace diskbound {
namespace {

// Paths are keys of ConvertPathToKey.
constexpr const char* kManifestSchema = R"(
  CREATE TABLE members(backup, path, attribute_hash, hard_link_source, is_directory, is_confirmed,
                       has_lost_writes, PRIMARY KEY(backup, path)) WITHOUT ROWID;
  CREATE TABLE removals(backup, path, kind, number, PRIMARY KEY(backup, path)) WITHOUT ROWID;
  CREATE TABLE attachments(backup, path, number, PRIMARY KEY(backup, path)) WITHOUT ROWID;
  CREATE INDEX attachment_numbers ON attachments(backup, number);
)";

}  // namespace

Result<BackupManifest> BackupManifest::Create() {
  auto database = std::make_shared<Database>();
  RETURN_IF_ERROR(database->RunScript(kManifestSchema));
  return BackupManifest(std::move(database), 0);
}

Status BackupManifest::AddMember(const Member& member) {
  const bool is_directory = member.GetType() == S_IFDIR;
  return database_->Run(
      "INSERT INTO members VALUES (?, ?, ?, ?, ?, ?, ?)",
      {index_, ConvertPathToKey(member.path), static_cast<int64_t>(ComputeAttributeHash(member)),
       member.hard_link_source, int64_t{is_directory}, int64_t{is_directory || member.IsHardLink()},
       int64_t{member.has_lost_writes}});
}

Status BackupManifest::AddOperation(const TreeOperation& operation) {
  const std::string key = ConvertPathToKey(operation.path);
  const auto number = static_cast<int64_t>(operation.rename_number);
  return operation.kind == TreeOperation::Kind::kAttach
             ? database_->Run("INSERT OR IGNORE INTO attachments VALUES (?, ?, ?)",
                              {index_, key, number})
             : database_->Run("INSERT OR IGNORE INTO removals VALUES (?, ?, ?, ?)",
                              {index_, key, static_cast<int64_t>(operation.kind), number});
}

Status BackupManifest::VisitMembers(const std::function<Status(ListedMember)>& visit) {
  return database_->Run(
      "SELECT path, attribute_hash, hard_link_source FROM members WHERE backup = ? ORDER BY path",
      {index_}, [&](const Database::Row& row) {
        return visit({ConvertKeyToPath(row.GetBytes(0)), static_cast<uint64_t>(row.GetInteger(1)),
                      row.GetBytes(2)});
      });
}

Status BackupManifest::VisitMarkedFiles(const std::function<Status(const std::string&)>& visit) {
  return database_->Run(
      "SELECT path FROM members WHERE backup = ? AND has_lost_writes", {index_},
      [&](const Database::Row& row) { return visit(ConvertKeyToPath(row.GetBytes(0))); });
}

Result<bool> BackupManifest::HasRow(const char* sql, const std::string& path) {
  bool has_row = false;
  RETURN_IF_ERROR(
      database_->Run(sql, {index_, ConvertPathToKey(path)}, [&](const Database::Row& /*row*/) {
        has_row = true;
        return Status();
      }));
  return has_row;
}

Result<bool> BackupManifest::ConfirmMember(const std::string& path) {
  return HasRow("UPDATE members SET is_confirmed = 1 WHERE backup = ? AND path = ? RETURNING 1",
                path);
}

Result<std::optional<std::string>> BackupManifest::FindUnconfirmedMember() {
  std::optional<std::string> path;
  RETURN_IF_ERROR(
      database_->Run("SELECT path FROM members WHERE backup = ? AND NOT is_confirmed LIMIT 1",
                     {index_}, [&](const Database::Row& row) {
                       path = ConvertKeyToPath(row.GetBytes(0));
                       return Status();
                     }));
  return path;
}

Result<bool> BackupManifest::HasMember(const std::string& path) {
  return HasRow("SELECT 1 FROM members WHERE backup = ? AND path = ?", path);
}

Result<bool> BackupManifest::CreatesPath(const std::string& path) {
  return HasRow(R"(SELECT 1 FROM members WHERE backup = ?1 AND path = ?2
                   UNION ALL SELECT 1 FROM attachments WHERE backup = ?1 AND path = ?2)",
                path);
}

Result<bool> BackupManifest::WritesWithin(const std::string& directory) {
  // The keys below a directory continue its own with a null byte.
  return HasRow(R"(SELECT 1 FROM members WHERE backup = ?1 AND path = ?2 AND NOT is_directory
                   UNION ALL SELECT 1 FROM
                     (SELECT path FROM members WHERE backup = ?1 AND path > ?2 ORDER BY path LIMIT 1)
                   WHERE substr(path, 1, length(?2)) = ?2
                     AND substr(path, length(?2) + 1, 1) = x'00')",
                directory);
}

Result<std::optional<TreeOperation>> BackupManifest::FindOperation(const std::string& old_path) {
  std::optional<TreeOperation> operation;
  RETURN_IF_ERROR(database_->Run(
      R"(SELECT kind, number, attachments.path FROM removals LEFT JOIN attachments
           INDEXED BY attachment_numbers USING (backup, number)
         WHERE backup = ? AND removals.path = ?)",
      {index_, ConvertPathToKey(old_path)}, [&](const Database::Row& row) {
        using enum TreeOperation::Kind;
        const auto kind = static_cast<TreeOperation::Kind>(row.GetInteger(0));
        operation = {kind == kDetach ? kAttach : kind, static_cast<uint64_t>(row.GetInteger(1)),
                     kind == kDetach ? ConvertKeyToPath(row.GetBytes(2)) : old_path};
        return Status();
      }));
  return operation;
}

}  // namespace diskbound

// The archives of one backup, as `diskbound receive` gets them.
#pragma once

#include "tools/backup/operation.h"
#include "tools/backup/part_reader.h"

namespace diskbound {

// An error that concerns an archive starts with its path.
class BackupArchives {
 public:
  // Divides `paths` into complete backups, each of which after the first has the previous one as
  // its base. Reads only the trailers.
  static Result<std::vector<BackupArchives>> OpenChain(const std::vector<std::string>& paths);

  [[nodiscard]] const BackupIdentity& GetIdentity() const {
    return parts_.front()->GetTrailer().backup;
  }
  [[nodiscard]] uint64_t GetSize() const;

  // Reads everything, and checks the checksums, the members and the operations. `count_bytes`
  // receives the progress, and the visitors what has been read, before it is known to be intact.
  // The remaining calls require its success.
  Status Verify(const std::function<void(uint64_t)>& count_bytes,
                const std::function<Status(const Member&)>& visit_member = nullptr,
                const OperationVisitor& visit_operation = nullptr);

  [[nodiscard]] const Member& GetRoot() const { return root_; }
  // Omits the directories that a part repeats, so every split of a backup gives the same members.
  Status VisitMembers(const PartReader::MemberVisitor& visit,
                      const std::function<void(uint64_t)>& count_bytes);
  Status VisitOperations(const OperationVisitor& visit);

 private:
  Status AddPart(std::unique_ptr<PartReader> part);
  [[nodiscard]] Status CheckComplete() const;

  std::vector<std::unique_ptr<PartReader>> parts_;
  Member root_;
};

}  // namespace diskbound

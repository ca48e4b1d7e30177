// Creates the members of a backup below a directory, many at a time.
#pragma once

#include <set>

#include "tools/backup/entry_writer.h"
#include "tools/backup/ordered_jobs.h"
#include "tools/backup/pax.h"
#include "tools/backup/staging_directory.h"

namespace diskbound {

// A directory gets its attributes after its last entry, except for the root and for those of
// `nested_roots`, which get none.
class MemberExtractor {
 public:
  // A resumed extraction skips the members that `progress` counts, and removes the temporary names
  // of the interrupted one.
  MemberExtractor(const OwnedDescriptor& root, const OwnedDescriptor& staging,
                  std::set<std::string> nested_roots, const ReceiveProgress& progress)
      : root_(root),
        staging_(staging),
        nested_roots_(std::move(nested_roots)),
        progress_(progress) {}

  // Takes the members in the order of BackupArchives::VisitMembers.
  Status Add(Member member, PaxReader& reader);
  // Returns the number of members so far, once all of them are durable.
  Result<uint64_t> Flush();
  Status Finish();

 private:
  struct OpenedDirectory {
    OwnedDescriptor descriptor;
    bool is_new = false;
  };
  struct Directory {
    Member member;
    // Creates or opens it, on the first thread that needs it.
    std::shared_future<Result<OpenedDirectory>> opened;
  };
  using DirectoryPointer = std::shared_ptr<const Directory>;
  using Dependencies = std::vector<std::shared_future<Status>>;

  Result<OpenedDirectory> OpenDirectory(const DirectoryPointer& parent,
                                        const std::string& path) const;
  Status EnterDirectory(Member member);
  Status LeaveDirectory();
  Status AddToBatch(Member member, PaxReader& reader);
  Status StartBatch();
  Status WriteBatch(const DirectoryPointer& directory, const std::vector<BufferedMember>& batch,
                    const Dependencies& dependencies) const;
  // Returns the pending jobs whose directory satisfies `predicate`.
  Dependencies FindJobs(const std::function<bool(const std::string&)>& predicate) const;

  static constexpr size_t kJobCount = 32;

  const OwnedDescriptor& root_;
  const OwnedDescriptor& staging_;
  const std::set<std::string> nested_roots_;
  const ReceiveProgress progress_;
  uint64_t member_count_ = 0;
  std::vector<DirectoryPointer> directories_;
  // Consecutive members of the last of `directories_`.
  std::vector<BufferedMember> batch_;
  uint64_t batch_bytes_ = 0;
  size_t batch_cost_ = 0;
  OrderedJobs<void> jobs_{kJobCount, std::identity()};
};

}  // namespace diskbound

// Reads the records that a contents key covers, and marks them so that their changers look for it.
#pragma once

#include "node/contents/contents_policy.h"
#include "node/contents/directory_entries.h"
#include "node/session/session.h"

namespace diskbound {

inline CacheMark GetOwnMark(Session& session) {
  return CacheMark(session.GetMembership().GetSlotIndex().GetValue() + 1);
}

// Errors are EBUSY if a peer has changed the directory recently, EFBIG if it exceeds the plan, and
// kConflict if it is changing now.
class DirectoryMarker {
 public:
  DirectoryMarker(Session& session, InodeId id, const ContentsPolicy::Plan& plan)
      : session_(session), id_(id), plan_(plan) {}

  // Takes one round trip to tell whether the key is worth storing.
  Task<Status> CheckEligibility();
  // Requires the stored key. The results are current until its recall.
  Task<Status> MarkDirectory(Inode& inode, DirectoryEntries& entries);

 private:
  [[nodiscard]] Status CheckBucket(const RecordVersion& bucket) const;
  // Reads `count` buckets from `first` on, and adds the leaves at and below them to `records_`.
  Task<Status> ReadBuckets(RecordAddress first, size_t count, size_t depth);
  Task<Status> AddBucket(RecordVersionPointer bucket, size_t depth);

  Session& session_;
  const InodeId id_;
  const ContentsPolicy::Plan plan_;
  bool is_settled_ = false;
  size_t leaf_count_ = 1;
  std::vector<RecordVersionPointer> records_;
};

// Like ObserveDirectory, for the holder of the key of `directory`. Fails with kConflict if the
// record changes meanwhile.
Task<Result<DirectoryState>> MarkDirectoryState(Session& session, InodeId directory);

// Returns those of `files`, which have entries in `directory`, whose inodes its key now covers.
Task<std::map<InodeId, Inode>> MarkFiles(Session& session, InodeId directory,
                                         std::span<const InodeId> files);

}  // namespace diskbound

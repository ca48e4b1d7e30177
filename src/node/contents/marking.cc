#include "node/contents/marking.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

constexpr size_t kMarkingConcurrency = 128;

bool IsSettled(const Volume& volume, int64_t change_time) {
  return change_time <
         volume.GetRuntime().GetWallTime() - volume.GetTiming().contents_settle_time.count();
}

// Returns the mark that stands for both `mark` and the holders of `version`.
CacheMark CombineMarks(const RecordVersion& version, CacheMark mark) {
  return version.cache_mark == CacheMark::kNone || version.cache_mark == mark ? mark
                                                                              : CacheMark::kShared;
}

Task<Status> WriteMark(Session& session, const RecordVersion& version, Bytes body, CacheMark mark) {
  CO_ASSIGN_OR_RETURN(const bool is_written,
                      co_await session.GetRunner().Overwrite(version, std::move(body), mark));
  co_return is_written ? Status() : MakeError(ErrorKind::kConflict);
}

// Fails with kConflict if the value of `record` has changed. Other holders can change its mark
// twice.
Task<Status> MarkRecord(Session& session, RecordVersionPointer record, CacheMark own_mark) {
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const CacheMark mark = CombineMarks(*record, own_mark);
    if (mark == record->cache_mark) {
      co_return Status();
    }
    const Status status = co_await WriteMark(session, *record, record->body, mark);
    if (!HasErrorKind(status, ErrorKind::kConflict)) {
      co_return status;
    }
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer current,
                        co_await session.GetReader().Read(record->address));
    if (current->is_pending || current->body != record->body) {
      break;
    }
    record = current;
  }
  co_return MakeError(ErrorKind::kConflict);
}

struct UnmarkedFile {
  InodeId id;
  RecordVersionPointer version;
  // With the mark.
  Inode inode;
};

// A file's mark is part of its value, so it takes a transaction.
Task<Status> CommitFileMarks(Session& session, const std::vector<UnmarkedFile>& files) {
  CountBranch("contents.files_marked");
  const auto write_marks = [&](Transaction& transaction) -> Task<Status> {
    if (transaction.GetAttempt() > 0) {
      co_return MakeError(EBUSY);
    }
    for (const UnmarkedFile& file : files) {
      transaction.Write(transaction.Add(file.version, /*is_cached=*/false)->address, file.inode);
    }
    co_return Status();
  };
  co_return co_await session.Run(write_marks, Visibility::kInternal);
}

}  // namespace

Task<Status> DirectoryMarker::CheckEligibility() {
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordVersionPointer> records,
      co_await session_.GetReader().ReadRange(id_.GetAddress(), kDirectoryRecordCount));
  const std::optional<DirectoryState> state =
      DecodeBody<DirectoryState>(records[kDirectoryStateIndex]->body);
  is_settled_ = state && IsSettled(session_.GetVolume(), state->change_time);
  co_return state ? CheckBucket(*records[kRootBucketIndex]) : MakeError(ErrorKind::kConflict);
}

Status DirectoryMarker::CheckBucket(const RecordVersion& bucket) const {
  const Incarnation writer = bucket.stamp.incarnation;
  const bool is_private = plan_.has_own_change &&
                          (writer == kNoIncarnation || writer == session_.GetIncarnation()) &&
                          CombineMarks(bucket, GetOwnMark(session_)) != CacheMark::kShared;
  if (!is_settled_ && !is_private) {
    return MakeError(EBUSY);
  }
  return bucket.is_pending ? MakeError(ErrorKind::kConflict) : Status();
}

Task<Status> DirectoryMarker::ReadBuckets(RecordAddress first, size_t count, size_t depth) {
  CO_ASSIGN_OR_RETURN(const std::vector<RecordVersionPointer> buckets,
                      co_await session_.GetReader().ReadRange(first, count));
  co_return co_await ForEachConcurrently(
      buckets, count, [&](const RecordVersionPointer& bucket) { return AddBucket(bucket, depth); });
}

Task<Status> DirectoryMarker::AddBucket(RecordVersionPointer bucket, size_t depth) {
  CO_RETURN_IF_ERROR(CheckBucket(*bucket));
  // The commit of a deferred intent would change the entries without meeting the mark.
  if (!bucket->deferred_intents.empty()) {
    for (const Stamp stamp : bucket->deferred_intents) {
      CO_RETURN_IF_ERROR(co_await session_.GetReader().ReadDeferredOutcome(stamp));
    }
    CO_ASSIGN_OR_RETURN(bucket, co_await session_.GetReader().Read(bucket->address));
    if (!bucket->deferred_intents.empty() || bucket->is_pending) {
      co_return MakeError(ErrorKind::kConflict);
    }
  }
  if (DecodeBody<LeafBucket>(bucket->body)) {
    records_.push_back(std::move(bucket));
    co_return Status();
  }
  const std::optional<InteriorBucket> interior = DecodeBody<InteriorBucket>(bucket->body);
  if (!interior || depth == kMaxTrieDepth) {
    co_return MakeError(ErrorKind::kConflict);
  }
  leaf_count_ += kSectorsPerBlock - 1;
  if (leaf_count_ > std::min(plan_.max_leaf_count, kMaxCachedEntryCount / 4)) {
    co_return MakeError(EFBIG);
  }
  co_return co_await ReadBuckets(interior->children.GetAddress(), kSectorsPerBlock, depth + 1);
}

// Each record keeps its value from its read or its mark on, so one pass is a snapshot.
Task<Status> DirectoryMarker::MarkDirectory(Inode& inode, DirectoryEntries& entries) {
  // A second holder rewrites every exclusive mark.
  constexpr size_t kMaxExclusiveLeafCount = 512;
  const auto [version, status] =
      co_await WhenBoth(session_.GetReader().Read(id_.GetAddress()),
                        ReadBuckets(id_.GetAddress(kRootBucketIndex), 1, 0));
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(version);
  CO_ASSIGN_OR_RETURN(inode, (*version)->Decode<Inode>());
  if ((*version)->is_pending || inode.link_count == 0) {
    co_return MakeError(ErrorKind::kConflict);
  }
  for (const RecordVersionPointer& leaf : records_) {
    entries.SetLeaf(leaf->address.sector, leaf->body);
  }
  if (entries.GetSize() > kMaxCachedEntryCount) {
    co_return MakeError(EFBIG);
  }
  records_.push_back(*version);
  const CacheMark own_mark =
      leaf_count_ <= kMaxExclusiveLeafCount ? GetOwnMark(session_) : CacheMark::kShared;
  co_return co_await ForEachConcurrently(
      records_, kMarkingConcurrency,
      [&](const RecordVersionPointer& record) { return MarkRecord(session_, record, own_mark); });
}

Task<Result<DirectoryState>> MarkDirectoryState(Session& session, InodeId directory) {
  CO_ASSIGN_OR_RETURN(
      const RecordVersionPointer version,
      co_await session.GetRunner().ReadResolvedRecord(directory.GetAddress(kDirectoryStateIndex)));
  CO_ASSIGN_OR_RETURN(DirectoryState state, version->Decode<DirectoryState>());
  const CacheMark mark = CombineMarks(*version, GetOwnMark(session));
  if (!std::exchange(state.is_observed, true) || mark != version->cache_mark) {
    CO_RETURN_IF_ERROR(co_await WriteMark(session, *version, EncodeBody(state), mark));
  }
  co_return state;
}

Task<std::map<InodeId, Inode>> MarkFiles(Session& session, InodeId directory,
                                         std::span<const InodeId> files) {
  constexpr size_t kFilesPerTransaction = 32;
  std::map<InodeId, Inode> inodes;
  std::vector<std::vector<UnmarkedFile>> batches;
  // The call that needs a file reports its errors.
  const auto read_file = [&](InodeId id) -> Task<Status> {
    const RecordVersionPointer version =
        (co_await session.GetReader().Read(id.GetAddress())).value_or(nullptr);
    std::optional<Inode> inode =
        version && !version->is_pending ? DecodeBody<Inode>(version->body) : std::nullopt;
    // The file may have been moved since the directory was listed.
    if (!inode || !IsCacheableFile(*inode) ||
        (inode->identifies_entry && inode->parent != directory)) {
      co_return Status();
    }
    if (inode->has_contents_mark && inode->parent == directory) {
      inodes.emplace(id, std::move(*inode));
    } else if (IsSettled(session.GetVolume(), inode->change_time)) {
      inode->parent = directory;
      inode->has_contents_mark = true;
      if (batches.empty() || batches.back().size() == kFilesPerTransaction) {
        batches.emplace_back();
      }
      batches.back().push_back({id, version, std::move(*inode)});
    }
    co_return Status();
  };
  const auto mark_batch = [&](std::vector<UnmarkedFile>& batch) -> Task<Status> {
    if (const Status status = co_await CommitFileMarks(session, batch)) {
      for (UnmarkedFile& file : batch) {
        inodes.emplace(file.id, std::move(file.inode));
      }
    }
    co_return Status();
  };
  std::ignore = co_await ForEachConcurrently(files, kMarkingConcurrency, read_file);
  std::ignore =
      co_await ForEachConcurrently(batches, kMarkingConcurrency / kFilesPerTransaction, mark_batch);
  co_return inodes;
}

}  // namespace diskbound

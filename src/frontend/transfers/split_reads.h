// Makes a read that the kernel splits into several requests return one version of the file.
#pragma once

#include <list>

#include "frontend/transfers/transfer_inspector.h"
#include "node/api/filesystem.h"

namespace diskbound {

// No request says that it is a part. The parts of a synchronous read arrive one after another, and
// the thread is inspected if the file has changed in between, or if that may save a round trip.
// Those of an asynchronous read arrive without waiting for replies, so the first is read only when
// all have arrived.
class SplitReads {
 public:
  SplitReads(Runtime& runtime, Filesystem& filesystem, Kernel& kernel, TransferInspector& inspector)
      : runtime_(runtime), filesystem_(filesystem), kernel_(kernel), inspector_(inspector) {}

  // Like Filesystem::ReadShared. Fails with EINTR if `transfer` may be a later part, and cannot get
  // the first part's version. For a synchronous call, the kernel then returns the earlier parts.
  Task<Result<ReadResult>> ReadPart(Transfer transfer);

 private:
  struct Part {
    uint64_t sequence_number = 0;
    uint64_t end_offset = 0;
    // Absent if no part can follow.
    std::optional<FileVersion> version;
    // Whether the file had changed since the thread's read before this one.
    bool is_changing = false;
    // Whether a part may follow that no inspection can recognize.
    bool may_have_unknown_successor = false;
    // Whether it had the most pages, as every part but the last has.
    bool is_full = false;
    // An inspection has found a call that needs no parts. The next one is due at this offset.
    uint64_t next_inspection_offset = 0;
  };
  // Adjacent reads of one thread that have all arrived before the first is served. Its version is
  // valid for each of them, whichever calls they belong to.
  struct Batch {
    Batch(Runtime& runtime, const Transfer& first)
        : last(first), result_mutex(runtime, 1), replacement_mutex(runtime, 1) {}

    Transfer last;
    // The result of WaitForParts.
    bool is_complete = false;
    // Held by the first read until it has set `first_result`.
    Semaphore result_mutex;
    // Orders the reads that may replace a failed `first_result` by their offsets.
    Semaphore replacement_mutex;
    // Has no version if that read was short. After a failure, the next read replaces it.
    Result<std::optional<FileVersion>> first_result;
  };

  Task<Result<ReadResult>> ReadFirstOfBatch(Transfer transfer);
  void RecordFirstResult(Batch& batch, const Transfer& transfer, const Result<ReadResult>& result);
  Task<Result<ReadResult>> ReadInBatch(Transfer transfer, std::shared_ptr<Batch> batch);
  // Returns false if an unrecognizable part of the last call in `batch` may still arrive.
  Task<bool> WaitForParts(const Batch& batch);
  Task<Result<ReadResult>> ReadAfterPreviousPart(Transfer transfer);
  Task<Result<ReadResult>> ReadCurrentVersion(Transfer transfer);
  Task<Result<ReadResult>> ReadEarlierVersion(Transfer transfer, FileVersion version);
  // Whether a synchronous call that has started at a lower offset has sent `transfer`.
  // Otherwise it may set `next_inspection_offset`.
  Task<bool> IsContinuation(Transfer transfer, uint64_t& next_inspection_offset);
  void RecordPart(const Transfer& transfer, Part part);

  Runtime& runtime_;
  Filesystem& filesystem_;
  Kernel& kernel_;
  TransferInspector& inspector_;
  std::list<std::shared_ptr<Batch>> open_batches_;
  BoundedCache<std::pair<pid_t, FileHandle>, Part> previous_parts_{kThreadHistorySize};
};

}  // namespace diskbound

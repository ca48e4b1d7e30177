// The files of one `diskbound send`: PREFIX.000001.tar and so on. An unfinished one has the suffix
// ".partial", and PREFIX.state says how much of it is durable.
#pragma once

#include "tools/backup/comparison.h"
#include "tools/backup/output_directory.h"
#include "tools/backup/part_writer.h"

namespace diskbound {

class BackupOutput {
 public:
  using OperationSource = std::function<Status(const OperationVisitor&)>;

  BackupOutput(std::string prefix, uint64_t split_size)
      : prefix_(std::move(prefix)), split_size_(split_size) {}
  BackupOutput(const BackupOutput&) = delete;
  BackupOutput& operator=(const BackupOutput&) = delete;
  ~BackupOutput();

  // Locks the prefix, and fails if its files are from other snapshots than those of `backup`.
  Status Open(const BackupIdentity& backup);
  // Continues after what an earlier send of `backup` has made durable and is still intact, and
  // returns that position.
  Result<BackupPosition> Resume(const BackupIdentity& backup, const BackupCallbacks& callbacks);
  [[nodiscard]] bool IsComplete() const { return trailer_.is_last_part; }

  // For the directories that contain the first member after Resume, from the root on.
  void AddAncestor(Member directory) { ancestors_.push_back(std::move(directory)); }
  // The arguments are those of PaxWriter.
  Status BeginMember(const Member& member);
  Status WriteData(uint64_t offset, std::string_view data);
  Status EndMember();
  // Adds the operations, which have `size` bytes when encoded, and completes the last part.
  Status Finish(uint64_t size, const OperationSource& visit_operations);
  // Requires IsComplete. Removes the surplus parts of an earlier send with another split, and makes
  // the names durable.
  Status Commit();

  // Of the complete parts.
  [[nodiscard]] const std::vector<std::string>& GetPaths() const { return paths_; }
  [[nodiscard]] uint64_t GetSize() const { return finished_size_ + (part_ ? part_->GetSize() : 0); }

 private:
  [[nodiscard]] std::string GetPartPath(uint64_t number) const;
  [[nodiscard]] std::string GetPartPath() const { return GetPartPath(trailer_.part_number); }
  [[nodiscard]] std::string GetPartialPath() const { return GetPartPath() + ".partial"; }
  [[nodiscard]] uint64_t GetFreeSize() const;
  // Fails unless each existing part satisfies `is_own`.
  Status CheckExistingParts(const std::function<bool(const BackupIdentity&)>& is_own) const;
  // Returns whether the current part exists, continues the previous one and is intact.
  Result<bool> KeepExistingPart(const BackupCallbacks& callbacks);
  // Opens the current part, with `resumes` after the bytes that `state_` describes.
  Status OpenPart(bool resumes);
  Status WriteAncestors();
  Status SaveState();
  // Follows PartWriter::BeginOperations and its bytes.
  Status FinishPart(bool is_last);
  void AdvanceToNextPart(uint64_t size);

  const std::string prefix_;
  const uint64_t split_size_;
  OutputDirectory directory_;
  OwnedDescriptor state_;
  // Whether an earlier send has written to `state_`.
  bool has_checkpoint_ = false;
  // The numbers of the parts that Open has found.
  std::vector<uint64_t> existing_numbers_;
  std::vector<std::string> paths_;
  uint64_t finished_size_ = 0;
  // Of the current part, with the current position.
  Trailer trailer_;
  std::unique_ptr<PartWriter> part_;
  std::vector<Member> ancestors_;
  // Of the last SaveState.
  uint64_t saved_size_ = 0;
};

}  // namespace diskbound

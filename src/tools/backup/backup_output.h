// The files of one `diskbound send`: PREFIX.000001.tar and so on. An unfinished one has the suffix
// ".partial", and PREFIX.state says how much of it is durable.
#pragma once

#include "tools/backup/operation.h"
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
  // Continues after what an earlier send of `backup` has made durable, and returns that position.
  Result<BackupPosition> Resume(const BackupIdentity& backup);
  [[nodiscard]] bool IsComplete() const { return trailer_.is_last_part; }

  // For the directories that contain the first member after Resume, from the root on.
  void AddAncestor(Member directory) { ancestors_.push_back(std::move(directory)); }
  // The arguments are those of PaxWriter.
  Status BeginMember(const Member& member);
  Status WriteData(uint64_t offset, std::string_view data);
  Status EndMember();
  // Adds the operations, which have `size` bytes when encoded, and completes the last part.
  Status Finish(uint64_t size, const OperationSource& visit_operations);

  // Of the complete parts.
  [[nodiscard]] const std::vector<std::string>& GetPaths() const { return paths_; }
  [[nodiscard]] uint64_t GetSize() const { return finished_size_ + (part_ ? part_->GetSize() : 0); }

 private:
  [[nodiscard]] std::string GetPartPath() const;
  [[nodiscard]] std::string GetPartialPath() const { return GetPartPath() + ".partial"; }
  [[nodiscard]] uint64_t GetFreeSize() const;
  Status OpenPart();
  Status WriteAncestors();
  Status SaveState();
  Status LoadState();
  // Follows PartWriter::BeginOperations and its bytes.
  Status FinishPart(bool is_last);
  void AdvanceToNextPart(uint64_t size);

  const std::string prefix_;
  const uint64_t split_size_;
  OwnedDescriptor directory_;
  OwnedDescriptor state_;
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

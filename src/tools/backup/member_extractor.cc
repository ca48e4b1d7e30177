#include "tools/backup/member_extractor.h"

#include <fcntl.h>

#include "tools/restore/pending_copy.h"

namespace diskbound {
namespace {

// A batch has up to twice this much data. A larger file is written as it is read.
constexpr uint64_t kMaxBatchedBytes = 4 << 20;
// A plain file costs 1. The other members take several round trips, one after the other.
constexpr size_t kMaxBatchCost = 128;
constexpr size_t kSingleMemberCost = 16;

Status WaitForJobs(const std::vector<std::shared_future<Status>>& jobs) {
  for (const std::shared_future<Status>& job : jobs) {
    RETURN_IF_ERROR(job.get());
  }
  return {};
}

}  // namespace

Result<MemberExtractor::OpenedDirectory> MemberExtractor::OpenDirectory(
    const DirectoryPointer& parent, const std::string& path) const {
  OpenedDirectory opened;
  int parent_number = root_.Get();
  const std::string name = parent ? GetLastName(path) : ".";
  if (parent) {
    const Result<OpenedDirectory>& opened_parent = parent->opened.get();
    if (!opened_parent) {
      return tl::unexpected(opened_parent.error());
    }
    parent_number = opened_parent->descriptor.Get();
    opened.is_new = mkdirat(parent_number, name.c_str(), S_IRWXU) == 0;
  }
  const auto open = [&]() -> Status {
    if (parent && !opened.is_new && errno != EEXIST) {
      return MakeCallError("create it");
    }
    ASSIGN_OR_RETURN(opened.descriptor, OpenWithinMount(parent_number, name, O_PATH | O_DIRECTORY));
    if (opened.is_new) {
      return {};
    }
    RETURN_IF_ERROR(PrepareExistingDirectory(opened.descriptor));
    const int number = opened.descriptor.Get();
    RETURN_IF_ERROR(progress_.is_legacy ? RemoveAbandonedCopies(number, kRestorePrefix) : Status());
    return progress_.is_resumed ? RemoveAbandonedCopies(number, kReceivePrefix) : Status();
  };
  const Status status = open();
  RETURN_IF_ERROR(AddPathToError("." + path, status));
  return opened;
}

MemberExtractor::Dependencies MemberExtractor::FindJobs(
    const std::function<bool(const std::string&)>& predicate) const {
  Dependencies found;
  for (const auto& job : jobs_.GetJobs()) {
    if (predicate(job.path)) {
      found.push_back(job.result);
    }
  }
  return found;
}

Status MemberExtractor::EnterDirectory(Member member) {
  RETURN_IF_ERROR(StartBatch());
  auto opened = std::async(std::launch::deferred, &MemberExtractor::OpenDirectory, this,
                           directories_.empty() ? nullptr : directories_.back(), member.path);
  directories_.push_back(std::make_shared<Directory>(std::move(member), std::move(opened)));
  return {};
}

Status MemberExtractor::LeaveDirectory() {
  RETURN_IF_ERROR(StartBatch());
  const DirectoryPointer directory = std::move(directories_.back());
  directories_.pop_back();
  const std::string& path = directory->member.path;
  if (member_count_ <= progress_.member_count || nested_roots_.contains(path)) {
    return {};
  }
  const Dependencies entries =
      FindJobs([&](const std::string& job_path) { return IsWithinDirectory(job_path, path); });
  return jobs_.Start(path, [directory, entries]() -> Status {
    const Result<OpenedDirectory>& opened = directory->opened.get();
    RETURN_IF_ERROR(WaitForJobs(entries));
    return opened ? ApplyDirectoryAttributes(opened->descriptor, directory->member, opened->is_new)
                  : tl::unexpected(opened.error());
  });
}

Status MemberExtractor::WriteBatch(const DirectoryPointer& directory,
                                   const std::vector<BufferedMember>& batch,
                                   const Dependencies& dependencies) const {
  const Result<OpenedDirectory>& opened = directory->opened.get();
  if (!opened) {
    return tl::unexpected(opened.error());
  }
  std::vector<const BufferedMember*> plain_files;
  for (const BufferedMember& buffered : batch) {
    if (buffered.IsPlainFile()) {
      plain_files.push_back(&buffered);
    } else if (!buffered.member.IsHardLink()) {
      RETURN_IF_ERROR(CreateBufferedMember(opened->descriptor, buffered));
    }
  }
  RETURN_IF_ERROR(PublishMembers(opened->descriptor, plain_files));
  RETURN_IF_ERROR(WaitForJobs(dependencies));
  for (const BufferedMember& buffered : batch) {
    if (buffered.member.IsHardLink()) {
      RETURN_IF_ERROR(CreateHardLink(root_, staging_, opened->descriptor, buffered.member));
    }
  }
  return {};
}

Status MemberExtractor::StartBatch() {
  if (batch_.empty()) {
    return {};
  }
  batch_bytes_ = 0;
  batch_cost_ = 0;
  const Dependencies link_sources = FindJobs([&](const std::string& job_path) {
    return std::ranges::any_of(batch_, [&](const BufferedMember& buffered) {
      return buffered.member.IsHardLink() &&
             GetParentPath(buffered.member.hard_link_source) == job_path;
    });
  });
  return jobs_.Start(directories_.back()->member.path,
                     std::bind_front(&MemberExtractor::WriteBatch, this, directories_.back(),
                                     std::exchange(batch_, {}), link_sources));
}

Status MemberExtractor::AddToBatch(Member member, PaxReader& reader) {
  BufferedMember buffered = {.member = std::move(member)};
  std::vector<DataRange> ranges;
  RETURN_IF_ERROR(reader.ReadData([&](uint64_t offset, std::string_view data) {
    ranges.push_back({offset, data.size()});
    buffered.data += data;
    return Status();
  }));
  if (buffered.data.size() != buffered.member.GetSize()) {
    buffered.member.data_ranges = std::move(ranges);
  }
  batch_bytes_ += buffered.data.size();
  batch_cost_ += buffered.IsPlainFile() ? 1 : kSingleMemberCost;
  batch_.push_back(std::move(buffered));
  return batch_bytes_ >= kMaxBatchedBytes || batch_cost_ >= kMaxBatchCost ? StartBatch() : Status();
}

Status MemberExtractor::Add(Member member, PaxReader& reader) {
  ++member_count_;
  while (!directories_.empty() && directories_.back()->member.path != GetParentPath(member.path)) {
    RETURN_IF_ERROR(LeaveDirectory());
  }
  if (member.GetType() == S_IFDIR) {
    return EnterDirectory(std::move(member));
  }
  if (member_count_ <= progress_.member_count) {
    return {};
  }
  if (member.GetSize() <= kMaxBatchedBytes) {
    return AddToBatch(std::move(member), reader);
  }
  const Result<OpenedDirectory>& opened = directories_.back()->opened.get();
  return opened ? CreateMember(opened->descriptor, member,
                               std::bind_front(&PaxReader::ReadData, &reader))
                : tl::unexpected(opened.error());
}

Result<uint64_t> MemberExtractor::Flush() {
  RETURN_IF_ERROR(StartBatch());
  RETURN_IF_ERROR(jobs_.Drain());
  return std::max(member_count_, progress_.member_count);
}

Status MemberExtractor::Finish() {
  ++member_count_;
  while (directories_.size() > 1) {
    RETURN_IF_ERROR(LeaveDirectory());
  }
  RETURN_IF_ERROR(Flush());
  return {};
}

}  // namespace diskbound

#include "tools/backup/send.h"

#include "base/repair_protocol.h"
#include "base/units.h"
#include "tools/admin/text.h"
#include "tools/backup/backup_output.h"
#include "tools/backup/interval_timer.h"
#include "tools/backup/member_loader.h"
#include "tools/backup/ordered_jobs.h"

namespace diskbound {
namespace {

// Each holds up to twice kMaxLoadedSize.
constexpr size_t kSendJobCount = 16;

struct PlanSummary {
  PlanHasher hasher;
  uint64_t data_bytes = 0;
  uint64_t operation_bytes = 0;
};

// Like ChangeSet::VisitMembers, without the sockets, which pax cannot store.
Status VisitStorableMembers(ChangeSet& changes,
                            const std::function<Status(const PlannedMember&)>& visit) {
  return changes.VisitMembers([&](const PlannedMember& member) {
    return member.type == S_IFSOCK ? Status() : visit(member);
  });
}

// Also counts the members and the operations in `report`.
Result<PlanSummary> SummarizePlan(ChangeSet& changes, SendReport& report) {
  PlanSummary summary;
  RETURN_IF_ERROR(VisitStorableMembers(changes, [&](const PlannedMember& member) {
    summary.hasher.AddMember(member.path, member.hard_link_source);
    summary.data_bytes += member.data_size;
    ++report.member_count;
    return Status();
  }));
  RETURN_IF_ERROR(changes.VisitOperations([&](const TreeOperation& operation) {
    summary.hasher.AddOperation(operation);
    summary.operation_bytes += EncodeOperation(operation).size();
    report.removal_count += operation.rename_number == 0 ? 1 : 0;
    report.rename_count += operation.kind == TreeOperation::Kind::kAttach ? 1 : 0;
    return Status();
  }));
  return summary;
}

// Loads members ahead on other threads, and writes them in order.
class MemberSender {
 public:
  MemberSender(const SnapshotSource& snapshot, BackupOutput& output, uint64_t skipped_count,
               const BackupCallbacks& callbacks)
      : snapshot_(snapshot),
        output_(output),
        callbacks_(callbacks),
        skipped_count_(skipped_count) {}

  Status Run(ChangeSet& changes, uint64_t member_count, uint64_t data_bytes) {
    totals_ = fmt::format("{} names and {}", member_count, FormatSize(data_bytes));
    RETURN_IF_ERROR(VisitStorableMembers(changes, std::bind_front(&MemberSender::Add, this)));
    RETURN_IF_ERROR(StartBatch());
    return jobs_.Drain();
  }

 private:
  // The result of a job, which writes what it has loaded.
  using WriteStep = std::function<Status()>;

  Status Add(const PlannedMember& member) {
    if (skipped_count_ > 0) {
      Skip(member);
      return {};
    }
    for (const PlannedMember& directory : std::exchange(skipped_ancestors_, {})) {
      ASSIGN_OR_RETURN(auto loaded, LoadMembers(snapshot_, {directory}));
      output_.AddAncestor(std::move(loaded.front().member));
    }
    if (!batch_.empty() && (names_.IsFull() || batch_bytes_ + member.data_size > kMaxLoadedSize ||
                            GetParentPath(member.path) != GetParentPath(batch_.back().path))) {
      RETURN_IF_ERROR(StartBatch());
    }
    if (member.data_size > kMaxLoadedSize) {
      return StartLargeFile(member);
    }
    names_.Add(GetLastName(member.path));
    batch_bytes_ += member.data_size;
    batch_.push_back(member);
    return {};
  }

  void Skip(const PlannedMember& member) {
    --skipped_count_;
    ++sent_count_;
    sent_bytes_ += member.data_size;
    std::erase_if(skipped_ancestors_, [&](const PlannedMember& directory) {
      return !IsWithinDirectory(member.path, directory.path);
    });
    if (member.type == S_IFDIR) {
      skipped_ancestors_.push_back(member);
    }
  }

  Status StartBatch() {
    if (batch_.empty()) {
      return {};
    }
    names_ = {};
    batch_bytes_ = 0;
    return jobs_.Start({}, [this, batch = std::exchange(batch_, {})]() -> Result<WriteStep> {
      ASSIGN_OR_RETURN(std::vector<LoadedMember> members, LoadMembers(snapshot_, batch));
      return std::bind_front(&MemberSender::WriteLoadedMembers, this, std::move(members));
    });
  }

  Status StartLargeFile(const PlannedMember& planned) {
    ASSIGN_OR_RETURN(const auto loaded, LoadMembers(snapshot_, {planned}));
    ASSIGN_OR_RETURN(OwnedDescriptor descriptor, OpenMemberData(snapshot_, planned.path));
    const auto file = std::make_shared<OwnedDescriptor>(std::move(descriptor));
    const auto add_step = [this](WriteStep step) {
      return jobs_.Start({}, [step = std::move(step)] { return step; });
    };
    RETURN_IF_ERROR(add_step(std::bind_front(&MemberSender::BeginMember, this, loaded.front())));
    for (const DataRange& range : loaded.front().member.ListDataRanges()) {
      for (uint64_t done = 0; done < range.size; done += kMaxLoadedSize) {
        const DataRange piece = {range.offset + done, std::min(kMaxLoadedSize, range.size - done)};
        RETURN_IF_ERROR(jobs_.Start({}, [this, file, piece, path = planned.path] {
          std::string data(piece.size, '\0');
          return AddPathToError(snapshot_.Describe(path), ReadExactly(*file, piece.offset, data))
              .map([&]() -> WriteStep {
                return std::bind_front(&MemberSender::WriteData, this, piece.offset,
                                       std::move(data));
              });
        }));
      }
    }
    return add_step([this] { return output_.EndMember(); });
  }

  // A snapshot marks a directory with damaged attributes by reserved times.
  Status CheckSubstitutedAttributes(const Member& member) {
    const auto is_time = [&](timespec time, int64_t nanoseconds) {
      return member.GetType() == S_IFDIR && time.tv_sec == 0 && time.tv_nsec == nanoseconds;
    };
    const struct stat& status = member.attributes.status;
    const auto get_path = [&] { return QuoteText(snapshot_.GetPath().directory + member.path); };
    if (is_time(status.st_mtim, repair_protocol::kUnreadableModificationTime)) {
      return MakeError(EIO,
                       "cannot read the times of {}; if that lasts, repair the directory and send "
                       "a new snapshot",
                       get_path());
    }
    if (is_time(status.st_mtim, repair_protocol::kLostModificationTime)) {
      callbacks_.report_notice(fmt::format("{} has lost its times to damage", get_path()));
    }
    if (is_time(status.st_atim, repair_protocol::kLostInodeAccessTime)) {
      callbacks_.report_notice(
          fmt::format("{} has lost its owner, mode and attributes to damage", get_path()));
    }
    return {};
  }

  Status BeginMember(const LoadedMember& loaded) {
    if (loaded.is_nested_project) {
      callbacks_.report_notice(
          fmt::format("{} is another project; the backup lacks its files",
                      QuoteText(snapshot_.GetPath().directory + loaded.member.path)));
    }
    RETURN_IF_ERROR(CheckSubstitutedAttributes(loaded.member));
    if (loaded.member.has_lost_writes) {
      callbacks_.report_notice(
          fmt::format("{} may have lost unsynced writes; the backup keeps its mark",
                      QuoteText(snapshot_.GetPath().directory + loaded.member.path)));
    }
    ++sent_count_;
    return output_.BeginMember(loaded.member);
  }

  Status WriteData(uint64_t offset, std::string_view data) {
    sent_bytes_ += data.size();
    return output_.WriteData(offset, data);
  }

  Status WriteLoadedMembers(const std::vector<LoadedMember>& members) {
    for (const LoadedMember& loaded : members) {
      RETURN_IF_ERROR(BeginMember(loaded));
      std::string_view data = loaded.data;
      for (const DataRange& range : loaded.member.ListDataRanges()) {
        RETURN_IF_ERROR(WriteData(range.offset, data.substr(0, range.size)));
        data.remove_prefix(range.size);
      }
      RETURN_IF_ERROR(output_.EndMember());
    }
    return {};
  }

  Status RunStep(const Result<WriteStep>& step) {
    if (timer_.IsDue()) {
      callbacks_.report_progress(
          fmt::format("sent {} names and {} of {}", sent_count_, FormatSize(sent_bytes_), totals_));
    }
    return step ? (*step)() : tl::unexpected(step.error());
  }

  const SnapshotSource& snapshot_;
  BackupOutput& output_;
  const BackupCallbacks& callbacks_;
  uint64_t skipped_count_;
  std::vector<PlannedMember> skipped_ancestors_;
  std::vector<PlannedMember> batch_;
  NameBatch names_;
  uint64_t batch_bytes_ = 0;
  uint64_t sent_count_ = 0;
  uint64_t sent_bytes_ = 0;
  std::string totals_;
  IntervalTimer timer_;
  OrderedJobs<WriteStep> jobs_{kSendJobCount, std::bind_front(&MemberSender::RunStep, this)};
};

Result<std::optional<SnapshotSource>> OpenSendBase(const SendOptions& options,
                                                   const SnapshotSource& snapshot) {
  if (!options.base) {
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(SnapshotSource base, OpenSiblingSnapshot(snapshot, *options.base));
  if (base.GetEpoch() > snapshot.GetEpoch() || base.GetIdentity() == snapshot.GetIdentity()) {
    return MakeError(EINVAL, "the base {} is not older than {}", QuoteText(base.GetPath().name),
                     QuoteText(snapshot.GetPath().name));
  }
  return base;
}

// Also releases the snapshots in between, which an unfinished send has left held.
Status ReleaseSupersededBases(const SnapshotSource& base, const SnapshotSource& snapshot,
                              const BackupCallbacks& callbacks) {
  const std::string& directory = snapshot.GetPath().directory;
  ASSIGN_OR_RETURN(const auto project, GetProject(directory, {.includes_snapshots = true}));
  for (const project_protocol::SnapshotInfo& info : project.snapshots) {
    const bool is_between = info.epoch > base.GetEpoch() && info.epoch < snapshot.GetEpoch();
    if (info.is_send_base && (is_between || info.id == base.GetIdentity().id)) {
      SetBaseHold({directory, info.name}, /*is_held=*/false, callbacks);
    }
  }
  return {};
}

}  // namespace

void SetBaseHold(const SnapshotPath& path, bool is_held, const BackupCallbacks& callbacks) {
  const Status status = SetSnapshotHold(path, project_protocol::HoldKind::kSendBase, is_held);
  if (!status) {
    callbacks.report_notice(fmt::format("cannot {} the snapshot {}: {}",
                                        is_held ? "hold" : "release", QuoteText(path.name),
                                        status.error().ToString()));
  }
}

Result<SendReport> SendSnapshot(const SendOptions& options, const BackupCallbacks& callbacks) {
  if (options.split_size < kMinSplitSize) {
    return MakeError(EINVAL, "--split-size is {}; expected at least {}",
                     FormatSize(options.split_size), FormatSize(kMinSplitSize));
  }
  ASSIGN_OR_RETURN(const SnapshotPath path, ParseSnapshotPath(options.snapshot));
  ASSIGN_OR_RETURN(const SnapshotSource snapshot, SnapshotSource::Open(path));
  ASSIGN_OR_RETURN(const std::optional<SnapshotSource> base, OpenSendBase(options, snapshot));
  BackupIdentity identity = {snapshot.GetIdentity(),
                             base ? base->GetIdentity() : SnapshotIdentity()};
  BackupOutput output(options.output_prefix, options.split_size);
  RETURN_IF_ERROR(output.Open(identity));
  SetBaseHold(path, /*is_held=*/true, callbacks);

  ASSIGN_OR_RETURN(const std::unique_ptr<ChangeSet> changes,
                   CompareSnapshots(base ? &*base : nullptr, snapshot, callbacks));
  SendReport report;
  ASSIGN_OR_RETURN(const PlanSummary plan, SummarizePlan(*changes, report));
  identity.plan_hash = plan.hasher.GetHash();
  identity.damaged_buckets = changes->GetDamagedBuckets();
  identity.tree_hash_difference = changes->GetTreeHashDifference(identity.damaged_buckets);
  ASSIGN_OR_RETURN(const BackupPosition position, output.Resume(identity, callbacks));
  report.resumed_member_count = position.member_count;
  if (!output.IsComplete()) {
    RETURN_IF_ERROR(MemberSender(snapshot, output, position.member_count, callbacks)
                        .Run(*changes, report.member_count, plan.data_bytes));
    RETURN_IF_ERROR(output.Finish(plan.operation_bytes,
                                  std::bind_front(&ChangeSet::VisitOperations, changes.get())));
  }
  RETURN_IF_ERROR(output.Commit());
  if (base) {
    RETURN_IF_ERROR(ReleaseSupersededBases(*base, snapshot, callbacks));
  }
  report.archive_paths = output.GetPaths();
  report.archive_bytes = output.GetSize();
  return report;
}

}  // namespace diskbound

#include "tools/backup/receive.h"

#include "base/units.h"
#include "tools/admin/text.h"
#include "tools/backup/interval_timer.h"
#include "tools/backup/member_extractor.h"
#include "tools/backup/receive_target.h"
#include "tools/backup/received_marks.h"
#include "tools/backup/result_check.h"
#include "tools/backup/tree_operations.h"

namespace diskbound {
namespace {

// A checkpoint waits for all pending files.
constexpr std::chrono::seconds kReceiveCheckpointInterval(5);

// Returns a function that takes the sizes of the pieces of `archives`.
std::function<void(uint64_t)> MakeByteCounter(std::string_view verb, const BackupArchives& archives,
                                              const BackupCallbacks& callbacks) {
  return [verb, &archives, &callbacks, timer = IntervalTimer(),
          total = uint64_t{0}](uint64_t size) mutable {
    total += size;
    if (timer.IsDue()) {
      callbacks.report_progress(fmt::format("{} {} of {} for {}", verb, FormatSize(total),
                                            FormatSize(archives.GetSize()),
                                            QuoteText(archives.GetIdentity().snapshot.name)));
    }
  };
}

Member AdjustOwner(Member member, const ReceiveOptions& options) {
  return options.skips_owners ? RemoveOwner(std::move(member)) : std::move(member);
}

Status ExtractAllMembers(BackupArchives& archives, const ReceiveTarget& target,
                         const ReceiveProgress& progress, const ReceiveOptions& options,
                         const BackupCallbacks& callbacks) {
  ASSIGN_OR_RETURN(std::set<std::string> nested_roots, target.ListNestedRoots());
  MemberExtractor extractor(target.GetRoot(), target.GetStaging()->GetDescriptor(),
                            std::move(nested_roots), progress);
  IntervalTimer checkpoint_timer(kReceiveCheckpointInterval);
  const auto add_member = [&](Member member, PaxReader& reader) -> Status {
    RETURN_IF_ERROR(extractor.Add(AdjustOwner(std::move(member), options), reader));
    if (!checkpoint_timer.IsDue()) {
      return {};
    }
    ReceiveProgress checkpoint = progress;
    ASSIGN_OR_RETURN(checkpoint.member_count, extractor.Flush());
    return target.GetStaging()->SaveProgress(checkpoint);
  };
  RETURN_IF_ERROR(
      archives.VisitMembers(add_member, MakeByteCounter("extracted", archives, callbacks)));
  return extractor.Finish();
}

// Whether an earlier backup of `chain` has left a snapshot with the name that `archives` needs. The
// source has deleted that snapshot before it reused the name.
bool ReplacesSnapshot(const BackupArchives& archives, std::span<const BackupArchives> chain,
                      const ReceiveTarget& target) {
  return std::any_of(chain.data(), &archives, [&](const BackupArchives& earlier) {
    const SnapshotIdentity& snapshot = earlier.GetIdentity().snapshot;
    return snapshot.name == archives.GetIdentity().snapshot.name && target.HasSnapshot(snapshot.id);
  });
}

// Returns whether each operation has found its entry.
Result<bool> ApplyAllOperations(BackupArchives& archives, const ReceiveTarget& target,
                                ReceiveProgress& progress, const BackupCallbacks& callbacks) {
  IntervalTimer timer;
  const auto count_operation = [&, count = uint64_t{0}]() mutable {
    if (++count; timer.IsDue()) {
      callbacks.report_progress(fmt::format("removed or renamed {} names", count));
    }
  };
  bool has_all_entries = true;
  for (const auto& [step, phase, next_step] :
       {std::tuple(ReceiveStep::kDetach, OperationPhase::kDetach, ReceiveStep::kAttach),
        std::tuple(ReceiveStep::kAttach, OperationPhase::kAttach, ReceiveStep::kExtract)}) {
    if (progress.step == step) {
      const StagingDirectory& staging = *target.GetStaging();
      ASSIGN_OR_RETURN(const bool has_entries,
                       ApplyTreeOperations(archives, phase, target.GetRoot(),
                                           staging.GetDescriptor(), count_operation));
      has_all_entries &= has_entries;
      progress.step = next_step;
      RETURN_IF_ERROR(staging.SaveProgress(progress));
    }
  }
  return has_all_entries;
}

Status ApplyBackup(BackupArchives& archives, BackupManifest& manifest,
                   std::span<const BackupArchives> chain, ReceiveTarget& target,
                   const ReceiveOptions& options, const BackupCallbacks& callbacks) {
  const BackupIdentity& backup = archives.GetIdentity();
  ASSIGN_OR_RETURN(ReceiveProgress progress, target.Begin(backup, manifest, callbacks));
  if (ReplacesSnapshot(archives, chain, target)) {
    callbacks.report_notice("replacing the earlier snapshot " + QuoteText(backup.snapshot.name));
    RETURN_IF_ERROR(DeleteSnapshot({options.directory, backup.snapshot.name}));
  }
  ASSIGN_OR_RETURN(const bool has_all_entries,
                   ApplyAllOperations(archives, target, progress, callbacks));
  if (progress.step == ReceiveStep::kExtract) {
    RETURN_IF_ERROR(ExtractAllMembers(archives, target, progress, options, callbacks));
    RETURN_IF_ERROR(target.GetStaging()->SaveProgress({ReceiveStep::kComplete}));
  }
  if (target.GetStaging() != nullptr || !target.HasSnapshot(backup.snapshot.id)) {
    RETURN_IF_ERROR(MakeDirectoryWritable(target.GetRoot()));
    RETURN_IF_ERROR(MarkMembers(target.GetRoot(), manifest, callbacks));
    if (const StagingDirectory* const staging = target.GetStaging()) {
      RETURN_IF_ERROR(RestoreSuspendedMarks(staging->GetDescriptor(), target.GetRoot(), manifest));
      RETURN_IF_ERROR(target.RemoveStaging());
    }
    RETURN_IF_ERROR(ApplyDirectoryAttributes(
        target.GetRoot(), AdjustOwner(archives.GetRoot(), options), /*is_new=*/false));
  }
  return target.Finish(backup, manifest,
                       {.skips_owners = options.skips_owners,
                        .checks_tree_hash = progress.is_resumed || !has_all_entries},
                       callbacks);
}

// Release 0.4.0 could create a snapshot that differs from its backup.
Status CheckReceivedBackup(const BackupIdentity& backup, BackupManifest& manifest,
                           const ReceiveTarget& target, const ReceiveOptions& options,
                           const BackupCallbacks& callbacks) {
  if (!target.HasSnapshot(backup.snapshot.id)) {
    return {};
  }
  ASSIGN_OR_RETURN(const SnapshotSource snapshot, target.OpenSnapshot(backup.snapshot.id));
  const Status status = CheckMembers(manifest, snapshot, options.skips_owners, callbacks);
  return HasErrorCode(status, kDifferenceError)
             ? MakeError(kDifferenceError,
                         "the directory's snapshot {} differs from its backup: {}; receive the "
                         "backups into a new directory",
                         QuoteText(snapshot.GetPath().name), status.error().ToString())
             : TolerateDeniedCheck(status, callbacks);
}

size_t CountReceivedBackups(std::span<const BackupArchives> chain, const ReceiveTarget& target) {
  while (!chain.empty() && !target.HasReceived(chain.back().GetIdentity())) {
    chain = chain.first(chain.size() - 1);
  }
  return chain.size();
}

Status CheckChainApplies(std::span<const BackupArchives> chain, const ReceiveTarget& target) {
  const std::span pending = chain.subspan(CountReceivedBackups(chain, target));
  for (const BackupArchives& archives : pending) {
    if (!ReplacesSnapshot(archives, chain, target)) {
      RETURN_IF_ERROR(target.CheckNameIsFree(archives.GetIdentity()));
    }
  }
  return pending.empty() ? Status() : target.CheckCanReceive(pending.front().GetIdentity());
}

Result<std::vector<BackupManifest>> VerifyAndListChain(std::span<BackupArchives> chain,
                                                       const ReceiveOptions& options,
                                                       const BackupCallbacks& callbacks) {
  std::vector<BackupManifest> manifests;
  for (BackupArchives& archives : chain) {
    ASSIGN_OR_RETURN(BackupManifest manifest,
                     manifests.empty() ? BackupManifest::Create() : manifests.back().MakeSibling());
    RETURN_IF_ERROR(archives.Verify(
        MakeByteCounter("verified", archives, callbacks),
        [&](const Member& member) { return manifest.AddMember(AdjustOwner(member, options)); },
        std::bind_front(&BackupManifest::AddOperation, &manifest)));
    manifests.push_back(std::move(manifest));
  }
  return manifests;
}

Result<std::vector<ReceivedBackup>> VerifyBackups(std::span<BackupArchives> chain,
                                                  const Status& applicability,
                                                  const BackupCallbacks& callbacks) {
  std::vector<ReceivedBackup> results;
  for (BackupArchives& archives : chain) {
    RETURN_IF_ERROR(archives.Verify(MakeByteCounter("verified", archives, callbacks)));
    results.push_back({archives.GetIdentity().snapshot.name, archives.GetSize()});
  }
  if (!applicability) {
    return MakeError(applicability.error().code, "the archives are intact, but {}",
                     applicability.error().ToString());
  }
  return results;
}

Result<std::vector<ReceivedBackup>> ApplyChain(std::span<BackupArchives> chain,
                                               std::span<BackupManifest> manifests,
                                               const ReceiveOptions& options,
                                               const BackupCallbacks& callbacks) {
  using enum ReceivedBackup::Outcome;
  // The verification can have taken days.
  ASSIGN_OR_RETURN(ReceiveTarget target, ReceiveTarget::Open(options.directory));
  RETURN_IF_ERROR(CheckChainApplies(chain, target));
  const size_t received_count = CountReceivedBackups(chain, target);
  const BackupIdentity& last = chain.back().GetIdentity();
  const bool had_last_snapshot = target.HasSnapshot(last.snapshot.id);
  std::vector<ReceivedBackup> results;
  for (size_t index = 0; index < chain.size(); ++index) {
    const BackupIdentity& backup = chain[index].GetIdentity();
    const bool is_pending = index >= received_count;
    RETURN_IF_ERROR(
        is_pending ? ApplyBackup(chain[index], manifests[index], chain, target, options, callbacks)
                   : CheckReceivedBackup(backup, manifests[index], target, options, callbacks));
    results.push_back(
        {backup.snapshot.name, chain[index].GetSize(), is_pending ? kReceived : kAlreadyReceived});
  }
  RETURN_IF_ERROR(had_last_snapshot ? target.CheckStillHas(last, callbacks) : Status());
  return results;
}

}  // namespace

Result<std::vector<ReceivedBackup>> ReceiveBackups(const ReceiveOptions& options,
                                                   const BackupCallbacks& callbacks) {
  ASSIGN_OR_RETURN(std::vector<BackupArchives> chain,
                   BackupArchives::OpenChain(options.archive_paths));
  ASSIGN_OR_RETURN(const ReceiveTarget target, ReceiveTarget::Open(options.directory));
  const Status applicability = CheckChainApplies(chain, target);
  if (options.verifies_only) {
    return VerifyBackups(chain, applicability, callbacks);
  }
  RETURN_IF_ERROR(target.CheckLocation());
  RETURN_IF_ERROR(applicability);
  // A receive that reports success has always read its archives.
  ASSIGN_OR_RETURN(std::vector<BackupManifest> manifests,
                   VerifyAndListChain(chain, options, callbacks));
  return ApplyChain(chain, manifests, options, callbacks);
}

}  // namespace diskbound

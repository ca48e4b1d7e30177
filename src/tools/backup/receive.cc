#include "tools/backup/receive.h"

#include "base/units.h"
#include "tools/admin/text.h"
#include "tools/backup/interval_timer.h"
#include "tools/backup/member_extractor.h"
#include "tools/backup/receive_target.h"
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
  if (options.skips_owners) {
    member.attributes.has_owner = false;
    member.attributes.status.st_mode &= ~mode_t{S_ISUID | S_ISGID};
  }
  return member;
}

Status ExtractAllMembers(BackupArchives& archives, const ReceiveTarget& target,
                         const ReceiveProgress& progress, const ReceiveOptions& options,
                         const BackupCallbacks& callbacks) {
  MemberExtractor extractor(target.GetRoot(), progress.member_count, progress.is_resumed);
  IntervalTimer checkpoint_timer(kReceiveCheckpointInterval);
  const auto add_member = [&](Member member, PaxReader& reader) -> Status {
    RETURN_IF_ERROR(extractor.Add(AdjustOwner(std::move(member), options), reader));
    if (!checkpoint_timer.IsDue()) {
      return {};
    }
    ASSIGN_OR_RETURN(const uint64_t member_count, extractor.Flush());
    return target.SaveProgress({ReceiveStep::kExtract, member_count});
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

Status ApplyBackup(BackupArchives& archives, std::span<const BackupArchives> chain,
                   ReceiveTarget& target, const ReceiveOptions& options,
                   const BackupCallbacks& callbacks) {
  const BackupIdentity& backup = archives.GetIdentity();
  ASSIGN_OR_RETURN(ReceiveProgress progress, target.Begin(backup, callbacks));
  if (ReplacesSnapshot(archives, chain, target)) {
    callbacks.report_notice("replacing the earlier snapshot " + QuoteText(backup.snapshot.name));
    RETURN_IF_ERROR(DeleteSnapshot({options.directory, backup.snapshot.name}));
  }
  IntervalTimer timer;
  const auto count_operation = [&, count = uint64_t{0}]() mutable {
    if (++count; timer.IsDue()) {
      callbacks.report_progress(fmt::format("removed or renamed {} names", count));
    }
  };
  for (const auto& [step, phase, next_step] :
       {std::tuple(ReceiveStep::kDetach, OperationPhase::kDetach, ReceiveStep::kAttach),
        std::tuple(ReceiveStep::kAttach, OperationPhase::kAttach, ReceiveStep::kExtract)}) {
    if (progress.step == step) {
      RETURN_IF_ERROR(ApplyTreeOperations(archives, phase, target.GetRoot(), target.GetStaging(),
                                          count_operation));
      progress.step = next_step;
      RETURN_IF_ERROR(target.SaveProgress(progress));
    }
  }
  if (progress.step == ReceiveStep::kExtract) {
    RETURN_IF_ERROR(ExtractAllMembers(archives, target, progress, options, callbacks));
    RETURN_IF_ERROR(target.RemoveStaging(backup));
  }
  RETURN_IF_ERROR(MakeDirectoryWritable(target.GetRoot()));
  if (progress.is_resumed) {
    RETURN_IF_ERROR(target.CheckResult(backup, callbacks));
  }
  RETURN_IF_ERROR(ApplyDirectoryAttributes(
      target.GetRoot(), AdjustOwner(archives.GetRoot(), options), /*is_new=*/false));
  return target.Finish(backup, callbacks);
}

Status CheckChainApplies(std::span<const BackupArchives> chain, size_t received_count,
                         const ReceiveTarget& target) {
  const std::span pending = chain.subspan(received_count);
  for (const BackupArchives& archives : pending) {
    if (!ReplacesSnapshot(archives, chain, target)) {
      RETURN_IF_ERROR(target.CheckNameIsFree(archives.GetIdentity()));
    }
  }
  return pending.empty() ? Status() : target.CheckCanReceive(pending.front().GetIdentity());
}

}  // namespace

Result<std::vector<ReceivedBackup>> ReceiveBackups(const ReceiveOptions& options,
                                                   const BackupCallbacks& callbacks) {
  using enum ReceivedBackup::Outcome;
  ASSIGN_OR_RETURN(std::vector<BackupArchives> chain,
                   BackupArchives::OpenChain(options.archive_paths));
  ASSIGN_OR_RETURN(ReceiveTarget target, ReceiveTarget::Open(options.directory));
  size_t received_count = chain.size();
  while (received_count > 0 &&
         !target.HasSnapshot(chain[received_count - 1].GetIdentity().snapshot.id)) {
    --received_count;
  }
  const Status applicability = CheckChainApplies(chain, received_count, target);
  if (!options.verifies_only) {
    RETURN_IF_ERROR(target.CheckLocation());
    RETURN_IF_ERROR(applicability);
  }
  // A receive that reports success has always read its archives.
  for (BackupArchives& archives : chain) {
    RETURN_IF_ERROR(archives.Verify(MakeByteCounter("verified", archives, callbacks)));
  }
  if (!applicability) {
    return MakeError(applicability.error().code, "the archives are intact, but {}",
                     applicability.error().ToString());
  }
  std::vector<ReceivedBackup> results;
  for (BackupArchives& archives : chain) {
    const BackupIdentity& backup = archives.GetIdentity();
    const bool is_pending = results.size() >= received_count;
    results.push_back({backup.snapshot.name, archives.GetSize(), kVerified});
    if (!options.verifies_only) {
      RETURN_IF_ERROR(is_pending ? ApplyBackup(archives, chain, target, options, callbacks)
                                 : target.Finish(backup, callbacks));
      results.back().outcome = is_pending ? kReceived : kAlreadyReceived;
    }
  }
  return results;
}

}  // namespace diskbound

#include "tools/fsck/recorded_scrub.h"

#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/synchronization.h"
#include "tools/fsck/volume_path.h"

namespace diskbound {
namespace {

constexpr Duration kCheckpointInterval = std::chrono::seconds(10);

Task<Status> WriteScrubResult(const AdminVolume& volume, RecordAddress address,
                              const ScrubResult& result) {
  CO_ASSIGN_OR_RETURN(const Sector previous, co_await volume.ReadSector(address.sector));
  // A scrub takes days, and does not keep anybody from formatting the device.
  CO_ASSIGN_OR_RETURN(const Sector superblock, co_await volume.ReadSector(kSuperblockSector));
  if (superblock != EncodeSuperblock(volume.superblock)) {
    co_return MakeError(EUCLEAN, "the superblock has changed");
  }
  // After a miscompare, a concurrent scrub has stored a result that is as recent.
  CO_RETURN_IF_ERROR(co_await volume.CompareAndWrite(
      address.sector, previous, volume.EncodeImage(address, EncodeBody(result))));
  co_return Status();
}

class ScrubRecorder {
 public:
  ScrubRecorder(const AdminVolume& volume, const std::string& path)
      : volume_(volume),
        is_whole_volume_(path == "/"),
        address_(is_whole_volume_ ? ScrubResult::kCheckpointAddress
                                  : ScrubResult::kPathCheckpointAddress),
        earlier_runs_{.start_time = volume.runtime.GetWallTime(),
                      .path_hash = ComputeChecksum(Bytes(path.begin(), path.end()), 0)} {}

  Task<Result<RecordedScrub>> Run(ScrubOptions options, bool resumes) {
    RecordedScrub scrub;
    if (resumes) {
      const Result<ScrubResult> stored = co_await volume_.Read<ScrubResult>(address_);
      scrub.is_resumed =
          stored && !stored->is_complete && stored->path_hash == earlier_runs_.path_hash;
      earlier_runs_ = scrub.is_resumed ? *stored : earlier_runs_;
    }
    result_ = earlier_runs_;
    options.first_position = earlier_runs_.position;
    options.min_change_time = earlier_runs_.min_change_time;
    options.report_progress = [this, forward = options.report_progress](const ScrubReport& report) {
      UpdateResult(report);
      if (forward) {
        forward(report);
      }
    };
    const auto run_scrub = [&]() -> Task<Result<ScrubReport>> {
      Result<ScrubReport> report = co_await ScrubVolume(volume_, options);
      finished_.Set();
      co_return report;
    };
    auto results = co_await WhenBoth(run_scrub(), StoreCheckpoints());
    CO_ASSIGN_OR_RETURN(scrub.report, std::move(results.first));
    UpdateResult(scrub.report);
    result_.is_complete = true;
    result_.position.clear();
    if (is_whole_volume_) {
      co_await StoreResult(ScrubResult::kAddress);
    }
    co_await StoreResult(address_);
    scrub.result = result_;
    co_return scrub;
  }

 private:
  void UpdateResult(const ScrubReport& report) {
    result_.inode_count = earlier_runs_.inode_count + report.inode_count;
    result_.verified_bytes = earlier_runs_.verified_bytes + report.read_bytes;
    result_.problem_count = earlier_runs_.problem_count + report.problem_count;
    result_.unverified_count = earlier_runs_.unverified_count + report.unverified_paths.size();
    result_.position = std::max(report.position, earlier_runs_.position);
    result_.min_change_time = report.min_change_time;
  }

  Task<Status> StoreCheckpoints() {
    while (!co_await finished_.WaitFor(kCheckpointInterval)) {
      co_await StoreResult(address_);
    }
    co_return Status();
  }

  Task<> StoreResult(RecordAddress address) {
    result_.end_time = volume_.runtime.GetWallTime();
    // Earlier formats do not have the records.
    if (volume_.superblock.format_version < 3) {
      co_return;
    }
    const ScrubResult result = result_;
    Status status = co_await WriteScrubResult(volume_, address, result);
    // A SCSI registration belongs to the host, so a temporary one would cut its node off.
    if (HasErrorKind(status, ErrorKind::kNotRegistered) &&
        !volume_.device.HasRegistrationsPerHost()) {
      status = co_await volume_.RunRegistered(WriteScrubResult(volume_, address, result),
                                              volume_.runtime.GenerateRandom() | 1);
    }
    if (!status && !std::exchange(has_warned_, true)) {
      spdlog::warn(
          "cannot store the scrub's progress, which needs a host that has mounted the volume: {}",
          status.error().ToString());
    }
  }

  const AdminVolume& volume_;
  const bool is_whole_volume_;
  const RecordAddress address_;
  ScrubResult earlier_runs_;
  ScrubResult result_;
  Event finished_{volume_.runtime};
  bool has_warned_ = false;
};

}  // namespace

Task<Result<RecordedScrub>> RunRecordedScrub(const AdminVolume& volume, ScrubOptions options,
                                             bool resumes) {
  ScrubRecorder recorder(volume, NormalizePath(options.path));
  co_return co_await recorder.Run(std::move(options), resumes);
}

}  // namespace diskbound

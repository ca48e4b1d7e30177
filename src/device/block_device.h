// The only channel between nodes: a LUN with read, write and compare-and-write.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <span>

#include "base/limits.h"
#include "base/result.h"
#include "base/task.h"
#include "base/typed_index.h"

namespace diskbound {

inline constexpr size_t kSectorSize = 512;

using Sector = std::array<uint8_t, kSectorSize>;
// The logical block address of a sector.
using SectorNumber = TypedIndex<struct SectorTag, uint64_t>;

constexpr uint64_t GetByteOffset(SectorNumber sector) { return sector.GetValue() * kSectorSize; }

enum class IoStatus : uint8_t {
  kOk,
  // A compare-and-write found other contents and wrote nothing. The contents are not returned.
  kMiscompare,
  // The initiator is not registered. This command will not take effect later.
  kReservationConflict,
  // No answer: a timeout, a lost connection or a failed path. The command may have taken effect,
  // in part if it spans sectors, or may do so at any later time until Drain() succeeds.
  kUnknown,
  // The device refused the command for good (medium error, address out of range). It will not take
  // effect later, but a write may have changed some of its sectors.
  kFailed,
  // Like kFailed, for a write or compare-and-write that the LUN refused because its thin pool is
  // full or because it is write-protected. The sectors are intact.
  kNoSpace,
};

// The order of admission inside one node. The LUN itself gives no priority.
enum class Priority : uint8_t { kHeartbeat, kMetadata, kData };

// Buffers are a multiple of kSectorSize, at most kMaxTransferSize, and are not touched once the
// command has completed.
struct Command {
  // kUnmap returns sectors to a thin LUN's pool. In all else it is a plain write of zeros.
  enum class Kind : uint8_t { kRead, kWrite, kCompareAndWrite, kUnmap };

  Kind kind = Kind::kRead;
  Priority priority = Priority::kMetadata;
  SectorNumber sector;
  std::span<uint8_t> destination;     // kRead
  std::span<const uint8_t> source;    // kWrite and kCompareAndWrite
  std::span<const uint8_t> expected;  // kCompareAndWrite
  uint32_t unmap_sector_count = 0;    // kUnmap

  // The bytes that are transferred, without `expected`.
  [[nodiscard]] size_t GetSize() const { return destination.size() + source.size(); }
};

// An unmap frees only the granules that it covers completely.
struct UnmapGranularity {
  uint32_t sector_count = 1;
  // The first sector of some granule.
  uint32_t alignment = 0;
};

// One initiator's access to the LUN, used from one Runtime. Commands in flight together execute in
// any order. Every command completes within a bounded time, if need be with kUnknown. An
// implementation never resends a write or a compare-and-write that may have reached the device,
// but a host adapter's driver can, and the status then describes the last copy. So a command with
// kReservationConflict may have taken effect earlier, and so may one with kMiscompare if another
// write has replaced its image since.
// Whatever a command acknowledges or returns is durable, and a sector never tears.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  [[nodiscard]] virtual uint64_t GetSectorCount() const = 0;
  // The address after the last sector.
  [[nodiscard]] SectorNumber GetEndSector() const { return SectorNumber(GetSectorCount()); }
  // Distinguishes the LUN from its clones, and is constant while the device is open. Another
  // process of this host gets the same value unless the LUN's address or designators have changed.
  [[nodiscard]] virtual uint64_t GetLunId() const { return 0; }
  // For how long a healthy device may leave commands unanswered, as during a controller failover.
  [[nodiscard]] virtual std::chrono::nanoseconds GetFailoverTimeout() const { return {}; }
  // See StallDetector. It ignores heartbeats, and only AdmissionDevice has one.
  virtual std::optional<std::chrono::nanoseconds> FindStallStart(
      std::chrono::nanoseconds /*max_retry_delay*/) {
    return std::nullopt;
  }
  // How often the device has reported the loss of a write that it had acknowledged, to any host.
  [[nodiscard]] virtual uint32_t GetDeferredErrorCount() const { return 0; }
  // The largest Command::unmap_sector_count, or 0 if the device does not support kUnmap.
  [[nodiscard]] virtual uint32_t GetMaxUnmapSectorCount() const { return 0; }
  [[nodiscard]] virtual UnmapGranularity GetUnmapGranularity() const { return {}; }

  virtual Task<IoStatus> Execute(Command command) = 0;

  // Succeeds once nothing can take effect any more of: the commands that completed with kUnknown
  // before this call, and the commands of earlier processes with this initiator name, which the
  // caller knows to have ended. Fails with kUnavailable if the device is unreachable, and with
  // kCannotDrain if the transport cannot tell.
  virtual Task<Status> Drain() = 0;
  // Like Drain, but need not cover earlier processes, and so may succeed where Drain cannot.
  virtual Task<Status> DrainOwnCommands() { return Drain(); }
  // On the disk server, a drain fences the other processes with this initiator name: their writes
  // conflict, and their drains and registrations fail with kRevoked. This ends that for later
  // commands. No write may be running.
  virtual void RenewClientId() {}

  // SCSI-3 persistent reservations. The two calls below require them, and fail with kUnavailable if
  // the device is unreachable. Both are idempotent.
  [[nodiscard]] virtual bool HasReservations() const = 0;
  // Whether there are reservations, and Register() replaces the key of this host's earlier process.
  [[nodiscard]] virtual bool HasRegistrationsPerHost() const { return false; }
  // Registers `key` on every path in place of this initiator's previous key, with APTPL, and makes
  // sure that a Write Exclusive, All Registrants reservation exists. Key 0 unregisters. A path that
  // Drain() could not cover gets the key only once its earlier commands have ended.
  virtual Task<Status> Register(uint64_t key) = 0;
  // Removes the registrations of `victim_key`, if any, and returns once their commands have ended.
  // Fails with kNotRegistered if this initiator is not registered, and with kKeyAlreadyRemoved if
  // the key is gone but its commands may not be: it was replaced, or no preemption of this
  // initiator is known to have removed it, so another host's may still be ending them.
  virtual Task<Status> PreemptAndAbort(uint64_t victim_key) = 0;
  // Whether a key rotation would end a write that keeps DrainOwnCommands() from succeeding.
  [[nodiscard]] virtual bool CanRotateKey() const { return false; }
  // Replaces `old_key` by `new_key` on the paths that answer, and preempts it on the others. Writes
  // continue meanwhile. Whoever fences this initiator must know both keys before the call. Returns
  // the only one that is still registered, which is `old_key` if no rotation was possible. After an
  // error both may be, and the call must be repeated.
  virtual Task<Result<uint64_t>> RotateKey(uint64_t old_key, uint64_t /*new_key*/) {
    co_return old_key;
  }
  // Lets drains disregard the writes under `old_key`, which RotateKey() has found gone. The caller
  // has since seen that no peer is fencing it, so no unfinished preemption has removed that key.
  virtual void ConfirmKeyRotation(uint64_t /*old_key*/) {}
  // After kKeyAlreadyRemoved: whether the device may still be executing commands of `absent_key`
  // that an unfinished preemption is ending. ResetLun() requires that.
  [[nodiscard]] virtual bool MayBePreempting(uint64_t /*absent_key*/) const { return false; }
  // Ends every command that the device has accepted, of all hosts, unless an earlier reset has
  // covered `absent_key`. The reset also covers those of `other_keys` that were absent before it.
  // None of them may be registered for the first time later.
  virtual Task<Status> ResetLun(uint64_t /*absent_key*/, std::span<const uint64_t> /*other_keys*/) {
    co_return MakeError(ENOTSUP);
  }

  Task<IoStatus> Read(SectorNumber sector, std::span<uint8_t> destination,
                      Priority priority = Priority::kMetadata) {
    return Execute({.kind = Command::Kind::kRead,
                    .priority = priority,
                    .sector = sector,
                    .destination = destination});
  }
  Task<IoStatus> Write(SectorNumber sector, std::span<const uint8_t> source,
                       Priority priority = Priority::kMetadata) {
    return Execute(
        {.kind = Command::Kind::kWrite, .priority = priority, .sector = sector, .source = source});
  }
  Task<IoStatus> CompareAndWrite(SectorNumber sector, const Sector& expected, const Sector& desired,
                                 Priority priority = Priority::kMetadata) {
    return Execute({.kind = Command::Kind::kCompareAndWrite,
                    .priority = priority,
                    .sector = sector,
                    .source = desired,
                    .expected = expected});
  }
};

}  // namespace diskbound

// Encodes SCSI commands (SPC-4, SBC-3), and decides what a response proves about its command.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "device/block_device.h"
#include "device/scsi/transport.h"

namespace diskbound::scsi {

enum class Outcome : uint8_t {
  kGood,
  kMiscompare,
  kReservationConflict,
  kRejected,  // Ended with an error of its sectors or of the whole LUN.

  // The command was not executed, so it may be sent again.
  kRetry,            // A unit attention, or a full queue.
  kNotReady,         // The port is in standby or in transition.
  kPathUnavailable,  // The command did not leave the host, or the path does not lead to a LUN.

  // The command may have been executed.
  kAborted,   // The target reports that it has ended.
  kNoAnswer,  // It may still be in the fabric or in the target.
};

enum class SenseKey : uint8_t {
  kNoSense = 0x0,
  kRecoveredError = 0x1,
  kNotReady = 0x2,
  kMediumError = 0x3,
  kHardwareError = 0x4,
  kIllegalRequest = 0x5,
  kUnitAttention = 0x6,
  kDataProtect = 0x7,
  kAbortedCommand = 0xB,
  kMiscompare = 0xE,
};

// Additional sense codes in the high byte, and their qualifiers in the low byte.
inline constexpr uint16_t kSpaceAllocationFailed = 0x2707;
inline constexpr uint16_t kInsufficientRegistrationResources = 0x5504;

struct Reply {
  Outcome outcome = Outcome::kNoAnswer;
  SenseKey sense_key = SenseKey::kNoSense;
  uint16_t sense_code = 0;
  std::string description;  // For error messages.
  Buffer data;
  size_t residual_size = 0;
  std::optional<uint64_t> nexus_error_count;
  // The target reports the failure of an earlier command, which it had acknowledged.
  bool is_deferred_error = false;
};

Reply ClassifyResponse(Response response);

inline bool HasUnknownOutcome(const Reply& reply) {
  return reply.outcome == Outcome::kAborted || reply.outcome == Outcome::kNoAnswer;
}

// Whether a `reply` with kRejected describes the command's sectors. Any other can describe a state
// of the LUN or of the host, which can end.
bool IsSectorError(const Reply& reply);
// Also true of the replies that arrays use both for a bad sector and for a failure of the LUN or of
// a link.
bool MayBeSectorError(const Reply& reply);

// Returns the error for a `reply` other than kGood: EIO if it is permanent, else ETIMEDOUT.
tl::unexpected<Error> MakeCommandError(std::string_view command_name, const Reply& reply);

// Returns the big-endian integer at `offset`. Bytes past the end of `data` read as 0.
uint64_t LoadBigEndian(std::span<const uint8_t> data, size_t offset, size_t size);

enum class VpdPage : uint8_t {
  kDeviceIdentification = 0x83,
  kExtendedInquiry = 0x86,
  kBlockLimits = 0xB0
};

enum class ReserveInAction : uint8_t {
  kReadKeys = 0,
  kReadReservation = 1,
  kReportCapabilities = 2
};

enum class ReserveOutAction : uint8_t {
  kRegister = 0,
  kReserve = 1,
  kPreemptAndAbort = 5,
  kRegisterAndIgnoreExistingKey = 6,
};

inline constexpr uint8_t kWriteExclusiveAllRegistrants = 7;

// Returns READ(16), WRITE(16), COMPARE AND WRITE or UNMAP, with a copy of the data to be sent.
Request EncodeCommand(const Command& command, bool force_unit_access);
bool IsRead(const Request& request);
// Includes UNMAP.
bool IsPlainWrite(const Request& request);
bool IsCompareAndWrite(const Request& request);
// Covers the whole LUN, as the command that Linux sends does.
Request EncodeSynchronizeCache();
Request EncodeTestUnitReady();
Request EncodeLunReset();
Request EncodeInquiry();
Request EncodeInquiry(VpdPage page);
bool IsInquiry(const Request& request);
Request EncodeReadCapacity();
Request EncodeCachingModeSense();
// Whether `request` is MODE SENSE or SYNCHRONIZE CACHE.
bool IsCacheCommand(const Request& request);
// True unless the reply to MODE SENSE has a caching page without WCE.
bool MayHaveWriteCache(std::span<const uint8_t> mode_data);
Request EncodeReserveIn(ReserveInAction action);
// Registrations set APTPL. The other actions name kWriteExclusiveAllRegistrants.
Request EncodeReserveOut(ReserveOutAction action, uint64_t key, uint64_t action_key);

}  // namespace diskbound::scsi

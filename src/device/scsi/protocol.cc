#include "device/scsi/protocol.h"

#include <algorithm>
#include <cstring>
#include <optional>

namespace diskbound::scsi {
namespace {

constexpr uint8_t kTestUnitReadyOpcode = 0x00;
constexpr uint8_t kInquiryOpcode = 0x12;
constexpr uint8_t kSynchronizeCache10Opcode = 0x35;
constexpr uint8_t kUnmapOpcode = 0x42;
constexpr uint8_t kModeSense10Opcode = 0x5A;
constexpr uint8_t kReserveInOpcode = 0x5E;
constexpr uint8_t kReserveOutOpcode = 0x5F;
constexpr uint8_t kRead16Opcode = 0x88;
constexpr uint8_t kCompareAndWriteOpcode = 0x89;
constexpr uint8_t kWrite16Opcode = 0x8A;
constexpr uint8_t kServiceActionInOpcode = 0x9E;

constexpr uint8_t kCachingModePage = 0x08;

// The bits of Response::driver_status that report an error. DRIVER_SENSE (0x08) does not.
constexpr uint8_t kDriverErrorMask = 0x07;

constexpr uint8_t kStatusGood = 0x00;
constexpr uint8_t kStatusCheckCondition = 0x02;
constexpr uint8_t kStatusBusy = 0x08;
constexpr uint8_t kStatusReservationConflict = 0x18;
constexpr uint8_t kStatusTaskSetFull = 0x28;
constexpr uint8_t kStatusAcaActive = 0x30;

constexpr std::array<const char*, 16> kSenseKeyNames = {
    "NO SENSE",       "RECOVERED ERROR", "NOT READY",      "MEDIUM ERROR",
    "HARDWARE ERROR", "ILLEGAL REQUEST", "UNIT ATTENTION", "DATA PROTECT",
    "BLANK CHECK",    "VENDOR SPECIFIC", "COPY ABORTED",   "ABORTED COMMAND",
    "RESERVED",       "VOLUME OVERFLOW", "MISCOMPARE",     "COMPLETED"};

void StoreBigEndian(std::span<uint8_t> data, size_t offset, size_t size, uint64_t value) {
  for (size_t index = offset + size; index > offset; --index, value >>= 8) {
    data[index - 1] = static_cast<uint8_t>(value);
  }
}

// A guard, application tag or reference tag of the protection information does not match.
bool IsProtectionError(SenseKey key, uint64_t code) {
  return key == SenseKey::kAbortedCommand && code >> 8 == 0x10;
}

// `code` is the additional sense code in the high byte and its qualifier in the low byte.
Outcome ClassifySense(SenseKey key, uint64_t code) {
  switch (key) {
    case SenseKey::kRecoveredError:
      return Outcome::kGood;
    case SenseKey::kMiscompare:
      return Outcome::kMiscompare;
    case SenseKey::kUnitAttention:
      return Outcome::kRetry;
    case SenseKey::kNotReady:
      // LIO reports a failed write of its backing store as NOT READY 08/00, so only LOGICAL UNIT
      // NOT READY (04/xx) proves that the command was not executed.
      return code >> 8 == 0x04 ? Outcome::kNotReady : Outcome::kAborted;
    case SenseKey::kIllegalRequest:
      // 25/00 is LOGICAL UNIT NOT SUPPORTED: the array no longer maps the LUN on this path.
      return code == 0x2500 ? Outcome::kPathUnavailable : Outcome::kRejected;
    case SenseKey::kMediumError:
    case SenseKey::kHardwareError:
    case SenseKey::kDataProtect:
      return Outcome::kRejected;
    default:
      return IsProtectionError(key, code) ? Outcome::kRejected : Outcome::kAborted;
  }
}

std::string_view ExplainSenseCode(uint64_t code) {
  switch (code) {
    case kSpaceAllocationFailed:
      return " (the thin LUN's pool is full)";
    case kInsufficientRegistrationResources:
      return " (the array has reached its limit on registrations; see `diskbound registrations`)";
    default:
      return "";
  }
}

// Returns the INFORMATION field if it is valid. For a disk it is the sector of the error.
std::optional<uint64_t> FindSenseInformation(std::span<const uint8_t> sense, bool is_fixed_format) {
  constexpr uint8_t kValidBit = 0x80;
  if (is_fixed_format) {
    const bool is_valid = sense.size() >= 7 && (sense[0] & kValidBit) != 0;
    return is_valid ? std::optional(LoadBigEndian(sense, 3, 4)) : std::nullopt;
  }
  constexpr uint8_t kInformationDescriptor = 0x00;
  for (size_t offset = 8; offset + 12 <= sense.size(); offset += 2 + sense[offset + 1]) {
    if (sense[offset] == kInformationDescriptor && (sense[offset + 2] & kValidBit) != 0) {
      return LoadBigEndian(sense, offset + 4, 8);
    }
  }
  return std::nullopt;
}

Reply ClassifyCheckCondition(std::span<const uint8_t> sense) {
  const uint64_t format = LoadBigEndian(sense, 0, 1) & 0x7F;
  if (format < 0x70 || format > 0x73) {
    return {.outcome = Outcome::kAborted,
            .description = fmt::format("CHECK CONDITION with sense format {:#04x}", format)};
  }
  const bool is_fixed_format = format < 0x72;
  const uint64_t key_number = LoadBigEndian(sense, is_fixed_format ? 2 : 1, 1) & 0xF;
  const uint64_t code = LoadBigEndian(sense, is_fixed_format ? 12 : 2, 2);
  const auto key = static_cast<SenseKey>(key_number);
  std::string description = fmt::format("{}, ASC/ASCQ {:02X}/{:02X}{}", kSenseKeyNames[key_number],
                                        code >> 8, code & 0xFF, ExplainSenseCode(code));
  // The key of a deferred error describes an earlier command, not this one.
  if (format == 0x71 || format == 0x73) {
    const std::optional<uint64_t> sector = FindSenseInformation(sense, is_fixed_format);
    return {.outcome = Outcome::kAborted,
            .description = fmt::format(
                "deferred {} at {}", description,
                sector ? fmt::format("sector {}", *sector) : "a sector that it does not name"),
            .is_deferred_error = key != SenseKey::kRecoveredError && key != SenseKey::kNoSense};
  }
  return {.outcome = ClassifySense(key, code),
          .sense_key = key,
          .sense_code = static_cast<uint16_t>(code),
          .description = std::move(description)};
}

Reply ClassifySystemError(int error) {
  const std::string description = fmt::format("SG_IO: {}", std::strerror(error));
  switch (error) {
    case EPERM:
    case EACCES:
      return {.outcome = Outcome::kRejected,
              .description = description + " (root or CAP_SYS_RAWIO is required)"};
    case EFAULT:
    case EINTR:
      // The only errors that the kernel can return after it has dispatched the command.
      return {.outcome = Outcome::kNoAnswer, .description = description};
    default:
      return {.outcome = Outcome::kPathUnavailable, .description = description};
  }
}

Reply ClassifyStatus(const Response& response) {
  if (response.system_error != 0) {
    return ClassifySystemError(response.system_error);
  }
  // Some drivers set a host status together with this one.
  if (response.status == kStatusReservationConflict) {
    return {.outcome = Outcome::kReservationConflict, .description = "RESERVATION CONFLICT"};
  }
  // Older kernels report a command that their error handler ended with DRIVER_TIMEOUT alone.
  if (response.host_status != 0 || (response.driver_status & kDriverErrorMask) != 0) {
    return {.outcome = Outcome::kNoAnswer,
            .description = fmt::format("host status {:#04x}, driver status {:#04x}",
                                       response.host_status, response.driver_status)};
  }
  switch (response.status) {
    case kStatusGood:
      return {.outcome = Outcome::kGood, .description = "GOOD"};
    case kStatusCheckCondition:
      return ClassifyCheckCondition(response.sense);
    case kStatusBusy:
    case kStatusTaskSetFull:
    case kStatusAcaActive:
      return {.outcome = Outcome::kRetry, .description = "BUSY, TASK SET FULL or ACA ACTIVE"};
    default:
      return {.outcome = Outcome::kAborted,
              .description = fmt::format("status {:#04x}", response.status)};
  }
}

// Returns a request whose CDB asks for `data_in_size` bytes in the two bytes at `length_offset`.
Request EncodeQuery(std::vector<uint8_t> cdb, size_t length_offset, size_t data_in_size) {
  StoreBigEndian(cdb, length_offset, 2, data_in_size);
  return {.cdb = std::move(cdb), .data_in_size = data_in_size};
}

// The parameter list has a header of 8 bytes and one block descriptor of 16.
Request EncodeUnmap(const Command& command) {
  constexpr uint8_t kParameterSize = 24;
  auto parameters = std::make_shared<Buffer>(kParameterSize);
  StoreBigEndian(*parameters, 0, 2, kParameterSize - 2);
  StoreBigEndian(*parameters, 2, 2, kParameterSize - 8);
  StoreBigEndian(*parameters, 8, 8, command.sector.GetValue());
  StoreBigEndian(*parameters, 16, 4, command.unmap_sector_count);
  return {.cdb = {kUnmapOpcode, 0, 0, 0, 0, 0, 0, 0, kParameterSize, 0},
          .data_out = std::move(parameters)};
}

}  // namespace

Reply ClassifyResponse(Response response) {
  Reply reply = ClassifyStatus(response);
  reply.data = std::move(response.data_in);
  reply.residual_size = response.residual_size;
  reply.nexus_error_count = response.nexus_error_count;
  return reply;
}

bool IsSectorError(const Reply& reply) {
  // NOT READY, NO RESPONSE TO SELECTION, COMMUNICATION FAILURE, WRITE PROTECTED, INCOMPATIBLE
  // MEDIUM, FORMAT CORRUPTED, MEDIUM NOT PRESENT, LOGICAL UNIT FAILURE, INTERNAL TARGET FAILURE,
  // FAILED SELF-CONFIGURATION, SYSTEM RESOURCE FAILURE and NOT CONFIGURED.
  constexpr std::array kLunCodes = {0x04, 0x05, 0x08, 0x27, 0x30, 0x31,
                                    0x3A, 0x3E, 0x44, 0x4C, 0x55, 0x68};
  // WRITE FAULT, WRITE ERROR, the errors of finding and reading a sector, and NO DEFECT SPARE.
  constexpr std::array kSectorCodes = {0x03, 0x0C, 0x10, 0x11, 0x12, 0x13, 0x14, 0x16, 0x32};
  constexpr int kAddressOutOfRange = 0x21;
  const int code = reply.sense_code >> 8;
  switch (reply.sense_key) {
    case SenseKey::kMediumError:
      return !std::ranges::binary_search(kLunCodes, code);
    case SenseKey::kHardwareError:
      return std::ranges::binary_search(kSectorCodes, code);
    case SenseKey::kIllegalRequest:
      return code == kAddressOutOfRange;
    default:
      return false;
  }
}

bool MayBeSectorError(const Reply& reply) {
  return reply.sense_key == SenseKey::kMediumError || reply.sense_key == SenseKey::kHardwareError ||
         IsProtectionError(reply.sense_key, reply.sense_code);
}

tl::unexpected<Error> MakeCommandError(std::string_view command_name, const Reply& reply) {
  return MakeError(
      reply.outcome == Outcome::kRejected ? ErrorKind::kMediumError : ErrorKind::kUnavailable,
      "{} failed: {}", command_name, reply.description);
}

uint64_t LoadBigEndian(std::span<const uint8_t> data, size_t offset, size_t size) {
  uint64_t value = 0;
  for (size_t index = offset; index < offset + size; ++index) {
    value = value << 8 | (index < data.size() ? data[index] : 0);
  }
  return value;
}

Request EncodeCommand(const Command& command, bool force_unit_access) {
  if (command.kind == Command::Kind::kUnmap) {
    return EncodeUnmap(command);
  }
  Request request{.cdb = std::vector<uint8_t>(16), .data_in_size = command.destination.size()};
  request.cdb[1] = force_unit_access ? 0x08 : 0x00;
  StoreBigEndian(request.cdb, 2, 8, command.sector.GetValue());
  // COMPARE AND WRITE counts sectors in byte 13 alone, where a count of 1 has the same encoding.
  StoreBigEndian(request.cdb, 10, 4, command.GetSize() / kSectorSize);
  if (command.kind == Command::Kind::kRead) {
    request.cdb[0] = kRead16Opcode;
    return request;
  }
  request.cdb[0] = command.kind == Command::Kind::kWrite ? kWrite16Opcode : kCompareAndWriteOpcode;
  auto data = std::make_shared<Buffer>(command.expected.size() + command.source.size());
  std::ranges::copy(command.source, std::ranges::copy(command.expected, data->begin()).out);
  request.data_out = std::move(data);
  return request;
}

bool IsRead(const Request& request) { return request.cdb[0] == kRead16Opcode; }

bool IsPlainWrite(const Request& request) {
  return request.cdb[0] == kWrite16Opcode || request.cdb[0] == kUnmapOpcode;
}

bool IsCompareAndWrite(const Request& request) { return request.cdb[0] == kCompareAndWriteOpcode; }

Request EncodeSynchronizeCache() {
  return {.cdb = {kSynchronizeCache10Opcode, 0, 0, 0, 0, 0, 0, 0, 0, 0},
          .prefers_registered_path = true};
}

Request EncodeTestUnitReady() { return {.cdb = {kTestUnitReadyOpcode, 0, 0, 0, 0, 0}}; }

Request EncodeLunReset() { return {.cdb = EncodeTestUnitReady().cdb, .is_lun_reset = true}; }

Request EncodeInquiry() { return EncodeQuery({kInquiryOpcode, 0, 0, 0, 0, 0}, 3, 36); }

Request EncodeInquiry(VpdPage page) {
  return EncodeQuery({kInquiryOpcode, 1, static_cast<uint8_t>(page), 0, 0, 0}, 3, 1024);
}

bool IsInquiry(const Request& request) { return request.cdb[0] == kInquiryOpcode; }

Request EncodeReadCapacity() {
  constexpr uint8_t kReadCapacity16Action = 0x10;
  return EncodeQuery(
      {kServiceActionInOpcode, kReadCapacity16Action, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, 12,
      32);
}

Request EncodeCachingModeSense() {
  constexpr uint8_t kDisableBlockDescriptors = 0x08;
  Request request = EncodeQuery(
      {kModeSense10Opcode, kDisableBlockDescriptors, kCachingModePage, 0, 0, 0, 0, 0, 0, 0}, 7, 64);
  request.prefers_registered_path = true;
  return request;
}

bool IsCacheCommand(const Request& request) {
  return request.cdb[0] == kModeSense10Opcode || request.cdb[0] == kSynchronizeCache10Opcode;
}

bool MayHaveWriteCache(std::span<const uint8_t> mode_data) {
  const size_t page_offset = 8 + LoadBigEndian(mode_data, 6, 2);
  return (LoadBigEndian(mode_data, page_offset, 1) & 0x3F) != kCachingModePage ||
         (LoadBigEndian(mode_data, page_offset + 2, 1) & 0x04) != 0;
}

Request EncodeReserveIn(ReserveInAction action) {
  // 32 KiB lists 4,095 registrations.
  return EncodeQuery({kReserveInOpcode, static_cast<uint8_t>(action), 0, 0, 0, 0, 0, 0, 0, 0}, 7,
                     action == ReserveInAction::kReadKeys ? 32768 : 24);
}

Request EncodeReserveOut(ReserveOutAction action, uint64_t key, uint64_t action_key) {
  constexpr uint8_t kParameterSize = 24;
  const bool is_registration = action == ReserveOutAction::kRegister ||
                               action == ReserveOutAction::kRegisterAndIgnoreExistingKey;
  auto parameters = std::make_shared<Buffer>(kParameterSize);
  StoreBigEndian(*parameters, 0, 8, key);
  StoreBigEndian(*parameters, 8, 8, action_key);
  (*parameters)[20] = is_registration ? 0x01 : 0x00;  // APTPL
  const uint8_t type = is_registration ? 0 : kWriteExclusiveAllRegistrants;
  return {.cdb = {kReserveOutOpcode, static_cast<uint8_t>(action), type, 0, 0, 0, 0, 0,
                  kParameterSize, 0},
          .data_out = std::move(parameters)};
}

}  // namespace diskbound::scsi

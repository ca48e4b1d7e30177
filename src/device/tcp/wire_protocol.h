// The messages between the disk server and its clients.
//
// Both directions carry frames: a FrameHeader and `payload_size` bytes. The server opens with a
// frame that holds a Challenge, and the client answers with kLogin. After that, requests are
// pipelined, and replies come in any order with the tag of their request.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace diskbound::wire {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint32_t kMagic = 0x3144'4244;  // "DBD1"; the digit is the protocol version.
inline constexpr std::string_view kScheme = "tcp://";
inline constexpr const char* kTokenVariable = "DISKBOUND_TOKEN";
inline constexpr size_t kMaxInitiatorNameSize = 255;
inline constexpr uint32_t kMaxUnmapSectorCount = 65536;
// The tag of a frame that answers no request: the challenge, or the reason for a disconnect.
inline constexpr uint64_t kUnsolicitedTag = 0;

enum class Opcode : uint8_t {
  kRead = 1,         // argument: sector
  kWrite,            // argument: sector; payload: the data
  kCompareAndWrite,  // argument: sector; payload: the expected sector, then the desired one
  kRegister,         // argument: key
  kPreemptAndAbort,  // argument: the victim's key
  kLogin,            // argument: client id; payload: Proof, initiator name; reply: a LunIdentity
  kDrain,            // payload: the 64-bit tags that the client still awaits
  kControl,          // payload and reply: JSON
  kUnmap,            // argument: sector; payload: the 32-bit sector count
};

enum class ReplyCode : uint8_t {
  kOk,
  kMiscompare,  // For kPreemptAndAbort: the key is absent, and no known preemption removed it.
  kReservationConflict,
  kFailed,   // payload: the reason, as text
  kAborted,  // A drain or a preemption removed the command before it executed.
  kNoSpace,  // The thin pool behind the LUN is full.
};

struct FrameHeader {
  uint32_t magic = kMagic;
  Opcode opcode{};   // requests
  ReplyCode code{};  // replies
  uint16_t reserved = 0;
  uint64_t tag = 0;  // Increases from request to request on one connection.
  uint64_t argument = 0;
  uint32_t read_size = 0;
  uint32_t payload_size = 0;
};
static_assert(sizeof(FrameHeader) == 32);

using Challenge = std::array<uint8_t, 32>;
using Proof = std::array<uint8_t, 32>;

struct LunIdentity {
  // Whether this is the same LUN as `previous`, which may have been enlarged since.
  [[nodiscard]] bool CanReplace(const LunIdentity& previous) const {
    return serial_number == previous.serial_number && sector_count >= previous.sector_count &&
           has_reservations == previous.has_reservations;
  }

  uint64_t serial_number = 0;
  uint64_t sector_count = 0;
  uint64_t has_reservations = 0;
};

// Returns the value of kTokenVariable, or an empty string.
std::string GetTokenFromEnvironment();

// Returns the HMAC that shows knowledge of `token` without sending it.
Proof ComputeProof(std::string_view token, const Challenge& challenge,
                   std::string_view initiator_name);

template <typename T>
std::span<const uint8_t> AsBytes(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(value)};
}

inline std::span<const uint8_t> TextToBytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view BytesToText(std::span<const uint8_t> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace diskbound::wire

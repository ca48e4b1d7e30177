// The ioctl through which commands of `diskbound` call their host's node. Its descriptor is a
// directory of the mount, which is also the subject of the operation.
#pragma once

#include <sys/ioctl.h>

#include "format/encoding.h"

namespace diskbound::admin_protocol {

// Each feature numbers its operations in a range of its own, and defines their arguments and
// results. A change of either needs a new number.
enum class Operation : uint32_t {
  // Returns the previous result on this descriptor from Message::offset on.
  kContinue,
};

// Takes the name of a subdirectory for Filesystem::RemoveTree, without an encoding.
inline constexpr auto kRemoveTree = Operation{0x500};

// An ioctl's argument must be smaller than 16 KiB.
struct Message {
  // In a request.
  Operation operation = Operation::kContinue;
  // In a reply: 0, or an errno value for which the result is the text of the error.
  int32_t error_code = 0;
  // In a reply, the size of the whole result.
  uint64_t total_size = 0;
  uint64_t offset = 0;
  // The bytes of the argument or of the result in `data`.
  uint64_t size = 0;
  std::array<uint8_t, 16000> data{};
};

inline constexpr uint32_t kCommand = _IOWR(0xDB, 0x50, Message);

// The kernel passes an ioctl on a read-only mount, but no setxattr(2). So an operation that changes
// the volume fails with EROFS unless its thread has just set this attribute of the directory, which
// stores nothing.
inline constexpr const char* kWriteIntentAttributeName = "system.diskbound.write_intent";

// A security module sees no removal in an ioctl. So between its write intent and kRemoveTree, the
// thread must pass these names in that directory to unlink(2) and to rmdir(2), and both requests
// must reach the node. Landlock's rights apply to everything below a directory too. The names are
// too long for an entry.
inline constexpr size_t kProbeNameSize = 256;
inline std::string GetFileProbeName() { return std::string(kProbeNameSize, 'f'); }
inline std::string GetDirectoryProbeName() { return std::string(kProbeNameSize, 'd'); }

template <typename Value>
Bytes EncodeValue(const Value& value) {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(value);
  return bytes;
}

template <typename Value>
Result<Value> DecodeValue(const Bytes& bytes) {
  Value value{};
  Decoder decoder(bytes);
  decoder(value);
  if (!decoder.IsValid()) {
    return MakeError(EPROTO, "a message of {} bytes between the command and the node is invalid",
                     bytes.size());
  }
  return value;
}

}  // namespace diskbound::admin_protocol

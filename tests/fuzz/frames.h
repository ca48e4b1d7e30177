// Turns fuzzer input into wire frames whose fields are mostly near their valid ranges.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "device/block_device.h"
#include "device/tcp/wire_protocol.h"

namespace diskbound {

inline std::string EncodeFrame(wire::FrameHeader header, std::string_view payload) {
  header.payload_size = payload.size();
  return std::string(wire::BytesToText(wire::AsBytes(header))).append(payload);
}

// Returns a whole frame, by default with `tag`, or arbitrary bytes.
inline std::string ConsumeFrame(FuzzedDataProvider& input, uint64_t tag) {
  const auto consume_rare = [&]<typename T>(T usual) {
    return input.ConsumeIntegralInRange(0, 7) == 7 ? input.ConsumeIntegral<T>() : usual;
  };
  std::string payload = input.ConsumeRandomLengthString();
  if (input.ConsumeIntegralInRange(0, 15) == 15) {
    return payload;
  }
  const uint32_t sector_size = kSectorSize;
  const wire::FrameHeader header = {
      .opcode = static_cast<wire::Opcode>(input.ConsumeIntegralInRange(1, 9)),
      .code = static_cast<wire::ReplyCode>(input.ConsumeIntegralInRange(0, 5)),
      .tag = consume_rare(tag),
      .argument = consume_rare(uint64_t{input.ConsumeIntegral<uint8_t>()}),
      .read_size = consume_rare(input.PickValueInArray({0U, sector_size}))};
  payload.resize(input.PickValueInArray({payload.size(), size_t{0}, kSectorSize, 2 * kSectorSize}));
  std::string frame = EncodeFrame(header, payload);
  const uint32_t payload_size = consume_rare(static_cast<uint32_t>(payload.size()));
  std::memcpy(&frame[offsetof(wire::FrameHeader, payload_size)], &payload_size,
              sizeof(payload_size));
  return frame;
}

}  // namespace diskbound

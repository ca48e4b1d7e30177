#include "testing/disk_server/request.h"

#include <cstring>

#include "device/block_device.h"

namespace diskbound::disk_server {

size_t Request::GetLength() const {
  switch (command.opcode) {
    case wire::Opcode::kRead:
    case wire::Opcode::kWrite:
      return GetData().size();
    case wire::Opcode::kCompareAndWrite:
      return kSectorSize;
    case wire::Opcode::kUnmap: {
      uint32_t sector_count = 0;
      std::memcpy(&sector_count, GetData().data(), sizeof(sector_count));
      return sector_count * kSectorSize;
    }
    default:
      return 0;
  }
}

std::string_view Request::GetKindName() const {
  switch (command.opcode) {
    case wire::Opcode::kRead:
      return "read";
    case wire::Opcode::kWrite:
      return "write";
    case wire::Opcode::kCompareAndWrite:
      return "caw";
    case wire::Opcode::kUnmap:
      return "unmap";
    case wire::Opcode::kRegister:
      return "register";
    case wire::Opcode::kPreemptAndAbort:
      return "preempt";
    default:
      return "drain";
  }
}

void Request::SetReply(wire::ReplyCode code, std::string text) {
  header = {.code = code, .tag = command.tag};
  reply_text = std::move(text);
  payload = {wire::TextToBytes(reply_text)};
}

}  // namespace diskbound::disk_server

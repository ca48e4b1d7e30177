#include "frontend/fuse/workarounds/mapped_buffer.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <fstream>
#include <sstream>

namespace diskbound {
namespace {

// In another process. Has the layout of iovec.
struct MemoryRange {
  uint64_t address = 0;
  uint64_t size = 0;
};

// `transfer` is process_vm_readv or process_vm_writev. Returns whether it copied all of `remote`.
bool TransferMemory(auto transfer, pid_t thread_id, void* local_data, MemoryRange remote) {
  const iovec local_part = {local_data, remote.size};
  const auto remote_part = std::bit_cast<iovec>(remote);
  return std::cmp_equal(transfer(thread_id, &local_part, 1, &remote_part, 1, 0), remote.size);
}

std::vector<MemoryRange> ListSharedMappings(pid_t thread_id, dev_t device) {
  const std::string device_text = fmt::format("{:02x}:{:02x}", major(device), minor(device));
  std::vector<MemoryRange> mappings;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    if (line.find(device_text) == std::string::npos) {
      continue;
    }
    uint64_t begin = 0;
    uint64_t end = 0;
    char separator = 0;
    std::string permissions;
    uint64_t offset = 0;
    std::string mapped_device;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> permissions >> offset >>
        mapped_device;
    if (permissions.ends_with('s') && mapped_device == device_text) {
      mappings.push_back({begin, end - begin});
    }
  }
  return mappings;
}

std::vector<MemoryRange> ListBuffers(pid_t thread_id, const SystemCall& call) {
  if (call.number == SYS_read || call.number == SYS_pread64) {
    return {{call.arguments[1], call.arguments[2]}};
  }
  std::vector<MemoryRange> buffers(std::min<uint64_t>(call.arguments[2], IOV_MAX));
  if (!TransferMemory(process_vm_readv, thread_id, buffers.data(),
                      {call.arguments[1], buffers.size() * sizeof(MemoryRange)})) {
    return {};
  }
  return buffers;
}

// process_vm_writev pins pages too. If a page shows the data through the page table afterwards, an
// invalidation has yet to unmap it, and so will write the data back.
Status StoreAndVerify(pid_t thread_id, char* data, MemoryRange target) {
  const uint64_t page_size = getpagesize();
  std::string stored(page_size, '\0');
  for (uint64_t index = 0; index < target.size;) {
    const uint64_t address = target.address + index;
    const MemoryRange part = {address,
                              std::min(target.size - index, page_size - address % page_size)};
    if (!TransferMemory(process_vm_writev, thread_id, data + index, part) ||
        !TransferMemory(process_vm_readv, thread_id, stored.data(), part)) {
      return MakeError(EFAULT);
    }
    index += stored.starts_with(std::string_view(data + index, part.size)) ? part.size : 0;
  }
  return {};
}

}  // namespace

bool HasAnonymousBuffer(pid_t thread_id, const SystemCall& call, uint64_t offset, uint64_t size) {
  // Bits of an entry of /proc/PID/pagemap.
  constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  constexpr uint64_t kFilePageBit = uint64_t{1} << 61;
  const std::optional<uint64_t> call_offset = call.GetReadOffset();
  if (!call_offset || (call.number != SYS_read && call.number != SYS_pread64)) {
    return false;
  }
  const uint64_t page_size = getpagesize();
  const uint64_t address = call.arguments[1] + (offset - *call_offset);
  std::vector<uint64_t> entries((address % page_size + size + page_size - 1) / page_size);
  const int descriptor =
      open(fmt::format("/proc/{}/pagemap", thread_id).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return false;
  }
  // An entry that is not read stays 0, and so counts as absent.
  std::ignore = pread(descriptor, entries.data(), entries.size() * sizeof(uint64_t),
                      static_cast<off_t>(address / page_size * sizeof(uint64_t)));
  close(descriptor);
  return std::ranges::all_of(entries, [](uint64_t entry) {
    return (entry & (kPresentBit | kFilePageBit)) == kPresentBit;
  });
}

Result<MappingUse> FillMappedBuffer(const HelperCall::Arguments& request, const SystemCall& call,
                                    dev_t device) {
  const std::optional<uint64_t> call_offset = call.GetReadOffset();
  const auto thread_id = static_cast<pid_t>(request.caller_thread_id);
  const std::vector<MemoryRange> mappings = ListSharedMappings(thread_id, device);
  MappingUse use = mappings.empty() ? MappingUse::kNone : MappingUse::kOutsideBuffer;
  if (!call_offset) {
    return use;
  }
  uint64_t next_offset = *call_offset;
  for (const MemoryRange buffer : ListBuffers(thread_id, call)) {
    const uint64_t buffer_offset = std::exchange(next_offset, next_offset + buffer.size);
    const auto get_address = [&](uint64_t offset) {
      return buffer.address + std::clamp(offset, buffer_offset, next_offset) - buffer_offset;
    };
    for (const MemoryRange mapping : mappings) {
      const uint64_t begin = std::max(get_address(request.offset), mapping.address);
      const uint64_t end =
          std::min(get_address(request.offset + request.size), mapping.address + mapping.size);
      if (begin >= end) {
        continue;
      }
      std::string data(end - begin, '\0');
      const uint64_t data_index = buffer_offset + (begin - buffer.address) - request.offset;
      if (!TransferMemory(process_vm_readv, getppid(), data.data(),
                          {request.data_address + data_index, data.size()})) {
        return MakeError(EFAULT);
      }
      RETURN_IF_ERROR(StoreAndVerify(thread_id, data.data(), {begin, data.size()}));
      use = MappingUse::kInBuffer;
    }
  }
  return use;
}

}  // namespace diskbound

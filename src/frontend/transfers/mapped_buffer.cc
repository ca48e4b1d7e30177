#include "frontend/transfers/mapped_buffer.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "frontend/transfers/transfer_inspector.h"

namespace diskbound {
namespace {

// process_vm_writev pins pages too. If a page shows the data through the page table afterwards, an
// invalidation has yet to unmap it, and so will write the data back.
Status StoreAndVerify(pid_t thread_id, char* data, MemoryRange target) {
  const uint64_t page_size = getpagesize();
  std::string stored(page_size, '\0');
  for (uint64_t index = 0; index < target.size;) {
    const uint64_t address = target.address + index;
    const MemoryRange part = {address,
                              std::min(target.size - index, page_size - address % page_size)};
    if (!WriteCallerMemory(thread_id, part, data + index) ||
        !ReadCallerMemory(thread_id, part, stored.data())) {
      return MakeError(EFAULT);
    }
    index += stored.starts_with(std::string_view(data + index, part.size)) ? part.size : 0;
  }
  return {};
}

}  // namespace

std::string ConcatenateParts(std::span<const iovec> parts) {
  std::string data;
  for (const iovec& part : parts) {
    data.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  return data;
}

std::vector<BufferPart> ListBufferParts(pid_t thread_id, const SystemCall& call, uint64_t offset,
                                        uint64_t size) {
  std::vector<BufferPart> parts;
  uint64_t next_offset = call.GetReadOffset().value();
  for (const MemoryRange buffer : ListCallBuffers(thread_id, call)) {
    const uint64_t buffer_offset = std::exchange(next_offset, next_offset + buffer.size);
    const uint64_t begin = std::max(offset, buffer_offset);
    const uint64_t end = std::min(offset + size, next_offset);
    if (begin < end) {
      parts.push_back({{buffer.address + (begin - buffer_offset), end - begin}, begin - offset});
    }
  }
  return parts;
}

bool HasAnonymousBuffer(pid_t thread_id, const SystemCall& call, uint64_t offset, uint64_t size) {
  const std::optional<uint64_t> call_offset = call.GetReadOffset();
  if (!call_offset || (call.number != SYS_read && call.number != SYS_pread64)) {
    return false;
  }
  const uint64_t address = call.arguments[1] + (offset - *call_offset);
  return std::ranges::all_of(ReadPageMap(thread_id, {address, size}), [](uint64_t entry) {
    return (entry & (kPagePresentBit | kFilePageBit)) == kPagePresentBit;
  });
}

Result<MappingUse> FillMappedBuffer(const HelperCall::Arguments& request, const SystemCall& call,
                                    dev_t device) {
  const auto thread_id = static_cast<pid_t>(request.caller_thread_id);
  std::optional<std::vector<SharedMapping>> mappings = ListSharedMappings(thread_id);
  if (!mappings) {
    return MappingUse::kUnknownBuffer;
  }
  std::erase_if(*mappings, [&](const SharedMapping& mapping) { return mapping.device != device; });
  if (mappings->empty()) {
    return MappingUse::kNone;
  }
  if (!call.GetReadOffset()) {
    return MappingUse::kUnknownBuffer;
  }
  MappingUse use = MappingUse::kOutsideBuffer;
  for (const auto& [buffer, buffer_index] :
       ListBufferParts(thread_id, call, request.offset, request.size)) {
    for (const SharedMapping& mapping : *mappings) {
      const MemoryRange range = mapping.range;
      const uint64_t begin = std::max(buffer.address, range.address);
      const uint64_t end = std::min(buffer.address + buffer.size, range.address + range.size);
      if (begin >= end) {
        continue;
      }
      std::string data(end - begin, '\0');
      const uint64_t data_index = buffer_index + (begin - buffer.address);
      if (!ReadCallerMemory(getppid(), {request.data_address + data_index, data.size()},
                            data.data())) {
        return MakeError(EFAULT);
      }
      RETURN_IF_ERROR(StoreAndVerify(thread_id, data.data(), {begin, data.size()}));
      use = MappingUse::kInBuffer;
    }
  }
  return use;
}

Status DirtyMappedBuffer(pid_t thread_id, MemoryRange buffer) {
  // The kernel pins the pages for writing before its first copy from the null address fails.
  WriteCallerMemory(thread_id, buffer, nullptr);
  return HasAbsentPage(thread_id, buffer) ? MakeError(EINTR) : Status();
}

}  // namespace diskbound

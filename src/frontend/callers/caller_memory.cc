#include "frontend/callers/caller_memory.h"

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <sstream>
#include <utility>

#include "base/text_file.h"

namespace diskbound {
namespace {

// `transfer` is process_vm_readv or process_vm_writev.
bool TransferMemory(auto transfer, pid_t thread_id, MemoryRange remote, void* local_data) {
  const iovec local_part = {local_data, remote.size};
  const auto remote_part = std::bit_cast<iovec>(remote);
  return std::cmp_equal(transfer(thread_id, &local_part, 1, &remote_part, 1, 0), remote.size);
}

}  // namespace

bool ReadCallerMemory(pid_t thread_id, MemoryRange remote, void* destination) {
  return TransferMemory(process_vm_readv, thread_id, remote, destination);
}

bool WriteCallerMemory(pid_t thread_id, MemoryRange remote, void* source) {
  return TransferMemory(process_vm_writev, thread_id, remote, source);
}

std::vector<uint64_t> ReadCallerWords(pid_t thread_id, uint64_t address, uint64_t count,
                                      bool has_32_bit_pointers) {
  if (!has_32_bit_pointers) {
    return ReadCallerArray<uint64_t>(thread_id, address, count);
  }
  const std::vector<uint32_t> words = ReadCallerArray<uint32_t>(thread_id, address, count);
  return {words.begin(), words.end()};
}

std::vector<MemoryRange> ReadCallerVector(pid_t thread_id, uint64_t address, uint64_t count,
                                          bool has_32_bit_pointers) {
  const std::vector<uint64_t> words =
      ReadCallerWords(thread_id, address, 2 * count, has_32_bit_pointers);
  std::vector<MemoryRange> ranges;
  for (size_t index = 0; index < words.size(); index += 2) {
    ranges.push_back({words[index], words[index + 1]});
  }
  return ranges;
}

std::optional<std::vector<SharedMapping>> ListSharedMappings(pid_t thread_id) {
  const auto text = ReadTextFile(fmt::format("/proc/{}/maps", thread_id));
  if (!text) {
    return std::nullopt;
  }
  std::vector<SharedMapping> mappings;
  std::istringstream lines(*text);
  for (std::string line; std::getline(lines, line);) {
    // The permissions follow the addresses, as in "rw-s".
    if (line[line.find(' ') + 4] != 's') {
      continue;
    }
    SharedMapping& mapping = mappings.emplace_back();
    uint64_t end_address = 0;
    char separator = 0;
    std::string permissions;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    std::istringstream(line) >> std::hex >> mapping.range.address >> separator >> end_address >>
        permissions >> mapping.file_offset >> major_number >> separator >> minor_number >>
        std::dec >> mapping.inode_number >> mapping.path;
    mapping.range.size = end_address - mapping.range.address;
    mapping.is_writable = permissions[1] == 'w';
    mapping.device = makedev(major_number, minor_number);
  }
  return mappings;
}

std::vector<uint64_t> ReadPageMap(pid_t thread_id, MemoryRange range) {
  const uint64_t page_size = getpagesize();
  std::vector<uint64_t> entries((range.address % page_size + range.size + page_size - 1) /
                                page_size);
  const int descriptor =
      open(fmt::format("/proc/{}/pagemap", thread_id).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor >= 0) {
    std::ignore = pread(descriptor, entries.data(), entries.size() * sizeof(uint64_t),
                        static_cast<off_t>(range.address / page_size * sizeof(uint64_t)));
    close(descriptor);
  }
  return entries;
}

bool IsAbsentPage(uint64_t page_map_entry) {
  // These mark a file's page that the kernel is migrating, as in memory compaction.
  constexpr uint64_t kMigrationBits = kPageSwappedBit | kFilePageBit;
  return (page_map_entry & kPagePresentBit) == 0 &&
         (page_map_entry & kMigrationBits) != kMigrationBits;
}

bool HasAbsentPage(pid_t thread_id, MemoryRange range) {
  return std::ranges::any_of(ReadPageMap(thread_id, range), IsAbsentPage);
}

}  // namespace diskbound

// Reads the memory and the mappings of a calling thread. Every function may block.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace diskbound {

// In another process. Has the layout of iovec.
struct MemoryRange {
  uint64_t address = 0;
  uint64_t size = 0;
};

struct SharedMapping {
  MemoryRange range;
  bool is_writable = false;
  uint64_t file_offset = 0;
  dev_t device = 0;
  uint64_t inode_number = 0;
  std::string path;
};

// Bits of an entry of /proc/PID/pagemap.
inline constexpr uint64_t kPagePresentBit = uint64_t{1} << 63;
inline constexpr uint64_t kPageSwappedBit = uint64_t{1} << 62;
inline constexpr uint64_t kFilePageBit = uint64_t{1} << 61;

// These two return whether they have copied all of `remote`.
bool ReadCallerMemory(pid_t thread_id, MemoryRange remote, void* destination);
bool WriteCallerMemory(pid_t thread_id, MemoryRange remote, void* source);

// Returns no elements if one of them is unreadable.
template <typename Element>
std::vector<Element> ReadCallerArray(pid_t thread_id, uint64_t address, uint64_t count) {
  constexpr uint64_t kMaxCount = 1 << 16;
  std::vector<Element> elements(count <= kMaxCount ? count : 0);
  if (!ReadCallerMemory(thread_id, {address, elements.size() * sizeof(Element)}, elements.data())) {
    elements.clear();
  }
  return elements;
}

// Like ReadCallerArray, for pointers or sizes, and for iovec structures.
std::vector<uint64_t> ReadCallerWords(pid_t thread_id, uint64_t address, uint64_t count,
                                      bool has_32_bit_pointers);
std::vector<MemoryRange> ReadCallerVector(pid_t thread_id, uint64_t address, uint64_t count,
                                          bool has_32_bit_pointers);

// Returns nothing if the thread cannot be inspected.
std::optional<std::vector<SharedMapping>> ListSharedMappings(pid_t thread_id);

// Returns the pagemap entry of each page of `range`. An unreadable entry is 0.
std::vector<uint64_t> ReadPageMap(pid_t thread_id, MemoryRange range);
// These two are for a file mapping.
bool IsAbsentPage(uint64_t page_map_entry);
bool HasAbsentPage(pid_t thread_id, MemoryRange range);

}  // namespace diskbound

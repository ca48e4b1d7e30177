#include "frontend/callers/control_blocks.h"

#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>

#include <algorithm>
#include <map>
#include <set>

#include "frontend/kernel/write_barrier.h"

namespace diskbound {
namespace {

std::vector<ControlBlock> ReadAioBlocks(pid_t thread_id, const std::vector<uint64_t>& addresses) {
  std::vector<ControlBlock> blocks;
  for (const uint64_t address : addresses) {
    iocb block{};
    if (!ReadCallerMemory(thread_id, {address, sizeof(block)}, &block)) {
      continue;
    }
    const uint16_t opcode = block.aio_lio_opcode;
    const bool is_write = opcode == IOCB_CMD_PWRITE || opcode == IOCB_CMD_PWRITEV;
    if (is_write || opcode == IOCB_CMD_PREAD || opcode == IOCB_CMD_PREADV) {
      blocks.push_back({.descriptor = block.aio_fildes,
                        .is_write = is_write,
                        .offset = static_cast<uint64_t>(block.aio_offset),
                        .flags = block.aio_rw_flags,
                        .is_vectored = opcode == IOCB_CMD_PREADV || opcode == IOCB_CMD_PWRITEV,
                        .buffer = {block.aio_buf, block.aio_nbytes}});
    }
  }
  return blocks;
}

std::vector<ControlBlock> ListAioBlocks(pid_t thread_id, const SystemCall& call) {
  std::vector<ControlBlock> blocks = ReadAioBlocks(
      thread_id,
      ReadCallerWords(thread_id, call.arguments[2], call.arguments[1], call.has_32_bit_pointers));
  for (ControlBlock& block : blocks) {
    block.has_32_bit_pointers = call.has_32_bit_pointers;
  }
  return blocks;
}

// Returns the current contents of each iocb that an event in a completion ring names.
std::vector<ControlBlock> ListReusedAioBlocks(pid_t thread_id) {
  std::set<uint64_t> addresses;
  for (const SharedMapping& mapping :
       ListSharedMappings(thread_id).value_or(std::vector<SharedMapping>())) {
    if (mapping.path != "/[aio]") {
      continue;
    }
    // The header of the ring has the size of an event.
    for (const io_event& event :
         ReadCallerArray<io_event>(thread_id, mapping.range.address + sizeof(io_event),
                                   mapping.range.size / sizeof(io_event) - 1)) {
      addresses.insert(event.obj);
    }
  }
  return ReadAioBlocks(thread_id, {addresses.begin(), addresses.end()});
}

std::optional<ControlBlock> DecodeQueueEntry(const io_uring_sqe& entry) {
  const uint8_t opcode = entry.opcode;
  const bool is_write =
      opcode == IORING_OP_WRITE || opcode == IORING_OP_WRITEV || opcode == IORING_OP_WRITE_FIXED;
  if (!is_write && opcode != IORING_OP_READ && opcode != IORING_OP_READV &&
      opcode != IORING_OP_READ_FIXED) {
    return std::nullopt;
  }
  return ControlBlock{
      .descriptor = (entry.flags & IOSQE_FIXED_FILE) == 0 ? std::optional(entry.fd) : std::nullopt,
      .is_write = is_write,
      .offset = entry.off,
      .flags = static_cast<int>(entry.rw_flags),
      .is_vectored = opcode == IORING_OP_READV || opcode == IORING_OP_WRITEV,
      .buffer = {entry.addr, entry.len}};
}

std::vector<ControlBlock> ListUringBlocks(pid_t thread_id) {
  std::vector<ControlBlock> blocks;
  for (const SharedMapping& mapping :
       ListSharedMappings(thread_id).value_or(std::vector<SharedMapping>())) {
    if (mapping.path != "anon_inode:[io_uring]" || mapping.file_offset != IORING_OFF_SQES) {
      continue;
    }
    for (const io_uring_sqe& entry : ReadCallerArray<io_uring_sqe>(
             thread_id, mapping.range.address, mapping.range.size / sizeof(io_uring_sqe))) {
      if (const std::optional<ControlBlock> block = DecodeQueueEntry(entry)) {
        blocks.push_back(*block);
      }
    }
  }
  return blocks;
}

// Returns the `blocks` that may have the file and the direction of `transfer`.
std::vector<ControlBlock> FilterBlocks(const Transfer& transfer, std::vector<ControlBlock> blocks) {
  std::map<int, bool> descriptor_matches;
  std::erase_if(blocks, [&](const ControlBlock& block) {
    if (block.is_write != transfer.is_write || !block.descriptor) {
      return block.is_write != transfer.is_write;
    }
    const auto [match, is_new] = descriptor_matches.try_emplace(*block.descriptor);
    if (is_new) {
      match->second = IsDescriptorOfTransfer(transfer, *block.descriptor);
    }
    return !match->second;
  });
  return blocks;
}

std::vector<MemoryRange> ListBlockBuffers(pid_t thread_id, const ControlBlock& block) {
  return block.is_vectored ? ReadCallerVector(thread_id, block.buffer.address, block.buffer.size,
                                              block.has_32_bit_pointers)
                           : std::vector{block.buffer};
}

// Appends the memory of the bytes `indexes` of `buffers` to `ranges`. Returns the size of
// `buffers`.
uint64_t SliceBuffers(const std::vector<MemoryRange>& buffers, ByteRange indexes,
                      std::vector<MemoryRange>& ranges) {
  uint64_t total_size = 0;
  for (const MemoryRange buffer : buffers) {
    const uint64_t buffer_index = std::exchange(total_size, total_size + buffer.size);
    const uint64_t begin = std::max(indexes.begin, buffer_index);
    if (const uint64_t end = std::min(indexes.end, total_size); begin < end) {
      ranges.push_back({buffer.address + (begin - buffer_index), end - begin});
    }
  }
  return total_size;
}

}  // namespace

std::vector<ControlBlock> ListControlBlocks(const Transfer& transfer, const SystemCall& call) {
  return FilterBlocks(transfer, call.number == SYS_io_submit
                                    ? ListAioBlocks(transfer.thread_id, call)
                                    : ListUringBlocks(transfer.thread_id));
}

std::vector<ControlBlock> ListCallWrites(pid_t thread_id, const SystemCall& call) {
  std::vector<ControlBlock> blocks;
  if (call.number == SYS_io_submit) {
    blocks = ListAioBlocks(thread_id, call);
    std::erase_if(blocks, [](const ControlBlock& block) { return !block.is_write; });
  } else if (call.IsAnyOf({SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2})) {
    blocks.push_back({.is_write = true,
                      .flags = call.GetWriteFlags(),
                      .is_vectored = !call.IsAnyOf({SYS_write, SYS_pwrite64}),
                      .buffer = {call.arguments[1], call.arguments[2]},
                      .has_32_bit_pointers = call.has_32_bit_pointers});
  }
  return blocks;
}

std::vector<MemoryRange> ListPossibleReadBuffers(const Transfer& transfer, const SystemCall& call) {
  const pid_t thread_id = transfer.thread_id;
  std::vector<MemoryRange> ranges;
  const auto add_buffers = [&](uint64_t offset, const std::vector<MemoryRange>& buffers) {
    if (offset <= transfer.offset) {
      SliceBuffers(buffers, {transfer.offset - offset, transfer.GetEndOffset() - offset}, ranges);
    }
  };
  // Another thread may have closed the descriptor of a synchronous call.
  if (const std::optional<uint64_t> offset = call.GetReadOffset()) {
    add_buffers(*offset, ListCallBuffers(thread_id, call));
  }
  for (const std::vector<ControlBlock>& blocks :
       {ListControlBlocks(transfer, call),
        FilterBlocks(transfer, ListReusedAioBlocks(thread_id))}) {
    for (const ControlBlock& block : blocks) {
      add_buffers(block.offset == ControlBlock::kFilePosition ? transfer.offset : block.offset,
                  ListBlockBuffers(thread_id, block));
    }
  }
  return ranges;
}

bool HasWriteData(const Transfer& transfer, const ControlBlock& block, uint64_t index,
                  std::span<const uint8_t> data_prefix) {
  const pid_t thread_id = transfer.thread_id;
  std::vector<MemoryRange> prefix_ranges;
  const uint64_t total_size = SliceBuffers(ListBlockBuffers(thread_id, block),
                                           {index, index + data_prefix.size()}, prefix_ranges);
  const uint64_t end_index = index + transfer.size;
  if (end_index > total_size || (end_index < total_size && transfer.size < kMinPartialWriteSize)) {
    return false;
  }
  std::vector<uint8_t> data;
  for (const MemoryRange range : prefix_ranges) {
    std::ranges::copy(ReadCallerArray<uint8_t>(thread_id, range.address, range.size),
                      std::back_inserter(data));
  }
  return std::ranges::equal(data, data_prefix);
}

}  // namespace diskbound

#include "testing/simulator/trace.h"

#include <fmt/ranges.h>

#include "format/inode_records.h"
#include "format/node_records.h"
#include "format/space_records.h"

namespace diskbound {
namespace {

std::string FormatBody(const Bytes& body) {
  if (const auto journal = DecodeBody<Journal>(body)) {
    return fmt::format("journal closed={} last={} horizon={} forgotten={} uncommitted_offsets={}",
                       journal->is_closed, journal->last_sequence, journal->abort_horizon,
                       journal->max_pruned_sequence, journal->uncommitted_offsets);
  }
  if (const auto slot = DecodeBody<Slot>(body)) {
    return fmt::format("slot state={} incarnation={} recoverer={} heartbeat={} needs_space={}",
                       static_cast<int>(slot->state), slot->incarnation, slot->recoverer,
                       slot->heartbeat_count, slot->needs_space);
  }
  if (const auto inode = DecodeBody<Inode>(body)) {
    return fmt::format("inode links={} size={} writer={} epoch={}", inode->link_count, inode->size,
                       inode->writer, inode->lock_epoch);
  }
  if (const auto pool = DecodeBody<PoolRecord>(body)) {
    return fmt::format("pool owner={} group={} blocks={}", pool->owner, pool->group,
                       pool->blocks.count());
  }
  return fmt::format("type={} size={}", body.empty() ? 0 : body.front(), body.size());
}

}  // namespace

std::string FormatCommand(const LunCommand& command, const Superblock& superblock) {
  constexpr std::array kKindNames = {"read", "write", "compare-and-write"};
  std::string text = fmt::format(
      "command {} of {}: {} sector {} (block {}) count {}", command.id, command.initiator,
      kKindNames.at(static_cast<size_t>(command.kind)), command.sector,
      GetContainingBlock(command.sector), command.data.size() / kSectorSize);
  if (command.kind == Command::Kind::kCompareAndWrite) {
    Sector bytes;
    std::ranges::copy(command.data, bytes.begin());
    if (const auto image = DecodeRecord(bytes, superblock.volume_key, command.sector)) {
      text += image->previous_body
                  ? fmt::format(" intent {}:{} ", image->stamp.incarnation, image->stamp.sequence)
                  : fmt::format(" by {} ", image->stamp.incarnation);
      text += FormatBody(image->body);
    }
  }
  return text;
}

}  // namespace diskbound

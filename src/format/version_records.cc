#include "format/version_records.h"

namespace diskbound {
namespace {

struct CopyEnvelope {
  void Visit(auto& archive) { archive(checksum, LongSequence<Bytes>{contents}); }

  uint64_t checksum = 0;
  Bytes contents;
};

}  // namespace

Bytes EncodeCopy(const RecordCopy& copy, uint64_t volume_key) {
  CopyEnvelope envelope;
  Encoder(envelope.contents)(copy);
  envelope.checksum = ComputeChecksum(envelope.contents, volume_key);
  Bytes sectors;
  Encoder encoder(sectors);
  encoder(envelope);
  sectors.resize((sectors.size() + kSectorSize - 1) / kSectorSize * kSectorSize);
  CHECK(sectors.size() < kBlockSize);
  return sectors;
}

std::optional<RecordCopy> DecodeCopy(std::span<const uint8_t> sectors, uint64_t volume_key) {
  const std::optional<CopyEnvelope> envelope = DecodeBlock<CopyEnvelope>(sectors);
  return envelope && envelope->checksum == ComputeChecksum(envelope->contents, volume_key)
             ? DecodeBlock<RecordCopy>(envelope->contents)
             : std::nullopt;
}

// A field that this does not name counts as visible, so a new one causes a copy.
Inode GetSnapshotFields(Inode inode) {
  inode.link_count = std::max<uint32_t>(inode.link_count, 1);
  inode.writer = inode.creator = kNoIncarnation;
  inode.lock_epoch = inode.loss_epoch = inode.creator_report_number = inode.size_change_count = 0;
  inode.deferred_sequence = 0;
  inode.has_contents_mark = inode.has_aborted_intent = inode.uses_second_deferred_body =
      inode.has_committed_entry_intent = inode.is_append_lock = inode.is_retention_node =
          inode.is_removed_tree = inode.has_had_links = false;
  inode.removal = {};
  inode.file_locks = {};
  inode.pin_links = {};
  inode.retention_links = {};
  inode.former_project = 0;
  inode.former_epoch = 0;
  if (!S_ISDIR(inode.mode)) {
    inode.parent = {};
    inode.identifies_entry = false;
  }
  inode.stem_hash = inode.name_hash = 0;
  return inode;
}

}  // namespace diskbound

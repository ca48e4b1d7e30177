// The on-disk decoders. Whatever one accepts must encode to something that decodes to the same.
#include "format/attachments.h"
#include "format/format2_inode.h"
#include "format/key_records.h"
#include "format/node_records.h"
#include "format/space_records.h"

namespace diskbound {
namespace {

template <typename Body>
void CheckBody(const Bytes& body) {
  if (const std::optional<Body> value = DecodeBody<Body>(body)) {
    const Bytes encoded = EncodeBody(*value);
    CHECK(encoded.size() <= body.size());
    CHECK(EncodeBody(DecodeBody<Body>(encoded).value()) == encoded);
  }
}

template <typename... Bodies>
void CheckBodies(const Bytes& body) {
  (CheckBody<Bodies>(body), ...);
}

template <typename Contents>
void CheckBlock(const Bytes& block) {
  if (const std::optional<Contents> contents = DecodeBlock<Contents>(block)) {
    CHECK(DecodeBlock<Contents>(EncodeBlock(*contents).value()).value().entries ==
          contents->entries);
  }
}

void CheckRecord(Sector sector) {
  const uint64_t checksum = ComputeChecksum(std::span(sector).subspan(sizeof(checksum)), 0);
  std::memcpy(sector.data(), &checksum, sizeof(checksum));
  // The conversion of format 2 enlarges inodes, so an intent with invalid ones may no longer fit.
  if (const std::optional<RecordImage> record = DecodeRecord(sector, 0, SectorNumber(0));
      record && GetPayloadSize(*record) <= kRecordCapacity) {
    const RecordImage copy =
        DecodeRecord(EncodeRecord(*record, 0, SectorNumber(0)), 0, SectorNumber(0)).value();
    CHECK(copy.allocation_id == record->allocation_id && copy.stamp == record->stamp &&
          copy.body == record->body && copy.previous_body == record->previous_body &&
          copy.tag == record->tag && copy.previous_tag == record->previous_tag);
    CHECK(!DecodeRecord(sector, 0, SectorNumber(1)));
  }
}

// The input is a difference from a valid superblock.
void CheckSuperblock(Sector sector) {
  constexpr size_t kChecksumOffset = kSectorSize - sizeof(uint64_t);
  Superblock valid = {.region_capacity = 1, .journal_capacity = 2};
  CHECK(AllocateBackupArea(valid));
  std::ranges::transform(sector, EncodeSuperblock(valid), sector.begin(), std::bit_xor());
  const uint64_t checksum = ComputeChecksum(std::span(sector).first(kChecksumOffset), 0);
  std::memcpy(&sector[kChecksumOffset], &checksum, sizeof(checksum));
  if (const Result<Superblock> superblock = DecodeSuperblock(sector)) {
    const Sector encoded = EncodeSuperblock(*superblock);
    CHECK(EncodeSuperblock(DecodeSuperblock(encoded).value()) == encoded);
    CHECK(superblock->GetHeartbeatInterval() > Duration::zero());
    CHECK(superblock->GetCapacity(1) > 0);
    CHECK(superblock->GetJournalAddress(superblock->GetEndIncarnation() - 1).sector <
          superblock->GetGroupAddress(0).sector);
  }
}

void CheckInput(Bytes input) {
  CheckBodies<Tombstone, VolumeRecord, Slot, Journal, KeyList, RequestList, AdoptionMarker,
              OpenList, PoolRecord, OrphanQueue, Region, Group, Inode, Format2Inode, DirectoryState,
              LeafBucket, InteriorBucket>(input);
  input.resize(kBlockSize);
  CheckBlock<ExtentNode>(input);
  CheckBlock<AttachmentContents<ExtendedAttribute>>(input);
  CheckBlock<AttachmentContents<NodeLock>>(input);
  Sector sector;
  std::copy_n(input.begin(), kSectorSize, sector.begin());
  CheckRecord(sector);
  CheckSuperblock(sector);
}

}  // namespace
}  // namespace diskbound

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  diskbound::CheckInput({data, data + size});
  return 0;
}

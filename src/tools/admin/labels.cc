#include "tools/admin/labels.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "tools/admin/volume_record.h"

namespace diskbound {
namespace {

Task<Result<std::vector<Label>>> ReadExpectedLabels(const AdminVolume& volume) {
  const Result<VolumeRecord> record = co_await ReadVolumeRecord(volume);
  if (HasErrorKind(record, ErrorKind::kUnavailable)) {
    co_return tl::unexpected(record.error());
  }
  co_return GetLabels(volume.superblock,
                      record ? std::optional(record->group_count) : std::nullopt);
}

// A concurrent grow may have stored a larger size than `label` has.
bool HoldsLabel(const AdminVolume& volume, const Label& label, const Sector& contents) {
  const auto stored = volume.Decode<SizeLabel>({label.sector}, contents);
  const auto expected = volume.Decode<SizeLabel>({label.sector}, label.contents);
  return stored && expected ? stored->group_count >= expected->group_count
                            : contents == label.contents;
}

// Returns whether it wrote the label.
Task<Result<bool>> RestoreLabel(const AdminVolume& volume, const Label& label) {
  const Result<Sector> previous = co_await volume.ReadSector(label.sector);
  if (HasErrorCode(previous, EIO)) {
    spdlog::warn("the volume lacks {}: {}", label.description, previous.error().ToString());
    co_return false;
  }
  CO_RETURN_IF_ERROR(previous);
  if (HoldsLabel(volume, label, *previous)) {
    co_return false;
  }
  co_return co_await volume.CompareAndWrite(label.sector, *previous, label.contents);
}

}  // namespace

Sector EncodeSignature() {
  // After the fields that libblkid reports.
  constexpr size_t kTextOffset = 256;
  constexpr std::string_view kText =
      "This device holds a Diskbound volume, not VxFS. Other hosts may be using it.\n";
  Sector bytes = {0xF5, 0xFC, 0x01, 0xA5};
  std::ranges::copy(kText, &bytes[kTextOffset]);
  return bytes;
}

std::vector<Label> GetLabels(const Superblock& superblock, std::optional<uint64_t> group_count) {
  std::vector<Label> labels = {
      {kSignatureSector, EncodeSignature(), "the signature by which blkid sees it as in use"},
      {GetSecondCopySector(superblock), EncodeSuperblock(superblock),
       "the second copy of the superblock"}};
  if (group_count && superblock.format_version >= 3) {
    const Sector image = EncodePlainRecord(SizeLabel::kAddress, EncodeBody(SizeLabel{*group_count}),
                                           superblock.volume_key, /*nonce=*/*group_count);
    labels.push_back({SizeLabel::kAddress.sector, image, "the label with its size"});
  }
  return labels;
}

Task<Result<std::vector<std::string>>> FindMissingLabels(const AdminVolume& volume) {
  std::vector<std::string> descriptions;
  CO_ASSIGN_OR_RETURN(const std::vector<Label> labels, co_await ReadExpectedLabels(volume));
  for (const Label& label : labels) {
    CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await volume.ReadSectorsOrZeros(label.sector, 1));
    if (!HoldsLabel(volume, label, CopySector(bytes))) {
      descriptions.push_back(fmt::format("{} (sector {})", label.description, label.sector));
    }
  }
  co_return descriptions;
}

Task<Result<uint64_t>> RestoreLabels(const AdminVolume& volume) {
  uint64_t written_count = 0;
  CO_ASSIGN_OR_RETURN(const std::vector<Label> labels, co_await ReadExpectedLabels(volume));
  for (const Label& label : labels) {
    CO_ASSIGN_OR_RETURN(const bool is_written, co_await RestoreLabel(volume, label));
    written_count += is_written ? 1 : 0;
  }
  co_return written_count;
}

}  // namespace diskbound

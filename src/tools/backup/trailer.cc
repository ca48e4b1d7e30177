#include "tools/backup/trailer.h"

#include <absl/strings/escaping.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

namespace diskbound {
namespace {

constexpr const char* kVersionKey = "diskbound_backup_version";
// Omitted if its value is 0. Release 0.4.0 ignores it.
constexpr const char* kDamagedBucketsKey = "damaged_buckets";

// Calls `visit(key, field)` for each field but the checksum.
void VisitTrailerFields(auto& trailer, const auto& visit) {
  visit(kVersionKey, trailer.version);
  visit("snapshot_id", trailer.backup.snapshot.id);
  visit("snapshot_name", trailer.backup.snapshot.name);
  visit("base_id", trailer.backup.base.id);
  visit("base_name", trailer.backup.base.name);
  visit("plan_hash", trailer.backup.plan_hash);
  visit("tree_hash_difference", trailer.backup.tree_hash_difference);
  visit("part_number", trailer.part_number);
  visit("is_last_part", trailer.is_last_part);
  visit("end_member_count", trailer.end_position.member_count);
  visit("end_operation_bytes", trailer.end_position.operation_bytes);
  visit("members_size", trailer.members_size);
  visit("operations_offset", trailer.operations_offset);
  visit("operations_size", trailer.operations_size);
  visit("previous_checksum", trailer.previous_checksum);
}

// Each returns false if `value` has another type than `field`.
bool DecodeTrailerField(const nlohmann::json& value, std::string& field) {
  return value.is_string() && absl::CUnescape(value.get<std::string>(), &field);
}
bool DecodeTrailerField(const nlohmann::json& value, bool& field) {
  field = value == true;
  return value.is_boolean();
}
bool DecodeTrailerField(const nlohmann::json& value, uint64_t& field) {
  field = value.is_number_unsigned() ? value.get<uint64_t>() : 0;
  return value.is_number_unsigned();
}

}  // namespace

PartHasher::PartHasher() { crypto_generichash_init(&state_, nullptr, 0, crypto_generichash_BYTES); }

void PartHasher::AddBytes(std::string_view bytes) {
  crypto_generichash_update(&state_, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
}

std::string PartHasher::GetChecksum() const {
  crypto_generichash_state state = state_;
  std::string digest(crypto_generichash_BYTES, '\0');
  crypto_generichash_final(&state, reinterpret_cast<uint8_t*>(digest.data()), digest.size());
  return absl::BytesToHexString(digest);
}

std::string EncodeTrailer(const Trailer& trailer) {
  nlohmann::ordered_json object;
  VisitTrailerFields(trailer, [&]<typename Field>(const char* key, const Field& field) {
    if constexpr (std::same_as<Field, std::string>) {
      object[key] = absl::CEscape(field);
    } else {
      object[key] = field;
    }
  });
  if (trailer.backup.damaged_buckets != 0) {
    object[kDamagedBucketsKey] = trailer.backup.damaged_buckets;
  }
  std::string text = object.dump(2);
  constexpr size_t kPaddedSize = Trailer::kSize - Trailer::kChecksumSize - 2;
  CHECK(text.size() <= kPaddedSize);
  text.resize(kPaddedSize, ' ');
  return text + '\n';
}

Result<Trailer> ReadTrailer(const OwnedDescriptor& file, uint64_t file_size) {
  constexpr size_t kTextSize = Trailer::kSize - Trailer::kChecksumSize - 1;
  std::string tail(Trailer::kSize + Trailer::kEndMarkerSize, '\0');
  if (file_size >= tail.size()) {
    RETURN_IF_ERROR(ReadExactly(file, file_size - tail.size(), tail));
  }
  auto object =
      nlohmann::json::parse(tail.substr(0, kTextSize), nullptr, /*allow_exceptions=*/false);
  if (!object.contains(kVersionKey)) {
    return MakeError(EBADMSG,
                     "it has no trailer, so it is truncated, damaged or not from diskbound send");
  }
  if (object[kVersionKey] != 1 && object[kVersionKey] != Trailer::kAclVersion) {
    return MakeError(EBADMSG,
                     "it is damaged or from a later release: expected backup version 1 or {}",
                     Trailer::kAclVersion);
  }
  Trailer trailer = {.checksum = tail.substr(kTextSize, Trailer::kChecksumSize),
                     .text = tail.substr(0, kTextSize)};
  bool is_valid = tail.ends_with('\n' + std::string(Trailer::kEndMarkerSize, '\0'));
  VisitTrailerFields(trailer, [&](const char* key, auto& field) {
    is_valid &= DecodeTrailerField(object[key], field);
  });
  if (object.contains(kDamagedBucketsKey)) {
    is_valid &= DecodeTrailerField(object[kDamagedBucketsKey], trailer.backup.damaged_buckets);
  }
  if (!is_valid || trailer.backup.snapshot.id == 0 || trailer.operations_offset > file_size ||
      trailer.members_size > trailer.operations_offset ||
      trailer.operations_size > file_size - trailer.operations_offset) {
    return MakeError(EBADMSG, "its trailer is damaged");
  }
  return trailer;
}

Status ReadExactly(const OwnedDescriptor& file, uint64_t offset, std::span<char> buffer) {
  while (!buffer.empty()) {
    const ssize_t size = pread(file.Get(), buffer.data(), buffer.size(), offset);
    if (size <= 0) {
      return size == 0 ? MakeError(EBADMSG, "it ends early, at offset {}", offset)
                       : MakeCallError(fmt::format("read it at offset {}", offset));
    }
    offset += size;
    buffer = buffer.subspan(size);
  }
  return {};
}

}  // namespace diskbound

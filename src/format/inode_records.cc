#include "format/inode_records.h"

namespace diskbound {

template <>
bool HasType<InteriorBucket>(const Bytes& body) {
  return !body.empty() && (RecordType{body.front()} == RecordType::kInteriorBucket ||
                           RecordType{body.front()} == RecordType::kStemBucket);
}

template <>
Bytes EncodeBody(const InteriorBucket& value) {
  Bytes body;
  Encoder encoder(body);
  encoder(
      value.hash_input == HashInput::kStem ? RecordType::kStemBucket : RecordType::kInteriorBucket,
      value.children);
  return body;
}

template <>
std::optional<InteriorBucket> DecodeBody(const Bytes& body) {
  if (!HasType<InteriorBucket>(body)) {
    return std::nullopt;
  }
  RecordType type{};
  InteriorBucket value;
  Decoder decoder(body);
  decoder(type, value.children);
  value.hash_input = type == RecordType::kStemBucket ? HashInput::kStem : HashInput::kName;
  return decoder.IsValid() ? std::optional(value) : std::nullopt;
}

}  // namespace diskbound

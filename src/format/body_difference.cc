#include "format/body_difference.h"

#include "format/inode_records.h"

namespace diskbound {
namespace {

constexpr size_t kPatchHeaderSize = 2;

Bytes ComputePatches(const Bytes& body, const Bytes& previous) {
  // Returns how many bytes from `offset` on are equal, up to `max_count`.
  const auto count_equal_bytes = [&](size_t offset, size_t max_count) {
    const size_t limit = std::min({offset + max_count, body.size(), previous.size()});
    size_t end = offset;
    while (end < limit && body[end] == previous[end]) {
      ++end;
    }
    return end - offset;
  };
  Bytes patches;
  patches.reserve(kRecordCapacity);
  for (size_t offset = 0; offset < previous.size();) {
    const size_t start = offset + count_equal_bytes(offset, UINT8_MAX);
    const size_t limit = std::min<size_t>(start + UINT8_MAX, previous.size());
    size_t end = start;
    // A further patch is shorter only if it skips more bytes than its header takes.
    while (end < limit && count_equal_bytes(end, kPatchHeaderSize + 1) <= kPatchHeaderSize) {
      ++end;
    }
    patches.push_back(start - offset);
    patches.push_back(end - start);
    patches.insert(patches.end(), previous.data() + start, previous.data() + end);
    offset = end;
  }
  return patches;
}

std::optional<Bytes> ApplyPatches(const Bytes& body, std::span<const uint8_t> patches) {
  Bytes previous;
  previous.reserve(kRecordCapacity);
  while (patches.size() >= kPatchHeaderSize) {
    const size_t equal_count = patches[0];
    const size_t replaced_count = patches[1];
    patches = patches.subspan(kPatchHeaderSize);
    const auto remainder = std::span(body).subspan(std::min(previous.size(), body.size()));
    if (equal_count > remainder.size() || replaced_count > patches.size()) {
      return std::nullopt;
    }
    previous.insert(previous.end(), remainder.data(), remainder.data() + equal_count);
    previous.insert(previous.end(), patches.data(), patches.data() + replaced_count);
    patches = patches.subspan(replaced_count);
  }
  return patches.empty() ? std::optional(std::move(previous)) : std::nullopt;
}

}  // namespace

BodyDifference ComputeDifference(const Bytes& body, const Bytes& previous_body) {
  if (HasType<Inode>(body) && HasType<Inode>(previous_body)) {
    return {.is_patch_list = true, .bytes = ComputePatches(body, previous_body)};
  }
  const auto [body_start, start] = std::ranges::mismatch(body, previous_body);
  const auto end = std::mismatch(body.rbegin(), std::reverse_iterator(body_start),
                                 previous_body.rbegin(), std::reverse_iterator(start))
                       .second.base();
  return {.prefix_size = static_cast<size_t>(start - previous_body.begin()),
          .suffix_size = static_cast<size_t>(previous_body.end() - end),
          .bytes = Bytes(start, end)};
}

std::optional<Bytes> RestorePreviousBody(const Bytes& body, const BodyDifference& difference) {
  if (difference.is_patch_list) {
    return ApplyPatches(body, difference.bytes);
  }
  Bytes previous;
  previous.reserve(difference.prefix_size + difference.bytes.size() + difference.suffix_size);
  for (const std::span<const uint8_t> part :
       {std::span(body).first(difference.prefix_size), std::span(difference.bytes),
        std::span(body).last(difference.suffix_size)}) {
    previous.insert(previous.end(), part.begin(), part.end());
  }
  return previous;
}

}  // namespace diskbound

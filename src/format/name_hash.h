// Which bucket of a directory's hash trie a name belongs in.
#pragma once

#include "format/inode_records.h"

namespace diskbound {

class NameHash {
 public:
  NameHash(std::string_view name, uint64_t volume_key);

  // The child that holds the name, of an interior bucket at `depth` that hashes `input`.
  [[nodiscard]] size_t GetChildIndex(HashInput input, size_t depth) const {
    return ((input == HashInput::kStem ? stem_hash_ : name_hash_) >> (3 * depth)) %
           kSectorsPerBlock;
  }
  // As in Inode::stem_hash and Inode::name_hash.
  [[nodiscard]] uint32_t GetLowBits(HashInput input) const {
    return (input == HashInput::kStem ? stem_hash_ : name_hash_) % (1 << 24);
  }
  [[nodiscard]] RecordAddress GetChildAddress(const InteriorBucket& parent, size_t depth) const {
    return parent.children.GetAddress(GetChildIndex(parent.hash_input, depth));
  }

 private:
  uint64_t name_hash_;
  uint64_t stem_hash_;
};

// Returns what the bucket should hash that replaces a leaf with `entries` at `depth`: stems, unless
// that would separate too few entries. Readers accept either choice at any depth.
HashInput ChooseHashInput(const std::vector<DirectoryEntry>& entries, size_t depth);

}  // namespace diskbound

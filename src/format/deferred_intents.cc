#include "format/deferred_intents.h"

#include <absl/numeric/int128.h>

#include <chrono>

namespace diskbound {
namespace {

// Every read of a leaf gets here, so this skips over the entries without decoding them.
bool HasEntryIntent(const Bytes& body) {
  // The name's size and the inode.
  constexpr size_t kTypeOffset = 1 + 14;
  for (size_t offset = sizeof(RecordType); offset < body.size(); ++offset) {
    offset += body[offset] + kTypeOffset;
    if (offset < body.size() && body[offset] >> DirectoryEntry::kEffectShift != 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::vector<Stamp> ListDeferredIntents(const Bytes& body) {
  std::vector<Stamp> stamps;
  if (const std::optional<Inode> inode = DecodeBody<Inode>(body);
      inode && inode->deferred_sequence != 0) {
    stamps.push_back({inode->creator, inode->deferred_sequence});
  } else if (HasType<LeafBucket>(body) && HasEntryIntent(body)) {
    const LeafBucket leaf = DecodeBody<LeafBucket>(body).value_or(LeafBucket());
    for (const DirectoryEntry& entry : leaf.entries) {
      if (entry.intent.effect != EntryEffect::kNone) {
        stamps.push_back(entry.intent.stamp);
      }
    }
  }
  return stamps;
}

bool CoversName(const DirectoryEntry& entry, std::string_view name) {
  return entry.intent.effect != EntryEffect::kNone &&
         (entry.name == name ||
          (entry.intent.effect == EntryEffect::kRenameToStem && GetStem(entry.name) == name));
}

Bytes ResolveEntryIntents(const Bytes& body, absl::FunctionRef<Outcome(Stamp)> get_outcome) {
  std::optional<LeafBucket> leaf = DecodeBody<LeafBucket>(body);
  if (!leaf) {
    return {};
  }
  // A renamed entry keeps its index, so that the order of resolutions does not change the result.
  std::vector<size_t> renamed_indexes;
  std::vector<DirectoryEntry> entries = std::exchange(leaf->entries, {});
  leaf->entries.reserve(entries.size());
  for (DirectoryEntry& entry : entries) {
    const EntryEffect effect = entry.intent.effect;
    const Outcome outcome =
        effect != EntryEffect::kNone ? get_outcome(entry.intent.stamp) : Outcome::kPending;
    if (outcome != Outcome::kPending) {
      entry.intent = {};
    }
    if (outcome != Outcome::kCommitted) {
      leaf->entries.push_back(std::move(entry));
    } else if (effect == EntryEffect::kRenameToStem) {
      entry.name = GetStem(entry.name);
      renamed_indexes.push_back(leaf->entries.size());
      leaf->entries.push_back(std::move(entry));
    }
  }
  for (const size_t index : renamed_indexes) {
    for (DirectoryEntry& replaced : leaf->entries) {
      if (&replaced != &leaf->entries[index] && replaced.name == leaf->entries[index].name) {
        replaced = {};
      }
    }
  }
  std::erase(leaf->entries, DirectoryEntry());
  return EncodeBody(*leaf);
}

bool MayHaveUnrecordedRename(const Inode& inode) {
  constexpr std::chrono::nanoseconds kPostdatingOffset = std::chrono::milliseconds(250);
  return absl::int128(inode.change_time) - inode.modification_time >= kPostdatingOffset.count();
}

Bytes AbortInodeIntent(const Bytes& body) {
  Inode inode = DecodeBody<Inode>(body).value();
  inode.deferred_sequence = 0;
  inode.has_aborted_intent = true;
  return EncodeBody(inode);
}

Bytes DecodeDeferredBody(const Sector& image, uint64_t volume_key, RecordAddress address,
                         Stamp stamp) {
  std::optional<RecordImage> record =
      DecodeRecord(image, volume_key, address.sector + kDeferredBodyIndex);
  return record && record->stamp == stamp && record->allocation_id == address.allocation_id
             ? std::move(record->body)
             : Bytes();
}

Sector EncodeDeferredBody(Bytes body, uint64_t volume_key, RecordAddress address, Stamp stamp) {
  return EncodeRecord(
      {.allocation_id = address.allocation_id, .stamp = stamp, .body = std::move(body)}, volume_key,
      address.sector + kDeferredBodyIndex);
}

}  // namespace diskbound

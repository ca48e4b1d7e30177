#include "format/deferred_intents.h"

#include <absl/numeric/int128.h>

#include <chrono>

#include "format/version_records.h"

namespace diskbound {
namespace {

// Whether an entry has another effect than `effect`, which must be one that stores no stamp. Every
// read of a leaf gets here, so this skips over the entries without decoding them.
bool HasOtherEffect(const Bytes& body, EntryEffect effect) {
  // The name's size and the inode.
  constexpr size_t kTypeOffset = 1 + 14;
  for (size_t offset = sizeof(RecordType); offset < body.size(); ++offset) {
    offset += body[offset] + kTypeOffset;
    if (offset >= body.size() ||
        body[offset] >> DirectoryEntry::kEffectShift != static_cast<uint8_t>(effect)) {
      return true;
    }
  }
  return false;
}

// Release 0.2.0 postdated the change time at the first commit, and its rename wrote no inode.
bool IsPostdated(const Inode& inode) {
  constexpr std::chrono::nanoseconds kPostdatingOffset = std::chrono::milliseconds(250);
  return inode.writer != inode.creator &&
         absl::int128(inode.change_time) - inode.modification_time >= kPostdatingOffset.count();
}

// Format 2 recorded no outcome, so any change after the file's first commit may follow its rename.
bool MayHaveFormat2Rename(const Inode& inode, const Inode& base, bool has_intent) {
  // A file that has started without the write lock has no first commit.
  const bool is_unchanged = AwaitsFirstCommit(base) || (!has_intent && base.lock_epoch == 0 &&
                                                        base.change_time == base.modification_time);
  return IsPostdated(inode) || !is_unchanged;
}

}  // namespace

std::vector<Stamp> ListDeferredIntents(const Bytes& body) {
  std::vector<Stamp> stamps;
  if (const std::optional<Inode> inode = DecodeBody<Inode>(body);
      inode && inode->deferred_sequence != 0) {
    stamps.push_back({inode->creator, inode->deferred_sequence});
  } else if (HasType<LeafBucket>(body) && HasOtherEffect(body, EntryEffect::kNone)) {
    const LeafBucket leaf = DecodeBody<LeafBucket>(body).value_or(LeafBucket());
    for (const DirectoryEntry& entry : leaf.entries) {
      if (entry.intent.effect != EntryEffect::kNone) {
        stamps.push_back(entry.intent.stamp);
      }
    }
  }
  return stamps;
}

bool HasLiveEntry(const Bytes& body) { return HasOtherEffect(body, EntryEffect::kRemoved); }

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

Outcome InferEntryOutcome(const Inode& inode, const RecordImage& image) {
  // The value before any intent in the image, which no journal decides.
  const Inode base = DecodeBody<Inode>(image.previous_body.value_or(image.body)).value_or(Inode());
  if (base.has_committed_entry_intent) {
    return Outcome::kCommitted;
  }
  const bool has_begun = inode.predates_format3
                             ? MayHaveFormat2Rename(inode, base, image.previous_body.has_value())
                             : inode.has_committed_entry_intent;
  return has_begun ? Outcome::kPending : Outcome::kAborted;
}

bool IsEntryOutcomeUnknown(const Inode& inode, const RecordImage& image) {
  if (!inode.predates_format3 || IsPostdated(inode)) {
    return false;
  }
  // A rename changes only the change time, which then differs from the modification time.
  std::optional<Inode> base = DecodeBody<Inode>(image.previous_body.value_or(Bytes()));
  if (base) {
    base->change_time = inode.change_time;
  }
  return !base || inode.change_time == inode.modification_time ||
         GetSnapshotFields(*base) != GetSnapshotFields(inode);
}

Bytes AbortInodeIntent(const Bytes& body) {
  Inode inode = DecodeBody<Inode>(body).value();
  inode.deferred_sequence = 0;
  inode.uses_second_deferred_body = false;
  inode.has_aborted_intent = true;
  return EncodeBody(inode);
}

size_t GetDeferredBodyIndex(const Bytes& body) {
  return DecodeBody<Inode>(body).value().uses_second_deferred_body ? kSecondDeferredBodyIndex
                                                                   : kDeferredBodyIndex;
}

Bytes DecodeDeferredBody(const Sector& image, uint64_t volume_key, RecordAddress address,
                         Stamp stamp) {
  std::optional<RecordImage> record = DecodeRecord(image, volume_key, address.sector);
  if (!record || record->stamp != stamp || record->allocation_id != address.allocation_id) {
    return {};
  }
  // A further intent must be for a later sector, so that resolution ends on any input.
  const bool is_valid = ListDeferredIntents(record->body).empty() ||
                        (HasType<Inode>(record->body) &&
                         GetDeferredBodyIndex(record->body) > GetIndexInBlock(address.sector));
  return is_valid ? std::move(record->body) : Bytes();
}

Sector EncodeDeferredBody(Bytes body, uint64_t volume_key, RecordAddress address, Stamp stamp) {
  return EncodeRecord(
      {.allocation_id = address.allocation_id, .stamp = stamp, .body = std::move(body)}, volume_key,
      address.sector);
}

}  // namespace diskbound

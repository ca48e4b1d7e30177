// A consistent volume with one of everything, as a crash leaves it.
#pragma once

#include <dirent.h>
#include <gmock/gmock.h>

#include <set>

#include "format/attachments.h"
#include "support/volume_builder.h"

namespace diskbound {

struct SampleVolume : VolumeBuilder {
  static constexpr size_t kTileCount = 60;
  static constexpr SlotIndex kLiveSlot{0};
  static constexpr SlotIndex kQuarantinedSlot{1};

  explicit SampleVolume(uint64_t seed = 0) : VolumeBuilder(64 << 20, kSmallFormat, seed) {
    for (size_t index = 0; index < kTileCount; ++index) {
      AddFile(tiles, fmt::format("{}.png", index));
    }
    AddEntry(inner, {"link", linked, DT_REG});
    const Extent attributes = WriteExtent(
        0, *EncodeBlock(AttachmentContents<ExtendedAttribute>{{{"user.sensor", "radar"}}}));
    EditInode(linked, [&](Inode& inode) {
      inode.link_count = 2;
      inode.extended_attributes = {attributes.block, attributes.checksum};
    });
    Inode unlinked = AddContents(2);
    unlinked.link_count = 0;
    orphan = AddInode(unlinked);
    Put(orphan_queue, OrphanQueue{{{orphan.block}}});
  }

  [[nodiscard]] RecordAddress GetTileBucket(size_t index) const {
    return Get<InteriorBucket>(tiles.GetAddress(kRootBucketIndex)).children.GetAddress(index);
  }

  // Maps the paths of all regular files to their contents.
  std::map<std::string, Bytes> ReadAllFiles() {
    std::map<std::string, Bytes> files;
    for (std::vector pending = {std::pair(std::string(), root)}; !pending.empty();) {
      const auto [path, id] = pending.back();
      pending.pop_back();
      if (S_ISDIR(GetInode(id).mode)) {
        for (const auto& [name, child] : ListDirectory(id)) {
          pending.emplace_back(fmt::format("{}/{}", path, name), child);
        }
      } else {
        files[path] = ReadFile(id);
      }
    }
    return files;
  }

  InodeId tiles = AddDirectory(root, "tiles");
  InodeId outer = AddDirectory(root, "outer");
  InodeId inner = AddDirectory(outer, "inner");
  InodeId file = AddFile(inner, "file", 3);
  // Its tree has two levels of nodes.
  InodeId scene = AddFile(root, "scene", 30);
  InodeId linked = AddFile(root, "linked");
  InodeId orphan;
  RecordAddress orphan_queue = superblock.GetOrphanQueueAddress(kLiveSlot, 1);
  Incarnation live = AddNodeSlot(kLiveSlot, SlotState::kLive);
  Incarnation quarantined = AddNodeSlot(kQuarantinedSlot, SlotState::kQuarantined);
  BlockNumber pool_block = AddPool(kLiveSlot, 10);
  BlockNumber quarantined_block = AddPool(kQuarantinedSlot, 20);
};

inline std::string FormatProblems(const CheckReport& report) {
  std::string text;
  for (const Problem& problem : report.problems) {
    text += problem.ToString() + "\n";
  }
  return text;
}

inline std::set<std::string_view> GetProblemTypes(const CheckReport& report) {
  std::set<std::string_view> types;
  for (const Problem& problem : report.problems) {
    types.insert(GetProblemTypeName(problem.type));
  }
  return types;
}

}  // namespace diskbound

// Builds volumes record by record, without a node, so that tests can set up exact states and
// damage.
#pragma once

#include <sys/stat.h>

#include "format/inode_records.h"
#include "format/root_mirror.h"
#include "format/space_records.h"
#include "support/memory_device.h"
#include "support/virtual_runtime.h"
#include "tools/admin/mkfs.h"
#include "tools/admin/volume.h"
#include "tools/fsck/fsck.h"

namespace diskbound {

inline constexpr FormatOptions kSmallFormat = {.slot_count = 4,
                                               .lease_period = std::chrono::milliseconds(100),
                                               .pool_record_count = 2,
                                               .orphan_record_count = 2,
                                               .open_record_count = 1,
                                               .extent_node_capacity = 4,
                                               .groups_per_region = 4,
                                               .journal_capacity = 64};

// Methods named Add or Allocate keep the volume consistent apart from what they say. The others
// change exactly one field or record.
class VolumeBuilder {
 public:
  explicit VolumeBuilder(uint64_t size = 64 << 20, FormatOptions options = kSmallFormat,
                         uint64_t seed = 0);
  ~VolumeBuilder() { runtime.DestroyTasks(); }

  template <typename Body>
  void Put(RecordAddress address, const Body& body) {
    device.sectors[address.sector] = volume.EncodeImage(address, EncodeBody(body));
    if (const std::optional<RecordAddress> mirror = FindMirror(volume.superblock, address)) {
      device.sectors[mirror->sector] = volume.EncodeImage(*mirror, EncodeBody(body));
    }
  }
  // Returns the new body if the record is an intent.
  template <typename Body>
  [[nodiscard]] std::optional<Body> Find(RecordAddress address) const {
    const auto image = volume.DecodeImage(address, device.GetSector(address.sector));
    return image ? DecodeBody<Body>(image->body) : std::nullopt;
  }
  template <typename Body>
  [[nodiscard]] Body Get(RecordAddress address) const {
    return Find<Body>(address).value();
  }
  template <typename Body>
  void Edit(RecordAddress address, std::function<void(Body&)> edit) {
    auto body = Get<Body>(address);
    edit(body);
    Put(address, body);
  }
  void EditInode(InodeId id, std::function<void(Inode&)> edit) {
    Edit<Inode>(id.GetAddress(), std::move(edit));
  }
  [[nodiscard]] Inode GetInode(InodeId id) const { return Get<Inode>(id.GetAddress()); }
  // Turns the record into an intent to replace its value by `body`.
  void PutIntent(RecordAddress address, Stamp stamp, Bytes body);
  void FlipBit(SectorNumber sector) { device.sectors[sector][100] ^= 1; }
  void FlipBitInBothCopies(RecordAddress primary) {
    FlipBit(primary.sector);
    FlipBit(FindMirror(superblock, primary).value().sector);
  }
  void SetAllocated(BlockNumber block, uint64_t count, bool is_allocated);
  void ChangeUsage(Usage change);

  // Marks blocks allocated, without an owner. With `is_used` they count as an inode's.
  BlockNumber Allocate(uint64_t count, bool is_used = true);
  // Stores `bytes`, which are whole blocks, in new blocks.
  Extent WriteExtent(uint64_t file_block, const Bytes& bytes);
  Extent AddData(uint64_t file_block, uint8_t block_count);
  // Returns the entry that points to the new node.
  Extent AddNode(std::vector<Extent> entries);
  // Adds an inode without an entry.
  InodeId AddInode(const Inode& inode);
  // Adds an entry, without changing the link count.
  void AddEntry(InodeId directory, const DirectoryEntry& entry);
  // Returns an inode with `extent_count` extents of `extent_size` blocks, and adds its blocks.
  Inode AddContents(size_t extent_count, uint8_t extent_size = 2);
  InodeId AddFile(InodeId directory, const std::string& name, size_t extent_count = 1,
                  uint8_t extent_size = 2);
  InodeId AddDirectory(InodeId parent, const std::string& name);
  // Gives `slot` a new incarnation with an empty journal.
  Incarnation AddNodeSlot(SlotIndex slot, SlotState state, const std::string& name = "node");
  // Gives the first pool record of `slot` new blocks, and returns the first.
  BlockNumber AddPool(SlotIndex slot, uint64_t block_count);

  // Rewrites the record of `slot` at the heartbeat interval, whenever the loop runs.
  void StartHeartbeats(SlotIndex slot);

  // The leaf in which `name` belongs.
  [[nodiscard]] RecordAddress FindLeaf(InodeId directory, const std::string& name) const;
  [[nodiscard]] std::map<std::string, InodeId> ListDirectory(InodeId directory) const;
  void RemoveEntry(InodeId directory, const std::string& name);
  // The contents of a regular file, with zeros for holes.
  [[nodiscard]] Bytes ReadFile(InodeId id);

  // Writes the volume to a blank device of the same size.
  [[nodiscard]] Status CopyTo(const std::string& location) const;

  // Verifies the data too.
  CheckReport Check();

  VirtualRuntime runtime;
  MemoryDevice device;
  AdminVolume volume;
  const Superblock& superblock = volume.superblock;
  InodeId root = superblock.GetRootInode();
  // If false, AddData leaves the blocks unwritten.
  bool writes_data = true;

 private:
  void PutBucket(RecordAddress address, size_t depth, const LeafBucket& leaf);
  [[nodiscard]] std::pair<RecordAddress, size_t> FindLeafAndDepth(InodeId directory,
                                                                  const std::string& name) const;

  BlockNumber next_block_ = superblock.GetFirstBlock(0);
};

}  // namespace diskbound

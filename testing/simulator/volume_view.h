// Reads committed values straight from a simulated LUN. It shares only the format with the nodes.
#pragma once

#include <map>

#include "format/node_records.h"
#include "format/superblock.h"
#include "node/api/types.h"
#include "testing/simulator/history.h"
#include "testing/simulator/sector_store.h"

namespace diskbound {

// For each deferred intent, the last transaction that has set out to commit it.
using DeferredCommitters = std::map<Stamp, TransactionId>;

class VolumeView {
 public:
  VolumeView(const SectorStore& store, const Superblock& superblock,
             const DeferredCommitters* committers = nullptr)
      : store_(store), superblock_(superblock), committers_(committers) {}

  // Returns the view as it will be once the one sector in `bytes` is stored at `sector`.
  [[nodiscard]] VolumeView CreateViewAfterWrite(SectorNumber sector,
                                                std::span<const uint8_t> bytes) const;
  // Returns the view in which that write commits no transaction beyond `last_transaction`.
  [[nodiscard]] VolumeView LimitCommits(TransactionId last_transaction) const;

  [[nodiscard]] const Superblock& GetSuperblock() const { return superblock_; }
  [[nodiscard]] std::optional<RecordImage> ReadImage(SectorNumber sector) const;
  [[nodiscard]] Outcome GetOutcome(const Stamp& stamp,
                                   IntentKind kind = IntentKind::kOrdinary) const;
  // The body that the outcome of `image` selects. It may have deferred intents.
  [[nodiscard]] const Bytes& GetCommittedBody(const RecordImage& image) const;
  // The value of the record `image` in `sector`, as if its pending deferred intents were aborted.
  [[nodiscard]] Bytes GetValue(SectorNumber sector, const RecordImage& image) const;

  // Returns nothing unless `address` holds a record of this type and allocation id.
  template <typename Body>
  [[nodiscard]] std::optional<Body> ReadRecord(const RecordAddress& address) const {
    const std::optional<RecordImage> image = ReadImage(address.sector);
    if (!image || image->allocation_id != address.allocation_id) {
      return std::nullopt;
    }
    if constexpr (std::is_same_v<Body, Inode> || std::is_same_v<Body, LeafBucket>) {
      return DecodeBody<Body>(GetValue(address.sector, *image));
    }
    return DecodeBody<Body>(GetCommittedBody(*image));
  }

  // Returns a null InodeId if there is no such entry or directory.
  [[nodiscard]] InodeId FindEntry(const EntryName& entry) const;
  [[nodiscard]] std::optional<Bytes> FindExtendedAttribute(const Inode& inode,
                                                           const std::string& name) const;
  // Whether the blocks are unconsumed blocks in the pool of `owner`, which has `slot`.
  [[nodiscard]] bool IsInPool(BlockNumber first_block, BlockNumber last_block, SlotIndex slot,
                              Incarnation owner) const;

 private:
  const SectorStore& store_;
  const Superblock& superblock_;
  // Only LimitCommits needs them.
  const DeferredCommitters* committers_;
  std::optional<std::pair<SectorNumber, Sector>> replaced_sector_;
  TransactionId last_transaction_ = kLastTransactionId;
};

}  // namespace diskbound

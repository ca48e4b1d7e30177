#include "testing/simulator/sector_store.h"

#include <algorithm>

#include "testing/simulator/random.h"

namespace diskbound {
namespace {

// Calls `visit(block, offset_in_block, part)` for each part of `bytes` that lies in one block.
template <typename Byte>
void SplitIntoBlocks(SectorNumber sector, std::span<Byte> bytes, auto visit) {
  while (!bytes.empty()) {
    const size_t offset = GetIndexInBlock(sector) * kSectorSize;
    const size_t size = std::min(bytes.size(), kBlockSize - offset);
    visit(GetContainingBlock(sector), offset, bytes.first(size));
    bytes = bytes.subspan(size);
    sector += size / kSectorSize;
  }
}

}  // namespace

void SectorStore::ReadInitialContents(SectorNumber sector, std::span<uint8_t> destination) const {
  if (!garbage_seed_) {
    std::ranges::fill(destination, 0);
    return;
  }
  for (size_t offset = 0; offset < destination.size(); offset += kSectorSize) {
    Random(*garbage_seed_ + (sector++).GetValue())
        .FillBytes(destination.subspan(offset, kSectorSize));
  }
}

void SectorStore::Read(SectorNumber sector, std::span<uint8_t> destination) const {
  CHECK(ContainsRange(sector, destination.size()));
  SplitIntoBlocks(sector, destination,
                  [&](BlockNumber block, size_t offset, std::span<uint8_t> part) {
                    if (const auto stored = blocks_.find(block); stored != blocks_.end()) {
                      std::memcpy(part.data(), stored->second->data() + offset, part.size());
                    } else {
                      ReadInitialContents(GetFirstSector(block) + offset / kSectorSize, part);
                    }
                  });
}

Sector SectorStore::ReadSector(SectorNumber sector) const {
  Sector bytes;
  Read(sector, bytes);
  return bytes;
}

void SectorStore::Write(SectorNumber sector, std::span<const uint8_t> source) {
  CHECK(ContainsRange(sector, source.size()));
  SplitIntoBlocks(sector, source,
                  [&](BlockNumber block, size_t offset, std::span<const uint8_t> part) {
                    std::shared_ptr<Block>& stored = blocks_[block];
                    if (!stored) {
                      stored = std::make_shared_for_overwrite<Block>();
                      if (part.size() < kBlockSize) {
                        ReadInitialContents(GetFirstSector(block), *stored);
                      }
                    } else if (stored.use_count() > 1) {
                      stored = std::make_shared<Block>(*stored);
                    }
                    std::memcpy(stored->data() + offset, part.data(), part.size());
                  });
}

void SectorStore::FlipBit(SectorNumber sector, size_t bit_index) {
  Sector bytes = ReadSector(sector);
  bytes.at(bit_index / 8) ^= 1 << (bit_index % 8);
  Write(sector, bytes);
}

Task<IoStatus> ImmediateDevice::Execute(Command command) {
  if (!store_.ContainsRange(command.sector, command.GetSize())) {
    co_return IoStatus::kFailed;
  }
  if (command.kind == Command::Kind::kCompareAndWrite &&
      !std::ranges::equal(store_.ReadSector(command.sector), command.expected)) {
    co_return IoStatus::kMiscompare;
  }
  store_.Read(command.sector, command.destination);
  store_.Write(command.sector, command.source);
  co_return IoStatus::kOk;
}

}  // namespace diskbound

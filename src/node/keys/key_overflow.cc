#include "node/keys/key_overflow.h"

namespace diskbound {
namespace {

constexpr size_t kFingerprintsPerBlock = kBlockSize / sizeof(uint32_t);
// 524,288 keys in all rows.
constexpr size_t kMaxOverflowBlockCount = 16;

std::span<uint8_t> AsBytes(std::vector<uint32_t>& fingerprints) {
  return {reinterpret_cast<uint8_t*>(fingerprints.data()), fingerprints.size() * sizeof(uint32_t)};
}

}  // namespace

void KeyOverflowWriter::Release() {
  if (const BlockRun run = std::exchange(pointer_, {}).run; run.count > 0) {
    session_.GetAllocator().AdjustRetainedCount(-run.count);
    session_.GetAllocator().PutBack(run);
  }
  fingerprints_.clear();
}

Task<> KeyOverflowWriter::Store(std::vector<uint32_t> fingerprints) {
  Release();
  Allocator& allocator = session_.GetAllocator();
  const size_t block_count = (fingerprints.size() - 1) / kFingerprintsPerBlock + 1;
  if (block_count > kMaxOverflowBlockCount || session_.GetChannel().IsThinPoolFull() ||
      allocator.NeedsRefill(block_count)) {
    co_return;
  }
  const BlockRun run = allocator.ReserveAvailable(block_count).TakeRun(block_count);
  if (run.count < block_count) {
    allocator.PutBack(run);
    co_return;
  }
  std::ranges::sort(fingerprints);
  fingerprints.resize(block_count * kFingerprintsPerBlock, fingerprints.back());
  const Status status = co_await session_.GetChannel().Write(
      GetFirstSector(run.block), AsBytes(fingerprints), Priority::kMetadata);
  if (status) {
    allocator.AdjustRetainedCount(run.count);
    const uint64_t volume_key = session_.GetVolume().GetSuperblock().volume_key;
    pointer_ = {run, ComputeChecksum(AsBytes(fingerprints), volume_key)};
    fingerprints_ = std::move(fingerprints);
  } else if (HasErrorKind(status, ErrorKind::kUnknownOutcome)) {
    allocator.PutBackAfterDrain(run);
  } else if (IsDamage(status)) {
    allocator.Retire(run);
  } else {
    allocator.PutBack(run);
  }
}

Task<bool> MayContainKey(Volume& volume, const KeyList& list, Key key) {
  const uint32_t fingerprint = key.GetFingerprint();
  const BlockRun run = list.overflow.run;
  if (!list.Contains(fingerprint) || run.count == 0 || run.count > kMaxOverflowBlockCount ||
      std::ranges::count(list.fingerprints, fingerprint) > 0) {
    co_return list.Contains(fingerprint);
  }
  std::vector<uint32_t> fingerprints(run.count * kFingerprintsPerBlock);
  const Status status = co_await volume.Read(GetFirstSector(run.block), AsBytes(fingerprints));
  // The holder may have reused the blocks since it wrote `list`.
  const bool is_intact =
      status && ComputeChecksum(AsBytes(fingerprints), volume.GetSuperblock().volume_key) ==
                    list.overflow.checksum;
  co_return !is_intact || std::ranges::binary_search(fingerprints, fingerprint);
}

}  // namespace diskbound

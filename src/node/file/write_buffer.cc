#include "node/file/write_buffer.h"

#include "base/limits.h"
#include "node/inode/inode_state.h"

namespace diskbound {
namespace {

// A buffer with at most this many chunks, none of them sealed, is small.
constexpr size_t kMaxSmallChunkCount = 3;
// Random access keeps full chunks unsealed while the node has fewer than this many.
constexpr size_t kMaxRetainedChunkCount = kMaxNodeChunkCount / 3;
// One tree node is reserved per this many blocks of data, and these for the path to a chunk's leaf.
constexpr uint64_t kBlocksPerTreeNode = 128;
constexpr uint64_t kPathTreeNodeCount = 2;

}  // namespace

WriteBuffer::WriteBuffer(Session& session, DataReader& reader, InodeId id, Inode inode,
                         size_t& node_chunk_count)
    : session_(session),
      inode_(session, reader, id, std::move(inode)),
      node_chunk_count_(node_chunk_count),
      size_(inode_.GetValue().size),
      clean_time_(session.GetVolume().GetRuntime().Now()),
      sealed_chunks_(std::make_shared<SealedChunks>(session)),
      tree_reservation_(session.GetAllocator()) {}

uint64_t WriteBuffer::GetReservationSize(size_t size) {
  const uint64_t block_count = GetBlockCount(size) + 1;
  return block_count + block_count / kBlocksPerTreeNode + kPathTreeNodeCount;
}

bool WriteBuffer::IsFull(uint64_t max_block_count) const {
  return added_block_count_ >= max_block_count || sealed_chunks_->IsFull() ||
         (node_chunk_count_ >= kMaxNodeChunkCount && chunks_.size() > 1);
}

void WriteBuffer::ApplyTo(Inode& inode) const {
  inode.size = size_;
  inode.block_count =
      std::min(inode_.GetValue().block_count + added_block_count_, GetBlockCount(size_));
  if (HasWrites()) {
    if (!keeps_modification_time_) {
      inode.modification_time = write_time_;
    }
    if (std::ranges::count(inode_change_times_, inode.change_time) == 0) {
      inode_change_times_.push_back(inode.change_time);
    }
    // Each write advances the result even if the inode's time is the later one, and each change of
    // the inode does so even if `write_change_time_` is.
    inode.change_time = std::max(inode.change_time + write_count_,
                                 write_change_time_ + std::ssize(inode_change_times_) - 1);
  }
  inode.mode &= ~cleared_mode_bits_;
}

std::shared_ptr<const std::optional<ExtentList>> WriteBuffer::GetCommittedExtents() {
  if (!committed_extents_) {
    committed_extents_ = std::make_shared<std::optional<ExtentList>>();
  }
  return committed_extents_;
}

bool WriteBuffer::HasBlockAt(uint64_t offset) const {
  const auto chunk = chunks_.find(offset / kChunkSize);
  return chunk != chunks_.end() && chunk->second->HasBlockAt(offset % kChunkSize);
}

bool WriteBuffer::IsSmall() const {
  return sealed_chunks_->IsEmpty() && chunks_.size() <= kMaxSmallChunkCount;
}

void WriteBuffer::StoreInChunks(uint64_t offset, std::span<const uint8_t> data,
                                const std::shared_ptr<const void>& owner,
                                Reservation& reservation) {
  while (!data.empty()) {
    std::unique_ptr<Chunk>& chunk = chunks_[offset / kChunkSize];
    if (!chunk) {
      chunk = std::make_unique<Chunk>(session_.GetAllocator(), node_chunk_count_);
    }
    const size_t size = std::min<size_t>(data.size(), kChunkSize - offset % kChunkSize);
    added_block_count_ += chunk->Store(offset % kChunkSize, data.first(size), owner, reservation);
    offset += size;
    data = data.subspan(size);
  }
}

Task<Status> WriteBuffer::Store(uint64_t offset, std::span<const uint8_t> data,
                                const std::shared_ptr<const void>& owner,
                                Reservation& reservation) {
  // Reading `partial_blocks` can fail, so it precedes every change to `chunks_`.
  std::map<uint64_t, Bytes> partial_blocks;
  for (const uint64_t boundary : {offset, offset + data.size()}) {
    const uint64_t block_offset = boundary - boundary % kBlockSize;
    if (block_offset != boundary && block_offset < inode_.GetValue().size &&
        !HasBlockAt(block_offset) && !partial_blocks.contains(block_offset)) {
      Bytes& contents = partial_blocks[block_offset] = Bytes(kBlockSize);
      CO_RETURN_IF_ERROR(co_await inode_.Read(block_offset, contents));
    }
  }
  CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
  committed_extents_.reset();
  for (const auto& [block_offset, contents] : partial_blocks) {
    StoreInChunks(block_offset, contents, nullptr, reservation);
  }
  StoreInChunks(offset, data, owner, reservation);
  co_return Status();
}

Task<Status> WriteBuffer::StoreUnreserved(uint64_t offset, std::span<const uint8_t> data) {
  Reservation empty_reservation(session_.GetAllocator());
  co_return co_await Store(offset, data, nullptr, empty_reservation);
}

Task<Status> WriteBuffer::Write(uint64_t offset, std::span<const uint8_t> data,
                                std::shared_ptr<const void> owner, Reservation& reservation,
                                uint32_t cleared_mode_bits) {
  CHECK(!data.empty() && !OverlapsSealedChunk(offset, data.size()));
  co_await sealed_chunks_->WaitForWrites(kMaxRunningWriteCount - 1);
  // The chunks of a smaller write may stay unsealed, and would retain mostly unused memory.
  if (data.size() <= kMaxSmallChunkCount * kChunkSize) {
    owner = nullptr;
  }
  const bool was_small = IsSmall();
  CO_RETURN_IF_ERROR(co_await Store(offset, data, owner, reservation));
  // The buffer may have been dropped already, and these bytes would not be reported as lost.
  if (session_.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  const uint64_t end = offset + data.size();
  const int64_t now = session_.GetVolume().GetRuntime().GetWallTime();
  write_time_ = HasWrites() ? ChooseModificationTime(write_time_, now)
                            : ChooseModificationTime(inode_.GetValue(), now);
  write_change_time_ = HasWrites() ? AdvanceTime(write_change_time_, write_time_) : write_time_;
  ++write_count_;
  keeps_modification_time_ = false;
  cleared_mode_bits_ |= cleared_mode_bits;
  size_ = std::max(size_, end);
  ReserveTreeNodes(reservation);
  const bool retains_chunks =
      has_random_access_ && !owner && node_chunk_count_ < kMaxRetainedChunkCount;
  if (!IsSmall() && !retains_chunks) {
    // A buffer that was small may have full chunks outside this write. The chunk at `end` stays
    // open even if it is full, because the next write may continue in its last block.
    SealFullChunks(was_small ? 0 : offset / kChunkSize, end / kChunkSize);
    if (was_small) {
      SealFullChunks(end / kChunkSize + 1, UINT64_MAX);
    }
  }
  co_return Status();
}

Task<Status> WriteBuffer::UnsealRange(uint64_t offset, uint64_t size) {
  co_await WaitForBackgroundWrites();
  if (node_chunk_count_ >= kMaxNodeChunkCount) {
    co_return MakeError(ENOSPC, "a commit lacks space, and the node already buffers {} chunks",
                        node_chunk_count_);
  }
  co_return co_await sealed_chunks_->UnsealChunks(inode_.GetReader(), offset, size, chunks_,
                                                  node_chunk_count_);
}

bool WriteBuffer::TryReserveCommit(size_t size, Reservation& reservation) {
  // An entry needs room in a tree whose nodes may be half full, and replaces one in the garbage.
  constexpr uint64_t kEntryFactor = 3;
  Allocator& allocator = session_.GetAllocator();
  const uint64_t data_count = GetBlockCount(size) + 1;
  const uint64_t block_count = added_block_count_ + data_count;
  const ExtentList& root = inode_.GetValue().extents;
  const uint64_t path_node_count = root.empty() ? 0 : root.front().height * (chunks_.size() + 1);
  const uint64_t entry_count =
      allocator.GetMaxRunCount(block_count) + block_count / kMaxExtentBlockCount + path_node_count;
  // One block is for a garbage inode. A snapshot needs another, and one for the inode's copy.
  const uint64_t node_count =
      (session_.GetCoverage().MayCover(inode_.GetValue().birth_epoch) ? 3 : 1) + path_node_count +
      kEntryFactor * entry_count / (session_.GetVolume().GetSuperblock().extent_node_capacity - 1);
  const uint64_t missing_count = node_count - std::min(node_count, tree_reservation_.GetCount());
  Reservation nodes(allocator);
  nodes.TakeFrom(reservation, std::min(missing_count, reservation.GetCount() - data_count));
  Reservation more = allocator.ReserveAvailable(missing_count - nodes.GetCount());
  nodes.TakeFrom(more, UINT64_MAX);
  if (nodes.GetCount() < missing_count) {
    return false;
  }
  tree_reservation_.TakeFrom(nodes, missing_count);
  return true;
}

// An empty tree needs one path. Otherwise each chunk may lie under another leaf.
void WriteBuffer::ReserveTreeNodes(Reservation& reservation) {
  const uint64_t path_count = inode_.GetValue().extents.empty() ? 1 : chunks_.size() + 1;
  const uint64_t node_count =
      added_block_count_ / kBlocksPerTreeNode + kPathTreeNodeCount * path_count;
  tree_reservation_.TakeFrom(reservation,
                             node_count - std::min(node_count, tree_reservation_.GetCount()));
}

Task<Status> WriteBuffer::Read(uint64_t offset, std::span<uint8_t> destination) {
  // A program that reads while it writes is likely to read its own writes.
  sealed_chunks_->StartCaching(inode_.GetReader());
  uint64_t buffered_end = offset - offset % kBlockSize;
  while (buffered_end < offset + destination.size() && HasBlockAt(buffered_end)) {
    buffered_end += kBlockSize;
  }
  if (buffered_end < offset + destination.size()) {
    CO_RETURN_IF_ERROR(co_await inode_.Read(offset, destination));
  }
  if (!destination.empty() && OverlapsSealedChunk(offset, destination.size())) {
    CO_RETURN_IF_ERROR(co_await sealed_chunks_->CopyTo(inode_.GetReader(), offset, destination));
  }
  while (!destination.empty()) {
    const size_t size = std::min<size_t>(destination.size(), kChunkSize - offset % kChunkSize);
    if (const auto chunk = chunks_.find(offset / kChunkSize); chunk != chunks_.end()) {
      chunk->second->CopyTo(offset % kChunkSize, destination.first(size));
    }
    offset += size;
    destination = destination.subspan(size);
  }
  co_return Status();
}

std::set<uint64_t> WriteBuffer::CollectBlocks() const {
  std::set<uint64_t> file_blocks;
  sealed_chunks_->CollectBlocks(file_blocks);
  for (const auto& [index, chunk] : chunks_) {
    chunk->CollectBlocks(index, file_blocks);
  }
  return file_blocks;
}

void WriteBuffer::SealChunk(uint64_t index) {
  sealed_chunks_->StartWrite(index, std::move(chunks_.extract(index).mapped()), staging_);
}

void WriteBuffer::SealFullChunks(uint64_t begin, uint64_t end) {
  for (auto next = chunks_.lower_bound(begin); next != chunks_.end() && next->first < end;) {
    if (const auto& [index, chunk] = *next++; chunk->IsFull()) {
      SealChunk(index);
    }
  }
}

void WriteBuffer::Discard() {
  sealed_chunks_->PutBackBlocks();
  Reset();
}

void WriteBuffer::Reset() {
  committed_extents_.reset();
  chunks_.clear();
  sealed_chunks_->Clear();
  added_block_count_ = 0;
  tree_reservation_.Release();
  size_ = inode_.GetValue().size;
  write_count_ = 0;
  inode_change_times_.clear();
  cleared_mode_bits_ = 0;
  clean_time_ = session_.GetVolume().GetRuntime().Now();
}

}  // namespace diskbound

#include "node/file/write_buffer.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/coverage.h"
#include "base/limits.h"
#include "node/inode/inode_state.h"

namespace diskbound {
namespace {

// A buffer with at most this many chunks, none of them sealed, is small.
constexpr size_t kMaxSmallChunkCount = 3;
// One tree node is reserved per this many blocks of data, and these for the path to a chunk's leaf.
constexpr uint64_t kBlocksPerTreeNode = 128;
constexpr uint64_t kPathTreeNodeCount = 2;

}  // namespace

WriteBuffer::WriteBuffer(Session& session, DataReader& reader, InodeId id, Inode inode,
                         size_t& node_chunk_count)
    : session_(session),
      reader_(reader),
      id_(id),
      node_chunk_count_(node_chunk_count),
      base_(std::move(inode)),
      size_(base_.size),
      clean_time_(session.GetVolume().GetRuntime().Now()),
      write_finished_(session.GetVolume().GetRuntime()),
      tree_reservation_(session.GetAllocator()) {}

uint64_t WriteBuffer::GetReservationSize(size_t size) {
  const uint64_t block_count = GetBlockCount(size) + 1;
  return block_count + block_count / kBlocksPerTreeNode + kPathTreeNodeCount;
}

bool WriteBuffer::IsFull() const {
  return added_block_count_ >= kMaxUncommittedBlockCount ||
         written_extents_.size() >= kMaxUncommittedExtentCount ||
         (node_chunk_count_ >= kMaxNodeChunkCount && chunks_.size() > 1);
}

bool WriteBuffer::OverlapsSealedChunk(uint64_t offset, uint64_t size) const {
  const auto next = sealed_indexes_.lower_bound(offset / kChunkSize);
  return next != sealed_indexes_.end() && *next * kChunkSize < offset + size;
}

void WriteBuffer::ApplyTo(Inode& inode) const {
  inode.size = size_;
  inode.block_count = std::min(base_.block_count + added_block_count_, GetBlockCount(size_));
  if (has_writes_) {
    inode.modification_time = write_time_;
    inode.change_time = std::max(inode.change_time, write_time_);
  }
  if (clears_privileges_) {
    ClearPrivileges(inode);
  }
}

bool WriteBuffer::HasBlockAt(uint64_t offset) const {
  const auto chunk = chunks_.find(offset / kChunkSize);
  return chunk != chunks_.end() && chunk->second->HasBlockAt(offset % kChunkSize);
}

bool WriteBuffer::IsSmall() const {
  return sealed_indexes_.empty() && chunks_.size() <= kMaxSmallChunkCount;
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
  // Whatever can fail comes first: the old contents of the blocks that are written in part.
  std::map<uint64_t, Bytes> partial_blocks;
  for (const uint64_t boundary : {offset, offset + data.size()}) {
    const uint64_t block_offset = boundary - boundary % kBlockSize;
    if (block_offset != boundary && block_offset < base_.size && !HasBlockAt(block_offset) &&
        !partial_blocks.contains(block_offset)) {
      Bytes& contents = partial_blocks[block_offset] = Bytes(kBlockSize);
      CO_RETURN_IF_ERROR(co_await ReadBase(block_offset, contents));
    }
  }
  CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
  for (const auto& [block_offset, contents] : partial_blocks) {
    StoreInChunks(block_offset, contents, nullptr, reservation);
  }
  StoreInChunks(offset, data, owner, reservation);
  co_return Status();
}

Task<Status> WriteBuffer::Write(uint64_t offset, std::span<const uint8_t> data,
                                std::shared_ptr<const void> owner, Reservation& reservation,
                                bool clears_privileges) {
  while (running_write_count_ >= kMaxRunningWriteCount) {
    co_await write_finished_.Wait();
  }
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
  write_time_ = AdvanceTime(has_writes_ ? write_time_ : base_.change_time,
                            session_.GetVolume().GetRuntime().GetWallTime());
  has_writes_ = true;
  clears_privileges_ |= clears_privileges;
  size_ = std::max(size_, end);
  ReserveTreeNodes(reservation);
  if (!IsSmall()) {
    // A buffer that was small may have full chunks outside this write.
    SealFullChunks(was_small ? 0 : offset / kChunkSize, was_small ? UINT64_MAX : end / kChunkSize);
  }
  co_return Status();
}

bool WriteBuffer::TryReserveCommit(size_t size, Reservation& reservation) {
  // An entry needs room in a tree whose nodes may be half full, and replaces one in the garbage.
  constexpr uint64_t kEntryFactor = 3;
  Allocator& allocator = session_.GetAllocator();
  const uint64_t data_count = GetBlockCount(size) + 1;
  const uint64_t block_count = added_block_count_ + data_count;
  const uint64_t path_node_count =
      base_.extents.empty() ? 0 : base_.extents.front().height * (chunks_.size() + 1);
  const uint64_t entry_count =
      allocator.GetMaxRunCount(block_count) + block_count / kMaxExtentBlockCount + path_node_count;
  // One block is for a garbage inode.
  const uint64_t node_count =
      1 + path_node_count +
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
  const uint64_t path_count = base_.extents.empty() ? 1 : chunks_.size() + 1;
  const uint64_t node_count =
      added_block_count_ / kBlocksPerTreeNode + kPathTreeNodeCount * path_count;
  tree_reservation_.TakeFrom(reservation,
                             node_count - std::min(node_count, tree_reservation_.GetCount()));
}

Task<Status> WriteBuffer::ReadBase(uint64_t offset, std::span<uint8_t> destination) {
  co_return co_await ClassifyError(co_await reader_.Read(base_.extents, offset, destination));
}

Task<Status> WriteBuffer::Read(uint64_t offset, std::span<uint8_t> destination) {
  CO_RETURN_IF_ERROR(co_await ReadBase(offset, destination));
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

void WriteBuffer::Seal(uint64_t index) {
  sealed_indexes_.insert(index);
  ++running_write_count_;
  session_.GetChannel().GetTasks().Spawn(
      WriteChunk(shared_from_this(), index, std::move(chunks_.extract(index).mapped())));
}

void WriteBuffer::SealFullChunks(uint64_t begin, uint64_t end) {
  for (auto next = chunks_.lower_bound(begin); next != chunks_.end() && next->first < end;) {
    if (const auto& [index, chunk] = *next++; chunk->IsFull()) {
      Seal(index);
    }
  }
}

Task<> WriteBuffer::WriteChunk(std::shared_ptr<WriteBuffer> self, uint64_t index,
                               std::unique_ptr<Chunk> chunk) {
  BlockWriter writer(self->session_, chunk->GetReservation(), Priority::kData,
                     self->written_extents_, self->staging_);
  chunk->AddTo(writer, index);
  if (Status status = co_await writer.WriteAll(); !status) {
    self->write_status_ = std::move(status);
  }
  --self->running_write_count_;
  self->write_finished_.NotifyAll();
}

Task<Status> WriteBuffer::Publish(const CommitOptions& options) { return Commit({}, options); }

Task<Status> WriteBuffer::WriteStaged(uint64_t offset, std::span<const uint8_t> data,
                                      StagingInode& staging, bool clears_privileges) {
  CHECK(!has_writes_);
  tree_reservation_.Release();
  staging_ = &staging;
  Reservation empty_reservation(session_.GetAllocator());
  Status status = co_await Write(offset, data, nullptr, empty_reservation, clears_privileges);
  if (status) {
    status = co_await Publish({});
  }
  staging_ = nullptr;
  if (!status) {
    written_extents_.clear();
    Discard();
  }
  co_return status;
}

Task<Status> WriteBuffer::ZeroPartOfBlock(uint64_t begin, uint64_t end) {
  if (begin >= std::min(end, base_.size)) {
    co_return Status();
  }
  ExtentList extents;
  CO_RETURN_IF_ERROR(co_await ClassifyError(co_await reader_.FindExtents(
      base_.extents, begin / kBlockSize, begin / kBlockSize + 1, extents)));
  if (extents.empty()) {
    co_return Status();
  }
  // The commit takes the block from the node's reserve, so that a full volume allows truncation.
  Reservation empty_reservation(session_.GetAllocator());
  const Bytes zeros(end - begin);
  co_return co_await Store(begin, zeros, nullptr, empty_reservation);
}

Task<Status> WriteBuffer::PublishHole(uint64_t begin, uint64_t end, uint64_t size,
                                      const CommitOptions& options) {
  CHECK(!has_writes_);
  const uint64_t head_end = std::min(end, GetBlockCount(begin) * kBlockSize);
  const uint64_t tail_begin = std::max(head_end, end / kBlockSize * kBlockSize);
  Status status = co_await ZeroPartOfBlock(begin, head_end);
  if (status) {
    status = co_await ZeroPartOfBlock(tail_begin, end);
  }
  if (status) {
    size_ = size;
    status = co_await Commit({GetBlockCount(begin), end / kBlockSize}, options);
  }
  if (!status) {
    Discard();
  }
  co_return status;
}

Task<Status> WriteBuffer::Commit(BlockRange removed, const CommitOptions& options) {
  if (IsSmall() && !chunks_.empty() && staging_ == nullptr) {
    if (Status status = co_await CommitWithPipelinedWrite(removed, options);
        !HasErrorKind(status, ErrorKind::kUnknownOutcome)) {
      co_return status;
    }
  }
  while (!chunks_.empty()) {
    Seal(chunks_.begin()->first);
  }
  while (running_write_count_ > 0) {
    co_await write_finished_.Wait();
  }
  CO_RETURN_IF_ERROR(write_status_);
  co_return co_await CommitExtents(written_extents_, removed, options,
                                   []() -> Task<Status> { co_return Status(); });
}

// Fails with kUnknownOutcome if the data has gone to other blocks than the transaction named.
Task<Status> WriteBuffer::CommitWithPipelinedWrite(BlockRange removed,
                                                   const CommitOptions& options) {
  const auto chunks = std::exchange(chunks_, {});
  Reservation reservation(session_.GetAllocator());
  ExtentList written;
  BlockWriter writer(session_, reservation, Priority::kMetadata, written);
  for (const auto& [index, chunk] : chunks) {
    sealed_indexes_.insert(index);
    reservation.TakeFrom(chunk->GetReservation(), UINT64_MAX);
    chunk->AddTo(writer, index);
  }
  Status status = MakeError(ErrorKind::kUnknownOutcome);
  // The blocks that ZeroPartOfBlock stored have no reservation, so they cannot be assigned yet.
  if (reservation.GetCount() == added_block_count_) {
    Event is_answered(session_.GetVolume().GetRuntime());
    Status data_status;
    const auto write_data = [&]() -> Task<Status> {
      data_status = co_await writer.WriteAssigned();
      is_answered.Set();
      co_return data_status;
    };
    const auto await_data = [&]() -> Task<Status> {
      co_await is_answered.Wait();
      co_return data_status;
    };
    Task<Status> commit = CommitExtents(writer.AssignBlocks(), removed, options, await_data);
    status = (co_await WhenBoth(write_data(), std::move(commit))).second;
  }
  if (!status) {
    CountBranch("file.data_not_committed_beside_intent");
    write_status_ = co_await writer.WriteAll();
    written_extents_ = std::move(written);
  }
  co_return status;
}

Task<Status> WriteBuffer::CommitExtents(ExtentList extents, BlockRange removed,
                                        const CommitOptions& options,
                                        absl::FunctionRef<Task<Status>()> await_data) {
  std::ranges::sort(extents, {}, &Extent::file_block);
  TreeUpdate update(session_, reader_, tree_reservation_, staging_);
  Status status = co_await update.Build(base_, std::move(extents), removed);
  Inode inode;
  const auto commit = [&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(inode, co_await transaction.Read<Inode>(id_.GetAddress()));
    CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
    if (inode.writer != session_.GetIncarnation()) {
      co_return MakeError(ErrorKind::kLockHeld, "the inode does not name its lock holder");
    }
    ApplyTo(inode);
    inode.writer = options.releases_lock ? kNoIncarnation : inode.writer;
    ++inode.lock_epoch;
    inode.has_lost_writes |= has_unreported_loss_;
    CO_RETURN_IF_ERROR(options.edit(inode));
    CO_RETURN_IF_ERROR(co_await update.AddTo(transaction, inode));
    transaction.Write(id_.GetAddress(), inode);
    transaction.AddPrerequisite(await_data());
    co_return Status();
  };
  if (status) {
    status = co_await session_.Run(commit, options.visibility);
    // A damaged group record or pool record must not cost the file its writes.
    if (IsDamage(status) && update.FreesDirectly() && co_await update.DeferFrees()) {
      status = co_await session_.Run(commit, options.visibility);
    }
    if (IsDamage(status) && co_await session_.GetAllocator().ExcludeDamagedRecords()) {
      status = co_await session_.Run(commit, options.visibility);
    }
  }
  if (!status) {
    update.Abandon();
    co_return co_await ClassifyError(std::move(status));
  }
  base_ = std::move(inode);
  has_unreported_loss_ = false;
  written_extents_.clear();
  Discard();
  co_return Status();
}

void WriteBuffer::Discard() {
  CHECK(running_write_count_ == 0);
  for (const Extent& extent : std::exchange(written_extents_, {})) {
    session_.GetAllocator().PutBack(GetRun(extent));
  }
  chunks_.clear();
  sealed_indexes_.clear();
  added_block_count_ = 0;
  tree_reservation_.Release();
  write_status_ = {};
  size_ = base_.size;
  has_writes_ = false;
  clears_privileges_ = false;
  clean_time_ = session_.GetVolume().GetRuntime().Now();
}

Task<Status> WriteBuffer::ClassifyError(Status status) {
  if (!HasErrorKind(status, ErrorKind::kChecksumMismatch) &&
      !HasErrorKind(status, ErrorKind::kLockHeld)) {
    co_return status;
  }
  CO_RETURN_IF_ERROR(co_await ConfirmLock());
  CO_ASSIGN_OR_RETURN(const Inode inode,
                      co_await session_.GetReader().ReadValue<Inode>(id_.GetAddress()));
  CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
  spdlog::error("inode {}: {}", id_.block, status.error().ToString());
  co_return MakeError(ErrorKind::kCorruption, "{}", status.error().ToString());
}

}  // namespace diskbound

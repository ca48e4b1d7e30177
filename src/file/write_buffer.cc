#include "file/write_buffer.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "directory/directory_state.h"
#include "runtime/coverage.h"

namespace diskbound {
namespace {

constexpr size_t kMaxRunningWriteCount = 64;
constexpr uint64_t kMaxUnpublishedBlockCount = 16384;
constexpr size_t kMaxUnpublishedExtentCount = 2048;
constexpr size_t kMaxNodeChunkCount = 768;
constexpr size_t kMaxSmallChunkCount = 3;
// Blocks of data per reserved tree node, and nodes for the path to a chunk's leaf.
constexpr uint64_t kBlocksPerNode = 128;
constexpr uint64_t kPathNodeCount = 2;

}  // namespace

Status CheckNotReclaimed(const Inode& inode) {
  return inode.reclaim_cursor.empty() ? Status() : MakeError(ESTALE);
}

void ClearPrivileges(Inode& inode) {
  inode.mode &= ~(S_ISUID | ((inode.mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

WriteBuffer::Chunk::Chunk(Allocator& allocator, size_t& node_chunk_count)
    : reservation(allocator), chunk_count(++node_chunk_count) {}

void WriteBuffer::Chunk::AddTo(BlockWriter& writer, uint64_t index) const {
  for (size_t first = 0; first < kMaxExtentBlockCount; ++first) {
    size_t end = first;
    while (end < kMaxExtentBlockCount && present[end]) {
      ++end;
    }
    if (end > first) {
      writer.Add(index * kMaxExtentBlockCount + first,
                 {data + first * kBlockSize, (end - first) * kBlockSize});
    }
    first = end;
  }
}

WriteBuffer::WriteBuffer(Session& session, DataReader& reader, InodeId id, Inode inode,
                         size_t& chunk_count)
    : session_(session),
      reader_(reader),
      id_(id),
      chunk_count_(chunk_count),
      base_(std::move(inode)),
      size_(base_.size),
      clean_time_(session.GetVolume().GetRuntime().Now()),
      write_finished_(session.GetVolume().GetRuntime()),
      node_reservation_(session.GetAllocator()) {}

uint64_t WriteBuffer::GetReservationSize(size_t size) {
  const uint64_t block_count = GetBlockCount(size) + 1;
  return block_count + block_count / kBlocksPerNode + kPathNodeCount;
}

bool WriteBuffer::IsFull() const {
  return added_block_count_ >= kMaxUnpublishedBlockCount ||
         written_.size() >= kMaxUnpublishedExtentCount ||
         (chunk_count_ >= kMaxNodeChunkCount && chunks_.size() > 1);
}

bool WriteBuffer::OverlapsSealedChunk(uint64_t offset, uint64_t size) const {
  const auto next = sealed_.lower_bound(offset / kChunkSize);
  return next != sealed_.end() && *next * kChunkSize < offset + size;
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

bool WriteBuffer::IsBlockPresent(uint64_t file_block) const {
  const auto chunk = chunks_.find(file_block / kMaxExtentBlockCount);
  return chunk != chunks_.end() && chunk->second->present[file_block % kMaxExtentBlockCount];
}

bool WriteBuffer::IsSmall() const {
  return sealed_.empty() && chunks_.size() <= kMaxSmallChunkCount;
}

// The rest of a block that is written in part and was not present becomes zeros.
void WriteBuffer::StoreInChunk(uint64_t offset, std::span<const uint8_t> data,
                               const std::shared_ptr<const void>& owner, Reservation& reservation) {
  std::unique_ptr<Chunk>& chunk = chunks_[offset / kChunkSize];
  if (!chunk) {
    chunk = std::make_unique<Chunk>(session_.GetAllocator(), chunk_count_);
  }
  const size_t begin = offset % kChunkSize;
  const size_t end = begin + data.size();
  if (owner && data.size() == kChunkSize) {
    chunk->owner = owner;
    chunk->data = data.data();
  } else {
    if (!chunk->storage) {
      chunk->storage = std::make_unique_for_overwrite<uint8_t[]>(kChunkSize);
      chunk->data = chunk->storage.get();
    }
    if (!chunk->present[begin / kBlockSize]) {
      std::memset(&chunk->storage[begin - begin % kBlockSize], 0, begin % kBlockSize);
    }
    if (end % kBlockSize != 0 && !chunk->present[end / kBlockSize]) {
      std::memset(&chunk->storage[end], 0, kBlockSize - end % kBlockSize);
    }
    std::memcpy(&chunk->storage[begin], data.data(), data.size());
  }
  for (size_t index = begin / kBlockSize; index < GetBlockCount(end); ++index) {
    if (!chunk->present[index]) {
      chunk->present.set(index);
      chunk->reservation.TakeFrom(reservation, 1);
      ++added_block_count_;
    }
  }
}

Task<Status> WriteBuffer::Store(uint64_t offset, std::span<const uint8_t> data,
                                const std::shared_ptr<const void>& owner,
                                Reservation& reservation) {
  const uint64_t end = offset + data.size();
  // Whatever can fail comes first: the old contents of the blocks that are written in part.
  std::map<uint64_t, Bytes> edges;
  for (const uint64_t position : {offset, end}) {
    const uint64_t file_block = position / kBlockSize;
    if (position % kBlockSize != 0 && file_block * kBlockSize < base_.size &&
        !IsBlockPresent(file_block) && !edges.contains(file_block)) {
      Bytes& contents = edges[file_block] = Bytes(kBlockSize);
      CO_RETURN_IF_ERROR(co_await ExplainError(
          co_await reader_.Read(base_.extents, file_block * kBlockSize, contents)));
    }
  }
  for (const auto& [file_block, contents] : edges) {
    StoreInChunk(file_block * kBlockSize, contents, nullptr, reservation);
  }
  for (uint64_t position = offset; position < end;) {
    const size_t count = std::min(end - position, kChunkSize - position % kChunkSize);
    StoreInChunk(position, data.subspan(position - offset, count), owner, reservation);
    position += count;
  }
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
    co_return MakeError(kRevoked);
  }
  const uint64_t end = offset + data.size();
  write_time_ = AdvanceTime(has_writes_ ? write_time_ : base_.change_time,
                            session_.GetVolume().GetRuntime().GetWallTime());
  has_writes_ = true;
  clears_privileges_ |= clears_privileges;
  size_ = std::max(size_, end);
  const uint64_t node_count = added_block_count_ / kBlocksPerNode +
                              kPathNodeCount * (base_.extents.empty() ? 1 : chunks_.size() + 1);
  node_reservation_.TakeFrom(reservation,
                             node_count - std::min(node_count, node_reservation_.GetCount()));
  if (!IsSmall()) {
    SealFullChunks(was_small ? 0 : offset / kChunkSize, was_small ? UINT64_MAX : end / kChunkSize);
  }
  co_return Status();
}

Task<Status> WriteBuffer::Read(uint64_t offset, std::span<uint8_t> destination) {
  const uint64_t end = offset + destination.size();
  CO_RETURN_IF_ERROR(
      co_await ExplainError(co_await reader_.Read(base_.extents, offset, destination)));
  for (uint64_t position = offset; position < end;) {
    const size_t count = std::min(end - position, kBlockSize - position % kBlockSize);
    if (IsBlockPresent(position / kBlockSize)) {
      std::memcpy(destination.data() + (position - offset),
                  chunks_.at(position / kChunkSize)->data + position % kChunkSize, count);
    }
    position += count;
  }
  co_return Status();
}

void WriteBuffer::Seal(uint64_t index) {
  sealed_.insert(index);
  ++running_write_count_;
  session_.GetVolume().GetRuntime().Spawn(
      WriteChunk(shared_from_this(), index, std::move(chunks_.extract(index).mapped())));
}

void WriteBuffer::SealFullChunks(uint64_t begin, uint64_t end) {
  for (auto next = chunks_.lower_bound(begin); next != chunks_.end() && next->first < end;) {
    if (const auto& [index, chunk] = *next++; chunk->present.all()) {
      Seal(index);
    }
  }
}

Task<> WriteBuffer::WriteChunk(std::shared_ptr<WriteBuffer> self, uint64_t index,
                               std::unique_ptr<Chunk> chunk) {
  BlockWriter writer(self->session_, chunk->reservation, Priority::kData, self->written_);
  chunk->AddTo(writer, index);
  if (Status status = co_await writer.WriteAll(); !status) {
    self->write_status_ = std::move(status);
  }
  --self->running_write_count_;
  self->write_finished_.NotifyAll();
}

Task<Status> WriteBuffer::Publish(bool releases, InodeEdit edit) {
  return Commit({}, releases, edit);
}

Task<Status> WriteBuffer::PublishHole(uint64_t begin, uint64_t end, uint64_t size, bool releases,
                                      InodeEdit edit) {
  CHECK(!has_writes_);
  static const Bytes zeros(kBlockSize);
  const uint64_t head_end = std::min(end, GetBlockCount(begin) * kBlockSize);
  const uint64_t tail_begin = std::max(head_end, end / kBlockSize * kBlockSize);
  Reservation reservation(session_.GetAllocator());
  Status status;
  for (const auto& [first, last] : {std::pair(begin, head_end), std::pair(tail_begin, end)}) {
    ExtentList extents;
    if (status && first < std::min(last, base_.size)) {
      status = co_await ExplainError(co_await reader_.FindExtents(base_.extents, first / kBlockSize,
                                                                  first / kBlockSize + 1, extents));
    }
    if (status && !extents.empty()) {
      status = co_await Store(first, std::span(zeros).first(last - first), nullptr, reservation);
    }
  }
  size_ = size;
  if (status) {
    status = co_await Commit({GetBlockCount(begin), end / kBlockSize}, releases, edit);
  }
  if (!status) {
    Discard();
  }
  co_return status;
}

Task<Status> WriteBuffer::Commit(BlockRange removed, bool releases, InodeEdit edit) {
  if (IsSmall() && !chunks_.empty()) {
    if (Status status = co_await CommitBesideData(removed, releases, edit);
        !HasErrorCode(status, EINPROGRESS)) {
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
  co_return co_await CommitExtents(written_, removed, releases, edit,
                                   []() -> Task<Status> { co_return Status(); });
}

// Fails with EINPROGRESS if the data has gone to other blocks than the transaction named.
Task<Status> WriteBuffer::CommitBesideData(BlockRange removed, bool releases, InodeEdit edit) {
  const auto chunks = std::exchange(chunks_, {});
  Reservation reservation(session_.GetAllocator());
  ExtentList written;
  BlockWriter writer(session_, reservation, Priority::kMetadata, written);
  for (const auto& [index, chunk] : chunks) {
    sealed_.insert(index);
    reservation.TakeFrom(chunk->reservation, UINT64_MAX);
    chunk->AddTo(writer, index);
  }
  Status status = MakeError(EINPROGRESS);
  // The edges of a hole have no reservation.
  if (reservation.GetCount() == added_block_count_) {
    Event is_answered(session_.GetVolume().GetRuntime());
    Status data_status;
    const auto write_data = [&]() -> Task<> {
      data_status = co_await writer.WriteAssigned();
      is_answered.Set();
    };
    const auto await_data = [&]() -> Task<Status> {
      co_await is_answered.Wait();
      co_return data_status;
    };
    const auto commit = [&](ExtentList extents) -> Task<> {
      status = co_await CommitExtents(std::move(extents), removed, releases, edit, await_data);
    };
    std::vector<Task<>> tasks;
    tasks.push_back(write_data());
    tasks.push_back(commit(writer.AssignBlocks()));
    co_await WhenAll(std::move(tasks));
  }
  if (!status) {
    CountBranch("file.data_not_committed_beside_intent");
    write_status_ = co_await writer.WriteAll();
    written_ = std::move(written);
  }
  co_return status;
}

Task<Status> WriteBuffer::CommitExtents(ExtentList extents, BlockRange removed, bool releases,
                                        InodeEdit edit,
                                        absl::FunctionRef<Task<Status>()> await_data) {
  std::ranges::sort(extents, {}, &Extent::file_block);
  TreeUpdate update(session_, reader_, node_reservation_);
  Status status = co_await update.Build(base_, std::move(extents), removed);
  Inode inode;
  if (status) {
    status = co_await session_.Run([&](Transaction& transaction) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(inode, co_await transaction.Read<Inode>(id_.GetAddress()));
      CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
      if (inode.writer != session_.GetIncarnation()) {
        co_return MakeError(ENOLCK);
      }
      ApplyTo(inode);
      inode.writer = releases ? 0 : inode.writer;
      ++inode.lock_epoch;
      CO_RETURN_IF_ERROR(edit(inode));
      CO_RETURN_IF_ERROR(co_await update.AddTo(transaction, inode));
      transaction.Write(id_.GetAddress(), inode);
      transaction.AddPrerequisite(await_data());
      co_return Status();
    });
  }
  if (!status) {
    update.Abandon();
    co_return co_await ExplainError(std::move(status));
  }
  base_ = std::move(inode);
  written_.clear();
  Discard();
  co_return Status();
}

void WriteBuffer::Discard() {
  CHECK(running_write_count_ == 0);
  for (const Extent& extent : std::exchange(written_, {})) {
    session_.GetAllocator().PutBack(GetRun(extent));
  }
  chunks_.clear();
  sealed_.clear();
  added_block_count_ = 0;
  node_reservation_.Release();
  write_status_ = {};
  size_ = base_.size;
  has_writes_ = false;
  clears_privileges_ = false;
  clean_time_ = session_.GetVolume().GetRuntime().Now();
}

Task<Status> WriteBuffer::ExplainError(Status status) {
  if (!HasErrorCode(status, kChecksumMismatch) && !HasErrorCode(status, ENOLCK)) {
    co_return status;
  }
  CO_RETURN_IF_ERROR(co_await ConfirmLock());
  CO_ASSIGN_OR_RETURN(const Inode inode,
                      co_await session_.GetReader().ReadValue<Inode>(id_.GetAddress()));
  CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
  spdlog::error("inode {}: {}", id_.block, status.error().ToString());
  co_return MakeError(EIO, "{}", status.error().ToString());
}

}  // namespace diskbound

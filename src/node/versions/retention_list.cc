#include "node/versions/retention_list.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "format/version_records.h"

namespace diskbound {
namespace {

constexpr size_t kListedBlockSize = 6;

// Fails with ESTALE if the record is a tombstone, and with damage if it is neither that nor a head.
Task<Result<RetentionHead>> LoadHead(Transaction& transaction, RecordAddress address) {
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                      co_await transaction.Load(address, /*allows_cached=*/false));
  co_return version->Decode<RetentionHead>();
}

// Whether the head of a snapshot that is in the catalog has been overwritten.
bool IsLostHead(const Result<RetentionHead>& head) {
  return HasErrorKind(head, ErrorKind::kCorruption) || HasErrorCode(head, ESTALE);
}

// How many members an intent on the orphan `version` can add or remove.
size_t GetMemberCapacity(const RecordVersion& version) {
  // The patches, the link and the count.
  constexpr size_t kOverheadSize = 20 + 2 * VersionTag::kSize;
  return (kRecordCapacity - std::min(kRecordCapacity, version.body.size() + kOverheadSize)) /
         kListedBlockSize;
}

// The list owns the block, so the record in it is the node's, whatever its allocation id.
Result<Inode> DecodeListNode(const RecordVersion& version) {
  std::optional<Inode> inode = DecodeBody<Inode>(version.body);
  if (!inode || !inode->is_retention_node || inode->link_count != 0) {
    return MakeDamageError(ErrorKind::kCorruption, version.address.sector,
                           "a retention list points to no node");
  }
  return std::move(*inode);
}

std::vector<InodeBlock> ListNodeOrphans(BlockNumber block, const Inode& node) {
  std::vector<InodeBlock> orphans = node.retention_links.members;
  orphans.push_back({block});
  return orphans;
}

}  // namespace

void InitializeRetention(Transaction& transaction, BlockPointer retention) {
  transaction.WriteRecords(retention, std::vector(kSectorsPerBlock, EncodeBody(RetentionHead())));
}

Task<Status> CloseRetention(Transaction& transaction, BlockPointer retention) {
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    Result<RetentionHead> head = co_await LoadHead(transaction, retention.GetAddress(index));
    // A list that stays open is emptied all the same.
    if (!IsLostHead(head) && !IsDamage(head)) {
      CO_RETURN_IF_ERROR(head);
      head->is_closed = true;
      transaction.Write(retention.GetAddress(index), *head);
    }
  }
  co_return Status();
}

Task<Result<bool>> TryEndRetention(Transaction& transaction, BlockPointer retention) {
  std::vector<RecordAddress> addresses;
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    const Result<RetentionHead> head = co_await LoadHead(transaction, retention.GetAddress(index));
    // The orphans of a lost list stay allocated until a repair.
    if (!IsLostHead(head)) {
      CO_RETURN_IF_ERROR(head);
      if (head->first_block != kNoBlock) {
        co_return false;
      }
      addresses.push_back(retention.GetAddress(index));
    }
  }
  for (const RecordAddress address : addresses) {
    transaction.Write(address, Tombstone());
  }
  co_return true;
}

Task<Result<uint64_t>> ReadRetainedBlockCount(RecordReader& reader, BlockPointer retention) {
  CO_ASSIGN_OR_RETURN(const std::vector<RecordVersionPointer> heads,
                      co_await reader.ReadRange(retention.GetAddress(), kSectorsPerBlock));
  uint64_t block_count = 0;
  for (const RecordVersionPointer& head : heads) {
    block_count += DecodeBody<RetentionHead>(head->body).value_or(RetentionHead()).block_count;
  }
  co_return block_count;
}

Task<Result<bool>> AddToRetention(Transaction& transaction, BlockPointer retention, size_t seed,
                                  std::vector<RecordVersionPointer> orphans) {
  RecordAddress address;
  Result<RetentionHead> head;
  for (size_t step = 0; step < kSectorsPerBlock; ++step) {
    address = retention.GetAddress((seed + step) % kSectorsPerBlock);
    head = co_await LoadHead(transaction, address);
    if (!IsLostHead(head) && !IsDamage(head)) {
      break;
    }
  }
  if (HasErrorCode(head, ESTALE) || (head && head->is_closed)) {
    co_return false;
  }
  CO_RETURN_IF_ERROR(head);
  // The smallest inodes become the nodes, since they have room for the most members.
  std::ranges::sort(orphans, {}, [](const auto& orphan) { return orphan->body.size(); });
  for (const RecordVersionPointer& orphan : orphans) {
    head->block_count += 1 + DecodeBody<Inode>(orphan->body).value().block_count;
  }
  for (size_t index = 0; index < orphans.size(); ++index) {
    const RecordVersionPointer version = transaction.Add(orphans[index], /*is_cached=*/false);
    Inode node = DecodeBody<Inode>(version->body).value();
    node.is_retention_node = true;
    node.retention_links.next_block =
        std::exchange(head->first_block, GetContainingBlock(version->address.sector));
    for (size_t count = GetMemberCapacity(*version); count > 0 && orphans.size() > index + 1;
         --count, orphans.pop_back()) {
      node.retention_links.members.push_back({GetContainingBlock(orphans.back()->address.sector)});
    }
    transaction.Write(version->address, node);
  }
  transaction.Write(address, *head);
  co_return true;
}

Task<Result<std::vector<InodeBlock>>> TakeFromRetention(TransactionRunner& runner,
                                                        Transaction& transaction,
                                                        RecordAddress address, size_t max_count) {
  // Each is a round trip during which a peer can change the head.
  constexpr size_t kMaxNodeCount = 16;
  CO_ASSIGN_OR_RETURN(RetentionHead head, co_await LoadHead(transaction, address));
  std::vector<InodeBlock> orphans;
  for (size_t count = 0; count < kMaxNodeCount && head.first_block != kNoBlock; ++count) {
    Result<RecordVersionPointer> version =
        co_await runner.GetReader().ReadAnyAllocation(GetFirstSector(head.first_block));
    if (version) {
      version = co_await runner.ResolvePendingIntent(*version);
    }
    if (!version && count == 0) {
      co_return tl::unexpected(version.error());
    }
    Result<Inode> node = version ? DecodeListNode(**version) : tl::unexpected(version.error());
    if (!node && count == 0) {
      // Unless the head is unchanged, a peer has taken the node.
      CO_ASSIGN_OR_RETURN(const RecordVersionPointer current,
                          co_await runner.ReadResolvedRecord(address));
      if (current->body != transaction.GetOriginal(address)->body) {
        break;
      }
      CO_RETURN_IF_ERROR(
          co_await runner.GetEpochGate().RecordUnlistedChange(transaction.GetEpoch()));
      // The commit shows that no peer has taken the node.
      transaction.OnEnd([error = node.error()](Transaction::AttemptResult result) {
        if (result == Transaction::AttemptResult::kCommitted) {
          spdlog::error("{}; its orphans stay allocated until `fsck --repair`", error.ToString());
        }
      });
      transaction.Write(address, RetentionHead{.is_closed = head.is_closed});
    }
    if (!node || orphans.size() + node->retention_links.members.size() >= max_count) {
      break;
    }
    std::ranges::copy(ListNodeOrphans(head.first_block, *node), std::back_inserter(orphans));
    head.first_block = std::exchange(node->retention_links, {}).next_block;
    node->is_retention_node = false;
    transaction.Write(transaction.Add(*version, /*is_cached=*/false)->address, *node);
    transaction.Write(address, head);
  }
  co_return orphans;
}

Task<Status> VisitRetentionList(RecordReader& reader, RecordAddress address,
                                absl::FunctionRef<Task<Status>(std::vector<InodeBlock>)> visit) {
  CO_ASSIGN_OR_RETURN(RetentionHead head, co_await reader.ReadValue<RetentionHead>(address));
  Status status;
  // Damage can form a cycle, which Brent's algorithm detects.
  BlockNumber checkpoint;
  BlockNumber block = head.is_closed ? kNoBlock : head.first_block;
  for (uint64_t count = 1; block != kNoBlock; ++count) {
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                        co_await reader.ReadAnyAllocation(GetFirstSector(block)));
    const Result<Inode> node = DecodeListNode(*version);
    if (!node || block == checkpoint) {
      status = MakeDamageError(ErrorKind::kCorruption, version->address.sector,
                               "invalid node of a retention list");
      break;
    }
    checkpoint = std::has_single_bit(count) ? block : checkpoint;
    CO_RETURN_IF_ERROR(co_await visit(ListNodeOrphans(block, *node)));
    block = node->retention_links.next_block;
  }
  CO_ASSIGN_OR_RETURN(head, co_await reader.ReadValue<RetentionHead>(address));
  co_return head.is_closed ? MakeError(ESTALE, "the snapshot is being deleted") : status;
}

}  // namespace diskbound

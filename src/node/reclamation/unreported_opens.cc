#include "node/reclamation/unreported_opens.h"

#include <sys/stat.h>

#include "base/concurrency.h"
#include "format/key_records.h"

namespace diskbound {
namespace {

bool MayBeCreatedAfterReport(const Inode& inode, const SkippedNode& node) {
  return inode.creator == node.incarnation &&
         static_cast<int32_t>(inode.creator_report_number - node.report_number) > 0;
}

Task<Result<bool>> MayHoldOpenKey(Volume& volume, const SkippedNode& node, InodeId id) {
  const Key open_key = {id, KeyKind::kOpen};
  const Key size_key = {id, KeyKind::kSize};
  const Result<StoredRecord<KeyList>> record = co_await volume.ReadPlainRecord<KeyList>(
      volume.GetSuperblock().GetKeyAddress(open_key.GetRow(), node.slot));
  if (IsDamage(record)) {
    co_return true;
  }
  co_return record.map([&](const StoredRecord<KeyList>& list) {
    return list.value.holder == node.incarnation &&
           (list.value.Contains(open_key.GetFingerprint()) ||
            list.value.Contains(size_key.GetFingerprint()));
  });
}

}  // namespace

Task<Result<bool>> MayBeOpenUnreported(Volume& volume, std::span<const SkippedNode> nodes,
                                       InodeId id, const Inode& inode) {
  if (!S_ISREG(inode.mode)) {
    co_return false;
  }
  bool may_be_open = std::ranges::any_of(nodes, [&](const SkippedNode& node) {
    return !node.lists_open_files || MayBeCreatedAfterReport(inode, node);
  });
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(nodes, 16, [&](const SkippedNode& node) -> Task<Status> {
        if (!may_be_open) {
          CO_ASSIGN_OR_RETURN(const bool has_key, co_await MayHoldOpenKey(volume, node, id));
          may_be_open |= has_key;
        }
        co_return Status();
      }));
  co_return may_be_open;
}

}  // namespace diskbound

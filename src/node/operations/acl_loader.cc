#include "node/operations/acl_loader.h"

#include "node/file/checksum_mismatch.h"
#include "node/volume/immutable_block.h"

namespace diskbound {

Result<AclPointer> AclLoader::FindAcl(const Attachment& attachment) {
  if (const AclPointer* const entries = cache_.Find(attachment.checksum)) {
    return *entries;
  }
  missing_ = attachment;
  return MakeError(ErrorKind::kAclNotLoaded);
}

Task<Status> AclLoader::LoadMissingAcl() {
  // A change of the ACL frees its block, and the repeated call then finds another pointer. Two
  // changes can restore the pointer.
  constexpr int kMaxFailureCount = 3;
  CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
  auto contents = co_await ReadImmutableBlock<AttachmentContents<AclEntry>>(volume_, missing_.block,
                                                                            missing_.checksum);
  if (contents) {
    cache_.Insert(missing_.checksum,
                  std::make_shared<const AclEntries>(std::move(contents->entries)));
    co_return Status();
  }
  failure_count_ = std::exchange(failed_, missing_) == missing_ ? failure_count_ + 1 : 1;
  if (MayBeStaleRead(contents) && failure_count_ < kMaxFailureCount) {
    co_return Status();
  }
  if (HasErrorKind(contents, ErrorKind::kChecksumMismatch)) {
    co_return ReportDamage(GetFirstSector(missing_.block), "an ACL does not match its checksum");
  }
  co_return tl::unexpected(contents.error());
}

}  // namespace diskbound

// The parts of RecordReader and Transaction that read and write the root directory's mirror.
#include "format/root_mirror.h"

#include "base/concurrency.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

Status RecordVersion::CheckWritable() const {
  if (is_from_mirror) {
    return MakeDamageError(ErrorKind::kCorruption, address.sector,
                           "the record is read-only while only its mirror is intact");
  }
  return {};
}

Task<Result<RecordVersionPointer>> RecordReader::Read(RecordAddress address) {
  const std::optional<RecordAddress> mirror = FindMirror(volume_.GetSuperblock(), address);
  return mirror ? ReadEitherCopy(address, *mirror) : ReadCopy(address);
}

Task<Result<RecordVersionPointer>> RecordReader::ReadEitherCopy(RecordAddress address,
                                                                RecordAddress mirror_address) {
  const Result<RecordVersionPointer> primary = co_await ReadCopy(address);
  if (primary ? !(*primary)->body.empty() : !IsDamage(primary)) {
    co_return primary;
  }
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer mirror, co_await ReadCopy(mirror_address));
  if (mirror->body.empty()) {
    co_return primary;
  }
  std::ignore = ReportDamage(address.sector, "using the root directory's mirror");
  auto version = std::make_shared<RecordVersion>(*mirror);
  version->address = address;
  version->is_from_mirror = true;
  CacheRecord(version);
  co_return version;
}

Task<Result<RecordVersionPointer>> Transaction::ReadWithMirror(RecordAddress address) {
  const std::optional<RecordAddress> mirror_address = FindMirror(runner_.GetSuperblock(), address);
  if (!mirror_address) {
    co_return co_await runner_.ReadResolvedRecord(address);
  }
  constexpr int kMaxReadCount = 3;
  const Instant start = runner_.GetRuntime().Now();
  for (int read_count = 1;; ++read_count) {
    const auto [primary, mirror] = co_await WhenBoth(runner_.ReadResolvedRecord(address),
                                                     runner_.ReadResolvedRecord(*mirror_address));
    if (!primary || !mirror || (*mirror)->body.empty()) {
      co_return primary;
    }
    if ((*primary)->body == (*mirror)->body || read_count == kMaxReadCount) {
      Add(*mirror, /*is_cached=*/false);
      co_return primary;
    }
    // A peer has committed between the two reads, so one version is stale.
    if (runner_.GetRuntime().Now() - start >= ClaimTable::kStarvationTime) {
      reread_claim_ = runner_.GetClaims().AddClaim({ClaimType::kRecord, address.sector});
    }
  }
}

Task<Status> Transaction::WriteMirrors() {
  const auto [inode, bucket] = GetMirroredRecords(runner_.GetSuperblock());
  for (const MirroredRecord& record : {inode, bucket, GetCatalogCopies(runner_.GetSuperblock())}) {
    if (const auto found = entries_.find(record.primary);
        found != entries_.end() && found->second.changed) {
      CO_RETURN_IF_ERROR(co_await WriteMirror(found->second, record.mirror));
    }
  }
  co_return Status();
}

Task<Status> Transaction::WriteMirror(const RecordChange& primary, RecordAddress address) {
  CO_RETURN_IF_ERROR(primary.original->CheckWritable());
  RecordReader& reader = runner_.GetReader();
  // Lookups refresh only the primary, so a cached mirror with another stamp is probably stale.
  const RecordVersionPointer cached = reader.FindCachedRecord(address);
  const bool allows_cached =
      AllowsCachedRecords() && cached && cached->stamp == primary.original->stamp;
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer mirror, co_await Load(address, allows_cached));
  if (mirror->body.empty()) {
    co_return ReportDamage(address.sector, "invalid mirror of the root directory");
  }
  if (FitsInRecord(primary.changed->body, mirror->body, primary.changed->tag, mirror->tag)) {
    WriteBody(address, primary.changed->body);
    entries_.at(address).changed->tag = primary.changed->tag;
    co_return Status();
  }
  // Current versions of the two copies differ only in which deferred intents they have resolved.
  if (mirror->deferred_intents == primary.original->deferred_intents) {
    co_return MakeDamageError(ErrorKind::kCorruption, address.sector,
                              "the mirror differs from the root directory");
  }
  for (const RecordVersion* const version : std::array{mirror.get(), primary.original.get()}) {
    for (const Stamp stamp : version->deferred_intents) {
      CO_RETURN_IF_ERROR(co_await reader.ReadDeferredOutcome(stamp));
    }
  }
  co_return MakeError(ErrorKind::kRestart);
}

}  // namespace diskbound

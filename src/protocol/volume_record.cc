#include "protocol/volume_record.h"

#include "base/coverage.h"

namespace diskbound {
namespace {

template <typename T>
bool IsSectorRefused(const Result<T>& result) {
  return HasErrorCode(result, EIO) && !HasErrorKind(result, ErrorKind::kUnknownOutcome);
}

VolumeRecord RaiseCounters(VolumeRecord record, const VolumeRecord& other) {
  record.next_incarnation = std::max(record.next_incarnation, other.next_incarnation);
  record.group_count = std::max(record.group_count, other.group_count);
  return record;
}

}  // namespace

Task<Status> VolumeRecordAccess::ReadCopy(Copy& copy) const {
  const Status status = co_await access_.read(copy.address, copy.image);
  copy.is_readable = status.has_value();
  copy.value = status.and_then([&] { return access_.decode(copy.address, copy.image); });
  co_return IsSectorRefused(status) ? Status() : status;
}

Task<Result<VolumeRecord>> VolumeRecordAccess::Read() {
  // In this order, UpdateBackup never replaces flags that are more recent than those it writes.
  CO_RETURN_IF_ERROR(co_await ReadCopy(backup_));
  CO_RETURN_IF_ERROR(co_await ReadCopy(primary_));
  if (!backup_.value) {
    co_return primary_.value;
  }
  co_return RaiseCounters(primary_.value.value_or(*backup_.value), *backup_.value);
}

Task<Result<bool>> VolumeRecordAccess::Replace(VolumeRecord value) {
  if (primary_.value) {
    Result<bool> is_replaced = co_await access_.replace(primary_.address, primary_.image, value);
    if (!IsSectorRefused(is_replaced) || !backup_.value) {
      co_return is_replaced;
    }
  }
  CHECK(backup_.value);
  CountBranch("volume_record.backup_replaced");
  co_return co_await access_.replace(backup_.address, backup_.image, value);
}

Task<Result<VolumeRecord>> VolumeRecordAccess::UpdateBackup() {
  CO_ASSIGN_OR_RETURN(VolumeRecord current, co_await Read());
  // A later change is copied by its own process, so simultaneous joins do not prolong this loop.
  const VolumeRecord first = current;
  const auto is_updated = [&] {
    return backup_.value && RaiseCounters(*backup_.value, first) == *backup_.value &&
           RaiseCounters(*backup_.value, current) == current;
  };
  // A later format can have fields that this release would drop.
  while (backup_.is_readable && current.format_version <= kFormatVersion && !is_updated()) {
    const Result<bool> is_replaced =
        co_await access_.replace(backup_.address, backup_.image, current);
    if (IsSectorRefused(is_replaced) || HasErrorCode(is_replaced, ENOSPC) ||
        is_replaced.value_or(false)) {
      break;
    }
    CO_RETURN_IF_ERROR(is_replaced);
    CO_ASSIGN_OR_RETURN(current, co_await Read());
  }
  co_return current;
}

}  // namespace diskbound

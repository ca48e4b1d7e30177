#include "node/keys/owned_sector.h"

#include "base/coverage.h"

namespace diskbound {

Task<Status> OwnedSector::Read() {
  image_.reset();
  Sector image{};
  const Status status = co_await session_.GetVolume().Read(address_.sector, image);
  if (status) {
    image_ = image;
    refused_read_count_ = 0;
  } else if (IsDamage(status)) {
    co_await RecordRefusal(refused_read_count_);
  }
  co_return status;
}

Task<Result<bool>> OwnedSector::Replace(Bytes body) {
  const Sector expected = std::exchange(image_, std::nullopt).value();
  const Sector desired = session_.GetVolume().MakePlainImage(address_, std::move(body));
  co_return co_await RecordWrite(
      desired, co_await session_.GetChannel().Swap(address_.sector, expected, desired));
}

Task<Result<bool>> OwnedSector::Overwrite(Bytes body) {
  image_.reset();
  const Sector desired = session_.GetVolume().MakePlainImage(address_, std::move(body));
  const Status status =
      co_await session_.GetChannel().Write(address_.sector, desired, Priority::kMetadata);
  if (HasErrorKind(status, ErrorKind::kUnknownOutcome)) {
    co_return false;
  }
  co_return co_await RecordWrite(desired, status.map([] { return true; }));
}

Task<Result<bool>> OwnedSector::RecordWrite(Sector desired, Result<bool> result) {
  if (result.value_or(false)) {
    image_ = desired;
    refused_write_count_ = 0;
  } else if (IsDamage(result)) {
    co_await RecordRefusal(refused_write_count_);
  }
  co_return result;
}

// Only a plain write makes a device replace an unreadable sector. This one may land at any later
// time, because all nodes take a tombstone for damage: it matches every key and answers no request.
Task<> OwnedSector::RecordRefusal(int& count) {
  if (++count % kRefusalsPerRewrite == 0) {
    CountBranch("keys.sector_rewritten");
    const Sector image = session_.GetVolume().MakePlainImage(address_, EncodeBody(Tombstone()));
    std::ignore = co_await session_.GetChannel().Write(address_.sector, image, Priority::kMetadata);
  }
}

}  // namespace diskbound

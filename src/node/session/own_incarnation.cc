#include "node/session/own_incarnation.h"

#include "node/volume/backoff.h"

namespace diskbound {
namespace {

Task<Status> RetryWhileUnreachable(Volume& volume, absl::FunctionRef<Task<Status>()> call) {
  for (Backoff backoff(volume);;) {
    if (Status status = co_await call(); !HasErrorKind(status, ErrorKind::kUnavailable)) {
      // From a device, EBUSY has this one meaning.
      if (HasErrorCode(status, EBUSY)) {
        status.error().kind = ErrorKind::kRegistrationRefused;
      }
      co_return status;
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

}  // namespace

Task<Status> RegisterKey(Volume& volume, uint64_t key) {
  co_return co_await RetryWhileUnreachable(volume,
                                           [&] { return volume.GetDevice().Register(key); });
}

Task<Result<bool>> DrainDevice(Volume& volume, Task<Status> (BlockDevice::*drain)()) {
  const Status status =
      co_await RetryWhileUnreachable(volume, [&] { return (volume.GetDevice().*drain)(); });
  if (!status && status.error().kind != ErrorKind::kCannotDrain) {
    co_return tl::unexpected(status.error());
  }
  co_return status.has_value();
}

Task<Result<uint64_t>> RegisterNewKey(Volume& volume) {
  // A registration belongs to the path, so a new key would readmit earlier commands. A path that
  // cannot be drained does not get the key, and must not keep the node out.
  CO_RETURN_IF_ERROR(co_await DrainDevice(volume));
  const uint64_t key = volume.GetRuntime().GenerateRandom() | 1;
  CO_RETURN_IF_ERROR(co_await RegisterKey(volume, key));
  co_return key;
}

Task<Result<std::unique_ptr<OwnIncarnation>>> CreateOwnIncarnation(Volume& volume,
                                                                   RecordReader& reader,
                                                                   Registration registration) {
  CO_RETURN_IF_ERROR(co_await CheckVolumeIsAvailable(volume));
  uint64_t key = 0;
  if (volume.GetDevice().HasReservations() && registration == Registration::kNew) {
    CO_ASSIGN_OR_RETURN(key, co_await RegisterNewKey(volume));
  }
  auto channel = std::make_unique<WriteChannel>(volume);
  CO_ASSIGN_OR_RETURN(
      NewIncarnation incarnation,
      co_await CreateIncarnation(*channel, registration == Registration::kExisting));
  co_return std::make_unique<OwnIncarnation>(std::move(channel), reader, std::move(incarnation),
                                             key);
}

Task<Status> OwnIncarnation::RecordEnd() {
  Volume& volume = channel_->GetVolume();
  CO_RETURN_IF_ERROR(co_await journal_.WriteBackup());
  if (volume.GetSuperblock().GetJournalBackupAddress(journal_.GetIncarnation())) {
    co_return Status();
  }
  const RecordAddress address = volume.GetSuperblock().GetJournalAddress(journal_.GetIncarnation());
  CO_ASSIGN_OR_RETURN(StoredRecord<Journal> record,
                      co_await volume.ReadPlainRecord<Journal>(address));
  Journal closed = record.value;
  closed.is_closed = true;
  CO_RETURN_IF_ERROR(co_await channel_->Replace(address, record, std::move(closed)));
  co_return Status();
}

Task<> OwnIncarnation::Close() {
  channel_->Revoke("closed");
  co_await channel_->WaitUntilClosed();
}

}  // namespace diskbound

#include "testing/simulator/simulated_device.h"

#include "base/coverage.h"

namespace diskbound {
namespace {

// Fills the destination of a failed read, so that a caller that uses it gets a wrong result.
constexpr uint8_t kPoisonByte = 0xdb;

}  // namespace

SimulatedLun::RequestPointer SimulatedDevice::CreateRequest() const {
  auto request = std::make_shared<SimulatedLun::Request>();
  request->process = &process_;
  request->initiator = initiator_;
  return request;
}

Task<IoStatus> SimulatedDevice::Execute(Command command) {
  const bool is_unmap = command.kind == Command::Kind::kUnmap;
  const Bytes zeros(command.unmap_sector_count * kSectorSize);
  if (is_unmap) {
    command.kind = Command::Kind::kWrite;
    command.source = zeros;
  }
  const size_t size = command.GetSize();
  CHECK(size > 0 && size <= kMaxTransferSize && size % kSectorSize == 0);
  const SimulatedLun::RequestPointer request = CreateRequest();
  request->kind = command.kind;
  request->is_unmap = is_unmap;
  request->priority = command.priority;
  request->sector = command.sector;
  request->data.assign(command.source.begin(), command.source.end());
  request->data.resize(size);
  request->expected.assign(command.expected.begin(), command.expected.end());

  const IoStatus status = co_await lun_.Submit(request);
  unknown_write_count_ +=
      command.kind == Command::Kind::kWrite && status == IoStatus::kUnknown ? 1 : 0;
  if (command.kind != Command::Kind::kRead) {
    // A real transport reads the buffers at any time until the command completes.
    CHECK(std::memcmp(command.source.data(), request->data.data(), size) == 0);
    CHECK(std::equal(command.expected.begin(), command.expected.end(), request->expected.begin()));
  } else if (status == IoStatus::kOk) {
    std::memcpy(command.destination.data(), request->data.data(), size);
  } else {
    std::memset(command.destination.data(), kPoisonByte, size);
  }
  co_return status;
}

Task<Status> SimulatedDevice::ExecuteControl(std::function<Status()> control) {
  const SimulatedLun::RequestPointer request = CreateRequest();
  request->control = std::move(control);
  if (co_await lun_.Submit(request) != IoStatus::kOk) {
    co_return MakeError(ErrorKind::kUnavailable, "the simulated LUN is unreachable");
  }
  co_return request->control_status;
}

Task<Status> SimulatedDevice::Drain() {
  if (!lun_.options_.supports_drain) {
    co_return MakeError(ErrorKind::kCannotDrain, "the simulated transport cannot drain");
  }
  std::set<uint64_t> abandoned_orders;
  for (const auto& [order, request] : lun_.requests_) {
    if (request->initiator == initiator_ && request->sender == nullptr) {
      abandoned_orders.insert(order);
    }
  }
  co_return co_await ExecuteControl([&lun = lun_, abandoned_orders] {
    lun.AbortRequests(
        [&](const auto& request) { return abandoned_orders.contains(request.order); });
    return Status();
  });
}

Task<Status> SimulatedDevice::Register(uint64_t key) {
  CHECK(HasReservations());
  return ExecuteControl([&lun = lun_, initiator = initiator_, key] {
    lun.reservations_.Register(initiator, key);
    return Status();
  });
}

Task<Status> SimulatedDevice::PreemptAndAbort(uint64_t victim_key) {
  CHECK(HasReservations());
  const LunOptions& options = lun_.options_;
  const bool is_atomic = options.max_abort_duration.count() == 0;
  // The command may execute after the process and this device have ended.
  CO_RETURN_IF_ERROR(
      co_await ExecuteControl([&lun = lun_, initiator = initiator_, keys = preempted_keys_,
                               victim_key, is_atomic]() -> Status {
        ASSIGN_OR_RETURN(const bool is_found, lun.Preempt(initiator, victim_key));
        if (is_atomic) {
          lun.FinishAbort(victim_key);
        } else if (is_found) {
          keys->insert(victim_key);
        }
        return {};
      }));
  if (is_atomic) {
    co_return Status();
  }
  if (!preempted_keys_->contains(victim_key)) {
    CountBranch("device.preempted_key_missing");
    co_return MakeError(ErrorKind::kKeyAlreadyRemoved);
  }
  co_await process_.Sleep(
      lun_.world_.GetRandom().GenerateDuration(options.max_latency, options.max_abort_duration));
  co_return co_await ExecuteControl([&lun = lun_, victim_key] {
    lun.FinishAbort(victim_key);
    return Status();
  });
}

}  // namespace diskbound

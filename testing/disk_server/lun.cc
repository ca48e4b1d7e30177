#include "testing/disk_server/lun.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "device/block_device.h"
#include "testing/disk_server/fault_injector.h"

namespace diskbound::disk_server {
namespace {

using wire::Opcode;
using wire::ReplyCode;

constexpr size_t kMaxInitiatorCount = 65536;
constexpr std::array kResultNames = {"ok",     "miscompare", "reservation_conflict",
                                     "failed", "aborted",    "no_space"};

bool HasCrashPoint(const Request& request, std::string_view point) {
  return HasFault(request, [point](const FaultRule& rule) { return rule.crash == point; });
}

bool IsAborted(const Request& request) {
  const Session& session = *request.session;
  return IsSuperseded(session) || request.preemption_epoch != session.initiator->preemption_epoch ||
         (request.command.tag < session.drain_tag &&
          !std::ranges::binary_search(session.awaited_tags, request.command.tag));
}

// Two hosts can use one name. On an array they would be two initiators.
void FenceOtherClients(const Session& session) {
  Initiator& initiator = *session.initiator;
  initiator.fenced_clients.merge(initiator.active_clients);
  initiator.active_clients = {session.client_id};
  initiator.fenced_clients.erase(session.client_id);
  initiator.fenced_clients.erase(0);
}

// Returns false if the client is fenced.
bool AdmitClient(const Session& session) {
  session.initiator->active_clients.insert(session.client_id);
  return !session.initiator->fenced_clients.contains(session.client_id);
}

void Drain(const Request& request) {
  Session& session = *request.session;
  FenceOtherClients(session);
  session.drain_epoch = ++session.initiator->drain_epoch;
  session.drain_tag = request.command.tag;
  session.awaited_tags.resize(request.GetData().size() / sizeof(uint64_t));
  std::ranges::copy(request.GetData(), reinterpret_cast<uint8_t*>(session.awaited_tags.data()));
  std::ranges::sort(session.awaited_tags);
}

void CountCommand(const Request& request, Counters& counters) {
  counters.transfer_busy_ns += request.schedule.transfer_time.count();
  counters.caw_busy_ns += request.schedule.caw_time.count();
  const ReplyCode code = request.header.code;
  if (code == ReplyCode::kReservationConflict) {
    ++counters.reservation_conflicts;
  } else if (code == ReplyCode::kAborted) {
    ++counters.aborts;
  } else if (code == ReplyCode::kFailed || code == ReplyCode::kNoSpace) {
    ++counters.failures;
  } else if (request.command.opcode == Opcode::kRead) {
    ++counters.reads;
    counters.read_bytes += request.GetLength();
  } else if (request.command.opcode == Opcode::kWrite) {
    ++counters.writes;
    counters.written_bytes += request.GetLength();
  } else if (request.command.opcode == Opcode::kCompareAndWrite) {
    ++counters.caws;
    counters.miscompares += code == ReplyCode::kMiscompare ? 1 : 0;
  }
}

}  // namespace

nlohmann::ordered_json DescribeRequest(const Request& request) {
  nlohmann::ordered_json description = {{"initiator", request.session->initiator->name},
                                        {"kind", request.GetKindName()}};
  if (request.GetLength() > 0) {
    description["sector"] = request.command.argument;
    description["length"] = request.GetLength();
  } else if (request.command.opcode != Opcode::kDrain) {
    description["key"] = request.command.argument;
  }
  return description;
}

Lun::Lun(std::unique_ptr<Store> store, uint64_t sector_count, bool has_reservations, File trace)
    : store_(std::move(store)),
      identity_{store_->GetSerialNumber(), sector_count, has_reservations ? 1U : 0U},
      trace_(std::move(trace)),
      reservations_(has_reservations ? store_->GetInitialReservations() : ReservationTable()) {}

Status Lun::LogIn(Session& session, const std::string& initiator_name) {
  const std::lock_guard lock(table_mutex_);
  if (initiators_.size() >= kMaxInitiatorCount && !initiators_.contains(initiator_name)) {
    return MakeError(ENOSPC, "the server already knows {} initiator names", kMaxInitiatorCount);
  }
  const auto [entry, is_new] = initiators_.try_emplace(initiator_name);
  Initiator& initiator = entry->second;
  if (is_new) {
    initiator.name = initiator_name;
    initiator.may_write = reservations_.MayWrite(initiator_name);
  }
  session.initiator = &initiator;
  session.drain_epoch = initiator.drain_epoch;
  return {};
}

Status Lun::Validate(const Request& request) const {
  const uint64_t sector = request.command.argument;
  const uint64_t sector_count = request.GetLength() / kSectorSize;
  if (request.command.opcode == Opcode::kUnmap &&
      (sector_count == 0 || sector_count > wire::kMaxUnmapSectorCount)) {
    return MakeError(EINVAL, "an unmap has {} sectors; expected 1 to {}", sector_count,
                     wire::kMaxUnmapSectorCount);
  }
  if (sector_count == 0) {
    return identity_.has_reservations != 0
               ? Status()
               : MakeError(ENOTSUP, "the disk server runs without --reservations");
  }
  if (sector > identity_.sector_count || sector_count > identity_.sector_count - sector) {
    return MakeError(EINVAL, "{} sectors at sector {} exceed the LUN's {} sectors", sector_count,
                     sector, identity_.sector_count);
  }
  return {};
}

void Lun::Execute(Request& request) {
  std::unique_lock trace_lock(trace_mutex_, std::defer_lock);
  if (trace_.IsOpen()) {
    trace_lock.lock();
  }
  // Drains and reservation commands exclude each other.
  std::unique_lock table_lock(table_mutex_, std::defer_lock);
  if (request.GetLength() == 0) {
    table_lock.lock();
  }
  Initiator& initiator = *request.session->initiator;
  std::unique_lock initiator_lock(initiator.mutex);
  ExecuteUnderLock(request, initiator_lock);
  CountCommand(request, initiator.counters);
  AppendTrace(request, kResultNames.at(static_cast<size_t>(request.header.code)));
  if (HasCrashPoint(request, "after")) {
    Crash(request, "after");
  }
}

void Lun::ExecuteUnderLock(Request& request, std::unique_lock<std::mutex>& initiator_lock) {
  const Initiator& initiator = *request.session->initiator;
  const Opcode opcode = request.command.opcode;
  const bool is_torn = HasCrashPoint(request, "middle");
  if (HasCrashPoint(request, "before") || (is_torn && opcode != Opcode::kWrite)) {
    Crash(request, "before");
  }
  const bool is_aborted = IsAborted(request);
  if (is_aborted || (opcode != Opcode::kRead && !AdmitClient(*request.session))) {
    request.SetReply(is_aborted ? ReplyCode::kAborted : ReplyCode::kReservationConflict);
  } else if (opcode == Opcode::kDrain) {
    Drain(request);
    request.SetReply(ReplyCode::kOk);
  } else if (HasFault(request, &FaultRule::fail)) {
    request.SetReply(ReplyCode::kFailed, "injected medium error");
  } else if (request.GetLength() == 0) {
    initiator_lock.unlock();
    request.SetReply(ChangeReservation(request));
    initiator_lock.lock();
  } else if (opcode == Opcode::kRead) {
    request.SetReply(Transfer(request, request.GetLength()));
    request.payload = {request.GetData()};
  } else if (!initiator.may_write) {
    request.SetReply(ReplyCode::kReservationConflict);
  } else if (HasFault(request, &FaultRule::no_space)) {
    request.SetReply(ReplyCode::kNoSpace);
  } else if (opcode == Opcode::kCompareAndWrite) {
    request.SetReply(CompareAndWrite(request));
  } else if (opcode == Opcode::kUnmap) {
    request.SetReply(Unmap(request));
  } else {
    const size_t sector_count = request.GetLength() / kSectorSize;
    request.SetReply(Transfer(request, (is_torn ? sector_count / 2 : sector_count) * kSectorSize));
  }
  if (is_torn) {
    Crash(request, "middle");
  }
}

// As on an array, a command is atomic per sector and not as a whole.
ReplyCode Lun::Transfer(Request& request, size_t length) {
  uint64_t offset = request.command.argument * kSectorSize;
  for (std::span<uint8_t> rest = request.GetData().first(length); !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), kChunkSize - offset % kChunkSize));
    const std::lock_guard lock(stripes_[GetStripeIndex(offset / kChunkSize)].mutex);
    const WriteSequence sequence = request.command.opcode == Opcode::kRead
                                       ? store_->Read(offset, part)
                                       : store_->Write(offset, part);
    request.required_sequence = std::max(request.required_sequence, sequence);
    rest = rest.subspan(part.size());
    offset += part.size();
  }
  return ReplyCode::kOk;
}

ReplyCode Lun::Unmap(Request& request) {
  static constexpr std::array<uint8_t, kChunkSize> kZeros{};
  uint64_t offset = request.command.argument * kSectorSize;
  for (const uint64_t end = offset + request.GetLength(); offset < end;) {
    const size_t size = std::min(end - offset, kChunkSize - offset % kChunkSize);
    const std::lock_guard lock(stripes_[GetStripeIndex(offset / kChunkSize)].mutex);
    request.required_sequence = size == kChunkSize
                                    ? store_->UnmapChunk(offset)
                                    : store_->Write(offset, std::span(kZeros).first(size));
    offset += size;
  }
  return ReplyCode::kOk;
}

ReplyCode Lun::CompareAndWrite(Request& request) {
  const uint64_t offset = request.command.argument * kSectorSize;
  const std::lock_guard lock(stripes_[GetStripeIndex(offset / kChunkSize)].mutex);
  Sector current;
  request.required_sequence = store_->Read(offset, current);
  if (std::memcmp(current.data(), request.GetData().data(), kSectorSize) != 0) {
    return ReplyCode::kMiscompare;
  }
  request.required_sequence = store_->Write(offset, request.GetData().subspan(kSectorSize));
  return ReplyCode::kOk;
}

// The new table is durable before any command sees it.
ReplyCode Lun::ChangeReservation(const Request& request) {
  const std::string& name = request.session->initiator->name;
  ReservationTable table = reservations_;
  std::vector<std::string> victims;
  if (request.command.opcode == Opcode::kRegister) {
    table.Register(name, request.command.argument);
  } else if (auto result = table.Preempt(name, request.command.argument)) {
    victims = std::move(*result);
  } else {
    return ReplyCode::kReservationConflict;
  }
  if (!victims.empty()) {
    preempted_keys_.insert(request.command.argument);
  } else if (request.command.opcode == Opcode::kPreemptAndAbort &&
             !preempted_keys_.contains(request.command.argument)) {
    // Another key may have replaced this one, and then its owner can still write.
    return ReplyCode::kMiscompare;
  }
  if (table.GetKeys() != reservations_.GetKeys()) {
    store_->SaveReservations(table);
  }
  reservations_ = std::move(table);
  for (auto& [other_name, initiator] : initiators_) {
    const std::lock_guard lock(initiator.mutex);
    initiator.may_write = reservations_.MayWrite(other_name);
    initiator.preemption_epoch += std::ranges::count(victims, other_name);
  }
  return ReplyCode::kOk;
}

void Lun::AppendTrace(const Request& request, std::string_view result) {
  if (trace_.IsOpen()) {
    nlohmann::ordered_json line = DescribeRequest(request);
    line["result"] = result;
    line["time_ns"] = GetWallTime().count();
    ExitOnError(trace_.Write(0, wire::TextToBytes(SerializeJson(line) + '\n')));  // O_APPEND
  }
}

// What the command has written so far is there after the restart.
void Lun::Crash(const Request& request, std::string_view point) {
  while (GetDurableSequence() < request.required_sequence) {
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  if (point != "after") {
    AppendTrace(request, fmt::format("crash_{}", point));
  }
  spdlog::warn("injected crash at point '{}' of {}", point,
               SerializeJson(DescribeRequest(request)));
  std::_Exit(kCrashExitCode);
}

CounterReport Lun::GetCounters() {
  const std::lock_guard table_lock(table_mutex_);
  CounterReport report;
  report.uptime_ns = (GetMonotonicTime() - start_time_).count();
  for (auto& [name, initiator] : initiators_) {
    const std::lock_guard lock(initiator.mutex);
    if (initiator.counters != Counters()) {
      report.initiators[name] = initiator.counters;
      report.total += initiator.counters;
    }
  }
  return report;
}

ReservationTable Lun::GetReservations() {
  const std::lock_guard lock(table_mutex_);
  return reservations_;
}

}  // namespace diskbound::disk_server

#include "support/mock_scsi_target.h"

#include <boost/endian/conversion.hpp>

namespace diskbound::scsi {
namespace {

using boost::endian::load_big_u32;
using boost::endian::load_big_u64;
using boost::endian::store_big_u32;
using boost::endian::store_big_u64;

Response MakeConflict() { return {.status = 0x18}; }

class MockChannel final : public Channel {
 public:
  MockChannel(MockTarget& target, MockPath& path, SimulatedProcess& process)
      : target_(target), path_(path), process_(process) {}

  void Submit(Request request, Callback callback) override {
    target_.Submit(path_, std::move(request),
                   [callback, lifetime = std::weak_ptr(lifetime_), &process = process_,
                    &path = path_](Response response) {
                     if (path.error_count && (response.status != 0 || response.host_status != 0)) {
                       ++*path.error_count;
                     }
                     response.nexus_error_count = path.error_count;
                     if (!lifetime.expired()) {
                       callback(std::move(response));
                       process.RequestRun();
                     }
                   });
  }

 private:
  MockTarget& target_;
  MockPath& path_;
  SimulatedProcess& process_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

class MockTransport final : public Transport {
 public:
  MockTransport(MockTarget& target, MockHost& host, SimulatedProcess& process)
      : target_(target), host_(host), process_(process) {}

  std::vector<PathInfo> ListPaths() override {
    std::vector<PathInfo> paths;
    for (const MockPath& path : host_.paths) {
      if (path.is_listed) {
        paths.push_back(path.info);
      }
    }
    return paths;
  }

  std::unique_ptr<Channel> OpenChannel(const std::string& path_name) override {
    return std::make_unique<MockChannel>(target_, host_.paths.at(std::stoul(path_name)), process_);
  }

  Status AcquireExclusiveUse() override {
    if (!host_.claim.expired() && host_.claim.lock() != claim_) {
      return MakeError(EBUSY);
    }
    host_.claim = claim_;
    return {};
  }

 private:
  MockTarget& target_;
  MockHost& host_;
  SimulatedProcess& process_;
  std::shared_ptr<bool> claim_ = std::make_shared<bool>();
};

}  // namespace

Response MakeSense(uint8_t key, uint8_t code, uint8_t qualifier) {
  return {.status = 0x02, .sense = {0x70, 0, key, 0, 0, 0, 0, 10, 0, 0, 0, 0, code, qualifier}};
}

Response MakeTransportError() { return {.host_status = 0x0F}; }

size_t MockPath::CountRequests(uint8_t opcode) const {
  return std::ranges::count(requests, opcode,
                            [](const Request& request) { return request.cdb[0]; });
}

MockPath& MockHost::AddPath() {
  return paths.emplace_back(MockPath{.info = {.name = std::to_string(paths.size()),
                                              .address = std::to_string(paths.size()),
                                              .queue_depth = 32,
                                              .max_transfer_size = kMaxTransferSize}});
}

MockHost& MockTarget::AddHost(size_t path_count) {
  MockHost& host = hosts_.emplace_back();
  while (host.paths.size() < path_count) {
    host.AddPath();
  }
  return host;
}

std::unique_ptr<Transport> MockTarget::CreateTransport(MockHost& host, SimulatedProcess& process) {
  return std::make_unique<MockTransport>(*this, host, process);
}

void MockTarget::Submit(MockPath& path, Request request, Channel::Callback callback) {
  path.requests.push_back(request);
  if (path.should_hold && path.should_hold(request)) {
    path.held_commands.push_back({std::move(request), std::move(callback)});
    return;
  }
  const Duration delay = path.latency + (request.IsWrite() ? path.write_delay : Duration());
  world_.Schedule(delay, [this, &path, request, callback] {
    const std::optional<Response> response =
        path.intercept ? path.intercept(request) : std::nullopt;
    callback(path.is_down ? MakeTransportError() : response ? *response : Execute(path, request));
  });
}

void MockTarget::Release(MockPath& path) {
  path.should_hold = nullptr;
  for (const MockPath::HeldCommand& command : std::exchange(path.held_commands, {})) {
    command.callback(Execute(path, command.request));
  }
}

void MockTarget::Drop(MockPath& path) {
  path.should_hold = nullptr;
  for (const MockPath::HeldCommand& command : std::exchange(path.held_commands, {})) {
    command.callback(MakeTransportError());
  }
}

std::vector<uint64_t> MockTarget::ListKeys() const {
  std::vector<uint64_t> keys;
  for (const MockHost& host : hosts_) {
    for (const MockPath& path : host.paths) {
      if (path.key != 0) {
        keys.push_back(path.key);
      }
    }
  }
  return keys;
}

void MockTarget::DiscardCache() {
  for (const auto& [sector, contents] : std::exchange(durable_sectors_, {})) {
    store.sectors[sector] = contents;
  }
}

bool MockTarget::IsExcluded(const MockPath& path) const {
  return reservation_type != 0 && path.key == 0;
}

void MockTarget::SetKey(MockPath& path, uint64_t key) {
  path.key = key;
  for (MockHost& host : hosts_) {
    if (std::ranges::none_of(host.paths, [&](const MockPath& other) { return &other == &path; })) {
      continue;
    }
    for (MockPath& other : host.paths) {
      if (registration_scope == RegistrationScope::kHost ||
          (registration_scope == RegistrationScope::kAdapter &&
           other.info.adapter == path.info.adapter)) {
        other.key = key;
      }
    }
  }
}

void MockTarget::UpdateCache(const Command& command, bool has_fua_bit,
                             std::span<const Sector> previous) {
  for (size_t index = 0; index < previous.size(); ++index) {
    if (has_fua_bit) {
      durable_sectors_.erase(command.sector + index);
    } else if (command.kind != Command::Kind::kRead && has_write_cache && cache_support != 2) {
      durable_sectors_.try_emplace(command.sector + index, previous[index]);
    }
  }
}

Response MockTarget::Execute(MockPath& path, const Request& request) {
  reset_count += request.is_lun_reset ? 1 : 0;
  Buffer data(64);
  switch (request.cdb[0]) {
    case 0x00:  // TEST UNIT READY
      return {};
    case 0x12:  // INQUIRY
      if (request.cdb[2] == 0x83) {
        // A designator of the target port, which differs by path, then one of the logical unit.
        data = {0, 0x83, 0, 14, 1, 0x14, 0, 1, 0, 1, 0x03, 0, 5, 0, 0, 0, 0, path.lun_identifier};
        data[8] = path.info.name.back();
        store_big_u32(&data[13], designator_prefix);
      } else if (request.cdb[2] == 0x86) {
        if (!cache_support) {
          return MakeSense(0x5, 0x24, 0);
        }
        data[1] = 0x86;
        data[6] = *cache_support;
      } else if (request.cdb[2] == 0xB0) {
        store_big_u32(&data[8], max_transfer_sectors);
        store_big_u32(&data[20], max_unmap_sectors);
        store_big_u32(&data[28], unmap_granularity);
        store_big_u32(&data[24], 1);
      } else {
        data[5] = alua_support << 4;
        std::ranges::copy(model, &data[8]);
      }
      return {.data_in = data};
    case 0x9E:  // READ CAPACITY(16)
      store_big_u64(data.data(), store.GetSectorCount() - 1);
      store_big_u32(&data[8], sector_size);
      data[14] = (is_thin ? 0x80 : 0) | (max_unmap_sectors > 0 ? 0x40 : 0);
      return {.data_in = data};
    case kSynchronizeCacheOpcode:
      if (IsExcluded(path)) {
        return MakeConflict();
      }
      durable_sectors_.clear();
      return {};
    case kModeSenseOpcode:
      if (restricts_mode_sense && IsExcluded(path)) {
        return MakeConflict();
      }
      data[3] = has_fua ? 0x10 : 0;
      data[8] = 0x08;
      data[10] = has_write_cache ? 0x04 : 0;
      return {.data_in = data};
    case kReserveInOpcode:
      return ExecuteReserveIn(request);
    case kReserveOutOpcode:
      return ExecuteReserveOut(path, request);
    default:
      return ExecuteTransfer(path, request);
  }
}

Response MockTarget::ExecuteTransfer(const MockPath& path, const Request& request) {
  if (request.IsWrite() && IsExcluded(path)) {
    return MakeConflict();
  }
  if (request.cdb[0] == 0x42) {  // UNMAP
    const Buffer& list = *request.data_out;
    CHECK(request.cdb[8] == list.size() && list[1] + 2U == list.size() && list[3] == 16);
    const SectorNumber first(load_big_u64(&list[8]));
    const uint32_t count = load_big_u32(&list[16]);
    if (count > max_unmap_sectors) {
      return MakeSense(0x5, 0x26, 0);
    }
    for (uint32_t index = 0; index < count; ++index) {
      store.sectors.erase(first + index);
    }
    const uint64_t size = std::max(unmap_granularity, 1U);
    const uint64_t first_granule = (first.GetValue() + size - 1) / size;
    const uint64_t end_granule = (first.GetValue() + count) / size;
    unmapped_sector_count += (std::max(end_granule, first_granule) - first_granule) * size;
    return {};
  }
  if (request.IsWrite() && is_pool_full) {
    return MakeSense(0x7, 0x27, 0x07);
  }
  const uint32_t sector_count = load_big_u32(&request.cdb[10]);
  const bool has_fua_bit = (request.cdb[1] & 0x08) != 0;
  if ((has_fua_bit && !has_fua) ||
      (max_transfer_sectors != 0 && sector_count > max_transfer_sectors)) {
    return MakeSense(0x5, 0x24, 0);
  }
  Response response{.data_in = Buffer(request.data_in_size)};
  Command command{.sector = SectorNumber(load_big_u64(&request.cdb[2])),
                  .destination = response.data_in};
  if (request.IsWrite()) {
    const std::span<const uint8_t> data = *request.data_out;
    const bool is_conditional = request.cdb[0] == kCompareAndWriteOpcode;
    command.kind = is_conditional ? Command::Kind::kCompareAndWrite : Command::Kind::kWrite;
    command.expected = data.first(is_conditional ? kSectorSize : 0);
    command.source = data.subspan(command.expected.size());
  }
  CHECK(command.GetSize() == sector_count * kSectorSize);
  std::vector<Sector> previous(sector_count);
  for (size_t index = 0; index < sector_count; ++index) {
    previous[index] = store.GetSector(command.sector + index);
  }
  const IoStatus status = store.Apply(command);
  if (status == IoStatus::kOk) {
    UpdateCache(command, has_fua_bit, previous);
    return response;
  }
  return status == IoStatus::kMiscompare ? MakeSense(0xE, 0x1D, 0) : MakeSense(0x5, 0x21, 0);
}

Response MockTarget::ExecuteReserveIn(const Request& request) const {
  Buffer data(24);
  if (request.cdb[1] == 0) {
    const std::vector<uint64_t> keys = ListKeys();
    data.resize(8 + 8 * keys.size());
    store_big_u32(&data[4], 8 * keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
      store_big_u64(&data[8 + 8 * index], keys[index]);
    }
  } else if (request.cdb[1] == 1) {
    data[7] = reservation_type == 0 ? 0 : 16;
    data[21] = reservation_type;
  } else {
    data = {0, 8, static_cast<uint8_t>(has_aptpl), 0x80, 0xEA, 0x01, 0, 0};
  }
  return {.data_in = data};
}

Response MockTarget::ExecuteReserveOut(MockPath& path, const Request& request) {
  const Buffer& parameters = *request.data_out;
  const uint64_t action_key = load_big_u64(&parameters[8]);
  const uint8_t action = request.cdb[1];
  if (action != 6 && path.key != load_big_u64(parameters.data())) {
    return MakeConflict();
  }
  if (action == 0 || action == 6) {
    CHECK(parameters[20] == 0x01);
    if (path.key == 0 && action_key != 0 && ListKeys().size() >= max_registration_count) {
      return MakeSense(0x5, 0x55, 0x04);
    }
    SetKey(path, action_key);
    reservation_type = ListKeys().empty() ? 0 : reservation_type;
    return {};
  }
  if (path.key == 0) {
    return MakeConflict();
  }
  if (action == 1) {
    reservation_type = request.cdb[2];
    return {};
  }
  CHECK(action == 5 && action_key != 0);
  const size_t initial_count = ListKeys().size();
  for (MockHost& host : hosts_) {
    for (MockPath& victim : host.paths) {
      victim.key = victim.key == action_key ? 0 : victim.key;
    }
  }
  return ListKeys().size() == initial_count ? MakeConflict() : Response();
}

}  // namespace diskbound::scsi

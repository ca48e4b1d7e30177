// A SCSI target in virtual time, with the faults of real fabrics.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "device/scsi/transport.h"
#include "support/memory_device.h"
#include "testing/simulator/world.h"

namespace diskbound::scsi {

inline constexpr uint8_t kSynchronizeCacheOpcode = 0x35;
inline constexpr uint8_t kModeSenseOpcode = 0x5A;
inline constexpr uint8_t kReadOpcode = 0x88;
inline constexpr uint8_t kCompareAndWriteOpcode = 0x89;
inline constexpr uint8_t kWriteOpcode = 0x8A;
inline constexpr uint8_t kReserveInOpcode = 0x5E;
inline constexpr uint8_t kReserveOutOpcode = 0x5F;

// Returns CHECK CONDITION with fixed-format sense data.
Response MakeSense(uint8_t key, uint8_t code, uint8_t qualifier);
Response MakeTransportError();

struct MockPath {
  struct HeldCommand {
    Request request;
    Channel::Callback callback;
  };

  [[nodiscard]] size_t CountRequests(uint8_t opcode) const;

  PathInfo info;
  bool is_listed = true;
  // Commands fail with a transport error.
  bool is_down = false;
  Duration latency = std::chrono::milliseconds(1);
  // Added to `latency` for the commands that can change the LUN.
  Duration write_delay{};
  uint8_t lun_identifier = 1;
  uint64_t key = 0;
  // Counts the answers other than GOOD. A test adds the unit attentions that the kernel consumes.
  std::optional<uint64_t> error_count = 0;
  // Sees each command on arrival. If it returns a response, the command is not executed.
  std::function<std::optional<Response>(const Request&)> intercept;
  // Selects commands that stay in the fabric until Release() or Drop().
  std::function<bool(const Request&)> should_hold;
  std::vector<HeldCommand> held_commands;
  std::vector<Request> requests;
};

struct MockHost {
  MockPath& AddPath();

  std::deque<MockPath> paths;
  std::weak_ptr<bool> claim;
};

class MockTarget {
 public:
  // The paths to which one registration applies.
  enum class RegistrationScope : uint8_t { kPath, kAdapter, kHost };

  explicit MockTarget(World& world) : world_(world) {}

  MockHost& AddHost(size_t path_count);
  std::unique_ptr<Transport> CreateTransport(MockHost& host, SimulatedProcess& process);

  void Submit(MockPath& path, Request request, Channel::Callback callback);
  Response Execute(MockPath& path, const Request& request);
  // Executes and answers the held commands, and stops holding.
  void Release(MockPath& path);
  // Fails the held commands with a transport error, and stops holding.
  void Drop(MockPath& path);
  [[nodiscard]] std::vector<uint64_t> ListKeys() const;
  // Reverts the writes that are only in the volatile cache.
  void DiscardCache();

  MemoryDevice store{400'000'000'000'000};
  // The vendor and product fields of the standard INQUIRY data.
  std::string model = "MOCK";
  // The first bytes of the NAA designator.
  uint32_t designator_prefix = 0;
  // The TPGS field of the standard INQUIRY data: 1 is implicit ALUA, 2 explicit, 3 both.
  uint8_t alua_support = 0;
  uint32_t sector_size = 512;
  uint32_t max_transfer_sectors = 0;
  bool has_fua = true;
  bool has_write_cache = true;
  // Byte 6 of the Extended INQUIRY Data page: 1 is V_SUP, 2 is NV_SUP. Unset if there is no page.
  std::optional<uint8_t> cache_support;
  bool is_thin = false;
  // Above 0, a thin LUN zeroes unmapped sectors.
  uint32_t max_unmap_sectors = 0;
  // OPTIMAL UNMAP GRANULARITY, in sectors.
  uint32_t unmap_granularity = 0;
  uint64_t unmapped_sector_count = 0;
  bool is_pool_full = false;
  bool has_aptpl = true;
  // Whether a reservation excludes MODE SENSE from paths that are not registered.
  bool restricts_mode_sense = false;
  RegistrationScope registration_scope = RegistrationScope::kPath;
  size_t max_registration_count = SIZE_MAX;
  uint8_t reservation_type = 0;
  size_t reset_count = 0;

 private:
  [[nodiscard]] bool IsExcluded(const MockPath& path) const;
  void SetKey(MockPath& path, uint64_t key);
  // Records whether the sectors of a successful `command` are durable. `previous` is their
  // contents.
  void UpdateCache(const Command& command, bool has_fua_bit, std::span<const Sector> previous);
  Response ExecuteTransfer(const MockPath& path, const Request& request);
  Response ExecuteReserveIn(const Request& request) const;
  Response ExecuteReserveOut(MockPath& path, const Request& request);

  World& world_;
  std::list<MockHost> hosts_;
  // The contents of the medium, for each sector that is dirty in the volatile cache.
  std::map<SectorNumber, Sector> durable_sectors_;
};

}  // namespace diskbound::scsi

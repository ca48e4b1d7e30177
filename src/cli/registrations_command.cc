// diskbound registrations: lists the reservation keys on a SCSI LUN, and removes this host's.
#include "cli/device_command.h"
#include "device/scsi/scsi_device.h"
#include "format/slot_state.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

struct RegistrationsArguments : DeviceArguments {
  bool unregisters = false;
};

// Returns the names of the nodes that have a slot, by reservation key.
Task<Result<std::map<uint64_t, std::string>>> ReadKeyOwners(const AdminVolume& volume) {
  CO_ASSIGN_OR_RETURN(const Bytes table, co_await volume.ReadSlotTable());
  std::map<uint64_t, std::string> owners;
  for (const std::optional<Slot>& slot : volume.DecodeSlotTable(table)) {
    if (slot && slot->state != SlotState::kFree) {
      for (const uint64_t key : ListReservationKeys(*slot)) {
        owners[key] = slot->node_name;
      }
    }
  }
  co_return owners;
}

void PrintRegistrations(const std::multiset<uint64_t>& keys,
                        const std::map<uint64_t, std::string>& owners, bool prints_json) {
  auto list = nlohmann::ordered_json::array();
  std::string table = fmt::format("{:<18}  {:>13}  {}\n", "KEY", "REGISTRATIONS", "NODE");
  for (const uint64_t key : std::set(keys.begin(), keys.end())) {
    list.push_back({{"key", fmt::format("{:#018x}", key)},
                    {"registration_count", keys.count(key)},
                    {"node_name", nullptr}});
    std::string description =
        key == scsi::kPlaceholderKey ? "none (keeps the LUN reserved)" : "none";
    if (const auto owner = owners.find(key); owner != owners.end()) {
      list.back()["node_name"] = owner->second;
      description = QuoteText(owner->second);
    }
    table += fmt::format("{:#018x}  {:>13}  {}\n", key, keys.count(key), description);
  }
  if (prints_json) {
    PrintJson({{"registration_count", keys.size()}, {"keys", list}});
  } else {
    fmt::print(std::cout, "{}{:<18}  {:>13}\n", table, "total", keys.size());
  }
}

Task<Status> RunRegistrations(const AdminVolume& volume, const RegistrationsArguments& arguments) {
  auto* const device = dynamic_cast<scsi::ScsiDevice*>(&volume.device);
  if (device == nullptr || !device->HasReservations()) {
    co_return MakeError(ENOTSUP, "{} is not a SCSI LUN with persistent reservations",
                        arguments.location);
  }
  if (arguments.unregisters) {
    // A host cannot read which keys are its own, so it replaces them with one that it knows.
    CO_RETURN_IF_ERROR(co_await device->Register(volume.runtime.GenerateRandom() | 1));
    CO_RETURN_IF_ERROR(co_await device->Register(0));
  }
  CO_ASSIGN_OR_RETURN(const std::multiset<uint64_t> keys, co_await device->ReadKeys());
  CO_ASSIGN_OR_RETURN(const auto owners, co_await ReadKeyOwners(volume));
  PrintRegistrations(keys, owners, arguments.prints_json);
  co_return Status();
}

void DefineRegistrations(CLI::App& application) {
  const auto arguments = std::make_shared<RegistrationsArguments>();
  CLI::App& command = AddDeviceCommand(
      application, "registrations",
      "List the reservation keys on a SCSI LUN, or remove this host's", *arguments);
  command.add_flag(
      "--unregister", arguments->unregisters,
      "First remove the registrations of this host, which must have unmounted the volume");
  AddJsonFlag(command, *arguments);
  SetAction(command, [arguments] {
    return RunOnDevice(*arguments,
                       arguments->unregisters ? DeviceAccess::kExclusive : DeviceAccess::kRead,
                       [&](Runtime& runtime, BlockDevice& device) -> Task<Status> {
                         CO_ASSIGN_OR_RETURN(const AdminVolume volume,
                                             co_await AdminVolume::Open(runtime, device));
                         co_return co_await RunRegistrations(volume, *arguments);
                       });
  });
}

const CommandRegistration kRegistrationsRegistration(DefineRegistrations);

}  // namespace
}  // namespace diskbound

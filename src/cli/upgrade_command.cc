// diskbound upgrade: migrates a volume to the current format.
#include "base/leaving_node.h"
#include "cli/device_command.h"
#include "tools/admin/upgrade.h"

namespace diskbound {
namespace {

Task<Status> UpgradeDevice(Runtime& runtime, BlockDevice& device,
                           const DeviceArguments& arguments) {
  uint32_t previous_version = 0;
  CO_RETURN_IF_ERROR(co_await RetryWhileNodeLeaves(runtime, [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(previous_version, co_await UpgradeVolume(runtime, device));
    co_return Status();
  }));
  if (arguments.prints_json) {
    PrintJson({{"previous_format_version", previous_version}, {"format_version", kFormatVersion}});
  } else if (previous_version == kFormatVersion) {
    fmt::print(std::cout, "the volume already has format version {}\n", kFormatVersion);
  } else {
    fmt::print(std::cout, "upgraded the volume from format version {} to {}\n", previous_version,
               kFormatVersion);
  }
  co_return Status();
}

void DefineUpgrade(CLI::App& application) {
  const auto arguments = std::make_shared<DeviceArguments>();
  CLI::App& command = AddDeviceCommand(
      application, "upgrade", "Migrate an unmounted volume to the current format", *arguments);
  AddJsonFlag(command, *arguments);
  SetAction(command, [arguments]() -> Status {
    // A current volume may be mounted on this host, which rules out exclusive access.
    DeviceAccess access = DeviceAccess::kRead;
    RETURN_IF_ERROR(
        RunOnDevice(*arguments, access, [&](Runtime& runtime, BlockDevice& device) -> Task<Status> {
          CO_ASSIGN_OR_RETURN(const AdminVolume volume,
                              co_await AdminVolume::OpenInAnyState(runtime, device));
          access = volume.superblock.IsFormat1() ? DeviceAccess::kExclusive : access;
          co_return Status();
        }));
    return RunOnDevice(*arguments, access, [&](Runtime& runtime, BlockDevice& device) {
      return UpgradeDevice(runtime, device, *arguments);
    });
  });
}

const CommandRegistration kUpgradeRegistration(DefineUpgrade);

}  // namespace
}  // namespace diskbound

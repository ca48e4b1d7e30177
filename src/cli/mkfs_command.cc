// diskbound mkfs: formats a device.
#include <unistd.h>

#include "base/leaving_node.h"
#include "base/units.h"
#include "cli/device_command.h"
#include "cli/tool_process.h"
#include "device/open_device.h"
#include "tools/admin/mkfs.h"

namespace diskbound {
namespace {

// A mount and its unmount.
constexpr uint32_t kMinIncarnationCount = 2;
constexpr uint32_t kMaxIncarnationCount = 4'000'000'000;

struct MkfsArguments : DeviceArguments {
  FormatOptions options;
  bool accepts_quarantine = false;
};

Task<Status> FormatDevice(Runtime& runtime, BlockDevice& device, const MkfsArguments& arguments) {
  if (!device.HasReservations() && !IsDiskServerLocation(arguments.location) &&
      !arguments.accepts_quarantine) {
    co_return MakeError(EOPNOTSUPP,
                        "the LUN has no persistent reservations, so a failed node cannot be "
                        "fenced, and its slot and free space stay in quarantine until its host is "
                        "reset; enable reservations on the array, or add --accept-quarantine");
  }
  CO_RETURN_IF_ERROR(co_await RetryWhileNodeLeaves(runtime, [&] {
    return FormatVolume(runtime, device, arguments.options, DescribeToolProcess(arguments, device));
  }));
  CO_ASSIGN_OR_RETURN(const AdminVolume volume, co_await AdminVolume::Open(runtime, device));
  const Superblock& superblock = volume.superblock;
  CO_ASSIGN_OR_RETURN(const VolumeRecord record,
                      co_await volume.Read<VolumeRecord>(Superblock::GetVolumeAddress()));
  const uint64_t capacity = superblock.GetCapacity(record.group_count) * kBlockSize;
  const double lease_period = std::chrono::duration<double>(superblock.lease_period).count();
  if (arguments.prints_json) {
    PrintJson({{"uuid", volume.FormatUuid()},
               {"capacity_bytes", capacity},
               {"slot_count", superblock.slot_count},
               {"lease_period_seconds", lease_period}});
  } else {
    fmt::print(std::cout, "volume {}: {}, {} slots, lease period {} s\n", volume.FormatUuid(),
               FormatSize(capacity), superblock.slot_count, lease_period);
  }
  co_return Status();
}

void DefineMkfs(CLI::App& application) {
  const auto arguments = std::make_shared<MkfsArguments>();
  // Nobody could change the owner through an unprivileged mount, which does not admit root.
  arguments->options.root_owner = {geteuid(), getegid()};
  CLI::App& command = AddDeviceCommand(application, "mkfs", "Format a device", *arguments);
  command.add_option("--slots", arguments->options.slot_count,
                     "The number of nodes that can mount at once, quarantined ones included "
                     "(default: 512, or 256 on a device of less than 100 GB)");
  AddDurationOption(command, "--lease-period", arguments->options.lease_period,
                    "The time within which an unresponsive node is taken over (default: 20s)");
  AddSizeOption(command, "--size", arguments->options.size,
                "How much of the device to use (default: all of it)");
  command
      .add_option_function<uint32_t>(
          "--incarnations",
          [arguments](uint32_t count) { arguments->options.journal_capacity = count + 1; },
          "The number of mounts, unmounts and rejoins in the volume's life; each takes 512 bytes "
          "(default: 16383 to 16 million, by the size of the device)")
      ->check(CLI::Range(kMinIncarnationCount, kMaxIncarnationCount));
  CLI::Option* force =
      command.add_flag("--force", arguments->options.force, "Destroy the data on the device");
  AddHostsWereResetFlag(command, arguments->options.were_hosts_reset)->needs(force);
  command.add_flag("--accept-quarantine", arguments->accepts_quarantine,
                   "Format a SCSI LUN that has no persistent reservations");
  AddJsonFlag(command, *arguments);
  SetAction(command, [arguments] {
    return RunOnDevice(*arguments, DeviceAccess::kExclusive,
                       [&](Runtime& runtime, BlockDevice& device) {
                         return FormatDevice(runtime, device, *arguments);
                       });
  });
}

const CommandRegistration kMkfsRegistration(DefineMkfs);

}  // namespace
}  // namespace diskbound

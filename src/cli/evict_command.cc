// diskbound evict and diskbound release-quarantine: an operator's recovery of one node.
#include "base/units.h"
#include "cli/device_command.h"
#include "cli/tool_process.h"
#include "tools/admin/text.h"
#include "tools/eviction/eviction.h"

namespace diskbound {
namespace {

struct EvictArguments : DeviceArguments {
  std::string node_name;
  std::optional<uint32_t> slot_index;
  bool selects_all = false;
};

using Recovery = Task<Result<std::vector<RecoveredSlot>>> (*)(Runtime&, BlockDevice&,
                                                              const EvictArguments&);

void PrintSlots(const std::vector<RecoveredSlot>& slots, const EvictArguments& arguments) {
  auto list = nlohmann::ordered_json::array();
  for (const RecoveredSlot& slot : slots) {
    const uint64_t size = slot.quarantined_block_count * kBlockSize;
    list.push_back({{"slot", slot.index},
                    {"incarnation", slot.incarnation},
                    {"is_quarantined", slot.is_quarantined},
                    {"quarantined_bytes", size},
                    {"node_name", slot.node_name}});
    if (!arguments.prints_json) {
      fmt::print(std::cout, "slot {} of node {} (incarnation {}) {}\n", slot.index,
                 QuoteText(slot.node_name), slot.incarnation,
                 slot.is_quarantined ? fmt::format("holds {} in quarantine", FormatSize(size))
                                     : "is free");
    }
  }
  if (arguments.prints_json) {
    using Json = nlohmann::ordered_json;
    PrintJson({{"node_name", arguments.selects_all ? Json() : Json(arguments.node_name)},
               {"slots", list}});
  }
}

CLI::App& AddNodeCommand(CLI::App& application, const std::string& name,
                         const std::string& description,
                         const std::shared_ptr<EvictArguments>& arguments, Recovery recover) {
  CLI::App& command = AddDeviceCommand(application, name, description, *arguments);
  command.add_option("NODE_NAME", arguments->node_name, "The name that `status` shows")->required();
  AddJsonFlag(command, *arguments);
  SetAction(command, [arguments, recover] {
    return RunOnDevice(*arguments, DeviceAccess::kWrite,
                       [&](Runtime& runtime, BlockDevice& device) -> Task<Status> {
                         CO_ASSIGN_OR_RETURN(const std::vector<RecoveredSlot> slots,
                                             co_await recover(runtime, device, *arguments));
                         PrintSlots(slots, *arguments);
                         co_return Status();
                       });
  });
  return command;
}

void DefineEvict(CLI::App& application) {
  AddNodeCommand(application, "evict",
                 "Take over a node now; if it is running, it loses its unsynced writes and rejoins",
                 std::make_shared<EvictArguments>(),
                 [](Runtime& runtime, BlockDevice& device, const EvictArguments& arguments) {
                   return EvictNode(runtime, device, arguments.node_name,
                                    DescribeToolProcess(arguments, device));
                 });
}

void DefineReleaseQuarantine(CLI::App& application) {
  const auto arguments = std::make_shared<EvictArguments>();
  CLI::App& command = AddNodeCommand(
      application, "release-quarantine", "Free the blocks and slots that a node left in quarantine",
      arguments, [](Runtime& runtime, BlockDevice& device, const EvictArguments& parsed) {
        if (parsed.selects_all) {
          return ReleaseAllQuarantines(runtime, device, DescribeToolProcess(parsed, device));
        }
        return ReleaseQuarantine(runtime, device, parsed.node_name,
                                 std::optional<SlotIndex>(parsed.slot_index),
                                 DescribeToolProcess(parsed, device));
      });
  command.add_flag("--host-was-reset")
      ->description(
          "Confirm that the node's host has been reset or powered off since it was taken "
          "over. If it has not, its delayed writes can destroy other files")
      // Or `--host-was-reset=false` would satisfy the requirement.
      ->disable_flag_override()
      ->required();
  command
      .add_option("--slot", arguments->slot_index,
                  "Release only this slot; required if several hosts have used the name")
      ->type_name("N");
  CLI::Option* const node_name = command.get_option("NODE_NAME")->required(false);
  command
      .add_flag("--all", arguments->selects_all,
                "Release the slots of all nodes, as on an array's clone of a mounted volume")
      ->disable_flag_override()
      ->excludes(node_name, "--slot");
  command.parse_complete_callback([arguments, node_name] {
    if (node_name->empty() && !arguments->selects_all) {
      throw CLI::RequiredError("NODE_NAME or --all");
    }
  });
}

const CommandRegistration kEvictRegistration(DefineEvict);
const CommandRegistration kReleaseRegistration(DefineReleaseQuarantine);

}  // namespace
}  // namespace diskbound

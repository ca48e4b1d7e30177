#include "device/admission_device.h"

#include <algorithm>
#include <bit>

#include "device/command_parts.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Makes the window a limit on commands too: the smallest one admits 8.
constexpr size_t kMinCost = CongestionWindow::kMinSize / 8;
// A larger command is a bulk command, and always goes out in parts.
constexpr size_t kMaxPartSize = 256 << 10;
constexpr size_t kMinPartsPerWindow = 4;
constexpr Duration kResponseTimeout = 15s;

constexpr size_t kInitialMetadataWindowSize = 1 << 20;
constexpr Duration kMetadataDelayThreshold = 10ms;
constexpr size_t kInitialDataWindowSize = 256 << 10;
constexpr Duration kDataDelayThreshold = 1500us;

}  // namespace

AdmissionDevice::Ticket::Ticket(Runtime& runtime, CommandClass& owner, size_t size)
    : command_class(owner), cost(std::max(size, kMinCost)), admission(runtime) {}

AdmissionDevice::Ticket::~Ticket() {
  if (is_admitted) {
    CHECK(command_class.cost_in_flight >= cost);
    command_class.cost_in_flight -= cost;
    AdmitWaiters(command_class);
  }
}

AdmissionDevice::AdmissionDevice(Runtime& runtime, BlockDevice& device)
    : runtime_(runtime), device_(device) {
  for (const Command::Kind kind :
       {Command::Kind::kRead, Command::Kind::kWrite, Command::Kind::kCompareAndWrite}) {
    classes_.try_emplace({Priority::kMetadata, kind}, kInitialMetadataWindowSize,
                         kMetadataDelayThreshold);
    classes_.try_emplace({Priority::kData, kind}, kInitialDataWindowSize, kDataDelayThreshold);
  }
}

Task<IoStatus> AdmissionDevice::Execute(Command command) {
  CHECK(command.kind != Command::Kind::kCompareAndWrite ||
        (command.source.size() == kSectorSize && command.expected.size() == kSectorSize));
  if (command.priority == Priority::kHeartbeat) {
    return device_.Execute(command);
  }
  CommandClass& command_class = classes_.at({command.priority, command.kind});
  const size_t part_size =
      std::clamp(std::bit_floor(command_class.window.GetSize() / kMinPartsPerWindow),
                 CongestionWindow::kMinSize, kMaxPartSize);
  if (command.GetSize() > part_size) {
    return SplitAndExecute(command_class, command, part_size);
  }
  return ExecutePart(command_class, command, /*is_bulk=*/false);
}

Task<IoStatus> AdmissionDevice::SplitAndExecute(CommandClass& command_class, Command command,
                                                size_t part_size) {
  const bool is_bulk = command.GetSize() > kMaxPartSize;
  co_return co_await ExecuteInParts(
      command, part_size, [&](Command part) { return ExecutePart(command_class, part, is_bulk); });
}

Task<IoStatus> AdmissionDevice::ExecutePart(CommandClass& command_class, Command command,
                                            bool is_bulk) {
  Ticket ticket(runtime_, command_class, command.GetSize());
  command_class.queues[is_bulk ? 1 : 0].push_back(ticket);
  AdmitWaiters(command_class);
  while (!ticket.is_admitted) {
    const uint64_t answer_count = command_class.answer_count;
    co_await ticket.admission.WaitFor(kResponseTimeout);
    if (!ticket.is_admitted && command_class.answer_count == answer_count) {
      co_return IoStatus::kUnknown;
    }
  }
  const Instant send_time = runtime_.Now();
  const IoStatus status = co_await device_.Execute(command);
  if (status == IoStatus::kOk || status == IoStatus::kMiscompare) {
    ++command_class.answer_count;
    command_class.window.AddSample(send_time, runtime_.Now());
  }
  co_return status;
}

void AdmissionDevice::AdmitWaiters(CommandClass& command_class) {
  auto& queues = command_class.queues;
  while (!queues[0].empty() || !queues[1].empty()) {
    const size_t index =
        command_class.next_queue_index ^ (queues[command_class.next_queue_index].empty() ? 1 : 0);
    Ticket& ticket = queues[index].front();
    // The window is rounded to the nearest whole command, and admits at least one.
    if (command_class.cost_in_flight > 0 &&
        command_class.cost_in_flight + ticket.cost / 2 > command_class.window.GetSize()) {
      command_class.window.MarkLimiting();
      return;
    }
    queues[index].pop_front();
    command_class.next_queue_index = index ^ 1;
    command_class.cost_in_flight += ticket.cost;
    ticket.is_admitted = true;
    ticket.admission.NotifyOne();
  }
}

}  // namespace diskbound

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
// Splitting an extent would double the commands during an overload, on a device that may be short
// of them. Among more nodes, one extent of each is too long a queue.
constexpr size_t kWholeExtentSize = 128 << 10;
constexpr size_t kMaxWholeExtentNodeCount = 128;
constexpr Duration kResponseTimeout = 15s;

constexpr size_t kInitialMetadataWindowSize = 1 << 20;
constexpr Duration kMetadataDelayThreshold = 10ms;
constexpr size_t kInitialDataWindowSize = 256 << 10;
constexpr Duration kDataDelayThreshold = 1500us;

}  // namespace

AdmissionDevice::Ticket::Ticket(Runtime& runtime, CommandClass& owner, size_t size)
    : command_class(owner), cost(std::max(size, kMinCost)), admission(runtime) {
  command_class.queued_cost += cost;
}

AdmissionDevice::Ticket::~Ticket() {
  if (is_admitted) {
    CHECK(command_class.cost_in_flight >= cost);
    command_class.cost_in_flight -= cost;
    AdmitWaiters(command_class);
  } else {
    command_class.queued_cost -= cost;
  }
}

AdmissionDevice::AdmissionDevice(Runtime& runtime, BlockDevice& device)
    : runtime_(runtime), device_(device), write_completed_(runtime) {
  for (const Command::Kind kind :
       {Command::Kind::kRead, Command::Kind::kWrite, Command::Kind::kCompareAndWrite}) {
    classes_.try_emplace({Priority::kMetadata, kind}, kInitialMetadataWindowSize,
                         kMetadataDelayThreshold);
    classes_.try_emplace({Priority::kData, kind}, kInitialDataWindowSize, kDataDelayThreshold);
  }
  data_writes_ = &classes_.at({Priority::kData, Command::Kind::kWrite});
}

void AdmissionDevice::SetClusterLoad(double bandwidth, size_t node_count) {
  node_count_ = node_count;
  data_writes_->window.SetBandwidthShare(bandwidth / static_cast<double>(node_count));
}

Task<IoStatus> AdmissionDevice::Execute(Command command) {
  CHECK(command.kind != Command::Kind::kCompareAndWrite ||
        (command.source.size() == kSectorSize && command.expected.size() == kSectorSize));
  // An unmap transfers no data, and its duration says nothing about the queue.
  if (command.priority == Priority::kHeartbeat || command.kind == Command::Kind::kUnmap) {
    return device_.Execute(command);
  }
  CommandClass& command_class = classes_.at({command.priority, command.kind});
  const size_t min_part_size =
      node_count_ <= kMaxWholeExtentNodeCount ? kWholeExtentSize : CongestionWindow::kMinSize;
  const size_t part_size =
      std::clamp(std::bit_floor(command_class.window.GetSize() / kMinPartsPerWindow), min_part_size,
                 kMaxPartSize);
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
  StallDetector::TrackedCommand tracked(stalls_, command);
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
  const uint64_t sequence = command_class.jitter.RecordSend(send_time);
  tracked.RecordSend(send_time);
  const IoStatus status = co_await device_.Execute(command);
  const Instant now = runtime_.Now();
  tracked.RecordCompletion(status, now);
  if (status == IoStatus::kOk || status == IoStatus::kMiscompare) {
    ++command_class.answer_count;
    command_class.jitter.RecordCompletion(sequence, now);
    command_class.window.SetJitter(command_class.jitter.GetJitter());
    command_class.window.AddSample(command.GetSize(), send_time, now);
  }
  if (&command_class == data_writes_) {
    write_completed_.NotifyAll();
  }
  co_return status;
}

void AdmissionDevice::AdmitWaiters(CommandClass& command_class) {
  auto& queues = command_class.queues;
  while (!queues[0].empty() || !queues[1].empty()) {
    const size_t index =
        command_class.next_queue_index ^ (queues[command_class.next_queue_index].empty() ? 1 : 0);
    Ticket& ticket = queues[index].front();
    // The window is rounded to whole commands, and admits at least one. The rounding cycles through
    // 8 thresholds: with few commands per window, a fixed one would halve all nodes' rates at once.
    const size_t rounding_cost = ticket.cost * (command_class.answer_count * 5 % 8 * 2 + 1) / 16;
    if (command_class.cost_in_flight > 0 &&
        command_class.cost_in_flight + rounding_cost > command_class.window.GetSize()) {
      command_class.window.MarkLimiting();
      return;
    }
    queues[index].pop_front();
    command_class.next_queue_index = index ^ 1;
    command_class.queued_cost -= ticket.cost;
    command_class.cost_in_flight += ticket.cost;
    ticket.is_admitted = true;
    ticket.admission.NotifyOne();
  }
}

}  // namespace diskbound

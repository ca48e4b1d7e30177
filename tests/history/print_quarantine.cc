// Usage: print_quarantine DEVICE. Prints "INCARNATION BLOCK COUNT" for each quarantined run of a
// volume whose nodes are all stopped or paused.
#include "device/open_device.h"
#include "tools/fsck/fsck.h"

int main(int argument_count, char** arguments) {
  using namespace diskbound;
  CHECK(argument_count == 2);
  EventLoop loop;
  const auto device =
      loop.Run(OpenDevice(loop, {.location = arguments[1], .initiator_name = "print_quarantine"}));
  CHECK(device.has_value());
  const auto report = loop.Run(CheckVolume(loop, **device, {.detect_activity = false}));
  loop.DestroyTasks();
  CHECK(report.has_value());
  for (const auto& [incarnation, runs] : report->quarantined_runs) {
    for (const BlockRun& run : runs) {
      fmt::print("{} {} {}\n", incarnation, run.block, run.count);
    }
  }
}

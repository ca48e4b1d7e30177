// Usage: overwrite_sector DEVICE INITIATOR SECTOR. Fills the sector with bytes that are not a
// record.
#include "device/open_device.h"

int main(int argument_count, char** arguments) {
  using namespace diskbound;
  CHECK(argument_count == 4);
  EventLoop loop;
  const auto device =
      loop.Run(OpenDevice(loop, {.location = arguments[1], .initiator_name = arguments[2]}));
  CHECK(device.has_value());
  Sector contents;
  contents.fill(0x5a);
  const IoStatus status =
      loop.Run((*device)->Execute({.kind = Command::Kind::kWrite,
                                   .sector = SectorNumber(std::stoull(arguments[3])),
                                   .source = contents}));
  loop.DestroyTasks();
  CHECK(status == IoStatus::kOk);
}

// Usage: print_key_table DEVICE. Prints the key table's first sector, its end and the slot count.
#include "device/open_device.h"
#include "tools/admin/volume.h"

int main(int argument_count, char** arguments) {
  using namespace diskbound;
  CHECK(argument_count == 2);
  EventLoop loop;
  const auto device =
      loop.Run(OpenDevice(loop, {.location = arguments[1], .initiator_name = "print_key_table"}));
  CHECK(device.has_value());
  const auto volume = loop.Run(AdminVolume::Open(loop, **device));
  loop.DestroyTasks();
  CHECK(volume.has_value());
  const Superblock& superblock = volume->superblock;
  fmt::print("{} {} {}\n", superblock.GetJournalTableEnd(), superblock.GetPaddingSector(),
             superblock.slot_count);
}

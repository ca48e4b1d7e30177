// A LIO user-space backstore (TCMU) that keeps one LUN in memory. LIO handles iSCSI, reservations
// and aborts; this process executes the remaining commands one at a time. It exists because LIO's
// own COMPARE AND WRITE is no longer atomic after a reservation conflict.
// Usage: memory_backstore UIO_DEVICE MAPPING_SIZE LUN_SIZE
// If /tmp/reported_size exists, it holds the capacity in bytes that READ CAPACITY reports.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <fstream>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace {

namespace endian = boost::endian;
using Bytes = std::vector<uint8_t>;

constexpr size_t kSectorSize = 512;

// The ring layout of <linux/target_core_user.h>, which does not compile as C++.
struct Mailbox {
  uint32_t version_and_flags;
  uint32_t ring_offset;
  uint32_t ring_size;
  std::atomic<uint32_t> head;
  alignas(64) std::atomic<uint32_t> tail;
};
struct Entry {
  uint32_t size_and_type;
  uint32_t id_and_flags;
  uint32_t segment_count;
  std::array<uint32_t, 3> unused;
  uint64_t cdb_offset;
};
struct Segment {
  uint64_t offset;
  uint64_t size;
};
constexpr uint32_t kTypeMask = 7;
constexpr uint32_t kCommandType = 1;
constexpr size_t kSegmentsOffset = 48;
// The response overwrites the request.
constexpr size_t kStatusOffset = 8;
constexpr size_t kSenseOffset = 16;

struct Sense {
  uint8_t key = 0;
  uint8_t code = 0;
};
constexpr Sense kInvalidOpcode{0x5, 0x20};
constexpr Sense kOutOfRange{0x5, 0x21};
constexpr Sense kInvalidField{0x5, 0x24};
constexpr Sense kMiscompare{0xE, 0x1D};

// The scattered data buffer of one command.
class DataBuffer {
 public:
  DataBuffer(uint8_t* mapping, std::span<const Segment> segments) {
    for (const Segment& segment : segments) {
      segments_.emplace_back(mapping + segment.offset, segment.size);
    }
  }

  Sense CopyTo(std::span<uint8_t> destination) const {
    for (const std::span<uint8_t> segment : segments_) {
      const size_t size = std::min(segment.size(), destination.size());
      std::copy_n(segment.begin(), size, destination.begin());
      destination = destination.subspan(size);
    }
    return {};
  }

  // Pads with zeros.
  Sense CopyFrom(std::span<const uint8_t> source) const {
    for (const std::span<uint8_t> segment : segments_) {
      const size_t size = std::min(segment.size(), source.size());
      std::fill(std::copy_n(source.begin(), size, segment.begin()), segment.end(), 0);
      source = source.subspan(size);
    }
    return {};
  }

 private:
  std::vector<std::span<uint8_t>> segments_;
};

size_t ReadReportedSize(size_t size) {
  std::ifstream("/tmp/reported_size") >> size;
  return size;
}

Sense ExecuteInquiry(const uint8_t* cdb, const DataBuffer& data) {
  if ((cdb[1] & 1) == 0) {
    Bytes reply = {0, 0, 6, 2, 31, 0, 0, 2};  // A disk with command queuing.
    std::ranges::copy(std::string_view("TEST    memory backstore0001"), std::back_inserter(reply));
    return data.CopyFrom(reply);
  }
  if (cdb[2] == 0x00) {
    return data.CopyFrom(Bytes{0, 0x00, 0, 2, 0x00, 0x83});
  }
  if (cdb[2] == 0x83) {
    return data.CopyFrom(Bytes{0, 0x83, 0, 12, 1, 3, 0, 8, 0x30, 0, 0, 0, 0, 0, 0, 1});
  }
  return kInvalidField;
}

Sense ExecuteTransfer(const uint8_t* cdb, const DataBuffer& data, std::span<uint8_t> lun) {
  const bool is_long = cdb[0] >= 0x80;
  const uint64_t sector = is_long ? endian::load_big_u64(cdb + 2) : endian::load_big_u32(cdb + 2);
  const uint64_t count = is_long ? endian::load_big_u32(cdb + 10) : endian::load_big_u16(cdb + 7);
  const uint64_t sector_count = lun.size() / kSectorSize;
  if (sector > sector_count || count > sector_count - sector) {
    return kOutOfRange;
  }
  const std::span<uint8_t> extent = lun.subspan(sector * kSectorSize, count * kSectorSize);
  if (cdb[0] != 0x89) {
    return (cdb[0] & 0x02) != 0 ? data.CopyTo(extent) : data.CopyFrom(extent);
  }
  Bytes images(2 * extent.size());
  data.CopyTo(images);
  if (!std::ranges::equal(extent, std::span(images).first(extent.size()))) {
    return kMiscompare;
  }
  std::ranges::copy(std::span(images).last(extent.size()), extent.begin());
  return {};
}

Sense ExecuteCommand(const uint8_t* cdb, const DataBuffer& data, std::span<uint8_t> lun) {
  Bytes reply(32);
  switch (cdb[0]) {
    case 0x00:  // TEST UNIT READY
      return {};
    case 0x12:
      return ExecuteInquiry(cdb, data);
    case 0x5A:  // MODE SENSE(10): FUA, and a caching page without a write cache
      return data.CopyFrom(Bytes{0, 26, 0, 0x10, 0, 0, 0, 0, 0x08, 18});
    case 0x9E:  // READ CAPACITY(16)
      endian::store_big_u64(reply.data(), ReadReportedSize(lun.size()) / kSectorSize - 1);
      endian::store_big_u32(&reply[8], kSectorSize);
      return data.CopyFrom(reply);
    case 0x28:  // READ(10)
    case 0x2A:  // WRITE(10)
    case 0x88:  // READ(16)
    case 0x89:  // COMPARE AND WRITE
    case 0x8A:  // WRITE(16)
      return ExecuteTransfer(cdb, data, lun);
    default:
      return kInvalidOpcode;
  }
}

uint8_t* MapMemory(size_t size, int flags, int descriptor) {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, descriptor, 0);
  CHECK(address != MAP_FAILED);
  return static_cast<uint8_t*>(address);
}

}  // namespace

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 4);
  const int descriptor = open(arguments[1], O_RDWR);
  uint8_t* mapping = MapMemory(std::strtoull(arguments[2], nullptr, 0), MAP_SHARED, descriptor);
  const size_t lun_size = std::strtoull(arguments[3], nullptr, 0);
  const std::span lun(MapMemory(lun_size, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1),
                      lun_size);

  auto& mailbox = *reinterpret_cast<Mailbox*>(mapping);
  for (uint32_t event = 0;;) {
    while (mailbox.tail != mailbox.head) {
      uint8_t* bytes = mapping + mailbox.ring_offset + mailbox.tail;
      const auto& entry = *reinterpret_cast<Entry*>(bytes);
      if ((entry.size_and_type & kTypeMask) == kCommandType) {
        const std::span segments(reinterpret_cast<Segment*>(bytes + kSegmentsOffset),
                                 entry.segment_count);
        const Sense sense = ExecuteCommand(mapping + entry.cdb_offset, {mapping, segments}, lun);
        bytes[kStatusOffset] = sense.key == 0 ? 0x00 : 0x02;
        std::ranges::copy(
            Bytes{0x70, 0, sense.key, 0, 0, 0, 0, 10, 0, 0, 0, 0, sense.code, 0, 0, 0, 0, 0},
            bytes + kSenseOffset);
      }
      mailbox.tail = (mailbox.tail + (entry.size_and_type & ~kTypeMask)) % mailbox.ring_size;
    }
    CHECK(write(descriptor, &event, sizeof(event)) == sizeof(event));
    while (mailbox.tail == mailbox.head) {
      CHECK(read(descriptor, &event, sizeof(event)) == sizeof(event));
    }
  }
}

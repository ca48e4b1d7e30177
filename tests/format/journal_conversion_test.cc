#include "tools/admin/journal_conversion.h"

#include "node/membership/journal_ring.h"
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

// A table of format 1 whose journals fill the sectors of the ring and of its archives.
class JournalConversionTest : public SimulatedVolumeTest {
 protected:
  static constexpr uint32_t kRingSize = 4;
  static constexpr uint32_t kEnd = 4 * kRingSize;

  JournalConversionTest() {
    Format({.journal_ring_size = kRingSize, .group_count = 4});
    for (uint32_t number = 1; number < kEnd; ++number) {
      WriteFormat1Journal(number);
    }
  }

  static Journal MakeJournal(uint32_t number, bool is_closed) {
    return {.is_closed = is_closed,
            .last_sequence = 100 + number,
            .usage = {number, 1},
            .uncommitted_offsets = std::vector<uint32_t>(Journal::kMaxUncommittedCount, number)};
  }
  AdminVolume GetFormat1Volume() {
    AdminVolume volume = {process, device, superblock};
    volume.superblock.format_version = 1;
    return volume;
  }
  void WriteFormat1Journal(uint32_t number) {
    const SectorNumber sector = superblock.GetJournalTableSector() + number;
    lun.GetStore().Write(sector, GetFormat1Volume().EncodeImage(
                                     {sector}, EncodeBody(MakeJournal(number, number % 3 == 0))));
  }
  // The device stops answering after `command_limit` commands.
  Status ConvertIndex(uint32_t index, uint64_t command_limit = UINT64_MAX) {
    uint64_t command_count = 0;
    device.intercept = [&](const Command&) {
      return command_count++ < command_limit ? std::nullopt : std::optional(IoStatus::kUnknown);
    };
    Status status = Run(ConvertRingIndex({process, device, superblock}, use, index));
    device.intercept = nullptr;
    return status;
  }
  void ExpectArchivedOutcomes(uint32_t index) {
    JournalArchive expected;
    for (uint32_t number = index == 0 ? kRingSize : index; number < kEnd; number += kRingSize) {
      expected.AppendJournal(Incarnation(number), MakeJournal(number, true));
    }
    for (const RecordAddress address : superblock.GetArchiveAddresses(Incarnation(index))) {
      EXPECT_EQ(ReadRecord<JournalArchive>(address), expected);
    }
  }

  JournalUse use = {Incarnation(kEnd)};
};

TEST_F(JournalConversionTest, KeepsOutcomesAndAllocationStateAfterACrashAtEveryCommand) {
  const SectorStore original = lun.GetStore();
  for (uint32_t number = 1; number < kEnd; ++number) {
    use.slot_owners = {Incarnation(number)};
    bool is_complete = false;
    for (uint64_t command_limit = 0; !is_complete; ++command_limit) {
      SCOPED_TRACE(fmt::format("incarnation {}, {} commands", number, command_limit));
      lun.GetStore() = original;
      is_complete = ConvertIndex(number % kRingSize, command_limit).has_value();
      ASSERT_THAT(ConvertIndex(number % kRingSize), Succeeds());
      ExpectArchivedOutcomes(number % kRingSize);
      EXPECT_EQ(EncodeBody(ReadRecord<Journal>(superblock.GetJournalAddress(Incarnation(number)))),
                EncodeBody(MakeJournal(number, true)));
    }
  }
}

TEST_F(JournalConversionTest, IndexOfAPausedCreatorIsNeverReused) {
  Volume volume(process, device, superblock);
  WriteChannel channel(volume);
  use.next_incarnation = Incarnation(3);
  lun.GetStore().Write(superblock.GetJournalAddress(Incarnation(2)).sector, Sector());
  ASSERT_THAT(ConvertIndex(1), Succeeds());
  ASSERT_THAT(ConvertIndex(2), Succeeds());
  EXPECT_TRUE(Run(TryCreateJournal(channel, Incarnation(1 + kRingSize))).value().has_value());
  EXPECT_FALSE(Run(TryCreateJournal(channel, Incarnation(2 + kRingSize))).value().has_value());
}

TEST_F(JournalConversionTest, RingSizeSeparatesTheJournalsOfSlots) {
  const uint32_t max_size = superblock.GetMaxJournalRingSize();
  use = {Incarnation(max_size + 2), {Incarnation(1)}};
  for (uint32_t number = kEnd; number < max_size + 2; ++number) {
    WriteFormat1Journal(number);
  }
  EXPECT_EQ(Run(ChooseJournalRingSize(GetFormat1Volume(), use)), max_size);
  use.slot_owners.insert(Incarnation(1 + max_size));
  EXPECT_EQ(Run(ChooseJournalRingSize(GetFormat1Volume(), use)), max_size - 1);
}

}  // namespace
}  // namespace diskbound

#include "node/membership/journal_ring.h"

#include "node/volume/journal_table.h"
#include "support/simulated_volume.h"
#include "tools/fsck/repair.h"

namespace diskbound {
namespace {

class JournalRingTest : public SimulatedVolumeTest {
 protected:
  static constexpr uint32_t kRingSize = 4;

  JournalRingTest() { Format({.journal_ring_size = kRingSize, .group_count = 16}); }

  // Mounts in a new process, runs `action`, and crashes the process.
  void RunNode(const std::string& name,
               const std::function<void(SimulatedProcess&, Filesystem&)>& action) {
    SimulatedProcess& node_process = world.StartProcess(machine);
    SimulatedDevice node_lun_device(lun, node_process, name);
    InterceptedDevice node_device(node_lun_device);
    node_device.intercept = [&](const Command& command) {
      return device.intercept ? device.intercept(command) : std::nullopt;
    };
    Filesystem node_filesystem(node_process, node_device, node_process, name);
    const Status status = world.Run(node_process, node_filesystem.Mount());
    EXPECT_THAT(status, Succeeds());
    if (status) {
      action(node_process, node_filesystem);
    }
    node_process.Crash();
  }
  Status AddDirectory(SimulatedProcess& node_process, Filesystem& mount) {
    const EntryName entry = {superblock.GetRootInode(), std::to_string(directory_count)};
    RETURN_IF_ERROR(world.Run(node_process, mount.MakeNode(caller, entry, S_IFDIR | 0755)));
    ++directory_count;
    return {};
  }
  void AddDirectoryInNewMount(bool unmounts) {
    RunNode("writer", [&](SimulatedProcess& node_process, Filesystem& mount) {
      ASSERT_OK(AddDirectory(node_process, mount));
      if (unmounts) {
        ASSERT_OK(world.Run(node_process, mount.Unmount()));
      }
    });
  }
  void ExpectAllDirectories() {
    RunNode("reader", [&](SimulatedProcess& node_process, Filesystem& mount) {
      for (size_t index = 0; index < directory_count; ++index) {
        ASSERT_OK(world.Run(node_process, mount.Lookup(caller, {superblock.GetRootInode(),
                                                                std::to_string(index)})));
      }
      ASSERT_OK(world.Run(node_process, mount.Unmount()));
    });
  }
  void LoseSector(SectorNumber sector, bool is_readable) {
    if (is_readable) {
      lun.GetStore().Write(sector, Sector{1});
    } else {
      DamageSectors(sector, 1, /*is_readable=*/false);
    }
  }
  bool TryCreate(uint32_t number) {
    Volume volume(process, device, superblock);
    WriteChannel channel(volume);
    return Run(TryCreateJournal(channel, Incarnation(number))).value().has_value();
  }
  // Stores an intent of incarnation 1, and returns whether a new reader takes it as committed.
  Result<bool> ResolveIntent(uint64_t sequence) {
    const RecordAddress address = superblock.GetRegionAddress(0);
    lun.GetStore().Write(address.sector, EncodeRecord({.stamp = {kFirstIncarnation, sequence},
                                                       .body = EncodeBody(Region{.is_full = true}),
                                                       .previous_body = EncodeBody(Region())},
                                                      superblock.volume_key, address.sector));
    Volume volume(process, device, superblock);
    RecordReader reader(volume);
    return Run(reader.ReadValue<Region>(address)).map([](const Region& region) {
      return region.is_full;
    });
  }
  void WriteFirstJournal(const Journal& journal) {
    WriteRecord(superblock.GetJournalAddress(kFirstIncarnation), journal);
  }
  void Repair() {
    ASSERT_OK(Run(RepairVolume(process, device)));
    ExpectCleanVolume();
  }

  SimulatedMachine& machine = world.AddMachine();
  size_t directory_count = 0;
};

TEST_F(JournalRingTest, UnmountsUseUpNoArchiveEntries) {
  for (int count = 0; count < 300 && !HasFailure(); ++count) {
    AddDirectoryInNewMount(/*unmounts=*/true);
  }
  ExpectAllDirectories();
  ExpectCleanVolume();
  for (uint32_t index = 0; index < kRingSize; ++index) {
    for (const RecordAddress address : superblock.GetArchiveAddresses(Incarnation(index))) {
      EXPECT_EQ(ReadRecord<JournalArchive>(address).entries.size(), 0);
    }
  }
}

TEST_F(JournalRingTest, DamagedSlotDoesNotStopTheReuseOfJournals) {
  LoseSector(Superblock::GetSlotAddress(SlotIndex(3)).sector, /*is_readable=*/false);
  for (uint32_t count = 0; count < 10 * kRingSize && !HasFailure(); ++count) {
    AddDirectoryInNewMount(/*unmounts=*/count % 2 == 0);
  }
  ExpectAllDirectories();
}

TEST_F(JournalRingTest, EachCrashUsesOneArchiveEntry) {
  for (uint64_t count = 0; count < kRingSize * JournalArchive().CountFreeEntries(); ++count) {
    AddDirectoryInNewMount(/*unmounts=*/false);
  }
  EXPECT_TRUE(HasErrorCode(Run(filesystem.Mount()), ENOSPC));
  ExpectCleanVolume();
}

TEST_F(JournalRingTest, TreeSurvivesTheLossOfAnySectorOfTheTable) {
  for (int count = 0; count < 31; ++count) {
    AddDirectoryInNewMount(/*unmounts=*/count % 3 == 0);
  }
  const SectorStore original = lun.GetStore();
  for (uint32_t offset = 0; offset < kRingSize * kSectorsPerRingIndex; ++offset) {
    for (const bool is_readable : {false, true}) {
      SCOPED_TRACE(fmt::format("offset {}, readable {}", offset, is_readable));
      lun.GetStore() = original;
      LoseSector(superblock.GetJournalTableSector() + offset, is_readable);
      for (uint32_t count = 0; count < kRingSize; ++count) {
        ExpectAllDirectories();
      }
      device.intercept = nullptr;
      // The mounts have rewritten a corrupt sector.
      ExpectCleanVolume();
    }
  }
}

TEST_F(JournalRingTest, RecoveryArchivesTheJournalOfACrashedNode) {
  AddDirectoryInNewMount(/*unmounts=*/false);
  RunNode("writer", [](SimulatedProcess&, Filesystem&) {});
  LoseSector(superblock.GetJournalAddress(kFirstIncarnation).sector, /*is_readable=*/false);
  ExpectAllDirectories();
}

TEST_F(JournalRingTest, BackupReplacesTheLostJournalOfACrashedNode) {
  RunNode("writer", [&](SimulatedProcess& node_process, Filesystem& mount) {
    ASSERT_OK(AddDirectory(node_process, mount));
    world.RunFor(superblock.lease_period / 3);
  });
  LoseSector(superblock.GetJournalAddress(kFirstIncarnation).sector, /*is_readable=*/true);
  ExpectAllDirectories();
  Repair();
  AddDirectoryInNewMount(/*unmounts=*/true);
}

TEST_F(JournalRingTest, NodeThatLosesItsJournalWritesALastBackup) {
  RunNode("writer", [&](SimulatedProcess& node_process, Filesystem& mount) {
    ASSERT_OK(AddDirectory(node_process, mount));
    LoseSector(superblock.GetJournalAddress(kFirstIncarnation).sector, /*is_readable=*/true);
    EXPECT_TRUE(HasErrorCode(world.Run(node_process, mount.Unmount()), EIO));
  });
  ExpectAllDirectories();
}

TEST_F(JournalRingTest, BackupDecidesOnlyWhatItShowsAsCommitted) {
  ASSERT_TRUE(TryCreate(1));
  Volume volume(process, device, superblock);
  WriteChannel channel(volume);
  ASSERT_OK(Run(ArchiveJournal(channel, kFirstIncarnation,
                               {.last_sequence = 5, .uncommitted_offsets = {1}})));
  LoseSector(superblock.GetJournalAddress(kFirstIncarnation).sector, /*is_readable=*/false);
  EXPECT_EQ(ResolveIntent(5), true);
  EXPECT_TRUE(HasErrorCode(ResolveIntent(4), EIO));
  EXPECT_TRUE(HasErrorCode(ResolveIntent(6), EIO));
}

TEST_F(JournalRingTest, LateIntentOfAReplacedJournalIsAborted) {
  ASSERT_TRUE(TryCreate(1));
  WriteFirstJournal({.last_sequence = 5, .uncommitted_offsets = {1}});
  EXPECT_FALSE(TryCreate(1 + kRingSize));
  ASSERT_TRUE(TryCreate(1 + 2 * kRingSize));
  EXPECT_EQ(ResolveIntent(4), false);
  EXPECT_EQ(ResolveIntent(5), true);
  EXPECT_EQ(ResolveIntent(6), false);
}

TEST_F(JournalRingTest, IntentThatIsRemovedBeforeTheArchiveIsReadDoesNotCount) {
  for (const RecordAddress address : superblock.GetArchiveAddresses(kFirstIncarnation)) {
    WriteRecord(address, JournalArchive{kFirstIncarnation, kFirstIncarnation});
  }
  device.intercept = [&](const Command& command) {
    if (command.sector == superblock.GetArchiveAddresses(kFirstIncarnation).front().sector) {
      WriteRecord(superblock.GetRegionAddress(0), Region());
    }
    return std::nullopt;
  };
  EXPECT_EQ(ResolveIntent(1), false);
}

TEST_F(JournalRingTest, CommitWithAnUnknownOutcomeKeepsTheIncarnationUnsettled) {
  Session& session = StartSession();
  JournalWriter& journal = session.GetRunner().GetJournal();
  const TaskGroup::Reference reference = session.GetChannel().GetTasks().AddReference();
  ASSERT_TRUE(journal.AreAllIntentsCommitted());
  const JournalWriter::Ticket ticket = Run(journal.Begin(/*is_urgent=*/false));
  EXPECT_FALSE(journal.AreAllIntentsCommitted());
  LoseSector(superblock.GetJournalAddress(kFirstIncarnation).sector, /*is_readable=*/false);
  ASSERT_TRUE(HasErrorKind(Run(journal.Commit(ticket, {}, /*is_visible=*/false)),
                           ErrorKind::kUnknownOutcome));
  EXPECT_FALSE(journal.AreAllIntentsCommitted());
}

TEST_F(JournalRingTest, DelayedCreatorLeavesALaterJournalInPlace) {
  ASSERT_TRUE(TryCreate(1 + kRingSize));
  EXPECT_FALSE(TryCreate(1));
  EXPECT_FALSE(
      ReadRecord<Journal>(superblock.GetJournalAddress(Incarnation(1 + kRingSize))).is_closed);
}

TEST_F(JournalRingTest, JournalStaysWhileASlotMayNeedItsAllocationState) {
  ASSERT_TRUE(TryCreate(1));
  WriteFirstJournal({.is_closed = true, .usage = {1, 1}});
  const RecordAddress address = Superblock::GetSlotAddress(SlotIndex(0));
  WriteRecord(address, Slot{.state = SlotState::kQuarantined, .incarnation = kFirstIncarnation});
  EXPECT_FALSE(TryCreate(1 + kRingSize));
  LoseSector(address.sector, /*is_readable=*/true);
  EXPECT_FALSE(TryCreate(1 + 2 * kRingSize));
  WriteRecord(address, Slot{.incarnation = kFirstIncarnation});
  EXPECT_TRUE(TryCreate(1 + 3 * kRingSize));
}

TEST_F(JournalRingTest, JoinFailsIfAPeerChangesTheArchiveFirst) {
  const RecordAddress address = superblock.GetArchiveAddresses(kFirstIncarnation).front();
  device.intercept = [&](const Command& command) {
    if (command.kind == Command::Kind::kCompareAndWrite && command.sector == address.sector) {
      WriteRecord(address, JournalArchive{Incarnation(1 + kRingSize), Incarnation(1 + kRingSize)});
    }
    return std::nullopt;
  };
  EXPECT_FALSE(TryCreate(1));
}

TEST_F(JournalRingTest, CommitOfASlotlessOwnerStopsTheReplacement) {
  ASSERT_TRUE(TryCreate(1));
  const SectorNumber sector = superblock.GetJournalAddress(kFirstIncarnation).sector;
  device.intercept = [&](const Command& command) {
    if (command.kind == Command::Kind::kCompareAndWrite && command.sector == sector) {
      WriteFirstJournal({.last_sequence = 1});
    }
    return std::nullopt;
  };
  EXPECT_FALSE(TryCreate(1 + 2 * kRingSize));
  device.intercept = nullptr;
  ASSERT_TRUE(TryCreate(1 + 3 * kRingSize));
  EXPECT_EQ(ResolveIntent(1), true);
}

TEST_F(JournalRingTest, UnmountStartsAgainIfAPeerClosesItsJournal) {
  RunNode("writer", [&](SimulatedProcess& node_process, Filesystem& mount) {
    const RecordAddress slot_address = Superblock::GetSlotAddress(SlotIndex(0));
    bool is_closed = false;
    device.intercept = [&](const Command& command) {
      if (command.kind == Command::Kind::kCompareAndWrite &&
          command.sector == superblock.GetPoolAddress(SlotIndex(0), 0).sector &&
          !std::exchange(is_closed, true)) {
        WriteRecord(superblock.GetJournalAddress(Incarnation(2)), Journal{.is_closed = true});
      }
      return std::nullopt;
    };
    EXPECT_THAT(world.Run(node_process, mount.Unmount()), Succeeds());
    device.intercept = nullptr;
    EXPECT_TRUE(is_closed);
    EXPECT_EQ(ReadRecord<Slot>(slot_address).state, SlotState::kFree);
  });
}

TEST_F(JournalRingTest, RepairRestoresArchives) {
  AddDirectoryInNewMount(/*unmounts=*/true);
  ExpectAllDirectories();
  ExpectAllDirectories();
  const auto addresses = superblock.GetArchiveAddresses(kFirstIncarnation);
  const auto expected = ReadRecord<JournalArchive>(addresses.front());
  LoseSector(addresses.front().sector, /*is_readable=*/true);
  Repair();
  EXPECT_EQ(ReadRecord<JournalArchive>(addresses.front()), expected);
  for (const RecordAddress address : addresses) {
    LoseSector(address.sector, /*is_readable=*/true);
  }
  Repair();
  ExpectAllDirectories();
}

}  // namespace
}  // namespace diskbound

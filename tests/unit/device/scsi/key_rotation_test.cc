// A node on a full volume loses paths with unanswered writes, and rotates its key to drain them.
#include <random>

#include "format/slot_area.h"
#include "format/slot_state.h"
#include "unit/device/scsi/filesystem_fixture.h"

namespace diskbound::scsi {
namespace {

using namespace std::chrono_literals;

bool IsKeyRotation(const Request& request) {
  return (IsReserveOut(request, ReserveOutAction::kRegister) || IsNewRegistration(request)) &&
         LoadBigEndian(*request.data_out, 0, 8) != LoadBigEndian(*request.data_out, 8, 8);
}

// `node` is in slot 0, and has two adapters with two paths each. It prefers the first.
class ScsiKeyRotationTest : public ScsiFilesystemTest {
 protected:
  // A plain write that stays in the fabric until its path returns.
  struct StrayWrite {
    MockPath* path;
    Request request;
    bool are_blocks_reused = false;
  };

  ScsiKeyRotationTest() : ScsiFilesystemTest({.slot_count = 8, .group_count = 1}) {}

  // Leaves `node` with an open file, and the volume with about 400 KB free.
  void FillVolume() {
    MockHost& host = target.AddHost(4);
    host.paths[2].info.adapter = host.paths[3].info.adapter = "second";
    host.paths[2].info.is_optimized = host.paths[3].info.is_optimized = false;
    node = &nodes.emplace_back(Open(host), "node");
    ASSERT_THAT(node->initiator.Run(node->filesystem.Mount()), Succeeds());
    incarnation = ReadSlotCopies()[0].incarnation;
    peer = &MountNode();
    int count = 0;
    while (node->initiator.Run(node->PublishFile(std::to_string(count)))) {
      ++count;
    }
    ASSERT_GT(count, 14);
    while (const auto file = node->initiator.Run(node->filesystem.Create(
               {}, node->GetEntry(std::to_string(++count)), 0644, O_WRONLY))) {
      node->filesystem.Release(file->handle);
    }
    for (int index = 10; index < 14; ++index) {
      const std::string name = std::to_string(index);
      ASSERT_THAT(node->initiator.Run(node->filesystem.Unlink({}, node->GetEntry(name))),
                  Succeeds());
    }
    world.RunFor(30s);
    handle = node->initiator.Run(node->WriteTemporaryFile("file")).value();
    for (MockPath& path : host.paths) {
      path.intercept = [this, &path](const Request& request) {
        RecordReuse(request);
        if (IsTransfer(request) && request.IsWrite()) {
          CheckWriteHasSlot(path);
        }
        CheckInvariants();
        return intercept ? intercept(path, request) : std::nullopt;
      };
    }
  }

  // From its next data write on, `path` answers nothing.
  void LosePath(MockPath& path) {
    path.should_hold = [this, &path](const Request& request) {
      const bool is_data = IsPlainWrite(request) && request.data_out->size() > kBlockSize;
      if (is_data) {
        stray_writes.push_back({&path, request});
      }
      return is_data || !path.held_commands.empty();
    };
  }
  // Has `node` accept a write that fits only once, even with the reserves, and loses its paths.
  void LoseFirstAdapter() {
    LosePath(node->initiator.host.paths[0]);
    LosePath(node->initiator.host.paths[1]);
    EXPECT_THAT(node->initiator.Run(
                    node->filesystem.Write({}, handle, node->contents.size(), Bytes(200'000, 7))),
                Succeeds());
  }
  void ReturnPath(MockPath& path) {
    CheckInvariants();
    std::erase_if(stray_writes, [&](const StrayWrite& write) { return write.path == &path; });
    target.Release(path);
    RestorePath(path);
  }

  // Returns the values of the slot and of its backup.
  std::array<Slot, 2> ReadSlotCopies() {
    const Superblock& superblock = node->filesystem.GetSuperblock();
    const auto read_body = [&](RecordAddress address) {
      return DecodeRecord(target.store.GetSector(address.sector), superblock.volume_key,
                          address.sector)
          .value()
          .body;
    };
    return {DecodeBody<Slot>(read_body(Superblock::GetSlotAddress(SlotIndex(0)))).value(),
            DecodeBody<SlotBackup>(read_body(GetSlotBackupAddress(superblock, SlotIndex(0))))
                .value()
                .slot};
  }

  void RecordReuse(const Request& request) {
    const auto get_begin = [](const Request& write) { return LoadBigEndian(write.cdb, 2, 8); };
    const auto get_end = [&](const Request& write) {
      return get_begin(write) + LoadBigEndian(write.cdb, 10, 4);
    };
    for (StrayWrite& write : stray_writes) {
      write.are_blocks_reused |= IsPlainWrite(request) &&
                                 get_begin(request) < get_end(write.request) &&
                                 get_begin(write.request) < get_end(request);
    }
  }

  // A returning path can restore a preempted key, but must then carry no write.
  void CheckWriteHasSlot(const MockPath& path) {
    for (const Slot& slot : ReadSlotCopies()) {
      const bool is_freed = slot.state == SlotState::kFree || slot.incarnation != incarnation;
      EXPECT_FALSE(is_freed && incarnation_keys.contains(path.key))
          << "a write can land on path " << path.info.name << " after its slot was freed";
    }
  }

  void CheckInvariants() {
    if (HasFailure()) {
      return;
    }
    for (const StrayWrite& write : stray_writes) {
      EXPECT_FALSE(write.are_blocks_reused && write.path->key != 0)
          << "a stray write on path " << write.path->info.name << " can reach reused blocks";
      CheckWriteHasSlot(*write.path);
    }
    const std::array<Slot, 2> copies = ReadSlotCopies();
    const bool is_live = std::ranges::all_of(copies, [&](const Slot& slot) {
      return slot.incarnation == incarnation && slot.state == SlotState::kLive;
    });
    for (const MockPath& path : node->initiator.host.paths) {
      for (const Slot& slot : copies) {
        if (is_live && path.key != 0) {
          incarnation_keys.insert(path.key);
          EXPECT_THAT(ListReservationKeys(slot), testing::Contains(path.key));
        }
      }
    }
  }

  ScsiNode* node = nullptr;
  ScsiNode* peer = nullptr;
  Incarnation incarnation;
  FileHandle handle = 0;
  std::function<std::optional<Response>(MockPath&, const Request&)> intercept;
  std::vector<StrayWrite> stray_writes;
  std::set<uint64_t> incarnation_keys;
};

// Bugs 1251 and 1252.
TEST_F(ScsiKeyRotationTest, LostPathsCostNoSpace) {
  ASSERT_NO_FATAL_FAILURE(FillVolume());
  LoseFirstAdapter();
  EXPECT_THAT(node->initiator.Run(node->SyncAndRename(handle, "file")), Succeeds());
  EXPECT_TRUE(std::ranges::any_of(stray_writes, &StrayWrite::are_blocks_reused));
  EXPECT_THAT(peer->initiator.Run(peer->VerifyFile("file")), Succeeds());
  // A truncation within a block takes one from the reserves.
  const InodeId id =
      peer->initiator.Run(peer->filesystem.Lookup({}, peer->GetEntry("2"))).value().id;
  EXPECT_THAT(peer->initiator.Run(peer->filesystem.SetAttributes({}, id, {.size = 99'999})),
              Succeeds());

  for (MockPath& path : node->initiator.host.paths) {
    ReturnPath(path);
  }
  world.RunFor(10s);
  EXPECT_THAT(peer->initiator.Run(peer->VerifyFile("file")), Succeeds());
  const Slot slot = ReadSlotCopies()[0];
  EXPECT_EQ(slot.incarnation, incarnation);
  EXPECT_THAT(node->initiator.host.paths,
              testing::Each(testing::Field(&MockPath::key, slot.reservation_key)));

  node->initiator.process.Crash();
  world.RunFor(60s);
  EXPECT_EQ(ReadSlotCopies()[0].state, SlotState::kFree);
  EXPECT_EQ(target.reset_count, 0);
}

TEST_F(ScsiKeyRotationTest, RotationWaitsForTheBackup) {
  ASSERT_NO_FATAL_FAILURE(FillVolume());
  LoseFirstAdapter();
  const std::vector<uint64_t> keys = target.ListKeys();
  const SectorNumber backup_sector =
      GetSlotBackupAddress(node->filesystem.GetSuperblock(), SlotIndex(0)).sector;
  intercept = [&](MockPath& /*path*/, const Request& request) {
    return IsCompareAndWrite(request) &&
                   SectorNumber(LoadBigEndian(request.cdb, 2, 8)) == backup_sector
               ? std::optional(MakeSense(0x3, 0x0C, 0))
               : std::nullopt;
  };
  EXPECT_THAT(node->initiator.Run(node->filesystem.Sync(handle)), testing::Not(Succeeds()));
  world.RunFor(60s);
  EXPECT_EQ(target.ListKeys(), keys);
  intercept = nullptr;
  world.RunFor(10s);
  EXPECT_THAT(node->initiator.Run(node->SyncAndRename(handle, "file")), Succeeds());
}

TEST_F(ScsiKeyRotationTest, UnansweredPreemptionIsNoDrain) {
  ASSERT_NO_FATAL_FAILURE(FillVolume());
  LoseFirstAdapter();
  intercept = [&](MockPath& path, const Request& request) {
    const Response response = target.Execute(path, request);
    return IsReserveOut(request, ReserveOutAction::kPreemptAndAbort) ? MakeTransportError()
                                                                     : response;
  };
  world.Start(node->initiator.process, node->filesystem.Sync(handle));
  world.RunFor(120s);
  ASSERT_EQ(node->initiator.host.paths[0].key, 0);
  EXPECT_THAT(node->initiator.Drain(), FailsWithCode(ENOTSUP));
  for (MockPath& path : node->initiator.host.paths) {
    ReturnPath(path);
  }
  world.RunFor(10s);
  EXPECT_THAT(node->initiator.Run(node->SyncAndRename(handle, "file")), Succeeds());
  EXPECT_EQ(ReadSlotCopies()[0].second_reservation_key, 0);
}

TEST_F(ScsiKeyRotationTest, RecoveryPreemptsBothKeys) {
  ASSERT_NO_FATAL_FAILURE(FillVolume());
  LoseFirstAdapter();
  // The node is paused with its registrations in the fabric. They arrive after the first
  // preemption.
  MockPath& late_path = node->initiator.host.paths[3];
  late_path.should_hold = IsKeyRotation;
  world.Start(node->initiator.process, node->SyncAndRename(handle, "file"));
  ASSERT_TRUE(world.RunUntil([&] { return !late_path.held_commands.empty(); }, 120s));
  const Request registration = late_path.held_commands.front().request;
  node->initiator.process.Pause();
  for (MockPath& path : peer->initiator.host.paths) {
    path.intercept = [&](const Request& request) {
      Response response = target.Execute(path, request);
      if (IsReserveOut(request, ReserveOutAction::kPreemptAndAbort)) {
        target.Release(late_path);
      }
      return response;
    };
  }
  world.RunFor(60s);
  EXPECT_EQ(ReadSlotCopies()[0].state, SlotState::kFree);
  // The adapter's driver repeats it after the recovery.
  target.Execute(late_path, registration);
  EXPECT_THAT(node->initiator.host.paths, testing::Each(testing::Field(&MockPath::key, 0)));
}

TEST_F(ScsiKeyRotationTest, DelayedTakeoverThroughTheBackupFindsBothKeys) {
  ASSERT_NO_FATAL_FAILURE(FillVolume());
  LoseFirstAdapter();
  // The slot's sector refuses the takeover, and the peer pauses before it turns to the backup.
  bool has_paused = false;
  for (MockPath& path : peer->initiator.host.paths) {
    path.intercept = [&](const Request& request) -> std::optional<Response> {
      if (!IsCompareAndWrite(request) || SectorNumber(LoadBigEndian(request.cdb, 2, 8)) !=
                                             Superblock::GetSlotAddress(SlotIndex(0)).sector) {
        return std::nullopt;
      }
      if (!std::exchange(has_paused, true)) {
        peer->initiator.process.Pause();
      }
      return MakeSense(0x3, 0x0C, 0);
    };
  }
  world.Start(node->initiator.process, node->SyncAndRename(handle, "file"));
  world.RunFor(kCommandTimeout - 1s);
  node->initiator.process.Pause();
  ASSERT_TRUE(world.RunUntil([&] { return has_paused; }, 60s));
  node->initiator.process.Resume();
  intercept = [&](MockPath& /*path*/, const Request& request) {
    if (IsKeyRotation(request) && std::exchange(has_paused, false)) {
      node->initiator.process.Pause();
    }
    return std::nullopt;
  };
  ASSERT_TRUE(world.RunUntil([&] { return !has_paused; }, 120s));
  has_paused = true;
  peer->initiator.process.Resume();
  world.RunFor(60s);
  EXPECT_THAT(node->initiator.host.paths, testing::Each(testing::Field(&MockPath::key, 0)));
}

class ScsiRandomKeyRotationTest : public ScsiKeyRotationTest,
                                  public testing::WithParamInterface<int> {};

TEST_P(ScsiRandomKeyRotationTest, NoStrayWriteCanReachReusedBlocks) {
  std::mt19937 random(GetParam());
  using enum MockTarget::RegistrationScope;
  target.registration_scope = std::array{kPath, kPath, kAdapter, kHost}[GetParam() % 4];
  ASSERT_NO_FATAL_FAILURE(FillVolume());
  LoseFirstAdapter();
  bool has_paused = false;
  intercept = [&](MockPath& path, const Request& request) -> std::optional<Response> {
    if (request.cdb[0] != kReserveOutOpcode || path.is_down || random() % 4 != 0) {
      return std::nullopt;
    }
    if (random() % 3 == 0 && !std::exchange(has_paused, true)) {
      node->initiator.process.Pause();
      world.Schedule(random() % 60 * 1s, [&] { node->initiator.process.Resume(); });
      return std::nullopt;
    }
    if (random() % 2 == 0) {
      target.Execute(path, request);
    }
    return MakeTransportError();
  };
  const auto status = world.Start(node->initiator.process, node->SyncAndRename(handle, "file"));
  for (int step = 0; step < 8; ++step) {
    world.RunFor(random() % 40'000 * 1ms);
    MockPath& path = node->initiator.host.paths[random() % 2];
    if (random() % 4 == 0) {
      ReturnPath(path);
    } else if (random() % 2 == 0) {
      DeletePath(path);
      target.Drop(path);
    }
  }
  intercept = nullptr;
  for (MockPath& path : node->initiator.host.paths) {
    ReturnPath(path);
  }
  world.RunFor(120s);
  ASSERT_TRUE(status->has_value());
  if (**status) {
    EXPECT_THAT(peer->initiator.Run(peer->VerifyFile("file")), Succeeds());
  }
  EXPECT_THAT(node->initiator.Run(node->filesystem.Unlink({}, node->GetEntry("2"))), Succeeds());
  const Slot slot = ReadSlotCopies()[0];
  EXPECT_FALSE(slot.state == SlotState::kLive && slot.second_reservation_key != 0);
  EXPECT_TRUE(has_paused || (slot.state == SlotState::kLive && slot.incarnation == incarnation));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScsiRandomKeyRotationTest, testing::Range(0, 100));

}  // namespace
}  // namespace diskbound::scsi

#include "unit/node/operations/publish_support.h"

namespace diskbound {
namespace {

class PublishTest : public PublicationTest {
 protected:
  // Returns the errno value of each file, or 0.
  std::vector<int> Publish(const std::vector<NewFile>& files, const Credentials& caller = {}) {
    std::vector<int> codes;
    for (const auto& outcome :
         Run(first_.Publish(caller, MakeName("").directory, files, nullptr))) {
      codes.push_back(outcome ? 0 : outcome.error().code);
    }
    return codes;
  }
  InodeId CreateDirectory(const EntryName& entry, uint32_t mode = 0777) {
    return Run(second_.MakeNode(root_, entry, S_IFDIR | mode)).value().id;
  }

  const Bytes small_ = GenerateBytes(5000);
  const Bytes large_ = GenerateBytes(2 * kMaxTransferSize + 1);
};

TEST_P(PublishTest, FilesOfEverySizeAreDurableOnReturn) {
  std::map<std::string, Bytes> contents;
  std::vector<NewFile> files;
  for (const size_t size : {0, 1, 4096, 4097, 131072, 131073, 524288, 524289, 3000000}) {
    const std::string name = std::to_string(size);
    files.push_back({name, contents[name] = GenerateBytes(size), 0644});
  }
  EXPECT_THAT(Publish(files), testing::Each(0));
  StallFirst();
  for (const auto& [name, data] : contents) {
    EXPECT_EQ(ReadOnPeer(MakeName(name)), data) << name;
  }
  ExpectCleanVolume(files.size());
}

TEST_P(PublishTest, SmallFileTakesOneTransactionAndOneWrite) {
  StartCounting();
  EXPECT_THAT(Publish({{"a", small_}}), testing::Each(0));
  // The leaf's intent, the commit and the directory's time.
  EXPECT_LE(swap_count_, 3);
  EXPECT_EQ(write_count_, 1);
}

std::vector<NewFile> MakeRestoredFiles(size_t count, const Bytes& data) {
  std::vector<NewFile> files;
  files.reserve(count);
  for (uint32_t index = 0; index < count; ++index) {
    files.push_back({std::to_string(index), data, 0600, /*replaces=*/true,
                     AttributeChanges{.mode = 04751, .uid = index, .modification_time = 7}});
  }
  return files;
}

TEST_P(PublishTest, FilesWithAttributesShareTransactions) {
  std::vector<NewFile> files = MakeRestoredFiles(200, small_);
  files.back().data = large_;
  StartCounting();
  EXPECT_THAT(Publish(files), testing::Each(0));
  EXPECT_LT(swap_count_, files.size() / 2);
  // Existing names are replaced one by one.
  EXPECT_THAT(Publish(MakeRestoredFiles(30, small_)), testing::Each(0));
  StallFirst();
  for (const NewFile& file : files) {
    const Attributes found = Run(second_.Lookup(root_, MakeName(file.path))).value();
    EXPECT_EQ(std::tuple(found.mode, found.uid, found.modification_time),
              std::tuple(S_IFREG | 04751, *file.attributes->uid, 7));
    EXPECT_EQ(ReadOnPeer(MakeName(file.path)), Bytes(file.data.begin(), file.data.end()));
  }
  ExpectCleanVolume(files.size());
}

TEST_P(PublishTest, AttributesNeedThePermissionsOfChown) {
  ASSERT_OK(Run(first_.SetAttributes(root_, MakeName("").directory, {.mode = 0777})));
  EXPECT_THAT(Publish(MakeRestoredFiles(3, small_), {.uid = 1}),
              testing::ElementsAre(EPERM, 0, EPERM));
  ExpectCleanVolume(1);
}

TEST_P(PublishTest, GroupWhoseNodeIsDisconnectedAtItsCommitLeavesNothing) {
  std::vector<NewFile> files = MakeRestoredFiles(128, small_);
  EXPECT_THAT(Publish({files.begin(), files.begin() + 64}), testing::Each(0));
  files.erase(files.begin(), files.begin() + 64);
  bool is_disconnected = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    is_disconnected |= IsCommit(command);
    plan.is_request_lost = is_disconnected;
  });
  process_.Spawn([](auto task) -> Task<> {
    co_await std::move(task);
  }(first_.Publish(root_, MakeName("").directory, files, nullptr)));
  world_.RunFor(kLeasePeriod / 20);
  ASSERT_TRUE(is_disconnected);
  EXPECT_EQ(Run(second_.ListDirectory(root_, MakeName("").directory)).value()->entries.size(), 64);
  process_.Crash();
  const CheckReport report = CheckStore(lun_.GetStore(), /*verify_data=*/true).value();
  EXPECT_TRUE(report.IsClean());
  EXPECT_EQ(report.used_inode_count, 64);
}

// Bug 1811.
TEST_P(PublishTest, FilesOfOneLeafDoNotRaceForIt) {
  std::vector<NewFile> files(8);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = {std::to_string(index), small_};
  }
  const Instant end_time = world_.Now() + std::chrono::seconds(1);
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kWrite && world_.Now() < end_time) {
      plan.request_delay = end_time - world_.Now();
      ++write_count_;
    }
  });
  EXPECT_THAT(Publish(files), testing::Each(0));
  EXPECT_EQ(write_count_, 1);
  Heal();
}

TEST_P(PublishTest, EachFileHasItsOwnOutcome) {
  const InodeId directory = CreateDirectory(MakeName("d"));
  WriteDurably(second_, "file", "old");
  ASSERT_OK(Run(second_.MakeSymlink(root_, MakeName("link"), "d")));
  for (const Bytes& data : {small_, large_}) {
    const std::string name = std::to_string(data.size());
    EXPECT_THAT(Publish({{"file", data},
                         {"d/" + name, data},
                         {"missing/a", data},
                         {"file/a", data},
                         {"link/a", data},
                         {.path = "d", .data = data, .replaces = true},
                         {std::string(256, 'n'), data}}),
                testing::ElementsAre(EEXIST, 0, ENOENT, ENOTDIR, ELOOP, EISDIR, ENAMETOOLONG));
    EXPECT_EQ(ReadOnPeer({directory, name}), data);
  }
  EXPECT_THAT(Publish({{""}, {"/a"}, {"d/"}, {"d//a"}, {"d/../a"}, {"./a"}, {{"a\0b", 3}}}),
              testing::Each(EINVAL));
  EXPECT_EQ(ReadText(second_, "file"), "old");
  ExpectCleanVolume(5);
}

TEST_P(PublishTest, ReplacedFilesAreReclaimed) {
  const InodeId id = WriteDurably(second_, "a", "old");
  ASSERT_OK(Run(second_.Link(root_, id, MakeName("b"))));
  for (const Bytes& data : {small_, large_, small_}) {
    EXPECT_THAT(Publish({{"a", data, 0644, true}, {"b", data, 0644, true}}), testing::Each(0));
    EXPECT_EQ(ReadOnPeer(MakeName("a")), data);
    EXPECT_EQ(ReadOnPeer(MakeName("b")), data);
  }
  ExpectCleanVolume(2);
}

TEST_P(PublishTest, OneOfTwoFilesWithTheSameEntryWins) {
  EXPECT_THAT(Publish({{"a", small_}, {"a", small_}}), testing::UnorderedElementsAre(0, EEXIST));
  ExpectCleanVolume(1);
}

TEST_P(PublishTest, ChecksTheCallersPermissions) {
  CreateDirectory({CreateDirectory(MakeName("private"), 0700), "open"});
  const InodeId sticky = CreateDirectory(MakeName("sticky"), S_ISVTX | 0777);
  ASSERT_THAT(Publish({{"sticky/foreign", small_, 0666}}), testing::Each(0));
  for (const Bytes& data : {small_, large_}) {
    EXPECT_THAT(Publish({{"a", data},
                         {"private/open/a", data},
                         {"sticky/foreign", data, 0644, true},
                         {"sticky/own", data, S_ISUID | 0500, true}},
                        user_),
                testing::ElementsAre(EACCES, EACCES, EPERM, 0));
    const Attributes attributes = Run(second_.Lookup(root_, {sticky, "own"})).value();
    EXPECT_EQ(attributes.uid, user_.uid);
    EXPECT_EQ(attributes.mode, S_IFREG | S_ISUID | 0500);
  }
}

TEST_P(PublishTest, FollowsAPeersChangesToThePath) {
  const InodeId outer = CreateDirectory(MakeName("z"));
  CreateDirectory({outer, "x"});
  const auto publish = [&] { return Publish({{"z/x/y", small_, 0644, true}}, user_).front(); };
  const auto warm_caches = [&] {
    for (int count = 0; count < 50; ++count) {
      ASSERT_THAT(Publish({{"z/x/y", small_, 0644, true}}), testing::Each(0));
      world_.RunFor(kLeasePeriod / 400);
    }
  };
  warm_caches();
  ASSERT_OK(Run(second_.SetAttributes(root_, outer, {.mode = 0700})));
  EXPECT_EQ(publish(), EACCES);
  world_.RunFor(kLeasePeriod);
  warm_caches();
  EXPECT_EQ(publish(), EACCES);
  ASSERT_OK(Run(second_.SetAttributes(root_, outer, {.mode = 0777})));
  warm_caches();
  ASSERT_OK(Run(second_.Rename(root_, MakeName("z"), MakeName("moved"), RenameMode::kReplace)));
  EXPECT_EQ(publish(), ENOENT);
}

// `first_` sends no heartbeats, so it learns of its takeover only from the call.
TEST_P(PublishTest, ErrorDoesNotRestOnTheKeysOfAnEndedIncarnation) {
  CreateDirectory(MakeName("z"));
  const auto publish = [&] { return Publish({{"z/y", small_}}).front(); };
  ASSERT_EQ(publish(), 0);
  const EntryName source = MakeName("z");
  const EntryName target = MakeName("moved");
  for (int count = 0; count < 50; ++count) {
    ASSERT_EQ(publish(), EEXIST);
    world_.RunFor(kLeasePeriod / 400);
  }
  // `first_` answers no recall, so the rename waits for the takeover.
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    const Superblock& superblock = first_.GetSuperblock();
    const SectorNumber root_sector = superblock.GetRootInode().GetAddress().sector;
    const bool is_in_root =
        command.sector >= root_sector && command.sector < root_sector + kBlockSize / kSectorSize;
    plan.is_held = !is_in_root && command.sector < superblock.GetJournalTableSector();
  });
  const auto renamed =
      world_.Start(process_, second_.Rename(root_, source, target, RenameMode::kReplace));
  while (!renamed->has_value()) {
    ASSERT_EQ(publish(), EEXIST);
    world_.RunFor(kLeasePeriod / 13);
  }
  ASSERT_OK(**renamed);
  InterceptFirst([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  EXPECT_EQ(publish(), ENOENT);
}

TEST_P(PublishTest, FullVolumeFailsWholeFiles) {
  const Bytes data = GenerateBytes(500000);
  std::vector<NewFile> files(300);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = {std::to_string(index), data};
  }
  const std::vector<int> codes = Publish(files);
  EXPECT_THAT(codes, testing::Each(testing::AnyOf(0, ENOSPC)));
  EXPECT_THAT(codes, testing::Contains(ENOSPC));
  EXPECT_GT(std::ranges::count(codes, 0), 200);
  for (size_t index = 0; index < files.size(); ++index) {
    EXPECT_TRUE(ReadOnPeer(MakeName(files[index].path)) ==
                (codes[index] == 0 ? std::optional(data) : std::nullopt));
  }
  ExpectCleanVolume(std::ranges::count(codes, 0));
}

TEST_P(PublishTest, BatchHasOneTimeout) {
  InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kWrite) {
      plan.request_delay = kLeasePeriod / 4;
    }
  });
  std::vector<NewFile> files(200);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = {std::to_string(index), small_};
  }
  const Instant start = world_.Now();
  const std::vector<int> codes = Publish(files);
  EXPECT_LT(world_.Now() - start, kLeasePeriod * 11 / 5);
  EXPECT_THAT(codes, testing::Each(testing::AnyOf(0, ETIMEDOUT)));
  EXPECT_THAT(codes, testing::IsSupersetOf({0, ETIMEDOUT}));
  Heal();
  for (size_t index = 0; index < files.size(); ++index) {
    EXPECT_EQ(ReadOnPeer(MakeName(files[index].path)).has_value(), codes[index] == 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, PublishTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound

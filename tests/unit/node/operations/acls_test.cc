#include "format/acl.h"
#include "support/directory_key_fixture.h"
#include "tools/fsck/repair.h"
#include "unit/node/operations/publish_support.h"

namespace diskbound {
namespace {

constexpr uint32_t kNamedUid = 1000;

// Returns an ACL that gives `user_count` users from kNamedUid on `permissions`, and others all.
std::string MakeAclValue(uint8_t permissions, uint32_t user_count = 1) {
  AclEntries entries;
  for (uint32_t index = 0; index < user_count; ++index) {
    entries.push_back({AclType::kAccess, ACL_USER, permissions, kNamedUid + index});
  }
  entries.push_back({AclType::kAccess, ACL_GROUP_OBJ});
  return FormatAcl(entries, AclType::kAccess, ACCESSPERMS);
}

class AclTest : public PublicationTest {
 protected:
  int SetAcl(InodeId id, AclType type, std::string value) {
    return RunForErrno(second_.SetAcl(root_, id, type, std::move(value)));
  }
  // Returns the first sector of the next block that `second_` writes for the access ACL of `id`.
  SectorNumber SetAclAndGetSector(InodeId id, uint8_t permissions) {
    SectorNumber sector;
    lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& /*plan*/) {
      sector = command.kind == Command::Kind::kWrite ? command.sector : sector;
    });
    EXPECT_EQ(SetAcl(id, AclType::kAccess, MakeAclValue(permissions)), 0);
    InterceptFirst([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
    return sector;
  }
  void OverwriteSector(SectorNumber sector) {
    lun_.GetStore().Write(sector, Bytes(kSectorSize, 1));
  }
};

TEST_P(AclTest, InvalidAndOversizedValuesChangeNothing) {
  const InodeId id = MakeName("").directory;
  const std::string valid = MakeAclValue(R_OK);
  // The value has 4 bytes of version, and then 8 each for owner, user, group, mask and others.
  for (const std::string& value :
       {valid.substr(0, 3), valid.substr(0, 43), valid.substr(0, 36), "\3" + valid.substr(1),
        valid + valid.substr(36), valid.substr(0, 28) + valid.substr(36),
        valid.substr(0, 4) + valid.substr(12, 8) + valid.substr(4), MakeAclValue(8)}) {
    EXPECT_EQ(SetAcl(id, AclType::kAccess, value), EINVAL) << testing::PrintToString(value);
  }
  EXPECT_EQ(SetAcl(id, AclType::kAccess, MakeAclValue(R_OK, AclEntry::kMaxCount)), ENOSPC);
  EXPECT_EQ(SetAcl(id, AclType::kDefault, MakeAclValue(R_OK, 289)), ENOSPC);
  EXPECT_FALSE(Run(first_.GetAttributes(id)).value().has_acl);

  EXPECT_EQ(SetAcl(id, AclType::kDefault, MakeAclValue(R_OK, 288)), 0);
  const InodeId child = Run(first_.MakeNode(root_, MakeName("a"), S_IFDIR | 0777)).value().id;
  EXPECT_EQ(Run(second_.GetAcl(child, AclType::kAccess)).value(), MakeAclValue(R_OK, 288));
  EXPECT_EQ(SetAcl(child, AclType::kDefault, ""), 0);
  EXPECT_EQ(SetAcl(child, AclType::kAccess, MakeAclValue(R_OK, AclEntry::kMaxCount - 1)), 0);
}

TEST_P(AclTest, EveryKindOfCreationInheritsAndReclamationFreesTheBlocks) {
  const InodeId root = MakeName("").directory;
  ASSERT_EQ(SetAcl(root, AclType::kDefault, MakeAclValue(0)), 0);
  first_.Release(OpenAndAppend(first_, "created", "data").handle);
  const OpenedFile unnamed = Run(first_.CreateUnnamed(root_, root, 0666, O_WRONLY)).value();
  EXPECT_EQ(RunForErrno(first_.Open(user_, unnamed.attributes.id, O_RDONLY)), EACCES);
  ASSERT_OK(Run(first_.Link(root_, unnamed.attributes.id, MakeName("linked"))));
  first_.Release(unnamed.handle);
  const Bytes data = GenerateBytes(5000);
  const std::vector<NewFile> files = {{"published", data, 0666}};
  ASSERT_OK(Run(first_.Publish(root_, root, files, nullptr)).front());
  ASSERT_OK(Run(first_.MakeNode(root_, MakeName("fifo"), S_IFIFO | 0666)));
  for (const char* const name : {"created", "linked", "published", "fifo"}) {
    const InodeId id = Run(second_.Lookup(root_, MakeName(name))).value().id;
    EXPECT_EQ(RunForErrno(second_.CheckAccess(user_, id, R_OK)), EACCES) << name;
    EXPECT_EQ(RunForErrno(second_.CheckAccess({.uid = 1, .gid = 1}, id, R_OK)), 0) << name;
    ASSERT_OK(Run(second_.Unlink(root_, MakeName(name))));
  }
  ExpectCleanVolume(0);
}

TEST_P(AclTest, RemovalOfAnAbsentAclWritesNothing) {
  const InodeId id = Run(second_.MakeNode(root_, MakeName("a"), S_IFDIR | 0777)).value().id;
  StartCounting();
  ASSERT_OK(Run(first_.SetAcl(root_, id, AclType::kDefault, "")));
  EXPECT_EQ(write_count_ + swap_count_, 0);
}

TEST_P(AclTest, ReadOfAReplacedBlockIsRepeated) {
  const InodeId id = WriteDurably(second_, "file", "data");
  const SectorNumber sector = SetAclAndGetSector(id, 0);
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == sector;
  });
  const auto result = world_.Start(process_, first_.CheckAccess(user_, id, R_OK));
  world_.RunFor(std::chrono::milliseconds(100));
  ASSERT_NE(SetAclAndGetSector(id, R_OK), sector);
  OverwriteSector(sector);
  Heal();
  ASSERT_OK(result->value());
}

TEST_P(AclTest, DamagedBlockGrantsNothingBeforeAndAfterARepair) {
  const InodeId id = WriteDurably(second_, "file", "data");
  OverwriteSector(SetAclAndGetSector(id, 0));
  EXPECT_EQ(RunForErrno(first_.Open(user_, id, O_RDONLY)), EIO);
  EXPECT_EQ(ReadText(first_, "file"), "data");
  ASSERT_OK(Run(first_.Unmount()));
  ASSERT_OK(Run(second_.Unmount()));
  ASSERT_OK(Run(RepairVolume(process_, first_device_, {})));
  Filesystem node(process_, first_device_, process_, "first");
  ASSERT_OK(Run(node.Mount()));
  EXPECT_EQ(Run(node.GetAttributes(id)).value().mode, S_IFREG | S_IRWXU);
  process_.Crash();
}

TEST_P(AclTest, FlagsOfAPeerReachTheHolderOfTheWriteLock) {
  const OpenedFile file = OpenAndAppend(first_, "file", "a");
  const auto set_flags = [&](const Credentials& caller, ProtectionFlags flags) {
    return RunForErrno(second_.SetAttributes(caller, file.attributes.id, {.flags = flags}));
  };
  ASSERT_OK(Run(second_.SetAttributes(root_, file.attributes.id, {.uid = user_.uid})));
  EXPECT_EQ(set_flags(user_, {.is_immutable = true}), EPERM);
  EXPECT_EQ(set_flags(root_, {.is_immutable = true}), 0);
  EXPECT_EQ(RunForErrno(Append(first_, file.handle, "x")), EPERM);
  EXPECT_EQ(set_flags(root_, {.is_append_only = true}), 0);
  EXPECT_EQ(RunForErrno(Append(first_, file.handle, "b")), 0);
  EXPECT_EQ(RunForErrno(first_.Write(root_, file.handle, 1, Bytes(1))), EPERM);
  EXPECT_EQ(ReadText(second_, "file"), "ab");
}

INSTANTIATE_TEST_SUITE_P(Fencing, AclTest, testing::Values(false), GetFencingModeName);

class CachedAclTest : public DirectoryKeyFixture {
 protected:
  CachedAclTest() : DirectoryKeyFixture({.uses_read_leases = true}) {}
};

TEST_P(CachedAclTest, ChangeOfAnAclRecallsTheDirectoryKey) {
  ASSERT_OK(Run(second_.SetAcl(root_, outer_, AclType::kAccess, MakeAclValue(X_OK))));
  ASSERT_OK(Run(SendLookup(inner_name_)));
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  ASSERT_OK(Run(second_.SetAcl(root_, outer_, AclType::kAccess, MakeAclValue(0))));
  EXPECT_EQ(RunForErrno(SendLookup(inner_name_)), EACCES);
}

TEST_P(CachedAclTest, ChangeOfTheFlagsRecallsTheDirectoryKey) {
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  ASSERT_OK(Run(ChangeAttributes(second_, inner_, {.flags = ProtectionFlags{true}})));
  EXPECT_EQ(RunForErrno(first_.MakeNode(root_, {inner_, "file"}, S_IFREG)), EPERM);
}

// The volume's first protected directory also causes a cut, which can hide a missing recall.
TEST_P(CachedAclTest, ChangeOfTheFlagsOfASecondDirectoryRecallsItsKey) {
  const InodeId other = MakeDirectory(MakeName("other"));
  ASSERT_OK(Run(ChangeAttributes(second_, other, {.flags = ProtectionFlags{true}})));
  ASSERT_OK(Run(first_.MakeNode(root_, MakeName("after the cut"), S_IFREG)));
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  ASSERT_OK(Run(ChangeAttributes(second_, inner_, {.flags = ProtectionFlags{true}})));
  EXPECT_FALSE(IsEntryCached(inner_name_));
  EXPECT_EQ(RunForErrno(first_.MakeNode(root_, {inner_, "file"}, S_IFREG)), EPERM);
}

INSTANTIATE_TEST_SUITE_P(Fencing, CachedAclTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound

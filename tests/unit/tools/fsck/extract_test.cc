#include "tools/fsck/extract.h"

#include <sys/xattr.h>
#include <unistd.h>

#include "base/text_file.h"
#include "format/attachments.h"
#include "support/run_diskbound.h"
#include "support/temporary_directory.h"
#include "unit/tools/fsck/damage_cases.h"

namespace diskbound {
namespace {

namespace fs = std::filesystem;

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

// Maps the paths of regular files to their contents.
using Files = std::map<std::string, Bytes>;

// An extraction of a sample volume into a temporary directory.
struct ExtractedVolume : SampleVolume {
  using SampleVolume::SampleVolume;

  Result<ExtractReport> Extract(std::vector<std::string> paths = {"/"}) {
    const auto report_failure = [this](const std::string& path, const std::string& reason) {
      // The sample's files belong to root.
      if (geteuid() == 0 || !reason.ends_with("set the owner: Operation not permitted")) {
        failures.emplace(path, reason);
      }
    };
    return runtime.Run(ExtractFiles(runtime, device, {output, std::move(paths), report_failure}));
  }

  [[nodiscard]] Files ReadOutput() const {
    Files contents;
    if (exists(files)) {
      for (const fs::directory_entry& entry : fs::recursive_directory_iterator(files)) {
        if (is_regular_file(entry.symlink_status())) {
          contents[entry.path().string().substr(files.string().size())] = ReadLocalFile(entry);
        }
      }
    }
    return contents;
  }

  static Bytes ReadLocalFile(const fs::path& path) {
    const std::string text = ReadTextFile(path).value();
    return {text.begin(), text.end()};
  }

  TemporaryDirectory directory;
  fs::path output = directory.GetPath() / "output";
  fs::path files = output / "files";
  std::multimap<std::string, std::string> failures;
};

struct stat GetFileStatus(const fs::path& path) {
  struct stat status{};
  EXPECT_EQ(lstat(path.c_str(), &status), 0) << path;
  return status;
}

class ExtractTest : public testing::Test, public ExtractedVolume {};

TEST_F(ExtractTest, CopiesEveryFileOfAVolumeThatNoNodeCanJoinAndNeverWrites) {
  Edit<VolumeRecord>(Superblock::GetVolumeAddress(), [&](VolumeRecord& record) {
    record.next_incarnation = superblock.GetEndIncarnation();
    record.is_in_maintenance = true;
  });
  FlipBit(kSuperblockSector);
  FlipBit(Superblock::GetSlotAddress(SlotIndex(2)).sector);
  const auto sectors = device.sectors;
  ASSERT_THAT(Extract(), Succeeds());
  EXPECT_THAT(failures, IsEmpty());
  EXPECT_TRUE(ReadOutput() == ReadAllFiles());
  EXPECT_TRUE(equivalent(files / "linked", files / "outer/inner/link"));
  EXPECT_FALSE(exists(output / "incomplete"));
  EXPECT_EQ(GetFileStatus(output).st_mode, S_IFDIR | 0700);
  EXPECT_TRUE(sectors == device.sectors);
}

TEST_F(ExtractTest, CopiesAndReportsFilesThatMayHaveLostWrites) {
  EditInode(file, [](Inode& inode) { inode.has_lost_writes = true; });
  EditInode(scene, [&](Inode& inode) { inode.writer = live; });
  ASSERT_THAT(Extract(), Succeeds());
  EXPECT_THAT(failures, ElementsAre(Pair("/outer/inner/file", HasSubstr("unsynced writes")),
                                    Pair("/scene", HasSubstr("unsynced writes"))));
  EXPECT_TRUE(ReadOutput() == ReadAllFiles());
}

TEST(ExtractOutageTest, ListsEveryFileThatItOmitsAfterReadsStartToFail) {
  for (int first_refusal = 0, read_count = 1; first_refusal < read_count; first_refusal += 3) {
    ExtractedVolume sample;
    const Files expected = sample.ReadAllFiles();
    read_count = 0;
    const SectorNumber first_sector = GetFirstSector(sample.superblock.GetFirstBlock(0));
    sample.device.intercept = [&](const Command& command) {
      const bool is_refused = command.sector >= first_sector && read_count++ >= first_refusal;
      return is_refused ? std::optional(IoStatus::kFailed) : std::nullopt;
    };
    ASSERT_THAT(sample.Extract(), Succeeds());
    const Files copied = sample.ReadOutput();
    for (const std::string& path : std::views::keys(expected)) {
      const bool is_listed = std::ranges::any_of(
          sample.failures, [&](const auto& failure) { return path.starts_with(failure.first); });
      ASSERT_TRUE(copied.contains(path) || is_listed) << path << ", after " << first_refusal;
    }
  }
}

TEST_F(ExtractTest, KeepsAttributesAndHoles) {
  constexpr uint64_t kSize = (uint64_t{1} << 30) + 1;
  const auto set_owner = [](Inode& inode) {
    inode.uid = geteuid() == 0 ? 1001 : geteuid();
    inode.gid = geteuid() == 0 ? 1002 : getegid();
  };
  EditInode(linked, [&](Inode& inode) {
    set_owner(inode);
    inode.mode = S_IFREG | 04750;
    inode.size = kSize;
    inode.access_time = 5'000'000'006;
    inode.modification_time = -1;
  });
  EditInode(inner, set_owner);
  Put(inner.GetAddress(kDirectoryStateIndex), DirectoryState{.modification_time = 7'000'000'008});
  ASSERT_THAT(Extract(), Succeeds());
  EXPECT_THAT(failures, IsEmpty());

  const struct stat copy = GetFileStatus(files / "linked");
  EXPECT_EQ(copy.st_mode, S_IFREG | 04750);
  EXPECT_EQ(copy.st_uid, GetInode(linked).uid);
  EXPECT_EQ(copy.st_gid, GetInode(linked).gid);
  EXPECT_EQ(copy.st_size, kSize);
  EXPECT_LT(copy.st_blocks * 512, kSize / 2);
  EXPECT_THAT(copy.st_atim, testing::FieldsAre(5, 6));
  EXPECT_THAT(copy.st_mtim, testing::FieldsAre(-1, 999'999'999));
  std::string value(5, '\0');
  EXPECT_EQ(getxattr((files / "linked").c_str(), "user.sensor", value.data(), value.size()), 5);
  EXPECT_EQ(value, "radar");
  EXPECT_EQ(GetFileStatus(files / "outer/inner").st_mode, S_IFDIR | 0755);
  EXPECT_THAT(GetFileStatus(files / "outer/inner").st_mtim, testing::FieldsAre(7, 8));
}

TEST_F(ExtractTest, CopiesOnlyTheGivenPaths) {
  AddFile(root, "outer2");
  ASSERT_THAT(Extract({"outer/", "/tiles/./7.png", "/tiles/7", "/scene/below"}), Succeeds());
  EXPECT_THAT(ReadOutput(),
              ElementsAre(Key("/outer/inner/file"), Key("/outer/inner/link"), Key("/tiles/7.png")));
  EXPECT_THAT(failures, ElementsAre(Key("/scene/below"), Key("/tiles/7")));
}

TEST_F(ExtractTest, DamagedFileDoesNotGetItsName) {
  Bytes expected = ReadFile(file);
  std::fill_n(&expected[2 * kBlockSize], 2 * kBlockSize, 0);
  FlipBit(GetFirstSector(GetInode(file).extents[1].block));
  ASSERT_THAT(Extract(), Succeeds());
  EXPECT_THAT(failures, ElementsAre(Pair("/outer/inner/file", HasSubstr("first at offset 8192"))));
  EXPECT_FALSE(exists(files / "outer/inner/file"));
  EXPECT_TRUE(ReadLocalFile(output / "incomplete" / fmt::to_string(file.block)) == expected);
}

TEST_F(ExtractTest, InvalidNameCannotLeaveItsDirectory) {
  AddFile(root, "../../escaped");
  ASSERT_THAT(Extract(), Succeeds());
  EXPECT_THAT(failures, ElementsAre(Pair("/../../escaped", "its name is not valid")));
  EXPECT_FALSE(exists(directory.GetPath() / "escaped"));
}

TEST_F(ExtractTest, CopiesPathsThatExceedPathMax) {
  const Files expected = ReadAllFiles();
  InodeId parent = root;
  for (int depth = 0; depth < 20; ++depth) {
    parent = AddDirectory(parent, std::string(kMaxNameSize, 'd'));
  }
  ASSERT_THAT(Extract(), Succeeds());
  EXPECT_THAT(failures, IsEmpty());
  // ReadOutput cannot traverse the long paths, so each level moves out of the tree in turn.
  fs::path level = files;
  for (int depth = 0; depth < 20; ++depth) {
    const fs::path moved = output / std::to_string(depth);
    fs::rename(level / std::string(kMaxNameSize, 'd'), moved);
    level = moved;
  }
  EXPECT_TRUE(ReadOutput() == expected);
}

TEST_F(ExtractTest, RefusesExistingDirectoryAndVolumeInUse) {
  create_directory(output);
  EXPECT_TRUE(HasErrorCode(Extract(), EEXIST));
  ASSERT_TRUE(is_empty(output));

  remove(output);
  StartHeartbeats(kLiveSlot);
  EXPECT_TRUE(HasErrorCode(Extract(), EBUSY));
  EXPECT_FALSE(exists(output));
}

TEST_F(ExtractTest, FailsIfANodeResumesDuringTheCopy) {
  device.intercept = [&](const Command& command) {
    if (command.sector == scene.GetAddress().sector) {
      Edit<Journal>(superblock.GetJournalAddress(live),
                    [](Journal& journal) { ++journal.last_sequence; });
    }
    return std::nullopt;
  };
  EXPECT_TRUE(HasErrorCode(Extract(), ESTALE));
}

TEST(ExtractInterruptionTest, LeavesOnlyWholeFiles) {
  size_t partial_copy_count = 0;
  bool is_finished = false;
  for (int read_limit = 0; !is_finished; read_limit += 3) {
    SCOPED_TRACE(read_limit);
    ExtractedVolume volume;
    const Files expected = volume.ReadAllFiles();
    int read_count = 0;
    volume.device.intercept = [&](const Command& /*command*/) {
      return ++read_count > read_limit ? std::optional(IoStatus::kUnknown) : std::nullopt;
    };
    const Result<ExtractReport> report = volume.Extract();
    is_finished = report.has_value();
    const Files copied = volume.ReadOutput();
    EXPECT_TRUE(is_finished ? copied == expected : HasErrorCode(report, ETIMEDOUT));
    EXPECT_TRUE(std::ranges::includes(expected, copied));
    partial_copy_count += !copied.empty() && copied.size() < expected.size() ? 1 : 0;
  }
  EXPECT_GT(partial_copy_count, 10);
}

TEST(ExtractDamageTest, NoFileKeepsItsNameWithOtherContents) {
  for (const DamageCase& damage : GetDamageCases()) {
    SCOPED_TRACE(damage.name);
    ExtractedVolume volume;
    const Files original = volume.ReadAllFiles();
    damage.inject(volume);
    ASSERT_THAT(volume.Extract(), Succeeds());
    EXPECT_GE(volume.failures.size(), damage.lost_file_count);
    for (const auto& [path, contents] : original) {
      // Of two entries with one name, either gets it.
      const bool is_ambiguous = damage.name == "DuplicateName" && volume.failures.contains(path);
      if (const fs::path copy = volume.files.string() + path;
          is_regular_file(copy) && !is_ambiguous) {
        EXPECT_TRUE(file_size(copy) == contents.size() && volume.ReadLocalFile(copy) == contents)
            << path;
      }
    }
  }
}

TEST(ExtractDamageTest, EndsAfterRandomDamageWithValidChecksums) {
  for (int seed = 0; seed < 50; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    ExtractedVolume volume(seed);
    MutateRecords(volume, random, 1 + seed);
    ASSERT_THAT(volume.Extract({"/tiles"}), Succeeds());
  }
}

}  // namespace
}  // namespace diskbound

// Random changes, snapshots, damage and repairs. No snapshot may change, and usages end up exact.
#include <absl/strings/match.h>
#include <dirent.h>

#include <random>

#include "support/repair_fixture.h"

namespace diskbound {
namespace {

// One seed, on a volume of its own.
class RepairSequence : public RepairFixture {
 public:
  // With `loses_sectors`, damage is permanent, and a snapshot may fail where it has been.
  RepairSequence(uint64_t seed, bool loses_sectors)
      : loses_sectors_(loses_sectors), has_hard_links_(seed % 2 == 1), random_(seed) {}

  void TestBody() override {
    constexpr int kStepCount = 120;
    SetUp();
    MakeProjects({"p", "q"});
    CHECK(Run(Projects(first_).RecountProject(root_, GetId(""))));
    for (step_ = 0; step_ < kStepCount && !HasFailure(); ++step_) {
      const uint64_t choice = step_ < 30 ? 0 : Choose(20);
      if (choice < 15) {
        ChangeTree();
      } else if (choice < 18) {
        RecordSnapshot();
      } else if (loses_sectors_) {
        LoseSector();
      } else {
        RepairTransientDamage();
      }
    }
    EraseFreeBlocks();
    for (const auto& [path, expected] : snapshots_) {
      CompareSnapshot(path, expected);
    }
    // A recount omits a file that is charged to a project in which it has no link.
    if (!has_hard_links_) {
      ExpectExactUsage();
    }
    CheckVolume();
  }

 private:
  struct LiveEntry {
    std::string path;
    InodeId id;
    bool is_directory = false;
  };

  uint64_t Choose(uint64_t count) { return random_() % count; }
  Filesystem& ChooseNode() { return Choose(2) == 0 ? first_ : second_; }
  static bool IsProject(const std::string& path) {
    return path.empty() || path == "/p" || path == "/q";
  }

  // The first element is the directory `top`.
  std::vector<LiveEntry> ListLiveTree(const std::string& top, bool enters_projects) {
    std::vector<LiveEntry> entries = {{top, GetId(top), true}};
    for (size_t index = 0; index < entries.size(); ++index) {
      const LiveEntry parent = entries[index];
      if (parent.is_directory && (index == 0 || enters_projects || !IsProject(parent.path))) {
        const auto listing = Run(first_.ListDirectory(root_, parent.id)).value();
        for (const DirectoryEntry& entry : listing->entries) {
          entries.push_back({parent.path + "/" + entry.name, entry.inode, entry.type == DT_DIR});
        }
      }
    }
    return entries;
  }
  // Returns nothing for the roots of projects and for lost+found, which must keep their names.
  std::optional<LiveEntry> ChooseEntry(const std::vector<LiveEntry>& entries) {
    const LiveEntry& entry = entries[Choose(entries.size())];
    return IsProject(entry.path) ||
                   (entry.path.starts_with("/lost+found") && entry.path.rfind('/') == 0)
               ? std::nullopt
               : std::optional(entry);
  }

  void ChangeTree() {
    std::vector<LiveEntry> entries = ListLiveTree("", /*enters_projects=*/true);
    const std::optional<LiveEntry> entry = ChooseEntry(entries);
    std::erase_if(entries, [](const LiveEntry& other) { return !other.is_directory; });
    // Four such names split a leaf.
    const std::string path = fmt::format("{}/{:0100}", entries[Choose(entries.size())].path, step_);
    const std::string text(Choose(3) * 3000 + 1, static_cast<char>('a' + Choose(26)));
    const uint64_t choice = entry ? Choose(12) : Choose(4);
    Filesystem& node = ChooseNode();
    if (choice < 3) {
      ASSERT_OK(TryWriteFile(node, path, text));
    } else if (choice == 3) {
      MakeDirectories({path});
    } else if (choice < 6 && !path.starts_with(entry->path)) {
      ASSERT_OK(
          Run(node.Rename(root_, GetEntry(entry->path), GetEntry(path), RenameMode::kReplace)));
    } else if (entry->is_directory) {
      ChangeDirectory(node, *entry, /*removes=*/choice == 6);
    } else if (choice == 6) {
      ASSERT_OK(Run(node.Unlink(root_, GetEntry(entry->path))));
    } else if (choice == 7 && has_hard_links_) {
      ASSERT_OK(Run(node.Link(root_, entry->id, GetEntry(path))));
    } else {
      ASSERT_OK(TryWriteFile(node, entry->path, text));
    }
  }

  void ChangeDirectory(Filesystem& node, const LiveEntry& entry, bool removes) {
    if (removes) {
      ASSERT_OK(Run(node.RemoveTree(root_, GetEntry(entry.path))));
      WaitForReclamation();
    } else {
      ASSERT_OK(Run(node.SetAttributes(root_, entry.id, {.mode = 0700})));
    }
  }

  void RecordSnapshot() {
    const std::string project = std::array{"", "/p", "/q"}.at(Choose(3));
    const std::string name = std::to_string(step_);
    TakeSnapshot(project, name);
    Tree& tree = snapshots_[project + "/.snapshots/" + name];
    for (const LiveEntry& entry : ListLiveTree(project, /*enters_projects=*/false)) {
      if (IsProject(entry.path)) {
        continue;
      }
      const std::string path = entry.path.substr(project.size() + 1);
      if (entry.is_directory) {
        tree[path + "/"] = "directory";
        continue;
      }
      const FileHandle handle = Run(first_.Open(root_, entry.id, O_RDONLY)).value();
      Bytes contents(2 * kBlockSize);
      contents.resize(Run(first_.Read(handle, 0, contents)).value());
      first_.Release(handle);
      tree[path] = {contents.begin(), contents.end()};
    }
  }

  // Returns the inode, or for a directory also its state or a bucket.
  SectorNumber ChooseSector(const LiveEntry& entry) {
    const RecordAddress address =
        entry.id.GetAddress(Choose(entry.is_directory ? kDirectoryRecordCount : 1));
    const std::optional<InteriorBucket> interior =
        GetIndexInBlock(address.sector) == kRootBucketIndex
            ? GetView().ReadRecord<InteriorBucket>(address)
            : std::nullopt;
    return interior ? interior->children.GetAddress(Choose(kSectorsPerBlock)).sector
                    : address.sector;
  }

  // The steps of "A sector fails" in the manual.
  void RepairTransientDamage() {
    const std::optional<LiveEntry> entry = ChooseEntry(ListLiveTree("", /*enters_projects=*/true));
    if (!entry || absl::StrContains(entry->path, "damaged-")) {
      return;
    }
    const EntryName name = GetEntry(entry->path);
    RefuseSectors({ChooseSector(*entry)});
    const Result<std::string> path = Run(ChooseNode().RepairEntry(root_, name));
    Heal();
    ASSERT_OK(path);
    if (!path->empty()) {
      ASSERT_OK(Run(ChooseNode().RepairEntry(root_, GetEntry(*path))));
    }
    WaitForReclamation();
  }

  void LoseSector() {
    const std::optional<LiveEntry> entry = ChooseEntry(ListLiveTree("", /*enters_projects=*/true));
    if (!entry) {
      return;
    }
    const SectorNumber sector = ChooseSector(*entry);
    const EntryName name = GetEntry(entry->path);
    RunOffline([&] { ZeroSectors(sector); });
    if (Choose(2) == 0 && !absl::StrContains(entry->path, "damaged-")) {
      ASSERT_OK(Run(ChooseNode().RepairEntry(root_, name)));
    }
    RepairOffline();
    WaitForReclamation();
  }

  void CompareSnapshot(const std::string& path, Tree expected) {
    Tree actual = ReadSnapshotTree(path);
    // The roots of nested projects.
    std::erase_if(actual,
                  [](const auto& pair) { return pair.first == "p/" || pair.first == "q/"; });
    for (const auto& [name, contents] : Tree(actual)) {
      // The contents of a file are one repeated letter.
      if (loses_sectors_ && absl::StrContains(contents, ' ')) {
        const auto is_affected = [&](const auto& pair) { return pair.first.starts_with(name); };
        std::erase_if(expected, is_affected);
        std::erase_if(actual, is_affected);
      }
    }
    EXPECT_EQ(actual, expected) << path;
  }

  const bool loses_sectors_;
  const bool has_hard_links_;
  std::mt19937_64 random_;
  int step_ = 0;
  // By the path of the snapshot.
  std::map<std::string, Tree> snapshots_;
};

class RepairSequenceTest : public testing::TestWithParam<bool> {};

// `--gtest_repeat=N --gtest_shuffle` runs other seeds.
void RunSeeds(bool loses_sectors) {
  constexpr int kSeedCount = 6;
  const int first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0;
  for (int seed = first_seed; seed < first_seed + kSeedCount && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RepairSequence(seed, loses_sectors).TestBody();
  }
}

TEST_P(RepairSequenceTest, TransientDamageChangesNoSnapshot) { RunSeeds(/*loses_sectors=*/false); }
TEST_P(RepairSequenceTest, LostSectorsGiveErrorsAndNoWrongSnapshot) {
  RunSeeds(/*loses_sectors=*/true);
}

INSTANTIATE_TEST_SUITE_P(Fencing, RepairSequenceTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound

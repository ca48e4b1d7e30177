// Flips one bit in each sector of a small volume in turn, and uses the volume.
#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <spdlog/sinks/ostream_sink.h>
#include <sys/stat.h>

#include <regex>
#include <sstream>

#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

// By path: a directory's names, a file's bytes or a link's target.
using TreeContents = std::map<std::string, std::string>;

// One node that reads all that it can, and then changes the volume.
class VolumeUser {
 public:
  VolumeUser(const SectorStore& store, bool has_reservations)
      : lun_(world_, store, {.has_reservations = has_reservations}) {}
  VolumeUser(const VolumeUser&) = delete;
  VolumeUser& operator=(const VolumeUser&) = delete;
  ~VolumeUser() { process_.Crash(); }

  void Run() {
    if (const Status status = world_.Run(process_, filesystem_.Mount()); !status) {
      mount_error = status.error().ToString();
      return;
    }
    const InodeId root = filesystem_.GetSuperblock().GetRootInode();
    ReadDirectory(root, "");
    if (const auto file = Call(filesystem_.Create({}, {root, "new"}, S_IFREG | 0644, O_RDWR))) {
      Call(filesystem_.Write({}, file->handle, 0, Bytes(9000, 1)));
      Call(filesystem_.Sync(file->handle));
      filesystem_.Release(file->handle);
    }
    for (const EntryName& entry : files_) {
      Call(filesystem_.Unlink({}, entry));
    }
    world_.RunFor(filesystem_.GetSuperblock().lease_period / 2);
    Call(filesystem_.Unmount());
  }

  TreeContents contents;
  std::set<int> errors;
  std::optional<std::string> mount_error;

 private:
  template <typename T>
  Result<T> Call(Task<Result<T>> task) {
    Result<T> result = world_.Run(process_, std::move(task));
    if (!result) {
      errors.insert(result.error().code);
    }
    return result;
  }

  void ReadDirectory(InodeId directory, const std::string& path) {
    const auto listing = Call(filesystem_.ListDirectory({}, directory));
    if (!listing) {
      return;
    }
    std::set<std::string> names;
    for (const DirectoryEntry& entry : (*listing)->entries) {
      names.insert(entry.name);
      if (const auto attributes = Call(filesystem_.Lookup({}, {directory, entry.name}))) {
        ReadInode(attributes->id, path + "/" + entry.name);
      }
      if (entry.type != DT_DIR) {
        files_.push_back({directory, entry.name});
      }
    }
    contents[path] = testing::PrintToString(names);
  }

  void ReadInode(InodeId id, const std::string& path) {
    const auto attributes = Call(filesystem_.GetAttributes(id));
    if (!attributes) {
      return;
    }
    if (S_ISDIR(attributes->mode)) {
      ReadDirectory(id, path);
    } else if (S_ISLNK(attributes->mode)) {
      if (const auto target = Call(filesystem_.ReadLink(id))) {
        contents[path] = *target;
      }
    } else if (const auto handle = Call(filesystem_.Open({}, id, O_RDONLY))) {
      Bytes buffer(attributes->size + 1);
      if (const auto size = Call(filesystem_.Read(*handle, 0, buffer))) {
        contents[path].assign(buffer.begin(), buffer.begin() + *size);
      }
      filesystem_.Release(*handle);
    }
  }

  World world_{1};
  SimulatedLun lun_;
  SimulatedProcess& process_ = world_.StartProcess(world_.AddMachine());
  SimulatedDevice device_{lun_, process_, "node-0"};
  Filesystem filesystem_{process_, device_, process_, "node-0"};
  std::vector<EntryName> files_;
};

// Leaves a split directory, an extent tree, a link, and a crashed node's pool and orphan.
void PopulateVolume(SimulatedCluster& cluster) {
  const InodeId directory = MakeDirectory(cluster, 0, {cluster.GetRoot(), "x"});
  for (size_t index = 0; index < 3; ++index) {
    CloseFile(cluster, CreateFile(cluster, 0, {directory, MakeLongName(index)}, 5000));
  }
  cluster.Run(0, {.type = kMakeSymlink, .entry = {directory, "link"}, .size = 700});
  const Operation& opener = CreateFile(cluster, 0, {cluster.GetRoot(), "a"}, 0);
  for (uint64_t index = 0; index < 7; ++index) {
    cluster.Run(
        0, {.type = kWrite, .opener = &opener, .offset = 2 * index * kBlockSize, .size = 4000});
  }
  CloseFile(cluster, opener);
  cluster.Run(0, {.type = kUnlink, .entry = {directory, MakeLongName(0)}});
  cluster.CrashNode(0);
}

// Data checksums cover whole extents, so the address may be that of an extent's first block.
bool ContainsAddress(const std::string& log, SectorNumber sector, bool is_record) {
  static const std::regex pattern("sector ([0-9]+)");
  const uint64_t tolerance = is_record ? 0 : kMaxExtentBlockCount * kSectorsPerBlock;
  return std::any_of(std::sregex_iterator(log.begin(), log.end(), pattern), std::sregex_iterator(),
                     [&](const std::smatch& match) {
                       return sector - SectorNumber(std::stoull(match[1])) <= tolerance;
                     });
}

using BitFlipTest = FencingModeTest;

TEST_P(BitFlipTest, DamageGivesEioOrARefusedMountAndIsLogged) {
  SimulatedClusterOptions options = GetOptions(1);
  options.format.group_count = 2;
  SimulatedCluster cluster(1, options);
  ASSERT_OK(cluster.MountAll());
  PopulateVolume(cluster);
  const SectorStore& store = cluster.GetLun().GetStore();
  const VolumeView view(store, cluster.GetSuperblock());
  VolumeUser reference(store, GetParam());
  reference.Run();
  ASSERT_EQ(reference.contents.size(), 6);
  ASSERT_THAT(reference.errors, testing::IsEmpty());

  std::set<SectorNumber> sectors = {kSuperblockSector, kSuperblockCopySector};
  const SectorNumber data_start = GetFirstSector(cluster.GetSuperblock().GetFirstBlock(0));
  for (SectorNumber sector(0); sector < data_start + 2 * kBlocksPerGroup * kSectorsPerBlock;
       ++sector) {
    if (view.ReadImage(sector) ||
        (sector >= data_start && store.HasWrittenBlock(GetContainingBlock(sector)))) {
      sectors.insert(sector);
    }
  }
  std::ostringstream log;
  const absl::Cleanup restore_logger = [logger = spdlog::default_logger()] {
    spdlog::set_default_logger(logger);
  };
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));

  Random random(1);
  size_t detected_count = 0;
  for (const SectorNumber sector : sectors) {
    SCOPED_TRACE(fmt::format("sector {}", sector));
    SectorStore damaged = store;
    damaged.FlipBit(sector, random.GenerateBelow(8 * kSectorSize));
    log.str("");
    VolumeUser user(damaged, GetParam());
    user.Run();
    EXPECT_TRUE(std::ranges::includes(reference.contents, user.contents)) << "wrong data";
    EXPECT_THAT(user.errors, testing::IsSubsetOf({EIO})) << log.str();
    if (user.mount_error || !user.errors.empty()) {
      ++detected_count;
      const std::string messages = log.str() + user.mount_error.value_or("");
      EXPECT_TRUE(ContainsAddress(messages, sector, view.ReadImage(sector).has_value()))
          << messages;
    } else {
      EXPECT_EQ(user.contents.size(), reference.contents.size());
    }
  }
  // The 11 data blocks and the symbolic link's block alone have this many sectors.
  EXPECT_GE(detected_count, 12 * kSectorsPerBlock);
}

INSTANTIATE_TEST_SUITE_P(Fencing, BitFlipTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound

// Fills a blank LUN with a synthetic volume on which to time `fsck` and `scrub`. The inodes,
// directories and bitmaps are real; the tiles hold zeros, which are not written. It prints the
// sector of one directory's root bucket, for bench/checks to damage.
//
//   cmake --build build --target fsck_bench
//   build/fsck_bench tcp://127.0.0.1:7000 --size 400T --files 2000000
//   time build/diskbound fsck tcp://127.0.0.1:7000

#include <CLI/CLI.hpp>

#include "base/units.h"
#include "support/volume_builder.h"

namespace diskbound {
namespace {

struct Options {
  std::string location;
  std::string size = "400T";
  uint64_t file_count = 1'000'000;
  uint64_t directory_size = 1000;
  uint64_t file_block_count = 8;
};

Status FillDevice(const Options& options) {
  constexpr uint64_t kMaxExtentSize = kMaxExtentBlockCount;
  ASSIGN_OR_RETURN(const uint64_t size, ParseSize(options.size));
  VolumeBuilder builder(size, {});
  builder.writes_data = false;
  std::vector<InodeId> directories;
  for (uint64_t index = 0; index * options.directory_size < options.file_count; ++index) {
    directories.push_back(builder.AddDirectory(builder.root, std::to_string(index)));
  }
  // Neighbours in a directory are not neighbours on the disk, as with many writers.
  const uint64_t extent_count = (options.file_block_count + kMaxExtentSize - 1) / kMaxExtentSize;
  for (uint64_t index = 0; index < options.file_count; ++index) {
    builder.AddFile(directories[builder.runtime.GenerateRandom(directories.size())],
                    fmt::format("{}.png", index), extent_count,
                    options.file_block_count / extent_count);
  }
  if (!directories.empty()) {
    fmt::print("{}\n", directories.front().GetAddress(kRootBucketIndex).sector);
  }
  return builder.CopyTo(options.location);
}

}  // namespace
}  // namespace diskbound

int main(int argc, char** argv) try {
  diskbound::Options options;
  CLI::App application("Overwrites a LUN with a synthetic volume");
  application.add_option("DEVICE", options.location)->required();
  application.add_option("--size", options.size, "The size of the LUN");
  application.add_option("--files", options.file_count);
  application.add_option("--directory-size", options.directory_size)->check(CLI::PositiveNumber);
  application.add_option("--file-blocks", options.file_block_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argc, argv);
  if (const diskbound::Status status = diskbound::FillDevice(options); !status) {
    fmt::print(stderr, "fsck_bench: {}\n", status.error().ToString());
    return 1;
  }
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "fsck_bench: %s\n", exception.what());
  return 1;
}

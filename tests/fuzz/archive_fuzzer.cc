// An archive, as `diskbound receive` verifies it. Whatever it accepts must stay below its target.
#include <sys/mman.h>

#include <filesystem>
#include <numeric>
#include <set>

#include "tools/backup/backup_archives.h"

namespace diskbound {
namespace {

// Corrects the checksum of each block that looks like a tar header.
void CorrectHeaderChecksums(std::string& bytes) {
  for (size_t offset = 0; offset + 512 <= bytes.size(); offset += 512) {
    if (bytes.compare(offset + 257, 5, "ustar") == 0) {
      bytes.replace(offset + 148, 8, 8, ' ');
      const std::span header(reinterpret_cast<const uint8_t*>(&bytes[offset]), 512);
      bytes.replace(
          offset + 148, 7,
          fmt::format("{:06o}{}", std::accumulate(header.begin(), header.end(), 0), '\0'));
    }
  }
}

// Returns an archive with a valid checksum. The operations follow "OPERATIONS" in `input`.
std::string EncodeFuzzedArchive(std::string input) {
  CorrectHeaderChecksums(input);
  constexpr std::string_view kSeparator = "OPERATIONS";
  const size_t members_size = std::min(input.size(), input.find(kSeparator));
  const size_t offset = std::min(input.size(), members_size + kSeparator.size());
  input += EncodeTrailer({.backup = {.snapshot = {.id = 1}},
                          .is_last_part = true,
                          .members_size = members_size,
                          .operations_offset = offset,
                          .operations_size = input.size() - offset});
  PartHasher hasher;
  hasher.AddBytes(input);
  return input + hasher.GetChecksum() + '\n' + std::string(Trailer::kEndMarkerSize, '\0');
}

void CheckIsBelowRoot(const std::string& path) {
  const std::filesystem::path joined = "/root" + path;
  CHECK(joined.lexically_normal().native() == joined.native() && path.starts_with('/') &&
        !path.ends_with('/') && path.find('\0') == std::string::npos);
}

void ReadFuzzedArchive(const std::string& bytes) {
  const OwnedDescriptor file(memfd_create("archive", 0));
  CHECK(WriteExactly(file, 0, bytes, "write it"));
  auto chain = BackupArchives::OpenChain({file.GetPath()});
  const auto count_bytes = [](uint64_t /*size*/) {};
  if (!chain || !chain->front().Verify(count_bytes)) {
    return;
  }
  std::set<std::string> directories;
  const auto check_member = [&](const Member& member, PaxReader& reader) {
    CHECK(member.path.empty() == directories.empty());
    if (!member.path.empty()) {
      CheckIsBelowRoot(member.path);
      CHECK(directories.contains(GetParentPath(member.path)));
    }
    if (member.IsHardLink()) {
      CheckIsBelowRoot(member.hard_link_source);
    }
    CHECK(member.GetType() != S_IFDIR || directories.insert(member.path).second);
    return reader.ReadData([&](uint64_t offset, std::string_view data) {
      CHECK(offset <= member.GetSize() && data.size() <= member.GetSize() - offset);
      return Status();
    });
  };
  // What has been verified can be applied.
  CHECK(chain->front().VisitMembers(check_member, count_bytes));
  CHECK(chain->front().VisitOperations([](const TreeOperation& operation) {
    CheckIsBelowRoot(operation.path);
    return Status();
  }));
}

}  // namespace
}  // namespace diskbound

// An input that starts with "{" is a trailer.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using diskbound::Trailer;
  std::string input(data, data + size);
  if (input.starts_with('{')) {
    input.resize(Trailer::kSize - 1, ' ');
    diskbound::ReadFuzzedArchive(input + '\n' + std::string(Trailer::kEndMarkerSize, '\0'));
  } else {
    diskbound::ReadFuzzedArchive(diskbound::EncodeFuzzedArchive(std::move(input)));
  }
  return 0;
}

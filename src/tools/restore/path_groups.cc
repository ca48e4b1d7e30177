#include "tools/restore/path_groups.h"

#include <fcntl.h>
#include <xxhash.h>

#include <filesystem>
#include <map>

#include "tools/restore/descriptors.h"

namespace diskbound {
namespace {

constexpr size_t kPartitionCount = 16;
constexpr std::string_view kStoreAction = "keep the list of hard links in TMPDIR";

struct PathHeader {
  PathGroups::Key key{};
  uint64_t path_size = 0;
};

}  // namespace

Status PathGroups::Add(const Key& key, const std::string& path) {
  if (!file_) {
    std::error_code error;
    ASSIGN_OR_RETURN(OwnedDescriptor descriptor,
                     OpenDescriptor(AT_FDCWD, std::filesystem::temp_directory_path(error),
                                    O_TMPFILE | O_RDWR, kStoreAction, S_IRUSR | S_IWUSR));
    file_.reset(fdopen(descriptor.Get(), "w+"));
    if (!file_) {
      return MakeCallError(kStoreAction);
    }
    descriptor.Release();
    first_key_ = key;
  }
  has_several_keys_ = has_several_keys_ || key != first_key_;
  const PathHeader header = {key, path.size()};
  stored_bytes_ += std::fwrite(&header, 1, sizeof(header), file_.get());
  stored_bytes_ += std::fwrite(path.data(), 1, path.size(), file_.get());
  return std::ferror(file_.get()) != 0 ? MakeCallError(kStoreAction) : Status();
}

Status PathGroups::TakePaths(const std::function<Status(const Key&, const std::string&)>& visit) {
  const PathGroups stored = std::exchange(*this, PathGroups(max_batch_bytes_));
  FILE* const file = stored.file_.get();
  RETURN_IF_ERROR(CheckCall(std::fseek(file, 0, SEEK_SET), kStoreAction));
  PathHeader header;
  std::string path;
  for (uint64_t offset = 0; offset < stored.stored_bytes_; offset += sizeof(header) + path.size()) {
    if (std::fread(&header, sizeof(header), 1, file) != 1) {
      return MakeCallError(kStoreAction);
    }
    path.resize(header.path_size);
    if (std::fread(path.data(), 1, path.size(), file) != path.size()) {
      return MakeCallError(kStoreAction);
    }
    RETURN_IF_ERROR(visit(header.key, path));
  }
  return {};
}

Status PathGroups::Drain(const std::function<void(const Batch&)>& visit) {
  std::vector<PathGroups> pending;
  pending.push_back(std::exchange(*this, PathGroups(max_batch_bytes_)));
  while (!pending.empty()) {
    PathGroups current = std::move(pending.back());
    pending.pop_back();
    if (current.stored_bytes_ > max_batch_bytes_ && current.has_several_keys_) {
      const size_t first_index = pending.size();
      const uint64_t depth = current.depth_ + 1;
      for (size_t index = 0; index < kPartitionCount; ++index) {
        pending.emplace_back(max_batch_bytes_).depth_ = depth;
      }
      RETURN_IF_ERROR(current.TakePaths([&](const Key& key, const std::string& path) {
        const uint64_t hash = XXH3_64bits_withSeed(key.data(), sizeof(key), depth);
        return pending[first_index + hash % kPartitionCount].Add(key, path);
      }));
    } else if (current.file_) {
      Batch batch;
      std::map<Key, size_t> indexes;
      RETURN_IF_ERROR(current.TakePaths([&](const Key& key, const std::string& path) {
        const size_t index = indexes.try_emplace(key, batch.size()).first->second;
        batch.resize(indexes.size());
        batch[index].push_back(path);
        return Status();
      }));
      visit(batch);
    }
  }
  return {};
}

}  // namespace diskbound

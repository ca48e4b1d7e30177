#include "node/lock/buffered_blocks.h"

namespace diskbound {

int64_t CountMissingBlocks(const Inode& inode, uint64_t size) {
  return static_cast<int64_t>(GetBlockCount(size) -
                              std::min(GetBlockCount(size), inode.block_count));
}

int64_t GetBufferedGrowth(const File& file) {
  if (!file.buffer) {
    return 0;
  }
  return std::min<int64_t>(
      file.buffer->GetAddedBlockCount(),
      CountMissingBlocks(file.buffer->GetLockedInode().GetValue(), file.buffer->GetSize()));
}

bool HasChargedWrites(const File& file, uint16_t project) {
  return file.quota_project == project && file.buffer && file.buffer->HasWrites() &&
         file.buffer->GetLockedInode().GetValue().link_count > 0;
}

void BufferedBlocks::UpdateFile(const File& file) {
  if (const auto previous = files_.extract(file.id)) {
    added_count_ -= previous.mapped().added_count;
    project_growths_[previous.mapped().project] -= previous.mapped().growth;
  }
  if (!file.buffer || file.buffer->GetAddedBlockCount() == 0) {
    return;
  }
  const uint16_t project = file.quota_project.value_or(0);
  const FileCounts counts = {file.buffer->GetAddedBlockCount(), project,
                             HasChargedWrites(file, project) ? GetBufferedGrowth(file) : 0};
  files_.emplace(file.id, counts);
  added_count_ += counts.added_count;
  project_growths_[project] += counts.growth;
}

int64_t BufferedBlocks::GetProjectGrowth(uint16_t project) const {
  const auto found = project_growths_.find(project);
  return found != project_growths_.end() ? found->second : 0;
}

}  // namespace diskbound

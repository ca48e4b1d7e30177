// The calls of Mount that use the client library.
#include <numeric>

#include "testing/load_generator/mount.h"

namespace diskbound::bench {

Result<Mount::Publisher> Mount::TakePublisher() {
  if (const std::lock_guard lock(publishers_mutex_); !idle_publishers_.empty()) {
    Publisher publisher = std::move(idle_publishers_.back());
    idle_publishers_.pop_back();
    return publisher;
  }
  diskbound_publisher* publisher = nullptr;
  errno = diskbound_open_publisher(root_, AddPrefix(".").c_str(), &publisher);
  if (publisher == nullptr) {
    return HandleFailure("open a publisher for", "");
  }
  return Publisher(publisher, diskbound_close_publisher);
}

std::vector<Status> Mount::PublishFiles(std::span<const PublishedFile> files) {
  Result<Publisher> publisher = TakePublisher();
  std::vector<Status> statuses(files.size(), publisher.map([](const Publisher&) {}));
  if (!publisher) {
    return statuses;
  }
  std::span<uint8_t> buffer = GetThreadBuffer(
      std::transform_reduce(files.begin(), files.end(), uint64_t{0}, std::plus(),
                            [](const PublishedFile& file) { return file.content.size; }));
  std::vector<diskbound_file> batch;
  for (const auto& [path, content, replaces] : files) {
    GenerateContent(content.key, 0, buffer.first(content.size), content.is_sparse);
    batch.push_back(
        {path.c_str(), buffer.data(), content.size, 0644, replaces ? DISKBOUND_REPLACE : 0});
    buffer = buffer.subspan(content.size);
  }
  // The publisher of a node that has ended stays unusable.
  if (diskbound_publish_batch(publisher->get(), batch.data(), batch.size()) == 0) {
    const std::lock_guard lock(publishers_mutex_);
    idle_publishers_.push_back(std::move(*publisher));
  }
  for (size_t index = 0; index < batch.size(); ++index) {
    errno = batch[index].error;
    if (errno != 0) {
      statuses[index] = HandleFailure("publish", files[index].path);
    }
  }
  return statuses;
}

}  // namespace diskbound::bench

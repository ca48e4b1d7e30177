// Building blocks of a concurrent depth-first traversal of the directory tree.
#pragma once

#include <memory>

#include "base/synchronization.h"
#include "format/inode_records.h"
#include "tools/admin/volume.h"

namespace diskbound {

// An inode and the names through which the traversal reached it.
struct PathNode {
  PathNode(std::shared_ptr<PathNode> parent_node, std::string entry_name, InodeId inode_id)
      : parent(std::move(parent_node)), name(std::move(entry_name)), id(inode_id) {}
  PathNode(const PathNode&) = delete;
  PathNode& operator=(const PathNode&) = delete;
  // Releases the ancestors in a loop, because the depth of a tree has no limit.
  ~PathNode() {
    while (parent && parent.use_count() == 1) {
      parent = std::exchange(parent->parent, nullptr);
    }
  }

  // Returns the absolute path, or an empty string if the top ancestor is not `root`.
  [[nodiscard]] std::string GetPath(InodeId root) const {
    std::vector<const PathNode*> nodes;
    const PathNode* top = this;
    for (; top->parent; top = top->parent.get()) {
      nodes.push_back(top);
    }
    std::string path = nodes.empty() ? "/" : "";
    for (; !nodes.empty(); nodes.pop_back()) {
      path.append("/").append(nodes.back()->name);
    }
    return top->id == root ? path : "";
  }

  std::shared_ptr<PathNode> parent;
  std::string name;
  InodeId id;
  // For a directory: the project that its entries are charged to.
  uint16_t project = 0;
};

// Last in, first out, so that the number of waiting items follows the depth of the tree and not
// its size.
template <typename Item>
class WorkStack {
 public:
  explicit WorkStack(Runtime& runtime) : idle_workers_(runtime) {}

  void Push(Item item) {
    items_.push_back(std::move(item));
    idle_workers_.NotifyOne();
  }

  // Passes the items to `process` in batches of at most `batch_size`, `worker_count` batches at a
  // time, until none is left or one fails. `process` may push.
  Task<Status> Drain(size_t worker_count, size_t batch_size,
                     std::function<Task<Status>(std::vector<Item>)> process) {
    size_t busy_count = 0;
    Status status;
    const auto run_worker = [&](uint64_t /*index*/) -> Task<Status> {
      while (status && (!items_.empty() || busy_count > 0)) {
        if (items_.empty()) {
          co_await idle_workers_.Wait();
          continue;
        }
        const auto first = items_.end() - std::min(batch_size, items_.size());
        std::vector<Item> batch(std::move_iterator(first), std::move_iterator(items_.end()));
        items_.erase(first, items_.end());
        ++busy_count;
        if (Status batch_status = co_await process(std::move(batch)); !batch_status) {
          status = std::move(batch_status);
        }
        --busy_count;
      }
      idle_workers_.NotifyAll();
      co_return status;
    };
    co_return co_await RunConcurrently(worker_count, worker_count, run_worker);
  }

 private:
  std::vector<Item> items_;
  WaitQueue idle_workers_;
};

}  // namespace diskbound

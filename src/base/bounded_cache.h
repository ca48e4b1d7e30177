// A map that keeps recently used entries and forgets the others.
#pragma once

#include <absl/container/flat_hash_map.h>

namespace diskbound {

// Holds at least the last `generation_size` keys that were used, and at most twice as many.
template <typename Key, typename Value>
class BoundedCache {
 public:
  explicit BoundedCache(size_t generation_size) : generation_size_(generation_size) {}

  // The pointer is valid until the next call.
  Value* Find(const Key& key) {
    if (const auto found = current_.find(key); found != current_.end()) {
      return &found->second;
    }
    auto node = previous_.extract(key);
    return node ? &Insert(key, std::move(node.mapped())) : nullptr;
  }

  Value& Insert(const Key& key, Value value) {
    if (current_.size() >= generation_size_) {
      previous_ = std::exchange(current_, {});
    }
    return current_.insert_or_assign(key, std::move(value)).first->second;
  }

  void Erase(const Key& key) {
    current_.erase(key);
    previous_.erase(key);
  }

 private:
  size_t generation_size_;
  absl::flat_hash_map<Key, Value> current_;
  absl::flat_hash_map<Key, Value> previous_;
};

}  // namespace diskbound

// Random requests for the names and inodes that earlier results have shown.
#pragma once

#include "testing/simulator/workload_options.h"

namespace diskbound {

// Keeps using a name or an inode after it has become stale, until a result shows that.
class RequestGenerator {
 public:
  // `random` and `options` must outlive the generator.
  RequestGenerator(Random& random, const WorkloadOptions& options, InodeId root)
      : random_(random), options_(options), root_(root), directories_{root} {}

  // Picks the type by weight, or instead one that creates or opens what that type needs. A request
  // that needs a handle takes it from `openers`.
  Operation GenerateRandomRequest(const std::vector<const Operation*>& openers);
  // Leaves `opener` null. An inode of the kind that `type` needs must be known.
  Operation GenerateRequest(OperationType type);
  // Returns any name in a known directory.
  EntryName GenerateEntry();
  // Returns a known entry with `existing_probability`, and otherwise GenerateEntry().
  EntryName ChooseEntry(double existing_probability);
  InodeId ChooseDirectory() { return random_.ChooseElement(directories_); }

  void LearnFromResult(const Operation& operation);

 private:
  uint64_t GenerateOffset();
  uint32_t GenerateCaller();
  uint32_t GenerateMode(OperationType type);
  LockRange GenerateLock(OperationType type);
  InodeId ChooseInode(double directory_probability);
  // Prefers recent elements, which are less often stale.
  template <typename T>
  T ChooseRecent(const std::vector<T>& values);

  Random& random_;
  const WorkloadOptions& options_;
  const InodeId root_;
  // Each in the order in which results last showed them.
  std::vector<InodeId> directories_;
  std::vector<InodeId> files_;
  std::vector<InodeId> symlinks_;
  std::vector<EntryName> entries_;
};

}  // namespace diskbound

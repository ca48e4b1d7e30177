// The removals and renames of an incremental backup, which precede the extraction of its members.
//
// A rename is a kDetach, which moves the entry to a staging directory, and a kAttach. So renames
// cannot collide, even in a cycle. All operations with a path of the base come first, the deepest
// paths before the others. The kAttach operations follow, the least deep first.
#pragma once

#include <functional>
#include <string>

#include "base/result.h"

namespace diskbound {

struct TreeOperation {
  enum class Kind : uint8_t { kUnlink, kRemoveDirectory, kDetach, kAttach };

  Kind kind = Kind::kUnlink;
  // Equal for the two halves of a rename, and otherwise 0.
  uint64_t rename_number = 0;
  std::string path;
};

using OperationVisitor = std::function<Status(const TreeOperation&)>;

// Returns "KIND NUMBER .PATH" and a null byte.
std::string EncodeOperation(const TreeOperation& operation);

// Computes BackupIdentity::plan_hash from all members, followed by all operations.
class PlanHasher {
 public:
  void AddMember(const std::string& path, const std::string& hard_link_source) {
    AddText(path + '\0' + hard_link_source);
  }
  void AddOperation(const TreeOperation& operation) { AddText(EncodeOperation(operation)); }
  [[nodiscard]] uint64_t GetHash() const { return hash_; }

 private:
  void AddText(const std::string& text);

  uint64_t hash_ = 0;
};

// Decodes a sequence of operations that arrives in pieces. Its errors are EBADMSG.
class OperationDecoder {
 public:
  explicit OperationDecoder(OperationVisitor visit) : visit_(std::move(visit)) {}

  Status AddBytes(std::string_view bytes);
  [[nodiscard]] Status CheckComplete() const;

 private:
  OperationVisitor visit_;
  std::string pending_;
};

}  // namespace diskbound

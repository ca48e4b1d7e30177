#include "tools/backup/operation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include "tools/backup/member.h"

namespace diskbound {
namespace {

constexpr std::array<std::string_view, 4> kOperationNames = {"unlink", "rmdir", "detach", "attach"};
// Also the limit of libarchive for the header of a member.
constexpr size_t kMaxOperationSize = 1 << 20;

tl::unexpected<Error> MakeOperationError() {
  return MakeError(EBADMSG, "its list of removals and renames is invalid");
}

Result<TreeOperation> DecodeOperation(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, absl::MaxSplits(' ', 2));
  const auto* const name = std::ranges::find(kOperationNames, fields.front());
  TreeOperation operation;
  if (fields.size() != 3 || name == kOperationNames.end() ||
      !absl::SimpleAtoi(fields[1], &operation.rename_number) || !fields[2].starts_with('.')) {
    return MakeOperationError();
  }
  operation.kind = static_cast<TreeOperation::Kind>(name - kOperationNames.begin());
  operation.path = fields[2].substr(1);
  RETURN_IF_ERROR(CheckEntryPath(operation.path));
  return operation;
}

}  // namespace

std::string EncodeOperation(const TreeOperation& operation) {
  return fmt::format("{} {} .{}{}", kOperationNames.at(static_cast<size_t>(operation.kind)),
                     operation.rename_number, operation.path, '\0');
}

void PlanHasher::AddText(const std::string& text) {
  hash_ = XXH3_64bits_withSeed(text.data(), text.size(), hash_);
}

Status OperationDecoder::AddBytes(std::string_view bytes) {
  for (size_t end = 0; (end = bytes.find('\0')) != std::string_view::npos;) {
    pending_ += bytes.substr(0, end);
    bytes.remove_prefix(end + 1);
    ASSIGN_OR_RETURN(const TreeOperation operation, DecodeOperation(std::exchange(pending_, {})));
    RETURN_IF_ERROR(visit_(operation));
  }
  pending_ += bytes;
  return pending_.size() > kMaxOperationSize ? MakeOperationError() : Status();
}

Status OperationDecoder::CheckComplete() const {
  return pending_.empty() ? Status() : MakeOperationError();
}

}  // namespace diskbound

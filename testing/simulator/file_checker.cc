#include "testing/simulator/file_checker.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>

#include "testing/simulator/file_model.h"
#include "testing/simulator/loss_rules.h"
#include "testing/simulator/random.h"

namespace diskbound {
namespace {

using enum OperationType;

constexpr size_t kMaxStateCount = 2'000'000;

struct Step {
  [[nodiscard]] bool IsMutation() const {
    return operation->type == kWrite || operation->type == kAllocate || operation->IsTruncation();
  }

  const Operation* operation;
  // The return, or if the outcome is unknown the expiry.
  Tick deadline;
  // From when a write may vanish.
  Tick loss_tick = kNever;
  bool is_done = false;
};

struct Version;
using VersionPointer = std::shared_ptr<const Version>;

// The contents, and the chain of volatile writes that led to them.
struct Version {
  static VersionPointer Create(FileModel contents, const Step* volatile_write = nullptr,
                               VersionPointer previous = nullptr) {
    uint64_t hash = contents.ComputeHash();
    if (previous) {
      hash = CombineHashes(CombineHashes(hash, volatile_write->operation->id), previous->hash);
    }
    return std::make_shared<Version>(
        Version{std::move(contents), volatile_write, std::move(previous), hash});
  }

  FileModel contents;
  const Step* volatile_write;
  VersionPointer previous;
  uint64_t hash;
};

// Returns `version` after a peer's read up to `end_offset`. Under an append lock, the last writes
// stay volatile if they only extend the file beyond that offset.
VersionPointer CommitReadWrites(const VersionPointer& version, uint64_t end_offset) {
  if (version->volatile_write == nullptr) {
    return version;
  }
  const uint64_t previous_size = version->previous->contents.GetSize();
  if (previous_size < end_offset ||
      version->volatile_write->operation->offset.value_or(previous_size) < previous_size) {
    return Version::Create(version->contents);
  }
  VersionPointer previous = CommitReadWrites(version->previous, end_offset);
  return previous == version->previous
             ? version
             : Version::Create(version->contents, version->volatile_write, std::move(previous));
}

// Returns the version after `step`, or null if the step's result contradicts `version`.
VersionPointer ApplyStep(const Step& step, VersionPointer version) {
  const Operation& operation = *step.operation;
  if ((operation.type == kRead &&
       !version->contents.MatchesRead(*operation.offset, operation.size, operation.data)) ||
      (operation.type == kGetAttributes &&
       operation.attributes.size != version->contents.GetSize())) {
    return nullptr;
  }
  if (version->volatile_write != nullptr) {
    const Incarnation writer = version->volatile_write->operation->incarnation;
    const bool is_peer = writer != operation.first_incarnation && writer != operation.incarnation;
    if (is_peer && operation.type == kRead) {
      version = CommitReadWrites(version, *operation.offset + operation.size);
    } else if (operation.type == kFlush
                   ? !is_peer
                   : is_peer || operation.type == kSync || operation.type == kRename ||
                         operation.type == kLink) {
      version = Version::Create(version->contents);
    }
  }
  if (!step.IsMutation()) {
    return version;
  }
  FileModel contents = version->contents;
  if (operation.type == kAllocate) {
    contents.Allocate(*operation.offset, operation.size, operation.flags);
    return Version::Create(std::move(contents));
  }
  if (operation.IsTruncation()) {
    contents.Truncate(operation.size);
    return Version::Create(std::move(contents));
  }
  contents.Write(operation.offset.value_or(contents.GetSize()), operation.GetPayload());
  return operation.IsSynchronousWrite()
             ? Version::Create(std::move(contents))
             : Version::Create(std::move(contents), &step, std::move(version));
}

// Depth-first, trying steps in the order of their returns, which is nearly always right.
class OrderSearch {
 public:
  explicit OrderSearch(std::vector<Step> steps) : steps_(std::move(steps)) {}

  Status Run(FileModel initial_contents) {
    if (Search(Version::Create(std::move(initial_contents)), 0)) {
      return {};
    }
    return MakeError(EPROTO, "{}: {}",
                     visited_.size() > kMaxStateCount
                         ? "the search for an order of file operations exceeded its budget"
                         : "no order of file operations explains a result",
                     steps_[blocked_index_].operation->ToString());
  }

 private:
  // `first_index` is a lower bound of the first step that is not done.
  bool Search(const VersionPointer& version, size_t first_index) {
    while (first_index < steps_.size() && steps_[first_index].is_done) {
      ++first_index;
    }
    if (first_index == steps_.size() || steps_[first_index].deadline == kNever) {
      return true;
    }
    if (visited_.size() > kMaxStateCount ||
        !visited_.insert(CombineHashes(done_hash_, version->hash)).second) {
      return false;
    }
    blocked_index_ = std::max(blocked_index_, first_index);
    const Tick horizon = steps_[first_index].deadline;
    std::vector<Step*> candidates;
    for (Step& step : std::span(steps_).subspan(first_index)) {
      if (!step.is_done && step.operation->invocation_tick < horizon) {
        // A step that changes nothing is never better taken later.
        if (!step.IsMutation() && ApplyStep(step, version) == version) {
          return SearchAfter(step, version, first_index);
        }
        candidates.push_back(&step);
      }
    }
    // Most operations with an unknown outcome had no effect, so that is tried first.
    if (Step& first = steps_[first_index];
        first.operation->HasUnknownOutcome() && SearchAfter(first, version, first_index)) {
      return true;
    }
    for (Step* step : candidates) {
      const VersionPointer next = ApplyStep(*step, version);
      // A node may accept a write before it learns that it has been taken over.
      const bool may_be_void = step->operation->HasSucceeded() && step->loss_tick < step->deadline;
      if ((next && SearchAfter(*step, next, first_index)) ||
          (may_be_void && SearchAfter(*step, version, first_index))) {
        return true;
      }
    }
    return version->volatile_write != nullptr && version->volatile_write->loss_tick < horizon &&
           Search(version->previous, first_index);
  }

  bool SearchAfter(Step& step, const VersionPointer& version, size_t first_index) {
    const uint64_t step_hash = Random(step.operation->id).Generate();
    step.is_done = true;
    done_hash_ ^= step_hash;
    const bool is_found = Search(version, first_index);
    step.is_done = false;
    done_hash_ ^= step_hash;
    return is_found;
  }

  // Sorted by deadline.
  std::vector<Step> steps_;
  uint64_t done_hash_ = 0;
  absl::flat_hash_set<uint64_t> visited_;
  size_t blocked_index_ = 0;
};

bool AffectsContents(const Operation& operation) {
  switch (operation.type) {
    case kGetAttributes:
      return S_ISREG(operation.attributes.mode);
    case kFlush:
      return (operation.opener->flags & O_ACCMODE) != O_RDONLY;
    case kAllocate:
      return operation.flags != FALLOC_FL_KEEP_SIZE;
    case kRead:
    case kWrite:
    case kSync:
    case kRename:
    case kLink:
      return true;
    default:
      return operation.IsTruncation();
  }
}

}  // namespace

Status CheckFileHistory(const History& history, const FileOperations& operations) {
  std::vector<Step> steps;
  FileModel initial_contents;
  for (const Operation* operation : operations) {
    if (operation->type == kPublish && operation->commit_tick != kNever) {
      initial_contents.Write(0, operation->GetPayload());
    }
    Step step = {operation, history.GetExpiryTick(*operation)};
    if (!AffectsContents(*operation) ||
        !(operation->HasSucceeded() || (operation->HasUnknownOutcome() && step.IsMutation()))) {
      continue;
    }
    step.loss_tick = GetLossTick(history, operations, *operation);
    steps.push_back(step);
  }
  std::ranges::sort(steps, {},
                    [](const Step& step) { return std::pair(step.deadline, step.operation->id); });
  return OrderSearch(std::move(steps)).Run(std::move(initial_contents));
}

}  // namespace diskbound

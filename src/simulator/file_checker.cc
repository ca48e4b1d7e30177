#include "simulator/file_checker.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>

#include "simulator/random.h"

namespace diskbound {
namespace {

using enum OperationType;

constexpr size_t kMaxStateCount = 2'000'000;

uint64_t CombineHashes(uint64_t first, uint64_t second) {
  return Random(Random(first).Generate() + second).Generate();
}

// Sparse file contents that refer to the payloads of writes.
class Contents {
 public:
  [[nodiscard]] uint64_t GetSize() const { return size_; }

  void Write(uint64_t offset, std::span<const uint8_t> bytes) {
    RemoveRange(offset, offset + bytes.size());
    segments_.insert(std::ranges::lower_bound(segments_, offset, {}, &Segment::offset),
                     {offset, bytes});
    size_ = std::max(size_, offset + bytes.size());
  }

  void Truncate(uint64_t size) {
    RemoveRange(size, UINT64_MAX);
    size_ = size;
  }

  // `flags` are those of fallocate(2).
  void Allocate(uint64_t offset, uint64_t size, int flags) {
    if ((flags & FALLOC_FL_ZERO_RANGE) != 0) {
      RemoveRange(offset, offset + size);
    }
    if ((flags & FALLOC_FL_KEEP_SIZE) == 0) {
      size_ = std::max(size_, offset + size);
    }
  }

  [[nodiscard]] bool MatchesRead(uint64_t offset, uint64_t size, const Bytes& data) const {
    const uint64_t end = offset + data.size();
    if (end != std::max(offset, std::min(size_, offset + size))) {
      return false;
    }
    uint64_t position = offset;
    const auto skip_hole = [&](uint64_t hole_end) {
      const uint8_t* const hole = data.data() + (position - offset);
      const size_t hole_size = hole_end - std::exchange(position, hole_end);
      return hole_size == 0 || (hole[0] == 0 && std::memcmp(hole, hole + 1, hole_size - 1) == 0);
    };
    for (const Segment& segment : segments_) {
      const uint64_t first = std::max(offset, segment.offset);
      const uint64_t last = std::min(end, segment.GetEnd());
      if (first < last) {
        if (!skip_hole(first) ||
            std::memcmp(&data[first - offset], &segment.bytes[first - segment.offset],
                        last - first) != 0) {
          return false;
        }
        position = last;
      }
    }
    return skip_hole(end);
  }

  [[nodiscard]] uint64_t ComputeHash() const {
    uint64_t hash = size_;
    for (const Segment& segment : segments_) {
      hash = CombineHashes(CombineHashes(hash, segment.offset << 24 ^ segment.bytes.size()),
                           reinterpret_cast<uintptr_t>(segment.bytes.data()));
    }
    return hash;
  }

 private:
  struct Segment {
    [[nodiscard]] uint64_t GetEnd() const { return offset + bytes.size(); }

    uint64_t offset;
    std::span<const uint8_t> bytes;
  };

  void RemoveRange(uint64_t start, uint64_t end) {
    std::vector<Segment> remaining;
    remaining.reserve(segments_.size() + 2);
    for (const Segment& segment : segments_) {
      if (segment.offset < start) {
        remaining.push_back({segment.offset, segment.bytes.first(std::min(start, segment.GetEnd()) -
                                                                 segment.offset)});
      }
      if (segment.GetEnd() > end) {
        const uint64_t offset = std::max(end, segment.offset);
        remaining.push_back({offset, segment.bytes.subspan(offset - segment.offset)});
      }
    }
    segments_ = std::move(remaining);
  }

  std::vector<Segment> segments_;
  uint64_t size_ = 0;
};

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
  static VersionPointer Create(Contents contents, const Step* volatile_write = nullptr,
                               VersionPointer previous = nullptr) {
    uint64_t hash = contents.ComputeHash();
    if (previous) {
      hash = CombineHashes(CombineHashes(hash, volatile_write->operation->id), previous->hash);
    }
    return std::make_shared<Version>(
        Version{std::move(contents), volatile_write, std::move(previous), hash});
  }

  Contents contents;
  const Step* volatile_write;
  VersionPointer previous;
  uint64_t hash;
};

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
    if (operation.type == kFlush ? !is_peer
                                 : is_peer || operation.type == kSync ||
                                       operation.type == kRename || operation.type == kLink) {
      version = Version::Create(version->contents);
    }
  }
  if (!step.IsMutation()) {
    return version;
  }
  Contents contents = version->contents;
  if (operation.type == kAllocate) {
    contents.Allocate(*operation.offset, operation.size, operation.flags);
    return Version::Create(std::move(contents));
  }
  if (operation.IsTruncation()) {
    contents.Truncate(operation.size);
    return Version::Create(std::move(contents));
  }
  contents.Write(operation.offset.value_or(contents.GetSize()), operation.GetPayload());
  return Version::Create(std::move(contents), &step, std::move(version));
}

// Depth-first, trying steps in the order of their returns, which is nearly always right.
class OrderSearch {
 public:
  explicit OrderSearch(std::vector<Step> steps) : steps_(std::move(steps)) {}

  Status Run() {
    if (Search(Version::Create({}), 0)) {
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

// After a loss, the handle must fail. So a later success on it promises that there was none.
bool IsConfirmedByHandle(const Operation& write, const FileOperations& operations) {
  return std::ranges::any_of(operations, [&](const Operation* later) {
    return later->opener == write.opener && later->HasSucceeded() &&
           later->invocation_tick > write.return_tick &&
           (later->type == kSync || later->type == kFlush ||
            later->first_incarnation > write.incarnation);
  });
}

bool IsEmptiedBy(const Operation& truncation, const Operation& write) {
  return truncation.IsTruncation() && truncation.size == 0 && truncation.HasSucceeded() &&
         truncation.process_id == write.process_id;
}

// After a loss, the node must refuse to rename or link the file until it has emptied it.
bool IsConfirmedByPublication(const Operation& write, const FileOperations& operations) {
  return std::ranges::any_of(operations, [&](const Operation* later) {
    return (later->type == kRename || later->type == kLink) && later->commit_tick != kNever &&
           later->process_id == write.process_id && later->invocation_tick > write.return_tick &&
           std::ranges::none_of(operations, [&](const Operation* other) {
             return IsEmptiedBy(*other, write) && other->return_tick > write.invocation_tick &&
                    other->invocation_tick < later->commit_tick;
           });
  });
}

}  // namespace

bool MayRefusePublication(const History& history, const FileOperations& operations,
                          const Operation& publication) {
  const auto has_failed_handle = [&](const Operation& loser) {
    return std::ranges::any_of(operations, [&](const Operation* opener) {
      return opener->process_id == loser.process_id &&
             (opener->type == kOpen || opener->type == kCreate) &&
             opener->first_incarnation <= loser.incarnation &&
             (opener->handle != 0 ? opener->release_tick : opener->return_tick) >
                 publication.invocation_tick;
    });
  };
  const auto is_emptied = [&](const Operation& write) {
    return std::ranges::any_of(operations, [&](const Operation* other) {
      return IsEmptiedBy(*other, write) && other->first_incarnation > write.incarnation &&
             other->return_tick < publication.invocation_tick;
    });
  };
  return std::ranges::any_of(operations, [&](const Operation* other) {
    if (other->process_id != publication.process_id ||
        other->invocation_tick > publication.return_tick) {
      return false;
    }
    const bool has_failed = history.GetFailureTick(other->incarnation) < publication.return_tick;
    if (other->type == kSetLock) {
      return has_failed && has_failed_handle(*other);
    }
    return other->type == kWrite && !IsConfirmedByHandle(*other, operations) &&
           (has_failed ||
            history.MayHaveLostBlocks(other->invocation_time, publication.return_time)) &&
           (!is_emptied(*other) || has_failed_handle(*other));
  });
}

Status CheckFileHistory(const History& history, const FileOperations& operations) {
  std::vector<Step> steps;
  for (const Operation* operation : operations) {
    Step step = {operation, operation->HasUnknownOutcome() ? history.GetExpiryTick(*operation)
                                                           : operation->return_tick};
    if (!AffectsContents(*operation) ||
        !(operation->HasSucceeded() || (operation->HasUnknownOutcome() && step.IsMutation()))) {
      continue;
    }
    const Instant time = operation->invocation_time;
    const Tick failure_tick = history.MayHaveLostBlocks(time, time + history.lease_period)
                                  ? operation->return_tick
                                  : history.GetFailureTick(operation->incarnation);
    if (operation->type == kWrite && failure_tick != kNever &&
        !IsConfirmedByHandle(*operation, operations) &&
        !IsConfirmedByPublication(*operation, operations)) {
      step.loss_tick = failure_tick;
    }
    steps.push_back(step);
  }
  std::ranges::sort(steps, {},
                    [](const Step& step) { return std::pair(step.deadline, step.operation->id); });
  return OrderSearch(std::move(steps)).Run();
}

}  // namespace diskbound

#include "testing/simulator/request_generator.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "testing/simulator/lock_checker.h"

namespace diskbound {
namespace {

using enum OperationType;

// No uid that kChangeOwner sets is as high.
constexpr uint32_t kFirstUser = 1'000'000;

template <typename T>
void MoveToBack(std::vector<T>& values, const T& value) {
  std::erase(values, value);
  values.push_back(value);
}

}  // namespace

Operation RequestGenerator::GenerateRandomRequest(const std::vector<const Operation*>& openers) {
  OperationType type = random_.ChooseElement(options_.weighted_types);
  const bool needs_handle = type > kOpen && type != kTruncate;
  if (needs_handle && openers.empty()) {
    type = kOpen;
  }
  if ((files_.empty() && (type == kOpen || type == kTruncate || type == kLink)) ||
      (type == kMakeDirectory && directories_.size() >= options_.max_directory_count &&
       random_.GenerateBool(0.7))) {
    type = kCreate;
  }
  Operation request = GenerateRequest(type == kReadLink && symlinks_.empty() ? kMakeSymlink : type);
  if (needs_handle && !openers.empty()) {
    request.opener = random_.ChooseElement(openers);
    request.inode = request.opener->inode;
  }
  return request;
}

Operation RequestGenerator::GenerateRequest(OperationType type) {
  Operation request = {.type = type, .caller = GenerateCaller()};
  if (options_.user_probability > 0) {
    request.mode = GenerateMode(type);
  }
  switch (type) {
    case kList:
      request.inode = ChooseDirectory();
      break;
    case kGetAttributes:
    case kChangeOwner:
      request.inode = ChooseInode(0.2);
      break;
    case kChangeMode:
      request.inode = ChooseInode(0.6);
      break;
    case kCheckAccess:
      request.inode = ChooseInode(0.6);
      request.caller = std::max(request.caller, kFirstUser);
      request.flags = static_cast<int>(random_.GenerateBetween(1, R_OK | W_OK | X_OK));
      break;
    case kSetExtendedAttribute:
      request.flags = random_.ChooseValue<int>({0, 0, XATTR_CREATE, XATTR_REPLACE});
      request.size = random_.GenerateLogarithmic(1, 1000);
      [[fallthrough]];
    case kGetExtendedAttribute:
    case kRemoveExtendedAttribute:
      request.attribute_name = random_.ChooseValue({"user.a", "user.a", "user.b", "user.c"});
      [[fallthrough]];
    case kListExtendedAttributes:
      request.inode = ChooseInode(0.3);
      break;
    case kAllocate:
      request.flags = random_.ChooseValue({0, FALLOC_FL_KEEP_SIZE}) |
                      random_.ChooseValue({0, FALLOC_FL_ZERO_RANGE, FALLOC_FL_ZERO_RANGE});
      request.offset = GenerateOffset();
      request.size = std::max<uint64_t>(1, GenerateOffset());
      break;
    case kSetLock:
    case kTestLock:
      request.lock = GenerateLock(type);
      break;
    case kReadLink:
      request.inode = ChooseRecent(symlinks_);
      break;
    case kCreate:
    case kMakeDirectory:
    case kMakeSymlink:
    case kLink:
      request.entry = ChooseEntry(0.1);
      request.flags = type == kCreate ? O_RDWR | random_.ChooseValue({0, O_EXCL}) : 0;
      request.size = type == kMakeSymlink ? random_.GenerateLogarithmic(1, 4000) : 0;
      request.inode = type == kLink ? ChooseRecent(files_) : InodeId();
      break;
    case kPublish:
      request.entry = ChooseEntry(0.1);
      request.rename_mode = RenameMode::kNoReplace;
      request.size = random_.GenerateBelow(random_.GenerateBool(0.02) ? kMaxTransferSize
                                                                      : options_.max_write_size);
      if (random_.GenerateBool(0.4)) {
        request.offset = random_.GenerateBetween(0, request.size);
      }
      break;
    case kRename:
      request.rename_mode = random_.ChooseValue({RenameMode::kReplace, RenameMode::kReplace,
                                                 RenameMode::kNoReplace, RenameMode::kExchange});
      request.target = ChooseEntry(request.rename_mode == RenameMode::kExchange ? 0.8 : 0.3);
      [[fallthrough]];
    case kLookup:
    case kUnlink:
    case kRemoveDirectory:
      request.entry = ChooseEntry(0.85);
      break;
    case kOpen:
    case kTruncate:
      request.inode = ChooseRecent(files_);
      if (type == kOpen) {
        request.flags = random_.GenerateBool(0.1) ? O_RDWR | O_TRUNC
                                                  : random_.ChooseValue({O_RDONLY, O_RDWR, O_RDWR});
      } else {
        request.size = GenerateOffset();
      }
      break;
    case kRead:
    case kWrite:
      request.size = random_.GenerateBool(0.3)
                         ? kBlockSize
                         : random_.GenerateBetween(1, options_.max_write_size);
      if (type == kRead || random_.GenerateBool(0.7)) {
        request.offset = GenerateOffset();
      }
      break;
    case kSync:
    case kFlush:
      break;
  }
  if ((type == kCreate || type == kOpen) && request.flags != O_RDONLY &&
      random_.GenerateBool(options_.synchronous_probability)) {
    request.flags |= O_SYNC;
  }
  return request;
}

uint64_t RequestGenerator::GenerateOffset() {
  const uint64_t offset = random_.GenerateBelow(options_.file_span);
  return random_.GenerateBool(0.5) ? offset / kBlockSize * kBlockSize : offset;
}

uint32_t RequestGenerator::GenerateCaller() {
  return random_.GenerateBool(options_.user_probability) ? kFirstUser + random_.GenerateBelow(2)
                                                         : 0;
}

uint32_t RequestGenerator::GenerateMode(OperationType type) {
  if (random_.GenerateBool(type == kChangeMode ? 0.5 : 0.8)) {
    return ACCESSPERMS;
  }
  return random_.ChooseValue<uint32_t>(
      {0, 0700, 0770, 0755, 0711, 0666, 0733, S_ISVTX | ACCESSPERMS});
}

LockRange RequestGenerator::GenerateLock(OperationType type) {
  LockRange lock = {.kind = random_.ChooseValue({LockKind::kFcntl, LockKind::kFlock}),
                    .mode = type == kSetLock && random_.GenerateBool(0.3)
                                ? LockMode::kUnlocked
                                : random_.ChooseValue({LockMode::kShared, LockMode::kExclusive})};
  if (lock.kind == LockKind::kFcntl) {
    lock.first_offset = random_.GenerateBelow(kLockedByteCount);
    lock.last_offset = random_.GenerateBetween(lock.first_offset, kLockedByteCount - 1);
  }
  return lock;
}

void RequestGenerator::LearnFromResult(const Operation& operation) {
  const auto learn_inode = [&](InodeId id, uint32_t mode) {
    MoveToBack(S_ISDIR(mode) ? directories_ : S_ISLNK(mode) ? symlinks_ : files_, id);
  };
  const auto forget_entry = [&](const EntryName& entry) {
    std::erase_if(entries_, [&](const EntryName& other) {
      return other.directory == entry.directory && other.name == entry.name;
    });
  };
  const auto learn_entry = [&](const EntryName& entry) {
    forget_entry(entry);
    entries_.push_back(entry);
  };
  if (operation.error == ESTALE || operation.error == ENOENT) {
    forget_entry(operation.entry);
    const bool is_creation = operation.type >= kCreate && operation.type <= kMakeSymlink;
    for (const InodeId id :
         {operation.inode, is_creation ? operation.entry.directory : InodeId()}) {
      for (std::vector<InodeId>* inodes : {&directories_, &files_, &symlinks_}) {
        std::erase(*inodes, id == root_ ? InodeId() : id);
      }
    }
  }
  if (operation.error != 0) {
    return;
  }
  if (operation.type == kUnlink || operation.type == kRemoveDirectory ||
      (operation.type == kRename && operation.rename_mode != RenameMode::kExchange)) {
    forget_entry(operation.entry);
  } else if (!operation.entry.name.empty()) {
    learn_entry(operation.entry);
  }
  if (operation.type == kRename) {
    learn_entry(operation.target);
  } else if (!operation.entry.name.empty() && operation.attributes.id != InodeId()) {
    learn_inode(operation.attributes.id, operation.attributes.mode);
  }
}

InodeId RequestGenerator::ChooseInode(double directory_probability) {
  return ChooseRecent(files_.empty() || random_.GenerateBool(directory_probability) ? directories_
                                                                                    : files_);
}

EntryName RequestGenerator::GenerateEntry() {
  return {ChooseDirectory(), random_.ChooseElement(options_.names)};
}

EntryName RequestGenerator::ChooseEntry(double existing_probability) {
  return !entries_.empty() && random_.GenerateBool(existing_probability) ? ChooseRecent(entries_)
                                                                         : GenerateEntry();
}

template <typename T>
T RequestGenerator::ChooseRecent(const std::vector<T>& values) {
  return values[values.size() - random_.GenerateLogarithmic(1, values.size())];
}

}  // namespace diskbound

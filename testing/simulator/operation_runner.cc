#include "testing/simulator/operation_runner.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/peer_wait.h"
#include "testing/simulator/publish_runner.h"
#include "testing/simulator/tree_workload.h"

namespace diskbound {
namespace {

Task<Status> StoreAttributes(Operation& operation, Task<Result<Attributes>> call) {
  CO_ASSIGN_OR_RETURN(operation.attributes, co_await call);
  co_return Status();
}

Task<Status> RunLookup(Filesystem& filesystem, const Credentials& caller, Operation& operation) {
  co_return co_await StoreAttributes(operation, filesystem.Lookup(caller, operation.entry));
}

Task<Status> RunRead(Filesystem& filesystem, Operation& operation) {
  // Not zeros, so that a hole that the filesystem leaves unfilled shows.
  Bytes buffer(operation.size, 0xdb);
  CO_ASSIGN_OR_RETURN(const size_t size, co_await filesystem.Read(operation.opener->handle,
                                                                  *operation.offset, buffer));
  buffer.resize(size);
  operation.data = std::move(buffer);
  co_return Status();
}

Task<Status> StoreData(Operation& operation, Task<Result<std::string>> call) {
  CO_ASSIGN_OR_RETURN(const std::string data, co_await call);
  operation.data.assign(data.begin(), data.end());
  co_return Status();
}

AttributeChanges GetAttributeChanges(const Operation& operation) {
  switch (operation.type) {
    case OperationType::kTruncate:
      return {.size = operation.size};
    case OperationType::kChangeMode:
      return {.mode = operation.mode};
    default:
      return {.uid = operation.id};
  }
}

}  // namespace

Task<Status> RunWalkLookup(Filesystem& filesystem, Operation& operation, PathWalkPointer walk) {
  const Credentials caller = {.uid = operation.caller, .gid = operation.caller};
  co_return co_await StoreAttributes(operation,
                                     filesystem.Lookup(caller, operation.entry, std::move(walk)));
}

Task<Status> RunOperation(Filesystem& filesystem, Operation& operation) {
  using enum OperationType;
  const Credentials caller = {.uid = operation.caller, .gid = operation.caller};
  const EntryName& entry = operation.entry;
  const InodeId inode = operation.inode;
  const FileHandle handle = operation.opener != nullptr ? operation.opener->handle : 0;
  const FileLock lock = {.range = operation.lock, .owner = handle, .handle = handle};
  switch (operation.type) {
    case kLookup:
      co_return co_await RunLookup(filesystem, caller, operation);
    case kList: {
      CO_ASSIGN_OR_RETURN(const auto listing, co_await filesystem.ListDirectory(caller, inode));
      operation.listing = *listing;
      std::erase_if(operation.listing.entries, IsTreeWorkloadEntry);
      break;
    }
    case kGetAttributes:
      co_return co_await StoreAttributes(operation, filesystem.GetAttributes(inode));
    case kChangeOwner:
    case kChangeMode:
    case kTruncate: {
      const AttributeChanges changes = GetAttributeChanges(operation);
      co_return co_await StoreAttributes(operation,
                                         filesystem.SetAttributes(caller, inode, changes));
    }
    case kCheckAccess:
      co_return co_await filesystem.CheckAccess(caller, inode, operation.flags);
    case kGetExtendedAttribute:
      co_return co_await StoreData(
          operation, filesystem.GetExtendedAttribute(caller, inode, operation.attribute_name));
    case kListExtendedAttributes: {
      CO_ASSIGN_OR_RETURN(operation.attribute_names,
                          co_await filesystem.ListExtendedAttributes(caller, inode));
      break;
    }
    case kSetExtendedAttribute: {
      const std::string value(operation.GetPayload().begin(), operation.GetPayload().end());
      co_return co_await filesystem.SetExtendedAttribute(caller, inode, operation.attribute_name,
                                                         value, operation.flags);
    }
    case kRemoveExtendedAttribute:
      co_return co_await filesystem.RemoveExtendedAttribute(caller, inode,
                                                            operation.attribute_name);
    case kCreate: {
      CO_ASSIGN_OR_RETURN(
          const OpenedFile file,
          co_await filesystem.Create(caller, entry, S_IFREG | operation.mode, operation.flags));
      operation.attributes = file.attributes;
      operation.inode = file.attributes.id;
      operation.handle = file.handle;
      break;
    }
    case kPublish:
      co_return co_await StoreAttributes(operation, RunPublication(filesystem, caller, operation));
    case kMakeDirectory:
      co_return co_await StoreAttributes(
          operation, filesystem.MakeNode(caller, entry, S_IFDIR | operation.mode));
    case kMakeSymlink: {
      const std::string target(operation.GetPayload().begin(), operation.GetPayload().end());
      co_return co_await StoreAttributes(operation, filesystem.MakeSymlink(caller, entry, target));
    }
    case kReadLink:
      co_return co_await StoreData(operation, filesystem.ReadLink(inode));
    case kLink:
      co_return co_await StoreAttributes(operation, filesystem.Link(caller, inode, entry));
    case kUnlink:
      co_return co_await filesystem.Unlink(caller, entry);
    case kRemoveDirectory:
      co_return co_await filesystem.RemoveDirectory(caller, entry);
    case kRename:
      co_return co_await filesystem.Rename(caller, entry, operation.target, operation.rename_mode);
    case kOpen: {
      CO_ASSIGN_OR_RETURN(operation.handle,
                          co_await filesystem.Open(caller, inode, operation.flags));
      break;
    }
    case kRead:
      co_return co_await RunRead(filesystem, operation);
    case kWrite:
      co_return co_await filesystem.Write(caller, handle, operation.offset, operation.GetPayload());
    case kSync:
      co_return co_await filesystem.Sync(handle);
    case kFlush:
      co_return co_await filesystem.Flush(handle);
    case kAllocate: {
      const Allocation allocation = {
          .offset = *operation.offset,
          .size = operation.size,
          .zeroes_range = (operation.flags & FALLOC_FL_ZERO_RANGE) != 0,
          .keeps_file_size = (operation.flags & FALLOC_FL_KEEP_SIZE) != 0};
      co_return co_await filesystem.Allocate(caller, handle, allocation);
    }
    case kSetLock:
      co_return co_await filesystem.SetLock(lock);
    case kTestLock: {
      CO_ASSIGN_OR_RETURN(const std::optional<FileLock> conflict,
                          co_await filesystem.FindConflictingLock(lock));
      operation.has_lock_conflict = conflict.has_value();
      break;
    }
  }
  co_return Status();
}

Task<Status> RunDeferrableOperation(Filesystem& filesystem, Operation& operation) {
  CallWaiter waiter{.may_defer = true};
  CallContext context;
  context.waiter = &waiter;
  const Status status = co_await RunOperation(filesystem, operation).WithContext(context);
  if (waiter.deferred_wait) {
    std::ignore = co_await waiter.deferred_wait();
  }
  co_return status;
}

}  // namespace diskbound

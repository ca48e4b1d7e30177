// The state that the operations of one mounted node share.
#pragma once

#include "device/admission_device.h"
#include "directory/hash_trie.h"
#include "file/write_locks.h"
#include "filesystem/advisory_locks.h"
#include "filesystem/types.h"
#include "session/session_manager.h"

namespace diskbound {

class Node {
 public:
  Node(Runtime& runtime, BlockDevice& device, const Superblock& superblock, const Host& host,
       std::string node_name);

  // Awaits `operation(session)`. If the incarnation ends before the operation has taken effect, it
  // is repeated under the next one.
  template <typename Operation>
  std::invoke_result_t<Operation, Session&> Run(Operation operation) {
    constexpr int kMaxSessionCount = 3;
    for (int count = 0; count < kMaxSessionCount; ++count) {
      Session* session = sessions.GetSession();
      if (session == nullptr) {
        CO_ASSIGN_OR_RETURN(session, co_await sessions.WaitForSession());
      }
      if (auto result = co_await operation(*session); !HasErrorCode(result, kRevoked)) {
        co_return result;
      }
    }
    co_return MakeError(EAGAIN, "the node was taken over repeatedly");
  }

  [[nodiscard]] int64_t GetWallTime() const { return volume.GetRuntime().GetWallTime(); }

  AdmissionDevice admission;
  Volume volume;
  RecordReader reader;
  HashTrie trie;
  DataReader data;
  SessionManager sessions;
  OpenFiles files;
  WriteLocks locks;
  AdvisoryLocks advisory_locks;
  // The number of creates with write access since the last write to any file.
  uint64_t creates_since_write = 0;
};

Attributes MakeAttributes(InodeId id, const Inode& inode);

// Returns the buffer of this node's unpublished writes to the file `id`, or null. Call it before
// reading the inode, because the buffer may be committed and dropped during that read.
std::shared_ptr<const WriteBuffer> FindWriteBuffer(const Node& node, InodeId id);

inline uint8_t GetEntryType(uint32_t mode) { return mode >> 12; }

// Fails with ENAMETOOLONG or EINVAL unless `name` can be a directory entry.
Status CheckName(std::string_view name);

// Reads the inode that a directory entry of `transaction` points to.
Task<Result<Inode>> ReadEntryInode(Transaction& transaction, InodeId id);

// Removes one link from `inode`, which has been read in `transaction`, and orphans it with the
// last. For a directory, fails with ENOTEMPTY unless it is empty.
Task<Status> DropLink(Session& session, Transaction& transaction, InodeId id, Inode inode);

// Sets the size of a regular file under its write lock, and applies `edit` in the same transaction.
Task<Status> TruncateFile(Node& node, Session& session, InodeId id, uint64_t size, bool releases,
                          InodeEdit edit);

}  // namespace diskbound

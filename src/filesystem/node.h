// The state that the operations of one mounted node share.
#pragma once

#include "device/admission_device.h"
#include "directory/hash_trie.h"
#include "file/write_locks.h"
#include "filesystem/advisory_locks.h"
#include "filesystem/create_lock_policy.h"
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
  // Returns the buffer of this node's unpublished writes to the file `id`, or null. Call it before
  // reading the inode, because the buffer may be committed and dropped during that read.
  [[nodiscard]] std::shared_ptr<const WriteBuffer> FindWriteBuffer(InodeId id) const;

  AdmissionDevice admission;
  Volume volume;
  RecordReader reader;
  HashTrie trie;
  DataReader data;
  SessionManager sessions;
  OpenFiles files;
  WriteLocks locks;
  AdvisoryLocks advisory_locks;
  CreateLockPolicy create_lock_policy;
};

}  // namespace diskbound

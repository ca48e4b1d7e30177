// The inode of an unnamed file (O_TMPFILE) until its first commit.
#pragma once

#include "format/acl.h"
#include "node/session/session.h"

namespace diskbound {

// What a node knows about a file that it has created without a name and has not linked.
struct UnnamedFile {
  InodeId directory;
  // Only this incarnation can link the file.
  Incarnation creator;
  bool is_linkable = false;
  // Whether the inode has been committed. Until then its block may hold the image of an aborted
  // attempt, which nothing may read or change.
  bool is_stored = false;
  uint32_t umask = 0;
};

// Owns the inode's block, which is taken from the pool, and puts it back unless a commit has
// consumed it. The block is the inode number, so unlike other blocks it cannot be replaced.
class UnstoredInode {
 public:
  // Adds the first entry for the inode to the transaction, and sets its link count.
  using LinkStep = absl::FunctionRef<Task<Status>(Transaction&, Inode&)>;

  // The commit attaches `acl` to the inode.
  UnstoredInode(Session& session, InodeId id, std::shared_ptr<UnnamedFile> file, AclEntries acl)
      : session_(session), id_(id), file_(std::move(file)), acl_(std::move(acl)) {}
  UnstoredInode(const UnstoredInode&) = delete;
  UnstoredInode& operator=(const UnstoredInode&) = delete;
  ~UnstoredInode();

  void SetLinkStep(const LinkStep* step) { link_step_ = step; }

  // Makes `transaction` create `inode`: with an entry if a link step is set, and otherwise as a
  // pinned orphan. The transaction must not allocate afterwards.
  Task<Status> AddTo(Transaction& transaction, Inode& inode);

 private:
  // Fails unless no write of an earlier attempt can still reach the block.
  Task<Status> DrainStrayWrite();

  Session& session_;
  const InodeId id_;
  const std::shared_ptr<UnnamedFile> file_;
  const AclEntries acl_;
  const LinkStep* link_step_ = nullptr;
  bool has_stray_write_ = false;
  bool has_refused_write_ = false;
};

}  // namespace diskbound

// How the changes of a Session respect the contents keys that cache their records.
#pragma once

#include "format/inode_records.h"
#include "node/transaction/transaction.h"

namespace diskbound {

class Session;

// The recalls that must precede the next attempt of one Session::Run.
struct PendingRecalls {
  std::vector<Task<Status>> tasks;
  // An earlier attempt has had some.
  bool is_repeated = false;
};

class ChangeGuard {
 public:
  virtual ~ChangeGuard() = default;

  // Follows the body of each attempt. A commit check that adds to `recalls` fails with
  // kUnavailable.
  virtual void PrepareCommit(Session& session, Transaction& transaction,
                             PendingRecalls& recalls) = 0;
};

}  // namespace diskbound

// Joins the cluster, rejoins after a takeover, and leaves.
#pragma once

#include "session/session.h"

namespace diskbound {

// A Session stays valid until the manager is destroyed, also after it has been revoked.
class SessionManager {
 public:
  struct Callbacks {
    Session::Callbacks session;
    // Called after a session has been revoked, before the next one starts.
    std::function<void()> on_revoked;
  };

  SessionManager(Volume& volume, RecordReader& reader, const Host& host, std::string node_name,
                 Callbacks callbacks);

  Task<Status> Join();
  Task<Status> Leave();

  // The current session, or null while the node rejoins.
  [[nodiscard]] Session* GetSession() const;
  // Fails with kUnavailable if the node has not rejoined within a lease period.
  Task<Result<Session*>> WaitForSession();

 private:
  // Creates a writer, and with it recovers the slots of this node's earlier incarnations.
  Task<Result<Writer*>> SettlePredecessors();
  Task<Status> TryJoin();
  Task<Status> StartSession();
  Task<> Supervise();
  Task<> CloseChannels();

  Volume& volume_;
  RecordReader& reader_;
  const Host& host_;
  const std::string node_name_;
  Callbacks callbacks_;
  std::vector<std::unique_ptr<Writer>> writers_;
  std::vector<std::unique_ptr<Session>> sessions_;
  WaitQueue session_started_;
  // Held while the node joins or leaves.
  Semaphore mutex_;
  bool is_leaving_ = false;
  // A key has been registered by an attempt to join that has not succeeded.
  bool has_slotless_key_ = false;
};

}  // namespace diskbound

// Joins the cluster, rejoins after a takeover, and leaves.
#pragma once

#include <list>

#include "node/session/session.h"

namespace diskbound {

// A revoked Session stays valid for as long as its channel's TaskGroup has a task or a reference.
class SessionManager {
 public:
  struct Callbacks {
    Session::Callbacks session;
    // Called with each new session, before any call can use it.
    std::function<void(Session&)> on_started = [](Session& /*session*/) {};
    // Called after a session has been revoked, before the next one starts.
    std::function<void()> on_revoked;
    // Follows `on_revoked`, and returns when the revoked session's keys may become void.
    std::function<Task<>(Session&)> drop_caches = [](Session& /*session*/) -> Task<> { co_return; };
    // Called when a revoked session has no task left, before a rejoin destroys it.
    std::function<void(Session&)> on_idle = [](Session& /*session*/) {};
  };

  SessionManager(Volume& volume, RecordReader& reader, const Host& host, std::string node_name,
                 Callbacks callbacks);

  // Applies to the sessions that start afterwards.
  void SetReadLeases(bool is_enabled) { uses_read_leases_ = is_enabled; }
  void SetCallCounterState(CallCounterState state) { call_counter_state_ = state; }

  // Starts the first session. From then on the node rejoins by itself, until Leave.
  Task<Status> Join();
  // Ends the session and releases its slot.
  // `lockless_incarnation` is one that has released all of its write locks, or kNoIncarnation.
  Task<Status> Leave(Incarnation lockless_incarnation);

  // The current session, or null while the node rejoins.
  [[nodiscard]] Session* GetSession() const;
  // The number of incarnations whose objects exist.
  [[nodiscard]] size_t GetIncarnationCount() const { return incarnations_.size(); }
  // Fails with kUnavailable if the node has not rejoined within a lease period, and with any error
  // of `check_precondition`, which is called again after each `on_revoked`.
  Task<Result<Session*>> WaitForSession(std::function<Status()> check_precondition = nullptr);

 private:
  // A takeover during the join leaves a command's outcome unknown, or makes its records look
  // damaged. Real damage shows in every attempt.
  static constexpr int kMaxIoErrorCount = 3;

  struct IncarnationState {
    std::unique_ptr<OwnIncarnation> own_incarnation;
    // Null unless the incarnation has got a slot.
    std::unique_ptr<Session> session;
  };

  // Destroys the incarnations that nothing refers to. Their channels must be closed.
  void DestroyIdleIncarnations();
  // Creates an incarnation, and with it recovers the slots of this node's earlier ones.
  Task<Result<OwnIncarnation*>> RecoverPredecessors();
  // Returns whether the join may leave `predecessor` to the recoveries of the mounted nodes.
  Task<bool> SkipIfJournalIsLost(TransactionRunner& runner, Predecessor predecessor);
  // Calls StartSession, and closes its incarnation if that fails.
  Task<Status> TryJoin();
  Task<Status> StartSession();
  // Ends the quarantine of each earlier incarnation whose slot was unreadable during the join.
  Task<> RunQuarantineRelease(Session& session);
  Task<Status> ReleaseQuarantine(Session& session);
  // Starts a new session whenever the current one is revoked, until `is_leaving_` is set.
  Task<> RejoinAfterRevocations();
  // The earlier writers are already closed.
  Task<> CloseNewestWriter();

  Volume& volume_;
  RecordReader& reader_;
  const Host& host_;
  const std::string node_name_;
  Callbacks callbacks_;
  // The newest incarnation, after the earlier ones that were still in use when it was created.
  std::list<IncarnationState> incarnations_;
  // Ended incarnations of this process that still have a slot, and whose writes all got an answer.
  std::set<Incarnation> drained_incarnations_;
  std::map<Incarnation, int> journal_error_counts_;
  // For AcquireSlot.
  std::set<SlotIndex> refused_slot_indexes_;
  WaitQueue session_started_;
  // Held while the node rejoins or leaves.
  Semaphore mutex_;
  bool uses_read_leases_ = false;
  CallCounterState call_counter_state_ = CallCounterState::kOn;
  bool is_leaving_ = false;
  Incarnation lockless_incarnation_ = kNoIncarnation;
  // A key has been registered by an attempt to join that has not succeeded.
  bool has_slotless_key_ = false;
};

}  // namespace diskbound

// Delays the creates of a crowded node before the kernel locks their directories. It affects speed
// only.
#pragma once

#include "node/api/types.h"
#include "node/session/session_manager.h"

namespace diskbound {

// A file holds two of the journal's deferred intents from its create to its rename, and a file that
// finds no room costs three more compare-and-writes. A backlog must therefore wait before its
// creates, and without a directory's lock, which the renames need. journal/create-admission.md has
// the measurements.
class CreateAdmission {
 public:
  CreateAdmission(Volume& volume, SessionManager& sessions)
      : volume_(volume), sessions_(sessions) {}

  // As Filesystem::AdmitCreate. The result may outlive this object.
  Task<std::shared_ptr<const void>> AcquirePermit(const PathHint& hint,
                                                  std::function<bool()> has_call_ended);
  // For the rename of a new file into another directory. The kernel runs one at a time, so more
  // files would only wait for it. After a failure, EndSerialRename is unnecessary.
  void BeginSerialRename();
  void EndSerialRename();

 private:
  struct PermitCounts {
    size_t total = 0;
    size_t admitted = 0;
  };
  // By the start and the names of a path. A directory with two paths gets two elements.
  using DirectoryMap = std::map<std::pair<InodeId, std::string>, PermitCounts>;

  // Is in `waiting_` or `admitted_` until its removal.
  struct Permit : internal::ListHook {
    Permit(CreateAdmission& admission, DirectoryMap::iterator counts);
    ~Permit();

    CreateAdmission& owner;
    DirectoryMap::iterator directory;
    std::function<bool()> has_call_ended;
    Event admitted;
    Instant admission_time{};
  };

  [[nodiscard]] bool HasCapacity() const;
  void AdmitWaiters();
  void RemovePermit(Permit& permit);
  // The kernel can end a call without a request, and a create can wait for a dead peer. This
  // removes the permits of such calls, for as long as any create waits.
  Task<> ExpirePermits();

  Volume& volume_;
  SessionManager& sessions_;
  DirectoryMap directories_;
  // Both have the oldest permit first.
  internal::List<Permit> waiting_;
  internal::List<Permit> admitted_;
  size_t admitted_count_ = 0;
  // Until then, the kernel is taken to be busy with serial renames.
  Instant serial_series_end_{};
  bool is_expiring_ = false;
};

}  // namespace diskbound

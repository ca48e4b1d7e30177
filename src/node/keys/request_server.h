// Serves the requests in the RequestList of one incarnation.
#pragma once

#include <map>

#include "format/key_records.h"
#include "node/keys/owned_sector.h"

namespace diskbound {

// Gives up or refreshes what `key` covers. It is called again until it succeeds.
using RecallHandler = std::function<Task<Status>(Session&, Key)>;

class RequestServer : public std::enable_shared_from_this<RequestServer> {
 public:
  RequestServer(Session& session, RecordAddress address, RecallHandler handler);

  // Polls the record until the session ends, at least once per `get_idle_interval()`, and more
  // often after a request. Handlers run concurrently.
  Task<> Run(std::function<Duration()> get_idle_interval);
  // Makes Run poll at once.
  void StartPoll();
  // Makes Run call `get_idle_interval` again.
  void Reschedule() { wakeup_.NotifyAll(); }
  // See OwnedSector.
  [[nodiscard]] bool IsUnusable() const { return sector_.IsUnusable(); }

 private:
  enum class ServiceState : uint8_t { kRunning, kFailed, kServed };

  [[nodiscard]] bool HasServedRequest() const;
  // Reads the record, and starts to serve its new requests.
  Task<Status> Poll();
  Task<Status> RemoveServedRequests();
  static Task<> ServeRequest(std::shared_ptr<RequestServer> server, Key key,
                             std::shared_ptr<ServiceState> state);

  Session& session_;
  const RecallHandler handler_;
  OwnedSector sector_;
  // The requests of the last poll.
  std::map<RecallRequest, std::shared_ptr<ServiceState>> states_;
  WaitQueue wakeup_;
  bool is_poll_due_ = false;
  // When the record last listed a request for a key of the table.
  std::optional<Instant> request_time_;
};

}  // namespace diskbound

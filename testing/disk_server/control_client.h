// Faults and counters of a running disk server. Each call opens a connection to `location`
// (tcp://HOST:PORT) and blocks until the reply.
#pragma once

#include <string>

#include "base/result.h"
#include "testing/disk_server/control_messages.h"

namespace diskbound::disk_server {

// See control_handler.h for the requests and their replies.
Result<nlohmann::json> SendControlRequest(const std::string& location,
                                          const nlohmann::json& request);

Result<CounterReport> FetchCounters(const std::string& location);
Status AddFault(const std::string& location, const FaultRule& rule);
// Ends every rule. Held commands stay held.
Status ClearFaults(const std::string& location);

}  // namespace diskbound::disk_server

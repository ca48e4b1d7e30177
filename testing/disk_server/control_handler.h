// The server side of `diskbound fault`.
#pragma once

#include <string>
#include <string_view>

#include "testing/disk_server/server_state.h"

namespace diskbound::disk_server {

// Executes a JSON request, by its "action":
//   status
//   counters  returns a CounterReport
//   add       "rule": a FaultRule; the reply also has its "id"
//   clear     optional "initiator" and "id"
//   release   executes held commands before it returns; optional "initiator", "order" ("arrival",
//             "reverse" or "random") and "seed"; the reply also has "released_count"
//   profile   "profile": the fields of Profile that change
// Except for counters, the reply has "profile", "rules", "held" and "registrations".
Result<std::string> HandleControlRequest(ServerState& state, std::string_view text);

}  // namespace diskbound::disk_server

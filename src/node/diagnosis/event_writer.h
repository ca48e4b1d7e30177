// Stores a node's report and log messages in its slot's area.
#pragma once

#include <deque>

#include "format/event_records.h"
#include "node/session/session.h"

namespace diskbound {

// Appends `events` to the ring and removes each that is stored, and then replaces the report. Skips
// the sectors that the device refuses.
Task<Status> WriteEvents(Session& session, const std::string& node_name, NodeReport report,
                         std::deque<NodeEvent>& events);

}  // namespace diskbound

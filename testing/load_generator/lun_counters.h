// The commands that a phase cost the disk server.
#pragma once

#include "testing/disk_server/control_messages.h"
#include "testing/load_generator/report.h"

namespace diskbound::bench {

// Describes the commands between two readings of one server process, per second and for each of
// `operation_count` operations.
Json SummarizeLunCounters(const disk_server::CounterReport& before,
                          const disk_server::CounterReport& after, uint64_t operation_count);

}  // namespace diskbound::bench

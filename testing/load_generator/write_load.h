// Threads that write a FileSet, in a closed or an open loop, and that read it back and delete from
// it meanwhile.
#pragma once

#include "testing/load_generator/file_set.h"

namespace diskbound::bench {

struct WriteLoad {
  // Writing stops at whichever limit comes first.
  Duration duration = Duration::max();
  uint64_t file_count = kUnlimited;
  // Files per second over all nodes, evenly spaced. Every file that falls due within `duration` is
  // written, however late, and its latency counts from when it was due. Zero means a closed loop.
  double rate = 0;
  // Only the first nodes write. Zero means all.
  size_t node_count = 0;
  // Whether a writer replaces an existing file after each new one.
  bool replaces_files = false;
  // The threads that verify and delete old files. Zero means one per writer.
  size_t deleter_count = 0;
};

// Adds the writers to `phase`, with the readers and deleters that the options of `files` call for.
// With a retention limit, writers wait while the deleters are far behind.
void AddWriteLoad(Phase& phase, FileSet& files, const WriteLoad& load,
                  Phase::LogOptions log_options);

}  // namespace diskbound::bench

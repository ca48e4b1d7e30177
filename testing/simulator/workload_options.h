// What a seed picks about its clients: the mix of operations, the names and the file sizes.
#pragma once

#include "testing/simulator/history.h"
#include "testing/simulator/random.h"

namespace diskbound {

struct WorkloadOptions {
  size_t clients_per_node = 0;
  // Beyond this many known directories, most mkdir requests become creates.
  size_t max_directory_count = 0;
  // The bound of offsets and truncation sizes, in bytes.
  uint64_t file_span = 0;
  uint64_t max_write_size = 0;
  // Per step of a client: of publishing a file, of closing one first, and of resolving a path.
  double publish_probability = 0;
  double close_probability = 0;
  double path_probability = 0;
  // Per step, of scanning a directory. If it is positive, clients also scan before each phase.
  double scan_probability = 0;
  // Of an operation's caller not being root.
  double user_probability = 0;
  // Of O_SYNC on a new writable handle.
  double synchronous_probability = 0;
  // Of repeating an operation that has timed out.
  double retry_probability = 0;
  // How many files one client may keep open, or 0 for a few.
  size_t open_file_count = 0;
  // Whether a client may request more locks than a file's list holds.
  bool fills_lock_list = false;
  // Whether clients may issue bursts of lock requests.
  bool repeats_locks = false;
  // Whether clients may issue bursts of concurrent changes.
  bool churns_files = false;
  // Each type appears as often as its weight.
  std::vector<OperationType> weighted_types;
  // At least two.
  std::vector<std::string> names;
};

WorkloadOptions GenerateWorkloadOptions(Random& random, size_t node_count);

}  // namespace diskbound

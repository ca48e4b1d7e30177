// The stand-in for the shared LUN: a TCP server with read, write and compare-and-write.
#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "testing/disk_server/control_messages.h"

namespace diskbound {

struct DiskServerOptions {
  // HOST:PORT. Port 0 picks a free one.
  std::string listen_address = "127.0.0.1:0";
  // Bytes, rounded down to whole sectors.
  uint64_t size = 0;
  // Empty keeps the LUN in memory.
  std::string data_directory;
  // Bytes of memory to touch before serving a LUN in memory. Benchmarks set it, because a virtual
  // machine can supply new pages more slowly than the LUN is written (journal/publish-speed.md).
  // It is 0 by default so that a small LUN starts at once and stays small.
  uint64_t preallocated_size = 0;
  disk_server::Profile profile;
  bool has_reservations = false;
  // If not empty, each command appends a JSON line to this file.
  std::string trace_path;
  // What clients must have in DISKBOUND_TOKEN. Only a loopback address may do without, and the
  // server then admits only its own user and root.
  std::string token;
  // 0 picks half the cores, and at least 2.
  size_t thread_count = 0;
  // Instead runs one thread on each allowed CPU, which serves the connections that arrive on that
  // CPU. It helps only if each local client stays on one CPU (journal/cpu-per-tile.md).
  bool has_affinity = false;
};

// Serves on its own threads until it is destroyed. An injected crash or an I/O error on its files
// ends the whole process.
class DiskServer {
 public:
  static Result<std::unique_ptr<DiskServer>> Start(const DiskServerOptions& options);
  virtual ~DiskServer() = default;

  // Returns tcp://HOST:PORT.
  [[nodiscard]] virtual std::string GetLocation() const = 0;
};

}  // namespace diskbound

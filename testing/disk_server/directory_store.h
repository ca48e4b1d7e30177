// A LUN in a directory of sparse files, which survives power loss.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "testing/disk_server/store.h"
#include "testing/disk_server/write_log.h"

namespace diskbound::disk_server {

// A write waits in memory, where reads see it, until a commit thread has synced it to a log with
// all others that are waiting. Only then does it reach a segment file, so a replay of the log
// repairs whatever a crash tears. Two logs alternate: while one fills, the segments are synced and
// the other is retired. An I/O error ends the process.
class DirectoryStore final : public Store {
 public:
  struct Options {
    std::filesystem::path directory;
    uint64_t size = 0;
    // Called on the commit thread whenever GetDurableSequence() has advanced.
    std::function<void()> on_commit = [] {};
    // A log that reaches this size is checkpointed.
    uint64_t log_size = 256 << 20;
  };

  // Creates the LUN, or recovers it and enlarges it to `options.size`. Changes nothing if it is
  // larger or in use.
  static Result<std::unique_ptr<DirectoryStore>> Open(Options options);
  ~DirectoryStore() override;

  [[nodiscard]] uint64_t GetSerialNumber() const override { return serial_number_; }
  WriteSequence Read(uint64_t offset, std::span<uint8_t> destination) override;
  WriteSequence Write(uint64_t offset, std::span<const uint8_t> source) override;
  WriteSequence UnmapChunk(uint64_t offset) override { return Write(offset, {}); }
  [[nodiscard]] WriteSequence GetDurableSequence() const override { return durable_sequence_; }
  [[nodiscard]] ReservationTable GetInitialReservations() const override { return reservations_; }
  void SaveReservations(const ReservationTable& table) override;

 private:
  struct PendingWrite {
    uint64_t offset = 0;
    WriteSequence sequence = 0;
    // As in LoggedWrite.
    std::shared_ptr<const std::vector<uint8_t>> bytes;
  };

  explicit DirectoryStore(Options options) : options_(std::move(options)) {}

  [[nodiscard]] std::vector<std::filesystem::path> GetDataPaths(uint64_t size) const;
  Status LockDirectory();
  Status Create();
  // Creates the data files from `first_path_index` on, which must not hold data.
  Status CreateDataFiles(size_t first_path_index);
  Status SaveMetadata();
  Status LoadMetadata();
  Status Recover();
  Status Apply(const LoggedWrite& write);
  Status Checkpoint(WriteLog& log);
  void RunCommits();

  const Options options_;
  File directory_lock_;
  uint64_t serial_number_ = 0;
  ReservationTable reservations_;
  std::vector<File> segments_;
  std::array<WriteLog, 2> logs_;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_room_;
  std::deque<PendingWrite> pending_writes_;
  size_t pending_size_ = 0;
  WriteSequence last_sequence_ = 0;
  bool is_stopping_ = false;

  std::atomic<WriteSequence> durable_sequence_ = 0;
  std::jthread commit_thread_;
};

}  // namespace diskbound::disk_server

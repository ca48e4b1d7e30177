#include "testing/simulator/seed_runner.h"

#include <poll.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <nlohmann/json.hpp>
#include <sstream>
#include <vector>

#include "base/coverage.h"

namespace diskbound {
namespace {

// Small enough to balance the jobs, and large enough to make fork(2) negligible.
constexpr uint64_t kMaxBatchSize = 20;

// A child process that runs the seeds in [next_seed, end_seed) and writes one line for each.
struct Batch {
  uint64_t next_seed;
  uint64_t end_seed;
  pid_t process_id = 0;
  int pipe_descriptor = -1;
  std::string output{};
};

// Bounds a seed that blocks instead of computing, in multiples of SeedRange::seed_timeout.
constexpr int kWallTimeoutFactor = 7;

[[noreturn]] void RunBatch(const Batch& batch, const SeedRange& range, const SeedFunction& run_seed,
                           int pipe_descriptor) {
  TakeBranchCounts();
  for (uint64_t seed = batch.next_seed; seed != batch.end_seed; ++seed) {
    const itimerval cpu_timer = {.it_value = {.tv_sec = range.seed_timeout.count()}};
    setitimer(ITIMER_PROF, &cpu_timer, nullptr);
    alarm(range.seed_timeout.count() * kWallTimeoutFactor);
    const Result<uint64_t> digest = run_seed(seed);
    const nlohmann::json line = {
        {"result", digest ? nlohmann::json(*digest) : nlohmann::json(digest.error().ToString())},
        {"counts", TakeBranchCounts()}};
    dprintf(pipe_descriptor, "%s\n",
            line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace).c_str());
  }
  _exit(0);
}

class SeedRunner {
 public:
  SeedRunner(const SeedRange& range, const SeedFunction& run_seed,
             const FailureCallback& on_failure)
      : range_(range), run_seed_(run_seed), on_failure_(on_failure) {}

  Result<SeedReport> Run() {
    const uint64_t batch_size =
        std::clamp<uint64_t>(range_.seed_count / range_.job_count / 4, 1, kMaxBatchSize);
    for (uint64_t started_count = 0; started_count < range_.seed_count || !batches_.empty();) {
      if (started_count < range_.seed_count && batches_.size() < range_.job_count) {
        const uint64_t first = range_.first_seed + started_count;
        started_count += std::min(batch_size, range_.seed_count - started_count);
        RETURN_IF_ERROR(StartBatch({first, range_.first_seed + started_count}));
      } else {
        RETURN_IF_ERROR(ReadOutput());
      }
    }
    return report_;
  }

 private:
  Status StartBatch(Batch batch) {
    std::array<int, 2> descriptors{};
    std::fflush(nullptr);
    if (pipe(descriptors.data()) != 0) {
      return MakeError(errno);
    }
    batch.process_id = fork();
    if (batch.process_id < 0) {
      return MakeError(errno);
    }
    if (batch.process_id == 0) {
      close(descriptors[0]);
      RunBatch(batch, range_, run_seed_, descriptors[1]);
    }
    close(descriptors[1]);
    batch.pipe_descriptor = descriptors[0];
    batches_.push_back(std::move(batch));
    return {};
  }

  Status ReadOutput() {
    std::vector<pollfd> descriptors;
    descriptors.reserve(batches_.size());
    for (const Batch& batch : batches_) {
      descriptors.push_back({.fd = batch.pipe_descriptor, .events = POLLIN});
    }
    if (poll(descriptors.data(), descriptors.size(), -1) < 0) {
      return MakeError(errno);
    }
    for (size_t index = descriptors.size(); index-- > 0;) {
      if (descriptors[index].revents == 0) {
        continue;
      }
      std::array<char, 1 << 16> buffer;
      const ssize_t size = read(descriptors[index].fd, buffer.data(), buffer.size());
      if (size > 0) {
        batches_[index].output.append(buffer.data(), size);
        continue;
      }
      Batch batch = std::move(batches_[index]);
      batches_.erase(batches_.begin() + index);
      RETURN_IF_ERROR(FinishBatch(batch));
    }
    return {};
  }

  Status FinishBatch(Batch& batch) {
    close(batch.pipe_descriptor);
    int status = 0;
    waitpid(batch.process_id, &status, 0);
    std::istringstream lines(batch.output);
    for (std::string text; std::getline(lines, text) && !lines.eof(); ++batch.next_seed) {
      const nlohmann::json line = nlohmann::json::parse(text);
      for (const auto& [name, count] : line["counts"].items()) {
        report_.branch_counts[name] += count.get<uint64_t>();
      }
      if (line["result"].is_string()) {
        RecordFailure(batch.next_seed, line["result"]);
      } else {
        ++report_.passed_count;
        report_.digest += line["result"].get<uint64_t>();
      }
    }
    if (batch.next_seed == batch.end_seed) {
      return {};
    }
    RecordFailure(
        batch.next_seed++,
        !WIFSIGNALED(status) ? fmt::format("exit code {}", WEXITSTATUS(status))
        : WTERMSIG(status) == SIGPROF
            ? fmt::format("no result after {} s of CPU time", range_.seed_timeout.count())
        : WTERMSIG(status) == SIGALRM
            ? fmt::format("no result after {} s", range_.seed_timeout.count() * kWallTimeoutFactor)
            : fmt::format("signal SIG{}", sigabbrev_np(WTERMSIG(status))));
    return batch.next_seed == batch.end_seed ? Status()
                                             : StartBatch({batch.next_seed, batch.end_seed});
  }

  void RecordFailure(uint64_t seed, const std::string& description) {
    report_.failures[seed] = description;
    on_failure_(seed, description);
  }

  const SeedRange& range_;
  const SeedFunction& run_seed_;
  const FailureCallback& on_failure_;
  std::vector<Batch> batches_;
  SeedReport report_;
};

}  // namespace

Result<SeedReport> RunSeeds(const SeedRange& range, const SeedFunction& run_seed,
                            const FailureCallback& on_failure) {
  return SeedRunner(range, run_seed, on_failure).Run();
}

}  // namespace diskbound

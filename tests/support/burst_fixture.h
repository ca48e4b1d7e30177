// Many concurrent calls on simulated nodes, and what they cost.
#pragma once

#include "base/coverage.h"
#include "node/api/projects.h"
#include "support/contention_fixture.h"

namespace diskbound {

class BurstFixture : public ContentionFixture {
 protected:
  struct BurstResult {
    size_t error_count = 0;
    Duration duration{};
    size_t compare_and_write_count = 0;
  };

  // The environment variable DISKBOUND_LOAD_FACTOR multiplies the size of a load.
  static size_t ScaleLoad(size_t size) {
    const char* const factor = std::getenv("DISKBOUND_LOAD_FACTOR");
    return factor != nullptr ? size * std::stoul(factor) : size;
  }

  void SetRoundTripTime(Duration duration) {
    cluster->GetLun().GetOptions().min_latency = duration * 2 / 5;
    cluster->GetLun().GetOptions().max_latency = duration * 3 / 5;
  }

  InodeId MakeProject(const std::string& name) {
    const InodeId id = MakeNode(0, {root, name}, S_IFDIR).value().id;
    CHECK(RunTask(0, Projects(GetFilesystem(0)).CreateProject(caller, id)));
    return id;
  }

  // Starts `call` for each index below `count`, on the first `node_count` nodes in turn, and waits
  // for all results.
  BurstResult RunBurst(size_t count, size_t node_count,
                       const std::function<Task<Status>(Filesystem&, size_t index)>& call) {
    BurstResult result;
    const SimulatedLun::Interceptor interceptor = cluster->GetHooks().intercept_command;
    cluster->GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
      result.compare_and_write_count += command.kind == Command::Kind::kCompareAndWrite ? 1 : 0;
      if (interceptor) {
        interceptor(command, plan);
      }
    };
    const Instant start = GetWorld().Now();
    size_t finished_count = 0;
    const auto run_call = [&](size_t index) -> Task<> {
      const Status status = co_await call(GetFilesystem(index % node_count), index);
      if (!status && ++result.error_count == 1) {
        ADD_FAILURE() << "call " << index << ": " << status.error().ToString();
      }
      ++finished_count;
    };
    for (size_t index = 0; index < count; ++index) {
      GetWorld().Start(*cluster->GetNode(index % node_count).process, run_call(index));
    }
    CHECK(GetWorld().RunUntil([&] { return finished_count == count; }, std::chrono::hours(1)));
    result.duration = GetWorld().Now() - start;
    cluster->GetHooks().intercept_command = interceptor;
    RecordProperty("burst",
                   fmt::format("{} calls, {} errors, {} ms, {} CAWs", count, result.error_count,
                               result.duration / std::chrono::milliseconds(1),
                               result.compare_and_write_count));
    return result;
  }
};

}  // namespace diskbound

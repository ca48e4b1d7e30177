#include "testing/load_generator/workloads.h"

namespace diskbound::bench {

Status RunLatency(Benchmark& benchmark, LatencyOptions options, Json& report) {
  // Like a process whose working directory is the benchmark's: every path has one component.
  const size_t reader_index = benchmark.GetNodeCount() - 1;
  ASSIGN_OR_RETURN(const auto writer, Mount::Open(benchmark.GetMount(0).GetPath(), ""));
  ASSIGN_OR_RETURN(const auto reader, Mount::Open(benchmark.GetMount(reader_index).GetPath(), ""));

  const uint64_t first_key = benchmark.DeriveSeed();
  using Operation = std::function<Status(const std::string& name, FileContent content)>;
  const auto measure = [&](const std::string& phase_name, const Operation& operation) {
    Phase phase(benchmark, phase_name);
    OperationLog& log = phase.AddLog("operations", {});
    phase.AddWorkers(Phase::kAnyNode, 1, [&](Worker&) {
      for (uint64_t index = 0; index < options.operation_count && !phase.IsEnding(); ++index) {
        const Instant start = GetTime();
        benchmark.Require(operation(fmt::format("{}.tif", index),
                                    {.key = first_key + index, .size = options.file_size}));
        log.Record(0, start, GetTime());
      }
    });
    phase.Run(report);
  };

  measure("publish", [&](const std::string& name, FileContent content) {
    return writer->WriteFile(name + ".tmp", content).and_then([&] {
      return writer->Rename(name + ".tmp", name);
    });
  });
  measure("read_on_other_node", [&](const std::string& name, FileContent content) {
    return reader->VerifyFile(name, content).map([](uint64_t) {});
  });
  measure("stat", [&](const std::string& name, FileContent content) -> Status {
    ASSIGN_OR_RETURN(const uint64_t size, reader->GetFileSize(name));
    if (size != content.size) {
      return MakeError(kWrongContent, "{} has size {}, expected {}", name, size, content.size);
    }
    return {};
  });
  measure("failed_lookup", [&](const std::string& name, FileContent) -> Status {
    const Result<uint64_t> size = reader->GetFileSize(name + ".tmp");
    if (size) {
      return MakeError(kWrongContent, "{}.tmp exists after its rename", name);
    }
    return size.error().code == ENOENT ? Status() : tl::unexpected(size.error());
  });
  measure("unlink", [&](const std::string& name, FileContent) { return reader->Unlink(name); });
  measure("mkdir",
          [&](const std::string& name, FileContent) { return writer->CreateDirectory(name); });
  measure("rmdir",
          [&](const std::string& name, FileContent) { return reader->RemoveDirectory(name); });
  return {};
}

}  // namespace diskbound::bench

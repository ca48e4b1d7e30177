// The steps of Workload that publish files in one transaction.
#include "testing/simulator/commit_detection.h"
#include "testing/simulator/publish_runner.h"
#include "testing/simulator/workload.h"

namespace diskbound {

Task<> Workload::PublishBatch(Client& client) {
  const Operation first = generator_.GenerateRequest(OperationType::kPublish);
  std::vector<Operation> requests;
  for (size_t count = random_.GenerateLogarithmic(1, 12); count > 0; --count) {
    Operation request = generator_.GenerateRequest(OperationType::kPublish);
    request.entry.directory = first.entry.directory;
    request.caller = first.caller;
    request.offset.reset();
    request.rename_mode = random_.ChooseValue({RenameMode::kReplace, RenameMode::kNoReplace});
    if (!cluster_.HasConflictingOperation(client.node_index, request) &&
        std::ranges::none_of(requests, std::bind_front(HasCommonEntry, request))) {
      requests.push_back(std::move(request));
    }
  }
  const auto call = std::make_shared<SharedPublishCall>(
      *cluster_.GetNode(client.node_index).process, requests.size());
  std::vector<Task<const Operation*>> operations;
  for (Operation& request : requests) {
    request.shared_call = call;
    operations.push_back(cluster_.Execute(client.node_index, request));
  }
  for (const Operation* const operation : co_await WhenAll(std::move(operations))) {
    generator_.LearnFromResult(*operation);
  }
}

}  // namespace diskbound

#include "testing/disk_server/control_handler.h"

#include <random>

namespace diskbound::disk_server {
namespace {

Result<size_t> ReleaseHeldCommands(ServerState& state, const nlohmann::json& request) {
  const std::string order = request.value("order", "arrival");
  std::mt19937_64 random(request.value("seed", uint64_t{0}));
  if (order != "arrival" && order != "reverse" && order != "random") {
    return MakeError(EINVAL, "invalid order '{}': expected arrival, reverse or random", order);
  }
  auto commands = state.faults.TakeHeld(request.value("initiator", ""));
  if (order == "reverse") {
    std::ranges::reverse(commands);
  } else if (order == "random") {
    std::ranges::shuffle(commands, random);
  }
  for (std::unique_ptr<Request>& command : commands) {
    state.lun->Execute(*command);
    const std::shared_ptr<Session> session = command->session;
    session->PostReply(std::move(command));
  }
  return commands.size();
}

}  // namespace

Result<std::string> HandleControlRequest(ServerState& state, std::string_view text) try {
  const nlohmann::json request = nlohmann::json::parse(text);
  const std::string action = request.at("action");
  nlohmann::json reply = nlohmann::json::object();
  if (action == "counters") {
    return SerializeJson(nlohmann::json(state.lun->GetCounters()));
  }
  if (action == "add") {
    ASSIGN_OR_RETURN(reply["id"], state.faults.AddRule(request.at("rule").get<FaultRule>()));
  } else if (action == "clear") {
    state.faults.ClearRules(request.value("initiator", ""), request.value("id", uint64_t{0}));
    state.wake_workers();
  } else if (action == "release") {
    ASSIGN_OR_RETURN(reply["released_count"], ReleaseHeldCommands(state, request));
  } else if (action == "profile") {
    nlohmann::json profile = state.GetProfile();
    profile.update(request.at("profile"));
    RETURN_IF_ERROR(state.SetProfile(profile.get<Profile>()));
  } else if (action != "status") {
    return MakeError(EINVAL, "unknown action '{}'", action);
  }
  reply.update(state.faults.Describe());
  reply["profile"] = state.GetProfile();
  reply["registrations"] = state.lun->GetReservations().GetKeys();
  return SerializeJson(reply);
} catch (const nlohmann::json::exception& error) {
  return MakeError(EINVAL, "malformed control request: {}", error.what());
}

}  // namespace diskbound::disk_server

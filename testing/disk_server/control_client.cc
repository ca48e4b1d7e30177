#include "testing/disk_server/control_client.h"

#include "device/tcp/tcp_device.h"

namespace diskbound::disk_server {

Result<nlohmann::json> SendControlRequest(const std::string& location,
                                          const nlohmann::json& request) {
  EventLoop loop;
  ASSIGN_OR_RETURN(
      const auto device,
      loop.Run(TcpDevice::Open(loop, {.location = location, .initiator_name = "fault"})));
  ASSIGN_OR_RETURN(const std::string text,
                   loop.Run(device->SendControlRequest(SerializeJson(request))));
  nlohmann::json reply = nlohmann::json::parse(text, nullptr, false);
  if (!reply.is_object()) {
    return MakeError(EPROTO, "the reply of {} is not a JSON object", location);
  }
  return reply;
}

Result<CounterReport> FetchCounters(const std::string& location) {
  ASSIGN_OR_RETURN(const nlohmann::json reply,
                   SendControlRequest(location, {{"action", "counters"}}));
  return reply.get<CounterReport>();
}

Status AddFault(const std::string& location, const FaultRule& rule) {
  RETURN_IF_ERROR(SendControlRequest(location, {{"action", "add"}, {"rule", rule}}));
  return {};
}

Status ClearFaults(const std::string& location) {
  RETURN_IF_ERROR(SendControlRequest(location, {{"action", "clear"}}));
  return {};
}

}  // namespace diskbound::disk_server

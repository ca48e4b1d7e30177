#include "device/tcp/tcp_socket.h"

#include <absl/strings/numbers.h>
#include <netinet/tcp.h>

#include <asio/io_context.hpp>

namespace diskbound {

Result<std::vector<asio::ip::tcp::endpoint>> ResolveAddress(std::string_view address) {
  const size_t separator = address.rfind(':');
  uint32_t port = 0;
  if (separator == std::string_view::npos || separator == 0 ||
      !absl::SimpleAtoi(std::string(address.substr(separator + 1)), &port) || port > UINT16_MAX) {
    return MakeError(EINVAL, "invalid address '{}': expected HOST:PORT", address);
  }
  std::string_view host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  asio::io_context context;
  asio::error_code error;
  const auto results = asio::ip::tcp::resolver(context).resolve(
      host, std::to_string(port), asio::ip::tcp::resolver::numeric_service, error);
  if (error) {
    return MakeError(EHOSTUNREACH, "cannot resolve host '{}': {}", host, error.message());
  }
  return std::vector<asio::ip::tcp::endpoint>(results.begin(), results.end());
}

void ConfigureSocket(int descriptor, Duration peer_timeout) {
  const auto set_option = [descriptor](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  // BBR, the default on some hosts, paces with a timer per segment. Any user may select Reno.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 2);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, peer_timeout / std::chrono::milliseconds(1));
}

}  // namespace diskbound

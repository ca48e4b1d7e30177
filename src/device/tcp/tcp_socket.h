// Address parsing and socket options that the disk server and its clients share.
#pragma once

#include <asio/ip/tcp.hpp>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

// Resolves HOST:PORT or [IPV6]:PORT to at least one endpoint. Blocks while it looks up a name.
Result<std::vector<asio::ip::tcp::endpoint>> ResolveAddress(std::string_view address);

// Turns off Nagle's algorithm, and makes the connection fail once the peer's kernel has been
// unreachable for `peer_timeout`.
void ConfigureSocket(int descriptor, Duration peer_timeout);

}  // namespace diskbound

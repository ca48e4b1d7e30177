#include "testing/disk_server/peer_user.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>
#include <fstream>
#include <system_error>

#include "testing/disk_server/file.h"

namespace diskbound::disk_server {
namespace {

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

tl::unexpected<Error> MakeLookupError(int code, std::string_view operation) {
  return MakeError(code, "{} failed: {}", operation, std::generic_category().message(code));
}

void CopyEndpoint(const sockaddr_storage& endpoint, std::span<__be32, 4> address, __be16& port) {
  if (endpoint.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(endpoint);
    address[0] = ipv4.sin_addr.s_addr;
    port = ipv4.sin_port;
  } else {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(endpoint);
    std::memcpy(address.data(), &ipv6.sin6_addr, address.size_bytes());
    port = ipv6.sin6_port;
  }
}

// Returns the sock_diag(7) query for the socket at the other end of `descriptor`.
Result<inet_diag_req_v2> BuildPeerQuery(int descriptor) {
  sockaddr_storage local{};
  sockaddr_storage peer{};
  socklen_t size = sizeof(local);
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size) != 0 ||
      getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size) != 0) {
    return MakeLookupError(errno, "reading the connection's addresses");
  }
  inet_diag_req_v2 query = {.sdiag_family = static_cast<uint8_t>(peer.ss_family),
                            .sdiag_protocol = IPPROTO_TCP,
                            .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  CopyEndpoint(peer, query.id.idiag_src, query.id.idiag_sport);
  CopyEndpoint(local, query.id.idiag_dst, query.id.idiag_dport);
  return query;
}

Result<inet_diag_msg> FindSocket(const inet_diag_req_v2& query) {
  const NetlinkMessage<inet_diag_req_v2> request = {{.nlmsg_len = sizeof(request),
                                                     .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                                                     .nlmsg_flags = NLM_F_REQUEST},
                                                    query};
  NetlinkMessage<inet_diag_msg> reply{};
  const File netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  // The kernel queues its reply during send(). Only it and root can send to this socket.
  if (!netlink.IsOpen() || send(netlink.GetDescriptor(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.GetDescriptor(), &reply, sizeof(reply), MSG_DONTWAIT) < 0) {
    return MakeLookupError(errno, "sock_diag");
  }
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    nlmsgerr error{};
    std::memcpy(&error, &reply.body, sizeof(error));
    return MakeLookupError(-error.error, "sock_diag");
  }
  return reply.body;
}

// The kernel reports every user whom this user namespace does not map as the overflow user.
bool MayBeUnmappedUser(uid_t user) {
  uid_t overflow_user = 65534;
  std::ifstream("/proc/sys/kernel/overflowuid") >> overflow_user;
  uint64_t mapped_count = 0;
  std::ifstream ranges("/proc/self/uid_map");
  for (uint64_t inner = 0, outer = 0, count = 0; ranges >> inner >> outer >> count;) {
    mapped_count += count;
  }
  return user == overflow_user && mapped_count < UINT32_MAX;
}

}  // namespace

Result<uid_t> GetPeerUser(int descriptor) {
  ASSIGN_OR_RETURN(const inet_diag_msg peer, BuildPeerQuery(descriptor).and_then(FindSocket));
  // A closed socket has no inode, and its user may read as 0. The kernel returns a listener if
  // nothing else matches.
  if (peer.idiag_state == TCP_LISTEN || peer.idiag_inode == 0) {
    return MakeError(ENOTCONN, "the client has closed its socket");
  }
  // After a reset, another user's connection may have taken the same pair of addresses.
  RETURN_IF_ERROR(BuildPeerQuery(descriptor));
  if (MayBeUnmappedUser(peer.idiag_uid)) {
    return MakeError(EOVERFLOW, "user {} also stands for all users outside the server's namespace",
                     peer.idiag_uid);
  }
  return peer.idiag_uid;
}

}  // namespace diskbound::disk_server

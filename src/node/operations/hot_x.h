#pragma once
#include "node/operations/node.h"
namespace diskbound {
struct HotX { Instant end{}; int streak = 0; };
inline HotX& GetHot(Node& n, InodeId d) { static std::map<std::pair<Node*, InodeId>, HotX> m; return m[{&n, d}]; }
inline void BeginHot(Node& n, InodeId d, Transaction& t) {
  static const int k = getenv("HOT") ? atoi(getenv("HOT")) : 0;
  HotX& h = GetHot(n, d);
  if (t.GetAttempt() == 0) h.streak = n.volume.GetRuntime().Now() - h.end < n.volume.GetLatency() * 2 ? h.streak + 1 : 0;
  if (k && h.streak >= k) t.SetSerial();
}
inline void EndHot(Node& n, InodeId d) { GetHot(n, d).end = n.volume.GetRuntime().Now(); }
}

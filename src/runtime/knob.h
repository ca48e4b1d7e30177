#pragma once
#include <cstdlib>
#define KNOB(name, value)                                             \
  ([] {                                                               \
    static const int v = getenv(#name) ? atoi(getenv(#name)) : value; \
    return v;                                                         \
  }())
inline int g_socket = -1;
inline int g_inflight = 0;

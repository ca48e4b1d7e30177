// Switches for measurements, from the environment. Each is read once.
#pragma once

#include <cstdlib>

#define EXPERIMENT(name, default_value)                              \
  ([] {                                                              \
    static const char* const text = std::getenv("DISKBOUND_" #name); \
    static const int value = text ? std::atoi(text) : default_value; \
    return value;                                                    \
  }())

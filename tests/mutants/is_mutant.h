// Included into each source file that run.py changes.
#pragma once

#include <cstdlib>
#include <string_view>

// Whether the environment variable EPOCHWALL_MUTANT names this mutant.
#define IS_MUTANT(name)                                                       \
  ([] {                                                                       \
    static const char* const active = getenv("EPOCHWALL_MUTANT");             \
    static const bool matches = active && std::string_view(active) == (name); \
    return matches;                                                           \
  }())

// Deliberately broken variants, which prove that the simulator's and the benchmark's checks can fail.
//
// They exist only in a build with -DEPOCHWALL_MUTANTS=ON, where the environment variable EPOCHWALL_MUTANT names the
// active one. In every other build EPOCHWALL_IS_MUTANT is the constant false. See docs/testing.md.
#pragma once

#ifdef EPOCHWALL_MUTANTS

#include <cstdlib>
#include <string_view>

#define EPOCHWALL_IS_MUTANT(name)                                             \
  ([] {                                                                       \
    static const char* const active = getenv("EPOCHWALL_MUTANT");             \
    static const bool matches = active && std::string_view(active) == (name); \
    return matches;                                                           \
  }())

#else

#define EPOCHWALL_IS_MUTANT(name) false

#endif

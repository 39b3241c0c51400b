// Progress goes to stderr, so that stdout holds only the result.
#pragma once

#include <cstdio>
#include <string>

namespace epochwall::bench {

inline void PrintProgress(const std::string& text) { std::fputs((text + "\n").c_str(), stderr); }

}  // namespace epochwall::bench

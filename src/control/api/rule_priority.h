// What the API and its clients must agree on about a rule's `priority`.
#pragma once

#include <cstdint>

namespace epochwall::api {

inline constexpr uint32_t kDefaultRulePriority = 1000;

}  // namespace epochwall::api

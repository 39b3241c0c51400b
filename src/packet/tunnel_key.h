#pragma once

#include <array>
#include <cstdint>

namespace epochwall::packet {

// One line of the tunnel key file. In a list of keys the first signs and all verify.
struct TunnelKey {
  uint8_t id = 0;
  std::array<uint8_t, 32> secret{};
};

}  // namespace epochwall::packet

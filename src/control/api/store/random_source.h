// Unpredictable IDs and secrets from a seed, so that a simulation can repeat them.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

namespace epochwall::api {

class RandomSource {
 public:
  explicit RandomSource(std::string seed) : seed_(std::move(seed)) {}

  // Returns 16 bytes.
  std::string GenerateBytes();
  // Returns a version 4 UUID in lower case.
  std::string GenerateUuid();

 private:
  std::string seed_;
  uint64_t counter_ = 0;
};

}  // namespace epochwall::api

// Hashing and secure random numbers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace epochwall {

// Returns 32 raw bytes.
std::string ComputeSha256(std::string_view data);
// 48 bits of the SHA-256, which a metric's value holds exactly.
uint64_t ComputeFingerprint(std::string_view data);
std::string GenerateRandomBytes(size_t byte_count);
uint64_t GenerateRandomNumber();

}  // namespace epochwall

// Hashing and secure random numbers.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

struct evp_md_ctx_st;

namespace epochwall {

// Returns 32 raw bytes.
std::string ComputeSha256(std::string_view data);
// 48 bits of the SHA-256, which a metric's value holds exactly.
uint64_t ComputeFingerprint(std::string_view data);
std::string GenerateRandomBytes(size_t byte_count);
uint64_t GenerateRandomNumber();

// Hashes data that arrives in pieces.
class Sha256 {
 public:
  Sha256();

  void Update(std::string_view data);
  // Returns the digest of all updates followed by `suffix`.
  std::string ComputeDigest(std::string_view suffix) const;

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

}  // namespace epochwall

// AES-128-GCM from Intel's IPsec library, or from OpenSSL on a CPU that lacks the instructions which that one needs.
// See journal/tunnel-encryption.md.
#pragma once

#include <array>
#include <memory>

#include "switch/packet/bytes.h"

namespace epochwall::packet {

// One key. Not thread-safe.
class AesGcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 12>;
  enum class Library : uint8_t { kOpenSsl, kIpsecMb };

  static Library GetFastestLibrary();
  static std::unique_ptr<AesGcm> Create(const Key& key, Library library = GetFastestLibrary());
  virtual ~AesGcm() = default;

  // Both write input.size() bytes to `output`, which may be input.data(), and return the tag. The caller of Decrypt
  // must compare it before using the output.
  virtual Tag Encrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan input, uint8_t* output) = 0;
  virtual Tag Decrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan input, uint8_t* output) = 0;
  virtual void PrefetchKey() const {}
};

}  // namespace epochwall::packet

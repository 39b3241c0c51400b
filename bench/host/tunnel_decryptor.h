// Decrypts the inner packets of captured tunnel datagrams, from docs/formats.md and with none of the switch's code.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/ip_address.h"

namespace epochwall::host {

class TunnelDecryptor {
 public:
  TunnelDecryptor(std::string cluster_id, std::vector<std::string> secrets);

  // `udp_payload` may be a GSO or GRO batch. Tags are not checked, and what no secret decrypts stays as it is.
  void DecryptPackets(uint32_t source_address, Endpoint destination, std::span<uint8_t> udp_payload);

 private:
  using Key = std::array<uint8_t, 32>;  // AES uses the first half.

  const std::vector<Key>& DeriveKeys(const std::string& session);

  std::string cluster_id_;
  std::vector<std::string> secrets_;
  absl::flat_hash_map<std::string, std::vector<Key>> keys_by_session_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

}  // namespace epochwall::host

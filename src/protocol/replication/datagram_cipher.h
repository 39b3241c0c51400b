// Encrypts one control link's datagrams with AES-128-GCM, under keys of its TLS session. See docs/formats.md.
#pragma once

#include <optional>
#include <string>

#include "protocol/replication/redundant_stream.h"

namespace epochwall::replication {

class DatagramCipher {
 public:
  static constexpr size_t kSecretBytes = 40;

  // Both ends of a link have the same `secret`, and no other link has.
  DatagramCipher(std::string_view secret, bool is_connecting_end);

  // Returns nothing if `bytes` is too short.
  static std::optional<uint64_t> ReadLinkTag(std::string_view bytes);
  // No sequence number may be used twice.
  std::string Encrypt(const RedundantStream::Datagram& datagram) const;
  // Returns nothing unless the other end has encrypted `bytes`.
  std::optional<RedundantStream::Datagram> Decrypt(std::string_view bytes) const;

  uint64_t link_tag() const { return link_tag_; }

 private:
  uint64_t link_tag_;
  std::string send_key_;
  std::string receive_key_;
};

}  // namespace epochwall::replication

#include "bench/host/tunnel_decryptor.h"

#include <openssl/hmac.h>

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <stdexcept>

namespace epochwall::host {
namespace {

using boost::endian::load_big_u16;

constexpr size_t kHeaderSize = 72;
constexpr size_t kMinPacketSize = 20;
// Geneve with 16 words of options, the C bit, and an encrypted payload.
constexpr std::array<uint8_t, 4> kSignature{0x10, 0x40, 0x88, 0xb5};

bool HasMatchingLength(std::span<const uint8_t> ip_packet) {
  const int version = ip_packet[0] >> 4;
  return (version == 4 && load_big_u16(&ip_packet[2]) == ip_packet.size()) ||
         (version == 6 && load_big_u16(&ip_packet[4]) + 40U == ip_packet.size());
}

}  // namespace

TunnelDecryptor::TunnelDecryptor(std::string cluster_id, std::vector<std::string> secrets)
    : cluster_id_(std::move(cluster_id)), secrets_(std::move(secrets)) {
  if (!cipher_ || EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_ctr(), nullptr, nullptr, nullptr) != 1)
    throw std::runtime_error("OpenSSL cannot initialize AES-128-CTR");
}

const std::vector<TunnelDecryptor::Key>& TunnelDecryptor::DeriveKeys(const std::string& session) {
  std::vector<Key>& keys = keys_by_session_[session];
  if (!keys.empty()) return keys;
  const std::string context = "epochwall tunnel session 1" + session + cluster_id_;
  for (const std::string& secret : secrets_) {
    HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), reinterpret_cast<const uint8_t*>(context.data()),
         context.size(), keys.emplace_back().data(), nullptr);
  }
  return keys;
}

void TunnelDecryptor::DecryptPackets(uint32_t source_address, Endpoint destination, std::span<uint8_t> udp_payload) {
  while (void* const match = memmem(udp_payload.data(), udp_payload.size(), kSignature.data(), kSignature.size())) {
    const std::span datagram = udp_payload.subspan(static_cast<uint8_t*>(match) - udp_payload.data());
    udp_payload = datagram.subspan(kSignature.size());
    if (datagram.size() < kHeaderSize || load_big_u16(&datagram[8]) != 0xff45) continue;
    const size_t size = load_big_u16(&datagram[24]) & 0x3fff;
    if (size < kMinPacketSize || kHeaderSize + size > datagram.size()) continue;
    udp_payload = datagram.subspan(kHeaderSize + size);

    std::array<uint8_t, 12> session;
    boost::endian::store_big_u32(session.data(), source_address);
    std::memcpy(&session[4], &datagram[12], 8);
    // GCM's nonce, and the counter of its first block of payload.
    std::array<uint8_t, 16> counter;
    boost::endian::store_big_u32(counter.data(), destination.address);
    boost::endian::store_big_u16(&counter[4], destination.port);
    std::memcpy(&counter[6], &datagram[30], 2);
    std::memcpy(&counter[8], &datagram[20], 4);
    boost::endian::store_big_u32(&counter[12], 2);
    const std::span packet = datagram.subspan(kHeaderSize, size);
    const auto xor_key_stream = [&](const Key& key) {
      int written_size = 0;
      EVP_EncryptInit_ex(cipher_.get(), nullptr, nullptr, key.data(), counter.data());
      EVP_EncryptUpdate(cipher_.get(), packet.data(), &written_size, packet.data(), static_cast<int>(size));
    };
    for (const Key& key : DeriveKeys({session.begin(), session.end()})) {
      xor_key_stream(key);
      if (HasMatchingLength(packet)) break;
      xor_key_stream(key);
    }
  }
}

}  // namespace epochwall::host

#include "protocol/replication/datagram_cipher.h"

#include <openssl/evp.h>

#include <boost/endian/conversion.hpp>
#include <memory>
#include <stdexcept>

namespace epochwall::replication {
namespace {

constexpr int kKeyBytes = 16;
constexpr int kLinkTagBytes = 8;
constexpr int kHeaderBytes = kLinkTagBytes + 8;
constexpr int kNonceBytes = 12;  // The end of the header.
constexpr int kAuthenticationTagBytes = 16;

const unsigned char* GetBytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

// Transforms the part of `bytes` between the header and the authentication tag, and writes or verifies that tag.
bool ApplyCipher(const std::string& key, bool encrypts, std::string& bytes) {
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> owner(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const context = owner.get();
  auto* const header = reinterpret_cast<unsigned char*>(bytes.data());
  unsigned char* const body = header + kHeaderBytes;
  const int body_size = static_cast<int>(bytes.size()) - kHeaderBytes - kAuthenticationTagBytes;
  unsigned char* const tag = body + body_size;
  int size = 0;
  return context != nullptr &&
         EVP_CipherInit_ex(context, EVP_aes_128_gcm(), nullptr, GetBytes(key), body - kNonceBytes, encrypts) == 1 &&
         EVP_CipherUpdate(context, nullptr, &size, header, kHeaderBytes) == 1 &&
         EVP_CipherUpdate(context, body, &size, body, body_size) == 1 &&
         (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kAuthenticationTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, tag, &size) == 1 &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kAuthenticationTagBytes, tag) == 1);
}

}  // namespace

DatagramCipher::DatagramCipher(std::string_view secret, bool is_connecting_end)
    : link_tag_(boost::endian::load_big_u64(GetBytes(secret))),
      send_key_(secret.substr(kLinkTagBytes, kKeyBytes)),
      receive_key_(secret.substr(kLinkTagBytes + kKeyBytes, kKeyBytes)) {
  if (!is_connecting_end) send_key_.swap(receive_key_);
}

std::optional<uint64_t> DatagramCipher::ReadLinkTag(std::string_view bytes) {
  if (bytes.size() < kHeaderBytes + kAuthenticationTagBytes) return std::nullopt;
  return boost::endian::load_big_u64(GetBytes(bytes));
}

std::string DatagramCipher::Encrypt(const RedundantStream::Datagram& datagram) const {
  std::string bytes(kHeaderBytes, '\0');
  auto* const header = reinterpret_cast<unsigned char*>(bytes.data());
  boost::endian::store_big_u64(header, link_tag_);
  boost::endian::store_big_u64(header + kLinkTagBytes, datagram.sequence_number);
  datagram.content.AppendToString(&bytes);
  bytes.append(kAuthenticationTagBytes, '\0');
  if (!ApplyCipher(send_key_, /*encrypts=*/true, bytes)) throw std::runtime_error("AES-GCM encryption failed");
  return bytes;
}

std::optional<RedundantStream::Datagram> DatagramCipher::Decrypt(std::string_view bytes) const {
  std::string plaintext(bytes);
  if (!ReadLinkTag(bytes) || !ApplyCipher(receive_key_, /*encrypts=*/false, plaintext)) return std::nullopt;
  RedundantStream::Datagram datagram{boost::endian::load_big_u64(GetBytes(bytes) + kLinkTagBytes)};
  const int body_size = static_cast<int>(bytes.size()) - kHeaderBytes - kAuthenticationTagBytes;
  if (!datagram.content.ParseFromArray(&plaintext[kHeaderBytes], body_size)) return std::nullopt;
  return datagram;
}

}  // namespace epochwall::replication

#include "common/crypto.h"

#include <openssl/evp.h>
#include <sys/random.h>

#include <boost/endian/conversion.hpp>
#include <cerrno>
#include <cstring>
#include <stdexcept>

#include "common/files.h"

namespace epochwall {

std::string ComputeSha256(std::string_view data) {
  // Fetched once: OpenSSL 3 otherwise searches its providers on every call.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::string digest(32, '\0');
  if (EVP_Digest(data.data(), data.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr, algorithm,
                 nullptr) != 1) {
    throw std::runtime_error("OpenSSL cannot compute SHA-256");
  }
  return digest;
}

uint64_t ComputeFingerprint(std::string_view data) {
  return boost::endian::load_big_u48(reinterpret_cast<const unsigned char*>(ComputeSha256(data).data()));
}

std::string GenerateRandomBytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (size_t offset = 0; offset < byte_count;) {
    const ssize_t result = getrandom(&bytes[offset], byte_count - offset, 0);
    if (result < 0 && errno != EINTR) ThrowSystemError("getrandom");
    if (result > 0) offset += result;
  }
  return bytes;
}

uint64_t GenerateRandomNumber() {
  uint64_t number = 0;
  std::memcpy(&number, GenerateRandomBytes(sizeof number).data(), sizeof number);
  return number;
}

}  // namespace epochwall

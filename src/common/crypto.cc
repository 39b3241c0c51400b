#include "common/crypto.h"

#include <openssl/evp.h>
#include <sys/random.h>

#include <boost/endian/conversion.hpp>
#include <cerrno>
#include <cstring>
#include <stdexcept>

#include "common/files.h"

namespace epochwall {
namespace {

// Fetched once: OpenSSL 3 otherwise searches its providers on every call.
const EVP_MD* GetSha256Algorithm() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm;
}

void CheckDigestStatus(int status) {
  if (status != 1) throw std::runtime_error("OpenSSL cannot compute SHA-256");
}

}  // namespace

std::string ComputeSha256(std::string_view data) {
  std::string digest(32, '\0');
  CheckDigestStatus(EVP_Digest(data.data(), data.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
                               GetSha256Algorithm(), nullptr));
  return digest;
}

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  CheckDigestStatus(context_ == nullptr ? 0 : EVP_DigestInit_ex(context_.get(), GetSha256Algorithm(), nullptr));
}

void Sha256::Update(std::string_view data) {
  CheckDigestStatus(EVP_DigestUpdate(context_.get(), data.data(), data.size()));
}

std::string Sha256::ComputeDigest(std::string_view suffix) const {
  Sha256 copy;
  CheckDigestStatus(EVP_MD_CTX_copy_ex(copy.context_.get(), context_.get()));
  copy.Update(suffix);
  std::string digest(32, '\0');
  CheckDigestStatus(EVP_DigestFinal_ex(copy.context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr));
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

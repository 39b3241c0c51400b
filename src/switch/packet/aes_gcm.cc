#include "switch/packet/aes_gcm.h"

#include <intel-ipsec-mb.h>
#include <openssl/evp.h>

#include <stdexcept>

#include "common/prefetch_list.h"

namespace epochwall::packet {
namespace {

struct IpsecFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

// The library's manager selects them for this CPU. They do not use it.
const IpsecFunctions& GetIpsecFunctions() {
  static const IpsecFunctions kFunctions = [] {
    const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
    if (!manager) throw std::bad_alloc();
    init_mb_mgr_auto(manager.get(), nullptr);
    if (const int error = imb_get_errno(manager.get()))
      throw std::runtime_error(std::string("libipsec-mb cannot initialize: ") + imb_get_strerror(error));
    return IpsecFunctions{manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
  }();
  return kFunctions;
}

class IpsecMbGcm final : public AesGcm {
 public:
  explicit IpsecMbGcm(const Key& key) { functions_.expand_key(key.data(), &schedule_); }

  Tag Encrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan input, uint8_t* output) override {
    return RunCipher(functions_.encrypt, nonce, associated_data, input, output);
  }
  Tag Decrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan input, uint8_t* output) override {
    return RunCipher(functions_.decrypt, nonce, associated_data, input, output);
  }
  // The round keys start the schedule. The low powers of the hash key, which a small packet needs, end it.
  void PrefetchKey() const override {
    const auto* const bytes = reinterpret_cast<const uint8_t*>(&schedule_);
    for (size_t offset = 0; offset < 3 * PrefetchList::kLineSize; offset += PrefetchList::kLineSize) {
      PrefetchLine(bytes + offset);
      PrefetchLine(bytes + sizeof schedule_ - 1 - offset);
    }
  }

 private:
  Tag RunCipher(aes_gcm_enc_dec_t cipher, const Nonce& nonce, ByteSpan associated_data, ByteSpan input,
                uint8_t* output) const {
    gcm_context_data context;
    Tag tag;
    cipher(&schedule_, &context, output, input.data(), input.size(), nonce.data(), associated_data.data(),
           associated_data.size(), tag.data(), tag.size());
    return tag;
  }

  const IpsecFunctions& functions_ = GetIpsecFunctions();
  alignas(64) gcm_key_data schedule_;
};

class OpenSslGcm final : public AesGcm {
 public:
  explicit OpenSslGcm(const Key& key) {
    if (!context_ || EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) != 1)
      throw std::runtime_error("OpenSSL cannot initialize AES-128-GCM");
  }

  Tag Encrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan input, uint8_t* output) override {
    EVP_CIPHER_CTX* const context = context_.get();
    int size = 0;
    const auto update = [&](uint8_t* destination, ByteSpan bytes) {
      return EVP_EncryptUpdate(context, destination, &size, bytes.data(), static_cast<int>(bytes.size())) == 1;
    };
    Tag tag;
    if (EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, nonce.data()) != 1 ||
        !update(nullptr, associated_data) || !update(output, input) ||
        EVP_EncryptFinal_ex(context, output, &size) != 1 ||
        EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, sizeof(tag), tag.data()) != 1) {
      throw std::runtime_error("OpenSSL cannot encrypt with AES-128-GCM");
    }
    return tag;
  }
  // OpenSSL returns no tag from a decryption. Counter mode is its own inverse, so encrypting twice gives it.
  Tag Decrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan input, uint8_t* output) override {
    Bytes ciphertext(input.size() + 1);
    Encrypt(nonce, associated_data, input, output);
    return Encrypt(nonce, associated_data, {output, input.size()}, ciphertext.data());
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

}  // namespace

AesGcm::Library AesGcm::GetFastestLibrary() {
  const bool has_instructions =
      __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2");
  // The library's structures have grown between minor versions that share a soname.
  const bool has_same_layout = imb_get_version() >> 8 == IMB_VERSION_NUM >> 8;
  return has_instructions && has_same_layout ? Library::kIpsecMb : Library::kOpenSsl;
}

std::unique_ptr<AesGcm> AesGcm::Create(const Key& key, Library library) {
  if (library == Library::kIpsecMb) return std::make_unique<IpsecMbGcm>(key);
  return std::make_unique<OpenSslGcm>(key);
}

}  // namespace epochwall::packet

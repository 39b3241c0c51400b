#define OPENSSL_SUPPRESS_DEPRECATED  // See GenerateKey.

#include "cli/cluster/certificate_authority.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <stdexcept>

#include "absl/strings/escaping.h"
#include "common/crypto.h"
#include "common/tls_context.h"

namespace epochwall::cluster {
namespace {

constexpr int kAuthorityLifetimeDays = 3650;
constexpr int kNodeLifetimeDays = 365;
// A certificate is valid from the day before its issue, for machines whose clocks are behind.
constexpr int kBackdateDays = 1;

void CheckOpenSslResult(bool succeeded, const char* operation) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw std::runtime_error(fmt::format("OpenSSL failed to {}: {}", operation, reason ? reason : "unknown reason"));
}

template <typename Object, typename Result>
std::shared_ptr<Object> TakeOwnership(Object* object, Result (*release)(Object*), const char* operation) {
  CheckOpenSslResult(object != nullptr, operation);
  return {object, release};
}

// The EC_KEY interface is deprecated, but with a provider's key OpenSSL 3.0 searches its encoders and decoders for each
// certificate, under a global lock. journal/deployment.md has the measurements.
std::shared_ptr<EVP_PKEY> GenerateKey() {
  const auto curve_key = TakeOwnership(EC_KEY_new_by_curve_name(NID_X9_62_prime256v1), EC_KEY_free, "allocate a key");
  auto key = TakeOwnership(EVP_PKEY_new(), EVP_PKEY_free, "allocate a key");
  CheckOpenSslResult(EC_KEY_generate_key(curve_key.get()) && EVP_PKEY_set1_EC_KEY(key.get(), curve_key.get()),
                     "generate a key");
  return key;
}

std::string FormatPem(X509* certificate, EVP_PKEY* key) {
  const auto output = TakeOwnership(BIO_new(BIO_s_mem()), BIO_free, "allocate a buffer");
  CheckOpenSslResult(PEM_write_bio_X509(output.get(), certificate), "encode a certificate");
  if (key != nullptr) {
    CheckOpenSslResult(
        PEM_write_bio_ECPrivateKey(output.get(), EVP_PKEY_get0_EC_KEY(key), nullptr, nullptr, 0, nullptr, nullptr),
        "encode a key");
  }
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

std::shared_ptr<X509> CreateCertificate(const CertificateSubject& subject, EVP_PKEY* key, int lifetime_days) {
  auto certificate = TakeOwnership(X509_new(), X509_free, "allocate a certificate");
  X509* raw = certificate.get();
  const auto add_name_entry = [&](const char* field, const std::string& value) {
    return X509_NAME_add_entry_by_txt(X509_get_subject_name(raw), field, MBSTRING_UTF8,
                                      reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0);
  };
  CheckOpenSslResult(X509_set_version(raw, X509_VERSION_3) &&
                         ASN1_INTEGER_set_uint64(X509_get_serialNumber(raw), GenerateRandomNumber()) &&
                         X509_time_adj_ex(X509_getm_notBefore(raw), -kBackdateDays, 0, nullptr) &&
                         X509_time_adj_ex(X509_getm_notAfter(raw), lifetime_days, 0, nullptr) &&
                         add_name_entry("OU", subject.role) && add_name_entry("CN", subject.name) &&
                         (subject.instance_id.empty() || add_name_entry("serialNumber", subject.instance_id)) &&
                         X509_set_pubkey(raw, key),
                     "fill in a certificate");
  return certificate;
}

void AddExtension(X509* certificate, X509* issuer, int extension_id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto extension = TakeOwnership(X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()),
                                       X509_EXTENSION_free, "build a certificate extension");
  CheckOpenSslResult(X509_add_ext(certificate, extension.get(), -1), "add a certificate extension");
}

void SignCertificate(X509* certificate, X509* issuer, EVP_PKEY* issuer_key) {
  CheckOpenSslResult(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
                         X509_sign(certificate, issuer_key, EVP_sha256()),
                     "sign a certificate");
}

std::shared_ptr<X509> ReadCertificate(const std::string& identity) {
  const auto input = TakeOwnership(BIO_new_mem_buf(identity.data(), identity.size()), BIO_free, "allocate a buffer");
  return {PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free};
}

}  // namespace

std::string CertificateAuthority::GenerateIdentity(const std::string& cluster_id) {
  // The random suffix tells the old and the new authority apart while both are trusted.
  const std::string name = fmt::format("epochwall-{}-{}", cluster_id, absl::BytesToHexString(GenerateRandomBytes(4)));
  const auto key = GenerateKey();
  const auto certificate = CreateCertificate({name, "authority", {}}, key.get(), kAuthorityLifetimeDays);
  X509* raw = certificate.get();
  AddExtension(raw, raw, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  AddExtension(raw, raw, NID_key_usage, "critical,keyCertSign,cRLSign");
  AddExtension(raw, raw, NID_subject_key_identifier, "hash");
  SignCertificate(raw, raw, key.get());
  return FormatPem(raw, key.get());
}

CertificateAuthority::CertificateAuthority(const std::string& identity) {
  const auto input = TakeOwnership(BIO_new_mem_buf(identity.data(), identity.size()), BIO_free, "allocate a buffer");
  certificate_ = {PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free};
  key_ = {PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, nullptr), EVP_PKEY_free};
  if (!certificate_ || !key_) {
    throw std::invalid_argument("the certificate authority's file must hold a PEM certificate followed by its key");
  }
}

std::string CertificateAuthority::FormatCertificate() const { return FormatPem(certificate_.get(), nullptr); }

WallTime CertificateAuthority::GetExpiry() const { return GetExpiryTime(certificate_.get()); }

std::string CertificateAuthority::IssueIdentity(const CertificateSubject& subject) const {
  const auto key = GenerateKey();
  const auto certificate = CreateCertificate(subject, key.get(), kNodeLifetimeDays);
  X509* raw = certificate.get();
  X509* issuer = certificate_.get();
  AddExtension(raw, issuer, NID_basic_constraints, "critical,CA:FALSE");
  AddExtension(raw, issuer, NID_key_usage, "critical,digitalSignature");
  AddExtension(raw, issuer, NID_ext_key_usage, "serverAuth,clientAuth");
  AddExtension(raw, issuer, NID_authority_key_identifier, "keyid");
  if (!subject.alternative_names.empty()) {
    AddExtension(raw, issuer, NID_subject_alt_name, fmt::to_string(fmt::join(subject.alternative_names, ",")));
  }
  SignCertificate(raw, issuer, key_.get());
  return FormatPem(raw, key.get());
}

std::optional<std::string> ReadInstanceId(const std::string& identity) {
  const std::shared_ptr<X509> certificate = ReadCertificate(identity);
  if (!certificate) return std::nullopt;
  char text[64] = "";
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()), NID_serialNumber, text, sizeof text);
  return text;
}

std::optional<uint64_t> ReadSerial(const std::string& identity) {
  const std::shared_ptr<X509> certificate = ReadCertificate(identity);
  uint64_t serial = 0;
  if (!certificate || !ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(certificate.get()))) return std::nullopt;
  return serial;
}

}  // namespace epochwall::cluster

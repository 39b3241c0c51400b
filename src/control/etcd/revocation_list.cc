#include "control/etcd/revocation_list.h"

#include <openssl/ec.h>
#include <openssl/x509.h>

#include <algorithm>
#include <fstream>
#include <memory>

#include "common/atomic_file.h"
#include "control/etcd/certificate_names.h"

namespace epochwall::etcd {
namespace {

template <typename Object>
using Owned = std::unique_ptr<Object, void (*)(Object*)>;

void CheckOpenSslResult(bool succeeded) {
  if (!succeeded) throw std::runtime_error("OpenSSL failed to build a certificate revocation list");
}

// etcd checks neither the issuer, the signature nor the times: see checkCRL in its transport/listener_tls.go.
std::string EncodeRevocationList(const std::set<uint64_t>& serials) {
  const Owned<X509_CRL> list(X509_CRL_new(), X509_CRL_free);
  const Owned<ASN1_TIME> time(ASN1_TIME_set(nullptr, 0), ASN1_TIME_free);
  const Owned<ASN1_INTEGER> number(ASN1_INTEGER_new(), ASN1_INTEGER_free);
  const Owned<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  CheckOpenSslResult(list && time && number && key && X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
                     X509_CRL_set1_lastUpdate(list.get(), time.get()));
  for (const uint64_t serial : serials) {
    Owned<X509_REVOKED> entry(X509_REVOKED_new(), X509_REVOKED_free);
    CheckOpenSslResult(entry && ASN1_INTEGER_set_uint64(number.get(), serial) &&
                       X509_REVOKED_set_serialNumber(entry.get(), number.get()) &&
                       X509_REVOKED_set_revocationDate(entry.get(), time.get()) &&
                       X509_CRL_add0_revoked(list.get(), entry.release()));
  }
  CheckOpenSslResult(X509_CRL_sign(list.get(), key.get(), EVP_sha256()) > 0);
  std::string bytes(std::max(0, i2d_X509_CRL(list.get(), nullptr)), '\0');
  auto* output = reinterpret_cast<unsigned char*>(bytes.data());
  CheckOpenSslResult(!bytes.empty() && i2d_X509_CRL(list.get(), &output) > 0);
  return bytes;
}

}  // namespace

std::filesystem::path GetRevocationListFile(const proto::NodeConfig& config) {
  return std::filesystem::path(config.state_dir()) / "revoked.crl";
}

std::set<uint64_t> ReadRevokedSerials(const proto::NodeConfig& config) {
  std::ifstream file(std::filesystem::path(config.tls().ca_file()).replace_filename(kRevokedSerialsFileName));
  std::set<uint64_t> serials;
  std::string name;
  for (uint64_t serial = 0; file >> name >> serial;) {
    if (std::ranges::count(config.etcd().members(), name, &proto::EtcdMember::name) == 0 &&
        std::ranges::count(config.etcd().controllers(), name, &proto::EtcdConfig::Witness::name) == 0) {
      serials.insert(serial);
    }
  }
  return serials;
}

void WriteRevocationList(const proto::NodeConfig& config, const std::set<uint64_t>& serials) {
  WriteFileAtomically(GetRevocationListFile(config), EncodeRevocationList(serials), 0600, /*sync=*/false);
}

}  // namespace epochwall::etcd

// The cluster's certificate authority. All keys are P-256, which OpenSSL and etcd both accept.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"

namespace epochwall::cluster {

inline constexpr std::chrono::days kCertificateWarningPeriod(30);

struct CertificateSubject {
  std::string name;                            // The common name.
  std::string role;                            // The organizational unit.
  std::vector<std::string> alternative_names;  // Such as "IP:10.0.0.1" or "DNS:example".
  std::string instance_id;                     // The serialNumber attribute. May be empty.
};

// An "identity" is PEM text: a certificate followed by its private key.
class CertificateAuthority {
 public:
  static std::string GenerateIdentity(const std::string& cluster_id);

  // Throws std::invalid_argument unless `identity` holds a certificate and a key.
  explicit CertificateAuthority(const std::string& identity);

  std::string FormatCertificate() const;
  WallTime GetExpiry() const;
  // Returns an identity that is valid for TLS servers and clients. Thread-safe.
  std::string IssueIdentity(const CertificateSubject& subject) const;

 private:
  std::shared_ptr<X509> certificate_;
  std::shared_ptr<EVP_PKEY> key_;
};

// Both return nothing unless `identity` starts with a certificate.
std::optional<std::string> ReadInstanceId(const std::string& identity);
std::optional<uint64_t> ReadSerial(const std::string& identity);

}  // namespace epochwall::cluster

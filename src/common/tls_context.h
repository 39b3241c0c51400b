// A node's TLS identity and the certificate authority that it trusts.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <mutex>
#include <string>

#include "common/clock.h"
#include "proto/config.pb.h"

namespace boost::asio::ssl {
class context;
}

namespace epochwall {

// From a verified certificate: `name` is its common name and `role` its organizational unit.
struct PeerIdentity {
  std::string name;
  std::string role;
  WallTime certificate_expiry;
  std::string instance_id;  // The subject's serialNumber. See FormatInstanceName.
};

WallTime GetExpiryTime(const X509* certificate);

// Of the files' contents. They show whether a process has loaded the current files. 0: unreadable.
struct TlsFingerprints {
  static TlsFingerprints Compute(const proto::TlsFiles& files);

  uint64_t authorities = 0;
  uint64_t certificate = 0;
};

// Thread-safe. Files are read at first use, so that a restarting switch forwards before it initializes TLS.
class TlsContext {
 public:
  // An API client leaves certificate_file and key_file empty.
  explicit TlsContext(proto::TlsFiles files);

  // Rereads the files for new connections, and for the checks of open MessageLinks. Throws, and keeps the old identity,
  // if they are invalid.
  void Reload();
  WallTime GetCertificateExpiry();
  TlsFingerprints GetFingerprints();
  std::shared_ptr<boost::asio::ssl::context> GetAsioContext();

 private:
  proto::TlsFiles files_;
  std::mutex mutex_;
  std::shared_ptr<boost::asio::ssl::context> context_;
  TlsFingerprints fingerprints_;  // Computed before `context_` is loaded, so never newer than it.
};

}  // namespace epochwall

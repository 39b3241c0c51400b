#include "common/tls_context.h"

#include <fmt/format.h>

#include <boost/asio/ssl/context.hpp>
#include <stdexcept>

#include "common/crypto.h"
#include "common/files.h"

namespace epochwall {
namespace {

namespace ssl = boost::asio::ssl;

std::shared_ptr<ssl::context> LoadContext(const proto::TlsFiles& files) {
  auto context = std::make_shared<ssl::context>(ssl::context::tls);
  SSL_CTX* const handle = context->native_handle();
  SSL_CTX_set_min_proto_version(handle, TLS1_2_VERSION);
  // A system configuration may rank P-384 first, whose key exchange costs 24 times as much (3 ms a handshake).
  SSL_CTX_set1_groups_list(handle, "X25519:P-256");
  // A resumed session would skip the check of a rotated certificate.
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_options(handle, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  // The peer has the authority's certificate, and would spend as long on parsing a copy as on ours.
  SSL_CTX_set_mode(handle, SSL_MODE_NO_AUTO_CHAIN);

  boost::system::error_code error;
  const auto check_file = [&error](const std::string& path) {
    if (error) throw std::runtime_error(fmt::format("cannot load TLS file '{}': {}", path, error.message()));
  };
  error = context->load_verify_file(files.ca_file(), error);
  check_file(files.ca_file());
  if (!files.certificate_file().empty()) {
    error = context->use_certificate_chain_file(files.certificate_file(), error);
    check_file(files.certificate_file());
    error = context->use_private_key_file(files.key_file(), ssl::context::pem, error);
    check_file(files.key_file());
    // Loading compares the two only if they are of one algorithm.
    if (SSL_CTX_check_private_key(handle) != 1) {
      ERR_clear_error();
      throw std::runtime_error(
          fmt::format("TLS key '{}' does not belong to certificate '{}'", files.key_file(), files.certificate_file()));
    }
  }
  return context;
}

uint64_t ComputeFileFingerprint(const std::string& path) {
  try {
    return ComputeFingerprint(ReadFile(path));
  } catch (const std::system_error&) {
    return 0;
  }
}

}  // namespace

TlsFingerprints TlsFingerprints::Compute(const proto::TlsFiles& files) {
  return {ComputeFileFingerprint(files.ca_file()), ComputeFileFingerprint(files.certificate_file())};
}

TlsContext::TlsContext(proto::TlsFiles files) : files_(std::move(files)) {}

void TlsContext::Reload() {
  const TlsFingerprints fingerprints = TlsFingerprints::Compute(files_);
  auto context = LoadContext(files_);
  const std::lock_guard lock(mutex_);
  context_ = std::move(context);
  fingerprints_ = fingerprints;
}

std::shared_ptr<ssl::context> TlsContext::GetAsioContext() {
  const std::lock_guard lock(mutex_);
  if (!context_) {
    fingerprints_ = TlsFingerprints::Compute(files_);
    context_ = LoadContext(files_);
  }
  return context_;
}

TlsFingerprints TlsContext::GetFingerprints() {
  GetAsioContext();
  const std::lock_guard lock(mutex_);
  return fingerprints_;
}

WallTime TlsContext::GetCertificateExpiry() {
  const std::shared_ptr<ssl::context> context = GetAsioContext();
  X509* const certificate = SSL_CTX_get0_certificate(context->native_handle());
  WallTime expiry = GetExpiryTime(certificate);
  if (certificate == nullptr) return expiry;
  // A certificate stops working when its authority expires.
  STACK_OF(X509)* const authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context->native_handle()));
  for (int index = 0; index < sk_X509_num(authorities); ++index) {
    X509* const authority = sk_X509_value(authorities, index);
    if (X509_check_issued(authority, certificate) == X509_V_OK) expiry = std::min(expiry, GetExpiryTime(authority));
  }
  sk_X509_pop_free(authorities, X509_free);
  return expiry;
}

WallTime GetExpiryTime(const X509* certificate) {
  std::tm expiry{};
  if (certificate == nullptr || ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry) != 1) return WallTime::max();
  return WallClock::from_time_t(timegm(&expiry));
}

}  // namespace epochwall

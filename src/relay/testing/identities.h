// TLS identities from a new authority, in a temporary directory, for tests and benchmarks over real links.
#pragma once

#include <filesystem>
#include <string>

#include "cluster/certificate_authority.h"
#include "common/atomic_file.h"
#include "common/crypto.h"
#include "common/files.h"
#include "proto/config.pb.h"

namespace epochwall::relay::testing {

class Identities {
 public:
  Identities() {
    std::filesystem::create_directory(directory_);
    WriteFileAtomically(directory_ / "ca.pem", authority_.FormatCertificate(), 0600, false);
  }
  ~Identities() { std::filesystem::remove_all(directory_); }

  proto::TlsFiles Issue(const std::string& name, const std::string& role) const {
    WriteFileAtomically(directory_ / name, authority_.IssueIdentity({name, role, {"IP:127.0.0.1"}}), 0600, false);
    proto::TlsFiles files;
    files.set_ca_file(directory_ / "ca.pem");
    files.set_certificate_file(directory_ / name);
    files.set_key_file(directory_ / name);
    return files;
  }

 private:
  std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("epochwall-identities-" + std::to_string(GenerateRandomNumber()));
  cluster::CertificateAuthority authority_{cluster::CertificateAuthority::GenerateIdentity("cluster")};
};

}  // namespace epochwall::relay::testing

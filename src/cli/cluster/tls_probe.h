// Reads a TLS server's certificate and authorities from its handshake, which need not succeed. etcd has no other way to
// report them.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "common/clock.h"
#include "common/ip_address.h"
#include "proto/config.pb.h"

namespace epochwall::cluster {

// In DER.
struct ServerCredentials {
  std::string certificate;
  std::set<std::string> authority_names;  // Each authority has a random name.
};

std::optional<ServerCredentials> ProbeServerCredentials(Endpoint server, Duration timeout);
// What a server that has loaded `files` would show.
ServerCredentials ReadServerCredentials(const proto::TlsFiles& files);

}  // namespace epochwall::cluster

#include "cli/cluster/load_balancer.h"

#include <fmt/format.h>

#include <boost/url/authority_view.hpp>

#include "absl/strings/ascii.h"
#include "cli/cluster/manifest_builder.h"
#include "control/etcd/certificate_names.h"

namespace epochwall::cluster {

std::string ParseLoadBalancerName(const std::string& address) {
  const auto authority = boost::urls::parse_authority(address);
  if (!authority || authority->has_userinfo() || authority->port_number() == 0 ||
      !IsValidMachineName(std::string(authority->encoded_host()))) {
    throw std::invalid_argument(
        fmt::format("load_balancer is '{}', expected HOST:PORT with an IPv4 address or a host name", address));
  }
  const std::string host = absl::AsciiStrToLower(authority->host());
  if (host == etcd::kPeerCertificateName) {
    throw std::invalid_argument(fmt::format("load_balancer has the name '{}', which is reserved for etcd", host));
  }
  return (authority->host_type() == boost::urls::host_type::ipv4 ? "IP:" : "DNS:") + host;
}

std::string GetClientUrl(const proto::ClusterManifest& manifest) {
  const proto::ClusterSettings& settings = manifest.settings();
  return settings.has_load_balancer() ? "https://" + settings.load_balancer() : manifest.api_urls(0);
}

}  // namespace epochwall::cluster

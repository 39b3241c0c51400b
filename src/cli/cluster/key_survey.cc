#include "cli/cluster/key_survey.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "cli/cluster/node_monitor.h"
#include "cli/cluster/provisioning.h"
#include "cli/cluster/tls_probe.h"
#include "cli/cluster/tunnel_keys.h"
#include "common/http_client.h"
#include "common/metrics.h"
#include "common/token_files.h"

namespace epochwall::cluster {
namespace {

using Finding = std::optional<KeyProblem>;

KeyProblem ReportSilence(const Node& node, const std::string& address) {
  return {node.name(), false, "does not answer at " + address};
}

KeyProblem ReportOlderVersion(const Node& node) { return {node.name(), false, "runs an older version; restart it"}; }

class KeyChecker {
 public:
  KeyChecker(const ClusterDirectory& directory, Duration timeout) : directory_(directory), timeout_(timeout) {}

  Finding Check(const Node& node, Secret secret, const HttpResponse& metrics) const {
    if (metrics.status != 200) return ReportSilence(node, node.monitoring_address());
    if (node.role() == kEtcdRole) return CheckEtcdMember(node, secret);
    const auto check_metric = [&](const char* name, uint64_t expected, std::string_view file_name) -> Finding {
      const std::optional<double> value = FindMetricValue(metrics.body, name);
      if (!value) return ReportOlderVersion(node);
      return static_cast<uint64_t>(*value) == expected ? Finding() : ReportOutdated(node, file_name);
    };
    switch (secret) {
      case Secret::kCertificates:
        return check_metric("certificate_fingerprint",
                            TlsFingerprints::Compute(GetTlsFiles(directory_, node)).certificate, "identity.pem");
      case Secret::kAuthority:
        return check_metric("authorities_fingerprint",
                            TlsFingerprints::Compute(GetTlsFiles(directory_, node)).authorities, "ca.pem");
      case Secret::kTunnelKey:
        return check_metric("tunnel_keys_fingerprint",
                            packet::ComputeKeysFingerprint(ReadTunnelKeys(directory_.GetTunnelKeyFile())),
                            "tunnel.keys");
      case Secret::kOperatorToken:
        break;
    }
    return CheckOperatorToken(node);
  }

 private:
  KeyProblem ReportOutdated(const Node& node, std::string_view file_name, std::string_view command = "reload") const {
    const std::string copy_step =
        directory_.IsLocalNode(node) ? "" : fmt::format("copy machines/{} to its machine and there ", node.machine());
    return {node.name(), true,
            fmt::format("has not loaded the current {}; {}run `epochwall node {} {}`", file_name, copy_step, command,
                        node.name())};
  }

  Finding CheckEtcdMember(const Node& node, Secret secret) const {
    const auto actual =
        ProbeServerCredentials(Endpoint::ParseField("service_address", node.service_address()), timeout_);
    if (!actual) return ReportSilence(node, node.service_address());
    const ServerCredentials expected = ReadServerCredentials(GetTlsFiles(directory_, node));
    if (secret == Secret::kAuthority) {
      return actual->authority_names == expected.authority_names ? Finding()
                                                                 : ReportOutdated(node, "ca.pem", "restart");
    }
    return actual->certificate == expected.certificate ? Finding() : ReportOutdated(node, "identity.pem");
  }

  Finding CheckOperatorToken(const Node& node) const {
    EventLoop loop;
    TlsContext tls(directory_.GetOperatorTlsFiles());
    const std::string token = directory_.ReadAdminToken();
    const HttpResponse response =
        HttpClient(loop, {.server = Endpoint::ParseField("service_address", node.service_address()), .tls = &tls})
            .SendAndWait({"GET", "/v1/health", {{"X-Auth-Token", token}}}, 2 * timeout_);
    if (response.status == 401) return ReportOutdated(node, "admin.token");
    if (response.status != 200) return ReportSilence(node, node.service_address());
    const uint64_t expected = ComputeTokenFingerprint(token, ReadAcceptedTokens(directory_.GetAdminTokenFile()));
    boost::json::object health = boost::json::parse(response.body).as_object();
    if (!health.contains("token_fingerprint")) return ReportOlderVersion(node);
    return health["token_fingerprint"] == expected ? Finding() : ReportOutdated(node, "admin.token");
  }

  const ClusterDirectory& directory_;
  Duration timeout_;
};

}  // namespace

proto::TlsFiles GetTlsFiles(const ClusterDirectory& directory, const Node& node) {
  proto::TlsFiles files;
  files.set_ca_file(directory.GetCaFile());
  files.set_certificate_file(ClusterDirectory(GetMachinePath(directory, node.machine()), {}).GetIdentityFile(node));
  files.set_key_file(files.certificate_file());
  return files;
}

bool UsesSecret(const Node& node, Secret secret) {
  if (secret == Secret::kTunnelKey) return RunsSwitch(node);
  return secret != Secret::kOperatorToken || node.role() == kControllerRole;
}

std::vector<KeyProblem> SurveyKeys(const ClusterDirectory& operator_directory, const std::vector<Secret>& secrets,
                                   Duration timeout) {
  NodeList nodes = operator_directory.GetNodes();
  std::erase_if(nodes, [&](const Node* node) {
    return std::ranges::none_of(secrets, std::bind_front(UsesSecret, std::cref(*node)));
  });
  const std::vector<HttpResponse> metrics = FetchMetrics(nodes, timeout);
  const KeyChecker checker(operator_directory, timeout);
  std::vector<KeyProblem> problems;
  for (size_t index = 0; index < nodes.size(); ++index) {
    Finding finding;
    for (const Secret secret : secrets) {
      if (!finding && UsesSecret(*nodes[index], secret)) finding = checker.Check(*nodes[index], secret, metrics[index]);
    }
    if (finding) problems.push_back(std::move(*finding));
  }
  return problems;
}

}  // namespace epochwall::cluster

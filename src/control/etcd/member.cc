#include "control/etcd/member.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "control/etcd/certificate_names.h"
#include "control/etcd/revocation_list.h"

namespace epochwall::etcd {
namespace {

constexpr int64_t kDefaultQuotaBytes = int64_t{8} << 30;

using Members = google::protobuf::RepeatedPtrField<proto::EtcdMember>;

int FindOwnIndex(const std::string& name, const Members& members) {
  const auto self = std::ranges::find(members, name, &proto::EtcdMember::name);
  if (self == members.end())
    throw std::invalid_argument(fmt::format("etcd.members does not include this node's name '{}'", name));
  return static_cast<int>(self - members.begin());
}

}  // namespace

Member::Member(proto::NodeConfig config, int minor_version)
    : config_(std::move(config)), minor_version_(minor_version) {
  index_ = FindOwnIndex(config_.name(), config_.etcd().members());
  local_address_ = GetPeerEndpoint(index_).address;
  has_long_election_timeout_ = std::filesystem::exists(GetLongElectionMarkerFile());
}

std::vector<std::string> Member::BuildCommandLine(const InitialCluster& initial_cluster) const {
  const std::string client_url = "https://" + config_.etcd().members(index_).client_address();
  std::vector<std::string> peers = initial_cluster.added_peers;
  for (const int index : initial_cluster.member_indexes) {
    peers.push_back(config_.etcd().members(index).name() + "=" + GetPeerUrl(index));
  }
  const proto::TlsFiles& tls = config_.tls();
  // etcd refuses the prefix once a flag has been stable for a release, or at once.
  const auto format_flag = [this](int first_stable_version, std::string_view flag) {
    return fmt::format("--{}{}", minor_version_ < first_stable_version ? "experimental-" : "", flag);
  };
  return {
      "etcd",
      "--name=" + config_.name(),
      "--data-dir=" + GetDataDirectory().string(),
      "--listen-client-urls=" + client_url,
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + GetPeerUrl(index_),
      "--initial-advertise-peer-urls=" + GetPeerUrl(index_),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      fmt::format("--initial-cluster-state={}",
                  initial_cluster.mode == InitialCluster::Mode::kNew ? "new" : "existing"),
      fmt::format("--force-new-cluster={}", initial_cluster.mode == InitialCluster::Mode::kForceNew),
      "--initial-cluster-token=" + initial_cluster.token,
      "--logger=zap",
      "--log-outputs=stderr",
      "--enable-grpc-gateway=false",
      // Before 3.5.5, etcd cannot start if its write-ahead log has a record of 10 MiB.
      fmt::format("--max-request-bytes={}", (10 << 20) - (64 << 10)),

      "--client-cert-auth",
      fmt::format("--client-cert-allowed-hostname={}", kClientCertificateName),
      "--client-crl-file=" + GetRevocationListFile(config_).string(),
      "--trusted-ca-file=" + tls.ca_file(),
      "--cert-file=" + tls.certificate_file(),
      "--key-file=" + tls.key_file(),
      "--peer-client-cert-auth",
      fmt::format("--peer-cert-allowed-hostname={}", kPeerCertificateName),
      "--peer-crl-file=" + GetRevocationListFile(config_).string(),
      "--peer-trusted-ca-file=" + tls.ca_file(),
      "--peer-cert-file=" + tls.certificate_file(),
      "--peer-key-file=" + tls.key_file(),
      // etcd cannot bind its outgoing sockets, so a peer's source address need not be the one in its certificate.
      format_flag(6, "peer-skip-client-san-verification"),

      // Pre-vote keeps a slow member from demoting a live leader.
      "--heartbeat-interval=20",
      fmt::format("--election-timeout={}", GetElectionTimeout() / 1ms),
      "--pre-vote",
      // The check refuses membership changes for 5 s after any peer connects. Adding a learner never changes the
      // quorum, and a member removes only itself, while it is down.
      "--strict-reconfig-check=false",

      // Nothing reads old revisions, and Raft entries stay in memory until the next snapshot.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=10s",
      format_flag(6, "compaction-batch-limit=200"),
      "--snapshot-count=2000",
      "--max-wals=2",
      format_flag(5, "backend-bbolt-freelist-type=map"),
      fmt::format("--quota-backend-bytes={}", GetQuotaBytes()),
  };
}

bool Member::ReplaceMembers(const Members& members) {
  if (std::ranges::equal(members, config_.etcd().members(), {}, &proto::EtcdMember::name, &proto::EtcdMember::name))
    return false;
  index_ = FindOwnIndex(config_.name(), members);
  *config_.mutable_etcd()->mutable_members() = members;
  return true;
}

std::string Member::GetPeerUrl(int member_index) const {
  return "https://" + config_.etcd().members(member_index).peer_address();
}

Endpoint Member::GetPeerEndpoint(int member_index) const {
  return Endpoint::ParseField("peer_address", config_.etcd().members(member_index).peer_address());
}

std::optional<int> Member::FindIndex(std::string_view peer_url) const {
  for (const int index : ListAllIndexes()) {
    if (GetPeerUrl(index) == peer_url) return index;
  }
  return std::nullopt;
}

std::vector<int> Member::ListAllIndexes() const {
  std::vector<int> indexes(config_.etcd().members_size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

std::vector<int> Member::ListOtherIndexes() const {
  std::vector<int> indexes = ListAllIndexes();
  std::erase(indexes, index_);
  return indexes;
}

std::filesystem::path Member::GetDataDirectory() const { return std::filesystem::path(config_.state_dir()) / "data"; }

// etcd creates this directory by renaming a complete one.
bool Member::HasData() const { return std::filesystem::exists(GetDataDirectory() / "member" / "wal"); }

// One rename, so that a crash cannot leave half of the data.
void Member::DiscardData() const {
  const std::filesystem::path discarded = std::filesystem::path(config_.state_dir()) / "discarded";
  std::filesystem::remove_all(discarded);
  if (std::filesystem::exists(GetDataDirectory())) std::filesystem::rename(GetDataDirectory(), discarded);
  std::filesystem::remove_all(discarded);
}

int64_t Member::GetQuotaBytes() const {
  return config_.etcd().quota_bytes() == 0 ? kDefaultQuotaBytes : static_cast<int64_t>(config_.etcd().quota_bytes());
}

Duration Member::GetElectionTimeout() const {
  const uint32_t milliseconds = config_.etcd().election_timeout_milliseconds();
  const Duration timeout = milliseconds == 0 ? 100ms : milliseconds * 1ms;
  return has_long_election_timeout_ ? std::max(timeout, kLongElectionTimeout) : timeout;
}

std::filesystem::path Member::GetLongElectionMarkerFile() const {
  return std::filesystem::path(config_.state_dir()) / "long-election-timeout";
}

}  // namespace epochwall::etcd

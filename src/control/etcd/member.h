// One etcd member's identity, files and command line, derived from the node's configuration.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/ip_address.h"
#include "proto/config.pb.h"

namespace epochwall::etcd {

// Members, by index in the configuration, with which a member that has no data forms or joins the cluster.
struct InitialCluster {
  enum class Mode { kExisting, kNew, kForceNew };

  Mode mode = Mode::kExisting;
  std::vector<int> member_indexes;
  std::string token;  // For kNew. etcd derives the cluster's and the members' IDs from it.
  std::vector<std::string>
      added_peers;  // As NAME=URL: the members that have joined since the configuration was written.
};

// Above this sync latency, no edit could commit before its request times out.
inline constexpr Duration kLongElectionTimeout = 2s;

class Member {
 public:
  // Throws std::invalid_argument if `config` does not describe an etcd member.
  Member(proto::NodeConfig config, int minor_version);

  std::vector<std::string> BuildCommandLine(const InitialCluster& initial_cluster) const;
  // Returns whether they differ from the current ones. Throws std::invalid_argument unless they include this member.
  bool ReplaceMembers(const google::protobuf::RepeatedPtrField<proto::EtcdMember>& members);
  std::string GetPeerUrl(int member_index) const;
  Endpoint GetPeerEndpoint(int member_index) const;
  std::optional<int> FindIndex(std::string_view peer_url) const;
  std::vector<int> ListAllIndexes() const;
  std::vector<int> ListOtherIndexes() const;
  std::filesystem::path GetDataDirectory() const;
  bool HasData() const;
  void DiscardData() const;
  int64_t GetQuotaBytes() const;
  Duration GetElectionTimeout() const;
  // If it exists when the member starts, the election timeout is at least kLongElectionTimeout.
  std::filesystem::path GetLongElectionMarkerFile() const;

  const proto::NodeConfig& config() const { return config_; }
  int minor_version() const { return minor_version_; }
  bool has_long_election_timeout() const { return has_long_election_timeout_; }
  int index() const { return index_; }
  uint32_t local_address() const { return local_address_; }

 private:
  proto::NodeConfig config_;
  int minor_version_;  // Of the installed etcd 3.x.
  int index_ = 0;
  uint32_t local_address_ = 0;
  bool has_long_election_timeout_ = false;
};

}  // namespace epochwall::etcd

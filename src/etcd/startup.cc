#include "etcd/startup.h"

#include <algorithm>
#include <numeric>

#include "absl/strings/numbers.h"
#include "common/http_client.h"
#include "common/http_server.h"
#include "common/logging.h"
#include "etcd/client.h"
#include "etcd/disk_stamp.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kProbeTimeout = 300ms;
constexpr Duration kChangeTimeout = 2s;
constexpr Duration kRetryInterval = 200ms;
// What a waiting supervisor answers on its peer address, where a running etcd answers 200.
constexpr int kWaitingStatus = 503;

class Startup {
 public:
  explicit Startup(const Member& member)
      : member_(member),
        config_(member.config()),
        tls_(config_.tls()),
        client_(loop_, config_.etcd().members(), config_.tls(), member.local_address()) {}

  InitialCluster Prepare() {
    const uint64_t published_counter = ReadPublishedCounter();
    const std::optional<uint64_t> counter = ReadDiskStamp(config_.state_dir());
    if (member_.HasData() && counter && *counter >= published_counter) return ListAllMembers(false);
    if (!member_.HasData() && published_counter == 0 &&
        std::filesystem::exists(config_.etcd().bootstrap_marker_file())) {
      spdlog::info("forming a new etcd cluster");
      WriteDiskStamp(config_.state_dir(), 0);
      return ListAllMembers(true);
    }
    spdlog::warn("state_dir {} is {}: waiting for a quorum of the other members, to rejoin as a learner",
                 config_.state_dir(), member_.HasData() ? "an older copy" : "empty");
    RemoveDiskStamp(config_.state_dir());  // The next start may find no member to ask.
    InitialCluster initial_cluster = WaitForCluster();
    WriteDiskStamp(config_.state_dir(), ReadPublishedCounter() + 1);
    return initial_cluster;
  }

 private:
  InitialCluster ListAllMembers(bool is_new) const {
    InitialCluster cluster{is_new, std::vector<int>(config_.etcd().members_size())};
    std::iota(cluster.member_indexes.begin(), cluster.member_indexes.end(), 0);
    return cluster;
  }

  // The highest value of this member's stamp counter that any other member knows, or 0.
  uint64_t ReadPublishedCounter() {
    rpc::RangeRequest request;
    request.set_key(GetDiskStampKey(config_.name()));
    request.set_serializable(true);
    uint64_t highest_counter = 0;
    for (const int index : member_.ListOtherIndexes()) {
      const auto response = client_.CallAndWait(index, kRange, request, kProbeTimeout);
      uint64_t counter = 0;
      if (response && !response->kvs().empty() && absl::SimpleAtoi(response->kvs(0).value(), &counter)) {
        highest_counter = std::max(highest_counter, counter);
      }
    }
    return highest_counter;
  }

  InitialCluster WaitForCluster() {
    const HttpServer server(
        loop_, {.address = GetPeerEndpoint(member_.index()), .tls = &tls_},
        [](const HttpRequest&, const HttpServer::Responder& respond) {
          respond({kWaitingStatus, {}, "this member has an empty or old disk and is waiting for a quorum\n"});
        });
    for (;; loop_.RunUntil([] { return false; }, kRetryInterval)) {
      for (const int index : member_.ListOtherIndexes()) {
        if (std::optional<InitialCluster> cluster = RejoinAsLearner(index)) return *cluster;
      }
      if (member_.HasData() && IsTrustedQuorumImpossible()) {
        spdlog::warn("a majority of the members have empty or copied disks: starting from this member's copy");
        return ListAllMembers(false);
      }
    }
  }

  // Every step can be repeated after a failure or a crash.
  std::optional<InitialCluster> RejoinAsLearner(int other_index) {
    if (!client_.CallAndWait(other_index, kDeleteRange, MakeBarrierRequest(), kProbeTimeout)) return std::nullopt;
    const auto list = client_.CallAndWait(other_index, kMemberList, {}, kProbeTimeout);
    if (!list) return std::nullopt;
    for (const rpc::Member& listed : list->members()) {
      if (FindMemberIndex(listed) != member_.index()) continue;
      rpc::MemberRequest removal;
      removal.set_id(listed.id());
      if (!client_.CallAndWait(other_index, kMemberRemove, removal, kChangeTimeout)) return std::nullopt;
    }
    // One rename, so that a crash cannot leave half of the old data under a new stamp.
    const std::filesystem::path discarded = std::filesystem::path(config_.state_dir()) / "discarded";
    std::filesystem::remove_all(discarded);
    if (std::filesystem::exists(member_.GetDataDirectory())) {
      std::filesystem::rename(member_.GetDataDirectory(), discarded);
      std::filesystem::remove_all(discarded);
    }

    rpc::MemberAddRequest addition;
    addition.add_peer_urls(member_.GetPeerUrl(member_.index()));
    addition.set_is_learner(true);
    const auto added = client_.CallAndWait(other_index, kMemberAdd, addition, kChangeTimeout);
    if (!added) return std::nullopt;
    spdlog::info("rejoining as learner {:x}", added->member().id());
    InitialCluster cluster;
    for (const rpc::Member& listed : added->members()) {
      if (const std::optional<int> index = FindMemberIndex(listed)) cluster.member_indexes.push_back(*index);
    }
    return cluster;
  }

  // True if every member is present and those that wait, this one included, leave the rest without a majority.
  // That is the state after a whole cluster's directories were copied or moved.
  bool IsTrustedQuorumImpossible() {
    int running_count = 0;
    for (const int index : member_.ListOtherIndexes()) {
      HttpClient peer(loop_,
                      {.server = GetPeerEndpoint(index), .tls = &tls_, .local_address = member_.local_address()});
      const int status = peer.SendAndWait({.method = "GET", .target = "/version"}, kChangeTimeout).status;
      if (status == 0) return false;
      if (status != kWaitingStatus) ++running_count;
    }
    return running_count <= config_.etcd().members_size() / 2;
  }

  Endpoint GetPeerEndpoint(int index) const {
    return Endpoint::ParseField("peer_address", config_.etcd().members(index).peer_address());
  }

  std::optional<int> FindMemberIndex(const rpc::Member& listed) const {
    for (int index = 0; index < config_.etcd().members_size(); ++index) {
      if (std::ranges::count(listed.peer_urls(), member_.GetPeerUrl(index)) > 0) return index;
    }
    return std::nullopt;
  }

  const Member& member_;
  const proto::NodeConfig& config_;
  EventLoop loop_;
  TlsContext tls_;
  Client client_;
};

}  // namespace

InitialCluster PrepareStartup(const Member& member) { return Startup(member).Prepare(); }

}  // namespace epochwall::etcd

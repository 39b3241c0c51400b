#include "control/etcd/startup.h"

#include <algorithm>
#include <map>
#include <thread>

#include "common/http_server.h"
#include "common/logging.h"
#include "control/etcd/bootstrap.h"
#include "control/etcd/catch_up.h"
#include "control/etcd/client.h"
#include "control/etcd/counter_exchange.h"
#include "control/etcd/disk_stamp.h"
#include "control/etcd/environment.h"
#include "control/etcd/forced_start.h"
#include "control/etcd/membership.h"
#include "control/etcd/monitoring.h"
#include "control/etcd/peer_survey.h"
#include "control/etcd/removed_nodes.h"
#include "control/etcd/witnesses.h"

namespace epochwall::etcd {
namespace {

using Phase = MemberState::Phase;

constexpr Duration kBindTimeout = 1s;
constexpr Duration kRemovalReadTimeout = 200ms;
constexpr Duration kRetryInterval = 100ms;
// Lets a member that has just started replay its membership, and a leader without a quorum step down: while it leads,
// it sends a commit index beyond the end of a shortened log, at which etcd panics.
constexpr Duration kRepairDelay = 1s;
// Much longer than a live learner is unreachable between its two etcd processes.
constexpr Duration kSilentLearnerTimeout = 5s;
constexpr Duration kRemovalQueryInterval = 2s;

class Startup {
 public:
  explicit Startup(const Member& member)
      : member_(member),
        config_(member.config()),
        tls_(config_.tls()),
        client_(loop_, config_.etcd().members(), config_.tls(), member.local_address()),
        stamp_(member.HasData() ? ReadDiskStamp(config_.state_dir()) : DiskStamp{}) {}

  InitialCluster Prepare(bool is_new_cluster_forced) {
    std::unique_ptr<HttpServer> monitoring_server;
    if (!config_.monitoring_address().empty()) {
      monitoring_server = Serve({Endpoint::ParseField("monitoring_address", config_.monitoring_address())},
                                [this] { return HttpResponse{503, {}, problem_ + "\n"}; });
    }
    if (member_.HasData() && (is_new_cluster_forced || IsForcedStartUnfinished(member_))) {
      spdlog::warn("{} was set: this member becomes a cluster of one, and edits stop until a restore",
                   kForceNewClusterVariable);
      RaiseCounterBase();
      ForceNewCluster(loop_, member_);
      return {InitialCluster::Mode::kExisting, member_.ListAllIndexes()};
    }
    for (;; loop_.RunFor(kRepairDelay)) {
      InitialCluster cluster = WaitForStart();
      if (cluster.mode == InitialCluster::Mode::kNew || (member_.HasData() && !needs_trial_start_)) return cluster;
      if (!needs_trial_start_) problem_ = "copying the data from the other members";
      if (CatchUp(loop_, tls_, client_, member_, cluster, learner_id_)) return cluster;
      if (needs_trial_start_) {
        ReportProblem(
            "etcd exits on this state_dir: waiting for a quorum of the other members, to rejoin as a learner");
      } else {
        spdlog::warn("etcd did not catch up: starting again from an empty state_dir");
        DiscardDisk();
      }
    }
  }

 private:
  // The members of the cluster that etcd may start in, or nothing while it must wait.
  using Decision = std::optional<std::vector<int>>;

  InitialCluster WaitForStart() {
    repair_action_ = RepairAction::kWaitForPeers;
    learner_id_.reset();
    added_peers_.clear();
    needs_trial_start_ = false;
    CounterExchange exchange(member_, client_);
    const auto peer_server = Serve({.address = member_.GetPeerEndpoint(member_.index()), .tls = &tls_}, [&] {
      return MakeSurveyResponse(GetState(), {stamp_.published, exchange.source_indexes(), bootstrap_.FindToken()});
    });
    for (;; loop_.RunFor(kRetryInterval)) {
      if (client_.ReconnectAfterRotation()) tls_.Reload();
      PeerSurvey survey = SurveyPeers(loop_, tls_, member_, GetState());
      DiskStamp stamp = stamp_;
      exchange.Update(survey, stamp.published);
      QueryOwnRemoval(survey);
      // Not by `survey`, in which a peer's stale membership can make a current disk look obsolete.
      if (stamp.counter < stamp.published.GetCounter(config_.name())) stamp.is_original = false;
      const bool was_original = stamp_.is_original;
      SaveStamp(stamp);  // The next start may find no member to ask.
      if (was_original != stamp_.is_original) continue;
      const Bootstrap::Step step = bootstrap_.Update(survey);
      if (step == Bootstrap::Step::kStart) return FormNewCluster();
      if (step == Bootstrap::Step::kWait) {
        ReportProblem(kAwaitingMajorityProblem);
      } else if (Decision decision = was_original ? CheckOwnDisk(survey, exchange) : RecoverDisk(survey, exchange)) {
        return {InitialCluster::Mode::kExisting, *decision, "", added_peers_};
      }
    }
  }

  InitialCluster FormNewCluster() {
    spdlog::info("forming a new etcd cluster");
    stamp_ = {.counter = kInitialStampCounter, .is_original = true};
    RaiseCounterBase();
    return {InitialCluster::Mode::kNew, member_.ListAllIndexes(), bootstrap_.token()};
  }

  // The maintenance process publishes it.
  void RaiseCounterBase() {
    stamp_.published.RaiseBase(WallClock::now());
    WriteDiskStamp(config_.state_dir(), stamp_);
  }

  void SaveStamp(const DiskStamp& stamp) {
    if (std::exchange(stamp_, stamp) != stamp && stamp.counter != 0) WriteDiskStamp(config_.state_dir(), stamp);
  }

  // The child of a killed predecessor may hold the port for a moment longer.
  std::unique_ptr<HttpServer> Serve(const HttpServer::Options& options, const std::function<HttpResponse()>& answer) {
    for (const Instant deadline = BootClock::now() + kBindTimeout;; std::this_thread::sleep_for(kRetryInterval)) {
      try {
        return std::make_unique<HttpServer>(
            loop_, options, [answer](const HttpRequest&, const HttpServer::Responder& respond) { respond(answer()); });
      } catch (const std::exception&) {
        if (BootClock::now() >= deadline) throw;
      }
    }
  }

  MemberState GetState() const {
    return {.phase = stamp_.is_original ? Phase::kStarting : Phase::kWaiting,
            .stamp_counter = stamp_.counter,
            .member_id = stamp_.member_id};
  }

  // Alone, a member could not serve anyway, and nobody could tell it that its disk was rolled back.
  Decision CheckOwnDisk(const PeerSurvey& survey, const CounterExchange& exchange) {
    if (!survey.IsMajorityPresent()) return ReportProblem(kAwaitingMajorityProblem);
    if (!exchange.is_complete()) return std::nullopt;
    if (exchange.is_any_member_serving() && IsLeaving(survey)) return ReportProblem(kRemovedNodeProblem);
    if (exchange.has_timed_out()) spdlog::warn("starting without the stamp counters of every member");
    // etcd exits on a damaged disk, and on one that lacks entries that its leader knows it to have acknowledged.
    // It finds no leader on a disk that began a cluster with another token than the majority's.
    if ((stamp_.is_start_pending || stamp_.HasNeverServed()) && exchange.is_any_member_serving()) {
      spdlog::warn("etcd did not serve after its last start: rejoining if the other members have a quorum");
      if (Decision decision = RejoinAsLearner(survey)) return decision;
      if (!member_.HasData() || is_removed_by_operator_) return std::nullopt;
    }
    DiskStamp stamp = stamp_;
    stamp.is_original = !IsRemoved(survey);
    stamp.is_start_pending = true;
    // This member may be needed for a quorum, or may have to outlive etcd until the others have formed one.
    needs_trial_start_ = stamp.is_original && stamp_.is_start_pending && !exchange.is_any_member_serving();
    SaveStamp(stamp);
    return stamp.is_original ? Decision(member_.ListAllIndexes()) : std::nullopt;
  }

  // Without a quorum the others may need this member's vote to remove it.
  bool IsLeaving(const PeerSurvey& survey) {
    return std::ranges::any_of(survey.ListRunningIndexes(), [this](int index) {
      const auto names = FetchRemovedNodes(client_, index, kRemovalReadTimeout);
      return names && names->contains(config_.name()) && membership_.HasQuorum(index);
    });
  }

  // etcd would exit at every start.
  bool IsRemoved(const PeerSurvey& survey) {
    const bool is_listed = survey.listed_indexes && std::ranges::count(*survey.listed_indexes, member_.index()) > 0;
    if (is_listed && survey.members[member_.index()].stamp_counter != 0) return false;  // Under this disk's ID.
    return std::ranges::any_of(survey.ListRunningIndexes(),
                               [this](int index) { return membership_.IsRemoved(index, stamp_); });
  }

  Decision RecoverDisk(const PeerSurvey& survey, const CounterExchange& exchange) {
    if (Decision decision = RejoinAsLearner(survey)) return decision;
    if (is_removed_by_operator_) return std::nullopt;
    const bool is_membership_known = survey.listed_indexes || survey.ListRunningIndexes().empty();
    const RepairAction action =
        is_membership_known ? SelectRepairAction(survey.members, member_.index()) : RepairAction::kWaitForPeers;
    if (std::exchange(repair_action_, action) != action) repair_time_ = BootClock::now() + kRepairDelay;
    switch (action) {
      case RepairAction::kWaitForPeers:
      case RepairAction::kWaitForQuorum:
        return ReportDiskProblem("waiting for a quorum of the other members, to rejoin as a learner");
      case RepairAction::kWaitForRestore:
        return ReportDiskProblem("no member has data; see \"Backup and restore\" in docs/storage.md");
      case RepairAction::kStartFromCopy:
      case RepairAction::kStartFromOutdatedCopy:
      case RepairAction::kStartEmpty:
        break;
    }
    if (BootClock::now() < repair_time_ || !exchange.is_complete()) return std::nullopt;
    if (action != RepairAction::kStartFromCopy) {
      if (const std::string gap = CheckWitnesses(loop_, member_); !gap.empty()) {
        return ReportDiskProblem(
            fmt::format("a majority of the disks are lost or outdated, and acknowledged edits may be lost with them, "
                        "because {}; see "
                        "\"Member recovery\" in docs/storage.md",
                        gap));
      }
    }
    if (action == RepairAction::kStartEmpty) DiscardDisk();
    RaiseCounterBase();
    spdlog::warn("a majority of the members have empty or copied disks: starting, to complete a quorum");
    return survey.listed_indexes.value_or(member_.ListAllIndexes());
  }

  // The member gets a stamp once it has caught up.
  Decision RejoinAsLearner(const PeerSurvey& survey) {
    for (const int index : survey.ListRunningIndexes()) {
      const std::optional<bool> is_removed = is_removed_by_operator_ ? true : membership_.IsRemovedByOperator(index);
      if (!is_removed) continue;
      is_removed_by_operator_ = *is_removed;
      if (is_removed_by_operator_) return ReportProblem(kRemovedNodeProblem);
      if (!membership_.RemoveSelf(index)) continue;
      DiscardDisk();
      const std::optional<Learner> learner = membership_.AddSelfAsLearner(index);
      if (!learner) {
        RemoveSilentLearner(index);
        continue;
      }
      spdlog::warn("state_dir {} was empty or old: rejoining as learner {:x}", config_.state_dir(), learner->member_id);
      learner_id_ = learner->member_id;
      added_peers_ = learner->added_peers;
      return learner->member_indexes;
    }
    return std::nullopt;
  }

  // etcd accepts one learner at a time. A learner has no vote, and one that is removed rejoins at its next start.
  // The configuration need not have it.
  void RemoveSilentLearner(int running_index) {
    const std::optional<rpc::Member> learner = membership_.FindLearner(running_index);
    if (!learner) return;
    if (IsEtcdRunning(loop_, tls_, member_, learner->peer_urls(0))) return silence_start_times_.clear();
    const Instant silence_start = silence_start_times_.try_emplace(learner->id(), BootClock::now()).first->second;
    if (BootClock::now() >= silence_start + kSilentLearnerTimeout)
      membership_.RemoveMember(running_index, learner->id());
  }

  // Members that have revoked this one's certificate look unreachable, so only the controllers can name the cause.
  void QueryOwnRemoval(const PeerSurvey& survey) {
    if (is_reported_as_removed_ || BootClock::now() < next_removal_query_time_ || survey.IsMajorityPresent()) return;
    is_reported_as_removed_ = IsRemovedAccordingToControllers(loop_, member_);
    next_removal_query_time_ = BootClock::now() + kRemovalQueryInterval;
  }

  void DiscardDisk() {
    RemoveDiskStamp(config_.state_dir());
    stamp_ = {.published = stamp_.published};
    member_.DiscardData();
  }

  Decision ReportDiskProblem(const std::string& problem) {
    return ReportProblem(fmt::format("state_dir {} is {}: {}", config_.state_dir(),
                                     stamp_.counter == 0 ? "empty" : "an older copy", problem));
  }

  Decision ReportProblem(std::string problem) {
    if (is_reported_as_removed_) problem = kRemovedNodeProblem;
    if (std::exchange(problem_, problem) != problem) spdlog::warn("{}", problem);
    return std::nullopt;
  }

  const Member& member_;
  const proto::NodeConfig& config_;
  EventLoop loop_;
  TlsContext tls_;
  Client client_;
  MembershipClient membership_{member_, client_};
  DiskStamp stamp_;
  std::optional<uint64_t> learner_id_;  // If the latest WaitForStart ended in a rejoin.
  std::vector<std::string> added_peers_;
  bool is_removed_by_operator_ = false;
  bool needs_trial_start_ =
      false;  // The latest WaitForStart chose a disk on which etcd has not served since its last start.
  std::map<uint64_t, Instant> silence_start_times_;  // By learner ID.
  bool is_reported_as_removed_ = false;              // Not authenticated, so it only selects a message.
  Instant next_removal_query_time_ = BootClock::now() + kRemovalQueryInterval;
  Bootstrap bootstrap_{member_};
  std::string problem_ = "starting";
  RepairAction repair_action_ = RepairAction::kWaitForPeers;
  Instant repair_time_;
};

}  // namespace

InitialCluster PrepareStartup(const Member& member, bool is_new_cluster_forced) {
  return Startup(member).Prepare(is_new_cluster_forced);
}

}  // namespace epochwall::etcd

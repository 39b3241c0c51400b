// Asks the relays what they hold, which shows whether etcd has lost records and can replace the fleet's state.
#pragma once

#include <functional>

#include "cli/backup/fleet_state.h"
#include "proto/config.pb.h"
#include "protocol/replication/record.h"

namespace epochwall::backup {

struct RelayStatus {
  proto::Relay relay;
  bool is_silent = false;  // Unlike a relay that refuses the connection, it may hold anything.
  bool has_answered = false;
  bool is_voting = false;
  replication::Position head;
};

// A relay or a switch.
struct Witness {
  std::string name;
  Epoch epoch = 0;
};

class RelaySurvey {
 public:
  // Asks the relays of `config`, which is a controller's, those of `stored_relays`, and any that their answers name.
  RelaySurvey(const proto::NodeConfig& config, const proto::RelaySet& stored_relays);

  // Its epoch is 0 if no relay has answered.
  RelayStatus FindNewestRelay() const;
  const Witness& newest_witness() const { return newest_witness_; }
  // If `relays` is the newest relay's set, that relay has every acknowledged epoch. A restarted relay does not count,
  // because it may have copied a lagging one.
  bool HasVotingMajority(const proto::RelaySet& relays) const { return HasMajority(relays, &RelayStatus::is_voting); }
  bool HasSilentMajority(const proto::RelaySet& relays) const { return HasMajority(relays, &RelayStatus::is_silent); }
  bool HasAnsweringMajority(const proto::RelaySet& relays) const {
    return HasMajority(relays, &RelayStatus::has_answered);
  }
  bool HasMajorityAtEpoch(const proto::RelaySet& relays, Epoch min_epoch) const {
    return HasMajority(relays, [&](const RelayStatus& status) { return status.head.epoch >= min_epoch; });
  }
  bool HasDivergedRelay(const replication::Position& head) const;

 private:
  bool HasMajority(const proto::RelaySet& relays, const std::function<bool(const RelayStatus&)>& property) const;

  std::map<std::pair<std::string, std::string>, RelayStatus> statuses_;  // By name and address.
  Witness newest_witness_;
};

// Throws CommandError.
FleetState FetchFleetState(const proto::NodeConfig& config, const RelayStatus& source);
// Returns the last version of each project that a record after `start`, up to at least `end_epoch`, has written.
// Returns nothing if the log of `relay` no longer reaches `start`, or has diverged from it.
std::optional<std::vector<proto::Resource>> FetchEditedProjects(const proto::NodeConfig& config,
                                                                const proto::Relay& relay, replication::Position start,
                                                                Epoch end_epoch);

}  // namespace epochwall::backup

// Writes the epochs that no API request causes: switches' placement requests, the delisting of deleted and silent
// hosts, and the upgrade of a catalog without placements.
//
// At most one such epoch is uncommitted, so whatever arrives meanwhile shares the next. None is written while the
// relays cannot commit it: it would take effect at some later time, when its reason may have gone.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/sequencer/replicated_log.h"

namespace epochwall::sequencer {

class PlacementWriter {
 public:
  using Migrations = std::shared_ptr<const std::vector<api::Migration>>;

  explicit PlacementWriter(ReplicatedLog& log) : log_(log) {}

  // Call before ReplicatedLog::Poll, which starts the write.
  Instant Poll(Instant now);
  // Lists each destination as a holder of its port, in an epoch of its own. Switches cannot delist those for as long as
  // another reference to `migrations` exists. The log must be able to take a record.
  void PrepareMigrations(Instant now, const Migrations& migrations);
  // See PlacementBatch::fenced_epoch.
  Epoch fenced_epoch() const { return state_.fenced_epoch; }
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  void UpdateFencedEpoch(Instant now);
  std::vector<HostNumber> FindSilentHosts(Instant now);
  std::set<std::pair<PortId, HostNumber>> ListPreparedDestinations();
  void WriteBatch(Instant now);

  ReplicatedLog& log_;
  // Starts again whenever the catalog is undone, as it is at the end of an active period. That only lengthens waits.
  struct State {
    uint64_t undo_count = 0;
    Epoch written_epoch = 0;
    Epoch fenced_epoch = 0;
    std::deque<std::pair<Epoch, Instant>> fence_times;
    Instant next_write_time = Instant::min();
    Instant next_idle_check_time = Instant::min();
    std::optional<Instant> silence_check_time;
    std::map<HostNumber, Duration> silences;
  } state_;
  std::vector<Migrations::weak_type> prepared_migrations_;
  uint64_t epoch_count_ = 0;
};

}  // namespace epochwall::sequencer

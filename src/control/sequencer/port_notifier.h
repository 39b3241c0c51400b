// Decides which events Nova gets about its instances' ports, on the active controller. Delivery is at least once.
//
// It queues hosts, not events: in its turn, a host's ports are compared with what Nova was last told. An outage of Nova
// therefore needs no memory, and a repeated event is never older than the port's status.
//
// For a successor, the catalog has a digest of what Nova was told about each host, written twice a minute for all
// changed hosts together. The successor repeats the events of each host whose ports differ from that. A deleted or
// unbound port leaves a row, in the epoch of that write, until Nova has its event.
#pragma once

#include <deque>

#include "absl/container/flat_hash_set.h"
#include "control/api/store/instance_ports.h"
#include "control/sequencer/replicated_log.h"

namespace epochwall::sequencer {

struct PortEvent {
  std::string_view name;  // A literal, such as "network-vif-plugged".
  std::string port_id;
  std::string instance_id;
};

class PortNotifier {
 public:
  // Calls `finish` once, never inside this call. Poll is due afterwards.
  using Sender =
      std::function<void(std::vector<PortEvent>, std::function<void(Instant now, bool is_delivered)> finish)>;

  explicit PortNotifier(ReplicatedLog& log) : log_(log) {}

  // Without a sender, the notifier does nothing.
  void SetSender(Sender sender) { sender_ = std::move(sender); }
  void QueueHost(const std::string& host_id);
  Instant Poll(Instant now);
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct HostState {
    std::shared_ptr<const api::HostPorts> report;              // Null if the host is silent.
    std::vector<std::pair<uint64_t, uint64_t>> plugged_ports;  // Number, and a hash of the binding and the instance.
    uint64_t digest = 0;
    bool is_uncertain = false;  // Nova may or may not have received later events.
  };
  struct Batch {
    std::vector<PortEvent> events;
    std::map<std::string, HostState> hosts;
    std::vector<uint64_t> deleted_ports;
  };
  // Of one active period.
  struct State {
    uint64_t undo_count = 0;
    std::deque<std::string> queue;  // An empty host_id stands for the deleted ports.
    absl::flat_hash_set<std::string> queued_hosts;
    absl::flat_hash_map<std::string, HostState> notified_hosts;
    api::DeliveredEvents unrecorded;
    bool is_sending = false;
    bool has_failed = false;
    Instant next_batch_time = Instant::min();
    Instant record_time = Instant::max();
  };

  void DiscardStaleState();
  Batch BuildBatch();
  void AddHostEvents(const std::string& host_id, Batch& batch) const;
  void AddDeletionEvents(Batch& batch);
  void SendBatch(Instant now, Batch batch);
  // Sends the events from `first` on, a request at a time.
  void SendEvents(const std::shared_ptr<Batch>& batch, size_t first, const std::function<void(Instant, bool)>& finish);
  void FinishBatch(Instant now, Batch& batch, bool is_delivered);
  // Returns false if the log takes no record now.
  bool RecordDeliveries(Instant now);

  ReplicatedLog& log_;
  Sender sender_;
  State state_;
  uint64_t delivered_event_count_ = 0;
  uint64_t failed_batch_count_ = 0;
};

}  // namespace epochwall::sequencer

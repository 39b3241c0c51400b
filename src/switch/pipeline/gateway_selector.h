// Chooses the gateway of each outbound packet. Any gateway can carry any packet, so the choice decides no verdict.
//
// While a local tenant has a public address, the host pings every gateway. One counts as live if it has answered nearly
// as late a ping as any other. That needs no timeout: a paused host or a slow link excludes none, and if all fall
// silent, packets keep going to those that answered last. Until the first answer, packets wait.
#pragma once

#include <map>

#include "switch/pipeline/ports.h"

namespace epochwall::proto {
class GatewayState;
}

namespace epochwall::datapath {

class GatewaySelector {
 public:
  static constexpr Duration kPingInterval = 100ms;

  GatewaySelector(Context& context, const PortTable& ports) : context_(context), ports_(ports) {}

  // These five are for any thread. Losing a gateway moves only its own flows. Zero if the cluster has no gateway.
  Endpoint SelectGateway(const conntrack::Key& key) const;
  // Whether there is a choice, and the answers that decide it may be on their way.
  bool AwaitsAnswers(Instant now) const { return now < Instant(answer_deadline_) && selected_[1] != 0; }
  // The table's clock when no gateway last answered.
  uint32_t GetLastOutage() const { return last_outage_; }
  bool HasLiveGateway() const { return has_live_gateway_; }
  // Every selected gateway has applied the creation of the assignments up to this number. Numbers rise with epochs.
  uint64_t GetMaxKnownAssignment() const { return max_known_assignment_; }

  // Returns false if `body` is malformed.
  bool HandlePong(packet::Reader body);
  void Tick();
  Instant GetNextDeadline() const { return ports_.HasAssignments() ? next_ping_ : Instant::max(); }
  // After a change of the cluster's hosts.
  void RefreshGateways();
  void ExportState(proto::GatewayState& state) const;
  void ImportState(const proto::GatewayState& state);

 private:
  static constexpr size_t kMaxSelectedCount = 64;

  struct Answer {
    Instant ping_time = Instant::min();
    uint8_t flags = 0;
    uint64_t max_assignment = 0;
  };

  bool IsLive(HostNumber gateway) const;
  void RecordAnswer(HostNumber gateway, Answer answer);

  Context& context_;
  const PortTable& ports_;
  Instant next_ping_ = Instant::min();
  Instant newest_ping_time_ = Instant::min();  // Of those that were answered.
  std::map<HostNumber, Answer> answers_;
  Relaxed<Instant> answer_deadline_ = Instant::max();
  Relaxed<uint32_t> last_outage_;
  Relaxed<bool> has_live_gateway_;
  Relaxed<uint64_t> max_known_assignment_;
  // Encoded endpoints, up to the first 0. A reader may see parts of two lists, each of which has only gateways.
  std::array<Relaxed<uint64_t>, kMaxSelectedCount> selected_{};
};

}  // namespace epochwall::datapath

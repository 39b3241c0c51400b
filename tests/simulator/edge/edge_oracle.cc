#include "edge_oracle.h"

namespace epochwall::simulator {
namespace {

using Kind = EdgePacket::Kind;

// As in record.h, where side 0 stands for the VM.
constexpr Openers kVmOpened = GetOpener(0);
constexpr Openers kPeerOpened = GetOpener(1);
// The longest wait of a packet, and its way.
constexpr Duration kMaxDeliveryTime = 2200ms;
// For a restore, and for a wiped holder to get its replicas again.
constexpr Duration kSettlingTime = 4s;
// After a gateway's failure, until hosts avoid it.
constexpr Duration kGatewayFailoverTime = 500ms;
// Promise 4 for a public address: TCP's longest delay.
constexpr Duration kMaxReplyDelay = 120s;

}  // namespace

bool EdgeOracle::IsCalm(Interval interval) const {
  for (auto node = fleet_.nodes.begin(); node != fleet_.nodes.end(); ++node) {
    if (fleet_.HasOutage(interval, **node) || std::any_of(fleet_.nodes.begin(), node, [&](const Node* peer) {
          return fleet_.HasOutage(interval, **node, peer);
        }))
      return false;
  }
  return true;
}

void EdgeOracle::Update() {
  const RealTime now = world_.now();
  if (IsCalm({now - kSettlingTime, now})) calm_since_ = now - kSettlingTime;
  for (const std::deque<SwitchNode>* nodes : {&fleet_.switches, &fleet_.gateways}) {
    for (const SwitchNode& node : *nodes) {
      std::map<RealTime, RealTime>& times = sync_times_[&node];
      const bool has_state = !times.empty() && times.rbegin()->first > node.GetStateLossTime();
      times[now] = fleet_.IsConnected({now - kDeadline, now}, node) ? now - kDeadline
                   : has_state                                      ? times.rbegin()->second
                                                                    : RealTime::min();
    }
  }
}

void EdgeOracle::ReportViolation(const std::string& check, size_t packet, const std::string& detail) {
  const EdgePacket& sent = packets[packet];
  world_.ReportViolation(check, world_.now(),
                         fmt::format("packet {} of flow {}, which {} sent at {:.4f}, {}", packet, sent.flow,
                                     sent.is_from_vm ? "the VM" : "the outside", ToSeconds(sent.time), detail));
}

// An address that the API has yet to show may be that of a router whose SNAT is being enabled.
bool EdgeOracle::MayBeSnatAddress(size_t tenant, const IpAddress& address) const {
  const auto [first, last] = editor_.tenures().equal_range(address);
  const auto is_recent = [&](const auto& each) { return each.second.end >= world_.now() - kDeadline; };
  return std::none_of(first, last, [&](const auto& each) { return each.second.end == RealTime::max(); }) ||
         std::any_of(first, last, [&](const auto& each) {
           return each.second.tenant == tenant && each.second.is_snat && is_recent(each);
         });
}

AssignmentKind EdgeOracle::GetKind(const EdgeFlow& flow) const {
  const PublicEndpoint& translation = flow.translation.value();
  if (translation.address.family == IpFamily::kV6) return AssignmentKind::kRouted;
  // A VM's own ports are below every block.
  return translation.l4_port == flow.vm_l4_port ? AssignmentKind::kFloatingIp : AssignmentKind::kSnat;
}

bool EdgeOracle::IsIntact(const EdgeFlow& flow, RealTime end) const {
  if (!flow.translation || flow.may_have_expired) return false;
  std::set<std::optional<size_t>> generations;
  editor_.GetTimeline(flow.tenant).HasEnforceableVersion(flow.opened_at, end, [&](const EdgePolicy& policy) {
    generations.insert(policy.FindGeneration(flow.slot, GetKind(flow)));
    return false;
  });
  return generations.size() == 1 && generations.begin()->has_value();
}

std::function<bool(const EdgePolicy&)> EdgeOracle::MakePolicyCheck(size_t packet, size_t tenant, size_t slot,
                                                                   const IpAddress& public_address,
                                                                   Openers openers) const {
  const size_t peer = flows[packets[packet].flow].peer;
  return [=, this](const EdgePolicy& policy) {
    const bool has_whole_address =
        public_address.family == IpFamily::kV6
            ? policy.is_router_up && public_address == editor_.GetVm(tenant, slot).routed_address
            : policy.HasFloatingAddress(slot, public_address);
    const bool has_block = public_address.family == IpFamily::kV4 &&
                           policy.FindGeneration(slot, AssignmentKind::kSnat) &&
                           MayBeSnatAddress(tenant, public_address);
    return ((openers & kVmOpened) != 0 && (has_whole_address || has_block) && policy.AllowsRules(slot, peer, true)) ||
           ((openers & kPeerOpened) != 0 && has_whole_address && policy.AllowsRules(slot, peer, false));
  };
}

void EdgeOracle::CheckHairpin(size_t packet, size_t tenant, size_t slot, const IpAddress& source, Openers openers) {
  const EdgeFlow& flow = flows[packets[packet].flow];
  const auto allows_sender = MakePolicyCheck(packet, flow.tenant, flow.slot, source, kVmOpened);
  const auto allows_receiver = MakePolicyCheck(packet, tenant, slot, packets[packet].destination.address, openers);
  const auto sender_epochs =
      editor_.GetTimeline(flow.tenant).ListEnforceableEpochs(world_.now(), [&](const EdgePolicy& policy) {
        return allows_sender(policy) && (tenant != flow.tenant || allows_receiver(policy));
      });
  for (const auto& [start, end] : editor_.GetTimeline(tenant).ListEnforceableEpochs(world_.now(), allows_receiver)) {
    for (const auto& [sender_start, sender_end] : sender_epochs) {
      if (std::max(start, sender_start) < std::min(end, sender_end)) return;
    }
  }
  ReportViolation("P3", packet,
                  fmt::format("reached tenant {} slot {}, but no epoch allows both halves", tenant, slot));
}

void EdgeOracle::CheckPolicy(size_t packet, size_t tenant, size_t slot, const IpAddress& public_address,
                             Openers openers) {
  const auto allows = MakePolicyCheck(packet, tenant, slot, public_address, openers);
  if (!editor_.GetTimeline(tenant).HasEnforceableVersion(world_.now(), world_.now(), allows))
    ReportViolation("P3", packet,
                    fmt::format("passed for tenant {} slot {} as {}", tenant, slot, public_address.ToString()));
}

bool EdgeOracle::MayHaveEndedAssignment(const EdgePacket& sent, const PublicEndpoint& endpoint) const {
  EdgeFlow earlier_flow = flows[sent.flow];
  earlier_flow.translation = endpoint;
  return !earlier_flow.is_tcp && sent.time < earlier_flow.translated_at && !IsIntact(earlier_flow, world_.now());
}

void EdgeOracle::CheckTranslation(size_t packet, const PublicEndpoint& endpoint) {
  EdgePacket& sent = packets[packet];
  EdgeFlow& flow = flows[sent.flow];
  const bool is_intact = IsIntact(flow, world_.now());
  const Openers opener = flow.is_vm_opener ? kVmOpened : kPeerOpened;
  // Under another assignment, or after its entry has expired, whichever side sends first opens a datagram flow.
  const bool keeps_orientation = flow.is_tcp || is_intact || !flow.translation;
  CheckPolicy(packet, flow.tenant, flow.slot, endpoint.address, keeps_orientation ? opener : kBothOpeners);
  if (sent.kind == Kind::kSyn) return;
  if (is_intact && endpoint != flow.translation && !MayHaveEndedAssignment(sent, endpoint))
    ReportViolation("P2", packet,
                    fmt::format("was translated anew, to {}:{}", endpoint.address.ToString(), endpoint.l4_port));
  if (flow.translation) return;
  flow.translation = endpoint;
  flow.translated_at = sent.time;
  size_t& user = translated_flows_.try_emplace({endpoint, flow.peer_endpoint, flow.is_tcp}, sent.flow).first->second;
  if (user != sent.flow && IsIntact(flows[user], world_.now()))
    ReportViolation("P2", packet, fmt::format("has the public tuple of flow {}", user));
  user = sent.flow;
}

void EdgeOracle::CheckPassToOutside(size_t packet, const PublicEndpoint& source) {
  ++result_.delivered_count;
  packets[packet].has_passed = true;
  // Its destination has no assignment at that gateway.
  if (const EdgeFlow& flow = flows[packets[packet].flow]; flow.peer == kHairpinPeer)
    return CheckPolicy(packet, flow.tenant, flow.slot, source.address, kVmOpened);
  CheckTranslation(packet, source);
}

bool EdgeOracle::CheckPassToVm(size_t packet, size_t tenant, size_t slot, const packet::Tuple& tuple) {
  ++result_.delivered_count;
  EdgePacket& sent = packets[packet];
  const EdgeFlow& flow = flows[sent.flow];
  const auto [first, last] = editor_.tenures().equal_range(sent.destination.address);
  if (std::any_of(first, last, [&](const auto& each) {
        const AddressTenure& tenure = each.second;
        return tenure.tenant != tenant && tenure.start <= sent.time && sent.time - kMaxReplyDelay < tenure.end;
      }))
    ReportViolation("P4", packet, fmt::format("reached tenant {}, but was sent to another's address", tenant));
  const bool is_own_flow = flow.peer != kHairpinPeer && tenant == flow.tenant && slot == flow.slot &&
                           tuple.ports.dst_port == flow.vm_l4_port;
  sent.has_passed |= is_own_flow || flow.peer == kHairpinPeer;
  // Once a SNAT port is free, the next flow to that peer may take it, and then gets the former one's late replies.
  const bool has_snat_port = sent.destination.l4_port != tuple.ports.dst_port;
  if (is_own_flow) {
    CheckTranslation(packet, sent.destination);
  } else if (has_snat_port ? IsIntact(flow, world_.now()) && sent.destination == flow.translation
                           : flow.is_tcp && sent.kind != Kind::kSyn) {
    ReportViolation("P2", packet, "reached a socket that is not in its connection");
  } else {
    CheckPolicy(packet, tenant, slot, sent.destination.address, has_snat_port ? kVmOpened : kPeerOpened);
  }
  if (flow.peer == kHairpinPeer)
    CheckHairpin(packet, tenant, slot, tuple.source, has_snat_port ? kVmOpened : kPeerOpened);
  return is_own_flow;
}

void EdgeOracle::ObserveSend(size_t packet) {
  ++result_.sent_count;
  const EdgeFlow& flow = flows[packets[packet].flow];
  const RealTime now = world_.now();
  const auto allows = [&](const EdgePolicy& policy) {
    return policy.AllowsRules(flow.slot, flow.peer, flow.is_vm_opener);
  };
  if (!editor_.GetTimeline(flow.tenant).HasEnforceableVersion(now, now, allows)) ++result_.forbidden_count;
  const EdgeVm& vm = editor_.GetVm(flow.tenant, flow.slot);
  const RealTime restore_time = std::max(vm.migrated_at, wiped_at_[vm.host]);
  // A restored entry needs no further exchange, and neither does one that has carried packets both ways.
  const bool is_established = flow.established_at < now;
  const bool is_settled = is_established && (restore_time < flow.opened_at || restore_time < calm_since_);
  world_.ScheduleAfter(kMaxDeliveryTime, [this, packet, is_settled, is_restored = restore_time > flow.opened_at] {
    CheckLiveness(packet, is_settled, is_restored);
  });
}

// `sync_time` becomes a time by which every node on the way had all committed epochs.
bool EdgeOracle::IsPathWorking(const EdgePacket& packet, RealTime& sync_time) const {
  const EdgeFlow& flow = flows[packet.flow];
  const EdgeVm& vm = editor_.GetVm(flow.tenant, flow.slot);
  const SwitchNode& host = fleet_.switches[vm.host];
  const Interval interval{packet.time - kDeadline, packet.time + kExchangeTime};
  const auto add_node = [&](const SwitchNode& node) {
    const std::map<RealTime, RealTime>& times = sync_times_.at(&node);
    sync_time = std::min(sync_time, std::prev(times.upper_bound(packet.time))->second);
  };
  const auto is_working = [&](const SwitchNode& gateway) {
    add_node(gateway);
    return fleet_.CanCommunicate(interval, host, gateway) &&
           (fleet_.IsConnected(interval, host) || fleet_.IsConnected(interval, gateway));
  };
  add_node(host);
  if (vm.migrated_at > packet.time) return false;
  if (!packet.is_from_vm) return is_working(*packet.first_node) && sync_time > vm.migrated_at;
  size_t working_count = 0;
  for (const SwitchNode& gateway : fleet_.gateways) {
    const auto is_down = [&](RealTime time) { return fleet_.HasOutage({time, time}, gateway); };
    // A restart ends a pause before its recorded outage does.
    const std::vector<RealTime>& times = datagram_times_.at(&gateway);
    const auto next_time = std::ranges::lower_bound(times, packet.time - kGatewayFailoverTime);
    bool is_avoided = next_time == times.end() || *next_time > packet.time;
    for (RealTime time = packet.time - kGatewayFailoverTime; time <= packet.time + 50ms; time += 10ms)
      is_avoided &= is_down(time);
    if (is_avoided) continue;
    if (!is_working(gateway)) return false;
    ++working_count;
  }
  return working_count > 0 && sync_time > vm.migrated_at;
}

// Without any fault, a connection that every recent version allows must open.
bool EdgeOracle::IsOpenRequired(const EdgePacket& packet) const {
  const EdgeFlow& flow = flows[packet.flow];
  const Interval interval{flow.opened_at - kSettlingTime, world_.now()};
  if (flow.peer == kHairpinPeer || editor_.GetVm(flow.tenant, flow.slot).migrated_at > interval.start ||
      !IsCalm(interval))
    return false;
  std::set<std::array<std::optional<size_t>, 3>> generations;
  const bool may_be_denied =
      editor_.GetTimeline(flow.tenant)
          .HasEnforceableVersion(flow.opened_at, world_.now(), [&](const EdgePolicy& policy) {
            const auto& [floating_ip, snat, routed] =
                *generations
                     .insert({policy.FindGeneration(flow.slot, AssignmentKind::kFloatingIp),
                              policy.FindGeneration(flow.slot, AssignmentKind::kSnat),
                              policy.FindGeneration(flow.slot, AssignmentKind::kRouted)})
                     .first;
            const bool has_assignment =
                flow.peer_endpoint.address.family == IpFamily::kV6 ? routed.has_value()
                : flow.is_vm_opener                                ? floating_ip || snat
                                                                   : floating_ip && (packet.is_from_vm ||
                                                      policy.HasFloatingAddress(flow.slot, packet.destination.address));
            return !has_assignment || !policy.AllowsRules(flow.slot, flow.peer, flow.is_vm_opener);
          });
  return !may_be_denied && generations.size() == 1 && !flow.may_have_expired;
}

void EdgeOracle::CheckLiveness(size_t packet, bool is_settled, bool is_restored) {
  const EdgePacket& sent = packets[packet];
  const EdgeFlow& flow = flows[sent.flow];
  RealTime sync_time = sent.time - kDeadline;
  const auto may_deny = [&](const EdgePolicy& policy) {
    return !policy.AllowsRules(flow.slot, flow.peer, flow.is_vm_opener) ||
           policy.FindGeneration(flow.slot, GetKind(flow)) !=
               editor_.GetTimeline(flow.tenant).GetLatest().FindGeneration(flow.slot, GetKind(flow));
  };
  const bool is_required =
      IsOpenRequired(sent) || (is_settled && sent.kind == Kind::kData && IsIntact(flow, world_.now()) &&
                               IsPathWorking(sent, sync_time) && sync_time != RealTime::min() &&
                               !editor_.GetTimeline(flow.tenant).HasVersionSince(sync_time, world_.now(), may_deny));
  if (!is_required) return;
  ++result_.required_count;
  result_.restored_count += is_restored ? 1 : 0;
  if (!sent.has_passed) ReportViolation("P2", packet, "did not pass");
}

}  // namespace epochwall::simulator

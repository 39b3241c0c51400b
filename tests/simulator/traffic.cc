#include "traffic.h"

namespace epochwall::simulator {
namespace {

using State = TcpSocket::State;

// As TIME_WAIT does, this outlasts the network's duplicates.
constexpr Duration kTcpReuseDelay = 4500ms;
constexpr Duration kDatagramReuseDelay = 190s;
constexpr std::array kProtocols{Protocol::kTcp, Protocol::kTcp, Protocol::kUdp, Protocol::kUdp, Protocol::kIcmp};

void ForEachPair(const std::function<void(size_t tenant, size_t opener, size_t responder)>& visit) {
  for (size_t index = 0; index < kTenantCount * kSlotCount * kSlotCount; ++index) {
    const size_t opener = index % kSlotCount;
    const size_t responder = index / kSlotCount % kSlotCount;
    if (opener != responder) visit(index / (kSlotCount * kSlotCount), opener, responder);
  }
}

}  // namespace

bool Traffic::IsEstablished(size_t flow) const {
  return behaviors_[flow].IsLive() && vms_.GetState(flow, behaviors_[flow].opener) == State::kEstablished;
}

void Traffic::RunRound() {
  if (behaviors_.size() < 6 || world_.random().DrawChance(0.5)) OpenRandomFlow();
  for (size_t flow = 0; flow < behaviors_.size(); ++flow) {
    if (!behaviors_[flow].IsLive()) continue;
    world_.ScheduleAfter(world_.random().DrawDuration(0s, 190ms), [this, flow] { SendFromRandomSide(flow); });
  }
}

void Traffic::OpenRandomFlow() {
  Random& random = world_.random();
  const bool is_full = std::cmp_greater_equal(std::ranges::count_if(behaviors_, &Behavior::IsLive),
                                              world_.profile().max_live_flow_count);
  if (behaviors_.empty() || (!is_full && !random.DrawChance(0.4))) return OpenFlowOnNewTuple();
  const size_t flow = random.DrawIndex(behaviors_.size());
  const bool is_tcp = GetFlow(flow).protocol == Protocol::kTcp;
  if (behaviors_[flow].IsLive()) {
    if (is_tcp) EndConnection(flow);
  } else if (world_.now() >= behaviors_[flow].ended_at + (is_tcp ? kTcpReuseDelay : kDatagramReuseDelay)) {
    ReuseTuple(flow, 1);
  }
}

void Traffic::ReuseTuple(size_t flow, double reversal_probability) {
  const bool is_reversed =
      GetFlow(flow).protocol != Protocol::kIcmp && world_.random().DrawChance(reversal_probability);
  OpenConnection(flow, is_reversed ? 1 - behaviors_[flow].opener : behaviors_[flow].opener);
}

void Traffic::ReopenTcpConnections(double share) {
  for (size_t flow = 0; flow < behaviors_.size(); ++flow) {
    if (GetFlow(flow).protocol != Protocol::kTcp || !world_.random().DrawChance(share)) continue;
    for (const Side side : kSides) vms_.Close(flow, side, Vms::CloseMode::kSilent);
    ReuseTuple(flow, 0.75);
  }
}

// An aborted connection has no TIME_WAIT, so its duplicates may arrive after the next connection has opened.
void Traffic::ScheduleTupleReuse(size_t flow) {
  Random& random = world_.random();
  const Duration lifetime = random.DrawDuration(300ms, 7s);
  const Duration delay = DrawCollision() ? random.DrawDuration(0s, 200ms) : random.DrawDuration(500ms, kTcpReuseDelay);
  const size_t count = behaviors_[flow].connection_count;
  world_.ScheduleAfter(lifetime, [this, flow, count] {
    if (behaviors_[flow].connection_count == count && behaviors_[flow].IsLive()) EndConnection(flow);
  });
  world_.ScheduleAfter(lifetime + delay, [this, flow, count] {
    if (behaviors_[flow].connection_count == count) ReuseTuple(flow, 0.75);
  });
}

// One side closes. The other may keep its socket, unless it hears of that.
void Traffic::EndConnection(size_t flow) {
  using enum Vms::CloseMode;
  constexpr std::array kModes{kSilent, kReset, kFin};
  Random& random = world_.random();
  behaviors_[flow].ended_at = world_.now();
  const Side side = random.DrawIndex(2);
  const bool is_tcp = GetFlow(flow).protocol == Protocol::kTcp;
  const Vms::CloseMode mode = random.DrawElement(kModes);
  vms_.Close(flow, side, mode);
  if (!is_tcp || (mode != kFin && random.DrawChance(0.6))) vms_.Close(flow, 1 - side, kSilent);
}

// After an idle period, the tuples of the flows that ended before it are reused.
void Traffic::OpenInitialFlows() {
  for (size_t flow = 0; flow < world_.profile().initial_flow_count; ++flow) {
    const bool is_reusable = flow < behaviors_.size() && behaviors_[flow].ended_at < world_.now() - kDatagramReuseDelay;
    is_reusable ? ReuseTuple(flow, 0.75) : OpenFlowOnNewTuple();
  }
}

void Traffic::OpenFlowOnNewTuple() {
  Random& random = world_.random();
  const Protocol protocol = random.DrawElement(kProtocols);
  const size_t tenant = random.DrawChance(0.6) ? 0 : 1;
  size_t opener = random.DrawIndex(kSlotCount);
  size_t responder = (opener + 1 + random.DrawIndex(kSlotCount - 1)) % kSlotCount;
  if (tenant == 1 && random.DrawChance(0.3)) {
    opener = 0;
    responder = kVirtualAddress;
    if (random.DrawChance(0.4)) std::swap(opener, responder);
  }
  OpenNewFlow(protocol, tenant, opener, responder);
}

void Traffic::OpenFlowsOnHost(size_t host) {
  ForEachPair([&](size_t tenant, size_t opener, size_t responder) {
    if (editor_.GetAttachment(tenant, opener).settings.host != host) return;
    if (editor_.GetAttachment(tenant, responder).settings.host == host || world_.random().DrawChance(0.3)) {
      OpenNewFlow(world_.random().DrawElement(kProtocols), tenant, opener, responder);
    }
  });
}

void Traffic::OpenUdpFlowsToHost(size_t host) {
  ForEachPair([&](size_t tenant, size_t opener, size_t responder) {
    if (editor_.GetAttachment(tenant, responder).settings.host != host) return;
    OpenNewFlow(Protocol::kUdp, tenant, opener, responder);
  });
}

void Traffic::OpenFlowsBetweenAllVms() { ForEachPair(std::bind_front(&Traffic::OpenNewFlow, this, Protocol::kTcp)); }

size_t Traffic::AddFlow(Protocol protocol, size_t tenant, size_t opener, size_t responder) {
  Random& random = world_.random();
  behaviors_.push_back({.ended_at = world_.now()});
  // A bulk stream skips up to 64 MiB with each segment, so that its numbers wrap within a run.
  return vms_.AddFlow(tenant, protocol, {opener, responder},
                      {.accept_probability = random.DrawChance(0.2) ? 0.5 : 1,
                       .answer_probability = random.DrawChance(0.4) ? 0.4 : 1,
                       .max_skipped_bytes = random.DrawChance(0.25) ? 1U << (10 + random.DrawIndex(17)) : 0,
                       .reuses_sequence_numbers = DrawCollision()});
}

void Traffic::OpenNewFlow(Protocol protocol, size_t tenant, size_t opener, size_t responder) {
  OpenConnection(AddFlow(protocol, tenant, opener, responder), 0);
}

void Traffic::OpenConnection(size_t flow, Side opener) {
  constexpr std::array kOpenerShares{0.02, 0.5, 0.98};
  Random& random = world_.random();
  const Protocol protocol = GetFlow(flow).protocol;
  Behavior& behavior = behaviors_[flow];
  behavior = {.opener = opener,
              .opener_share = random.DrawElement(kOpenerShares),
              .send_probability = random.DrawChance(0.25) ? 0.1 : 1,
              .stray_probability = DrawCollision() ? 0.1 : 0,
              .ended_at = RealTime::max(),
              .connection_count = behavior.connection_count + 1};
  vms_.Open(flow, opener);
  if (protocol != Protocol::kIcmp && DrawCollision() && random.DrawChance(0.3)) {
    world_.ScheduleAfter(random.DrawDuration(0s, 3ms), [this, flow, opener] { vms_.Open(flow, 1 - opener); });
  }
  if (world_.profile().fault_mix != FaultMix::kRecovery) return;
  if (random.DrawChance(0.3)) behavior.send_probability = 0.03;
  if (protocol == Protocol::kTcp && random.DrawChance(behavior.connection_count > 1 ? 0.4 : 0.8)) {
    ScheduleTupleReuse(flow);
  }
}

void Traffic::StartIdlePeriod(Duration duration) {
  for (size_t flow = 0; flow < behaviors_.size(); ++flow) {
    if (GetFlow(flow).protocol == Protocol::kTcp || !behaviors_[flow].IsLive()) continue;
    if (IsEstablished(flow) && world_.random().DrawChance(0.4)) {
      SendPeriodically(flow, world_.random().DrawIndex(2), world_.now() + duration);
    } else {
      EndConnection(flow);
    }
  }
}

void Traffic::SendPeriodically(size_t flow, Side side, RealTime end_time) {
  if (world_.now() >= end_time) return;
  vms_.Send(flow, side);
  world_.ScheduleAfter(world_.random().DrawDuration(5s, 25s), [=, this] { SendPeriodically(flow, side, end_time); });
}

void Traffic::SendFromBothEndsOfEachFlow() {
  for (size_t flow = 0; flow < behaviors_.size(); ++flow) {
    if (!IsEstablished(flow)) continue;
    const Side first_side = world_.random().DrawIndex(2);
    vms_.Send(flow, first_side);
    world_.ScheduleAfter(100ms, [this, flow, first_side] { vms_.Send(flow, 1 - first_side); });
  }
}

void Traffic::SilenceHost(size_t host, Duration duration) {
  for (size_t flow = 0; flow < behaviors_.size(); ++flow) {
    for (const Side side : {1 - behaviors_[flow].opener, behaviors_[flow].opener}) {
      const Attachment* const owner = editor_.ResolveOwner(GetFlow(flow).tenant, GetFlow(flow).addresses[side]);
      if (!IsEstablished(flow) || owner == nullptr || owner->settings.host != host) continue;
      behaviors_[flow].silent_until = world_.now() + duration;
      world_.ScheduleAfter(duration, [this, flow, side] {
        if (behaviors_[flow].IsLive()) vms_.Send(flow, side);
      });
      break;
    }
  }
}

void Traffic::FloodFromHost(size_t host, size_t packet_count) {
  std::set<PortId> flooding_ports;
  ForEachPair([&](size_t tenant, size_t opener, size_t responder) {
    const Attachment& source = editor_.GetAttachment(tenant, opener);
    const VmAddress destination{editor_.GetAttachment(tenant, responder).vm, responder};
    if (source.settings.host == host && !editor_.history().MayAllow(world_.now(), {source.vm, opener}, destination) &&
        flooding_ports.insert(source.port).second) {
      vms_.Send(AddFlow(Protocol::kUdp, tenant, opener, responder), 0, packet_count);
    }
  });
}

void Traffic::SendFromRandomSide(size_t flow) {
  constexpr std::array kStrayKinds{PacketKind::kSyn, PacketKind::kSyn, PacketKind::kSynAck, PacketKind::kReset};
  Random& random = world_.random();
  const Behavior& behavior = behaviors_[flow];
  const Side opener = behavior.opener;
  if (!behavior.IsLive() || world_.now() < behavior.silent_until) return;
  const bool is_shared = std::ranges::count(GetFlow(flow).addresses, kVirtualAddress) != 0;
  if (is_shared && random.DrawChance(0.04)) vms_.SelectOwner(flow, random.DrawElement(kVirtualSlots));
  const bool can_reply = vms_.GetState(flow, 1 - opener) != State::kClosed;
  if (!IsEstablished(flow)) {
    if (can_reply && random.DrawChance(0.5)) return vms_.Send(flow, 1 - opener);
    return vms_.GetState(flow, opener) == State::kClosed ? vms_.Open(flow, opener) : vms_.Send(flow, opener);
  }
  if (random.DrawChance(behavior.stray_probability)) {
    const Side side = random.DrawIndex(2);
    vms_.SendStray(flow, side, random.DrawElement(kStrayKinds));
  } else if (random.DrawChance(behavior.send_probability)) {
    vms_.Send(flow, can_reply && !random.DrawChance(behavior.opener_share) ? 1 - opener : opener);
  }
}

}  // namespace epochwall::simulator

#include "network.h"

namespace epochwall::simulator {
namespace {

using replication::LinkId;

constexpr Duration kRetransmissionInterval = 200ms;

}  // namespace

void Network::Cut(const Node& source, const Node& target, Duration duration) {
  RealTime& end = cut_until_[{&source, &target}];
  end = std::max(end, world_.now() + duration);
}

void Network::DelayControlMessages(const Node& target, Duration duration, Duration delay) {
  world_.Trace("delay control messages to {} by {:.3f} s for {:.3f} s", target.name(), ToSeconds(delay),
               ToSeconds(duration));
  ControlDelay& entry = control_delays_[&target];
  entry = {std::max(entry.end_time, world_.now() + duration), delay};
}

void Network::Heal() {
  is_lossy_ = false;
  cut_until_.clear();
  control_delays_.clear();
}

bool Network::IsCut(const Node& source, const Node& target) const {
  const auto cut = cut_until_.find({&source, &target});
  return cut != cut_until_.end() && world_.now() < cut->second;
}

Duration Network::DrawControlDelay(const Node& target) {
  const ControlDelay& entry = control_delays_[&target];
  return DrawDelay() + (world_.now() < entry.end_time ? entry.delay : 0s);
}

void Network::DeliverAfter(Duration delay, Node& target, Action receive) {
  world_.ScheduleAfter(delay, [&target, receive = std::move(receive)] { target.Execute(receive); });
}

bool Network::SendDatagram(const Node& source, Node& target, const Action& receive) {
  Random& random = world_.random();
  if (IsCut(source, target) || (is_lossy_ && random.DrawChance(world_.profile().loss_probability))) return false;
  DeliverAfter(DrawDelay(), target, receive);
  if (is_lossy_ && random.DrawChance(world_.profile().duplication_probability)) {
    DeliverAfter(random.DrawDuration(0s, kMaxDuplicateDelay), target, receive);
  }
  return true;
}

void Network::SendMessage(const Node& source, Node& target, Action receive) {
  if (IsCut(source, target)) return;
  world_.ScheduleAfter(DrawDelay(), [&target, incarnation = target.incarnation(), receive = std::move(receive)] {
    target.Execute(incarnation, receive);
  });
}

// Holds the events on their way to this end, and delivers them in order once no cut is in the way.
struct Transport::LinkEnd : std::enable_shared_from_this<LinkEnd> {
  using Handler = std::function<void(LinkEnd&)>;

  LinkEnd(Network& link_network, Node& own_node, Node& other_node)
      : network(link_network), node(own_node), peer_node(other_node), incarnation(own_node.incarnation()) {}

  void Enqueue(Handler handler) {
    inbound.emplace_back(network.world().now() + network.DrawControlDelay(node), std::move(handler));
    if (inbound.size() == 1) ScheduleDelivery(inbound.front().first);
  }

  void ScheduleDelivery(RealTime time) {
    network.world().ScheduleAt(time, [self = shared_from_this()] { self->DeliverNext(); });
  }

  void DeliverNext() {
    if (network.IsCut(peer_node, node)) return ScheduleDelivery(network.world().now() + kRetransmissionInterval);
    Handler handler = std::move(inbound.front().second);
    inbound.pop_front();
    if (!inbound.empty()) ScheduleDelivery(inbound.front().first);
    node.Execute(incarnation, [self = shared_from_this(), handler = std::move(handler)] {
      if (self->transport != nullptr) handler(*self);
    });
  }

  void EnqueueClose() {
    Enqueue([](LinkEnd& end) {
      end.transport->Close(end.id);
      end.node.GetLinkEndpoint()->HandleClose(end.node.ReadClock(), end.id);
    });
  }

  Network& network;
  Node& node;
  Node& peer_node;
  uint64_t incarnation;
  Transport* transport = nullptr;  // Null once closed.
  LinkId id = LinkId::kNone;
  std::weak_ptr<LinkEnd> peer;
  std::deque<std::pair<RealTime, Handler>> inbound;
};

Transport::Transport(Network& network, Node& node, Listeners& listeners)
    : network_(network), node_(node), listeners_(listeners) {
  if (node.identity().role == kRelayRole || node.identity().role == kLeafRole) listeners_[node.name()] = this;
}

Transport::~Transport() {
  listeners_.erase(node_.name());
  while (!links_.empty()) Close(links_.begin()->first);
}

LinkId Transport::Register(const std::shared_ptr<LinkEnd>& end) {
  end->transport = this;
  end->id = LinkId{++link_count_};
  links_[end->id] = end;
  return end->id;
}

LinkId Transport::Connect(const proto::Relay& relay) {
  const auto listener = listeners_.find(relay.name());
  if (listener == listeners_.end()) {
    const auto refused = std::make_shared<LinkEnd>(network_, node_, node_);
    refused->EnqueueClose();
    return Register(refused);
  }
  Transport& server = *listener->second;
  const auto local = std::make_shared<LinkEnd>(network_, node_, server.node_);
  const auto remote = std::make_shared<LinkEnd>(network_, server.node_, node_);
  local->peer = remote;
  remote->peer = local;
  server.Register(remote);
  remote->Enqueue([](LinkEnd& end) {
    end.node.GetLinkEndpoint()->HandleAccept(end.node.ReadClock(), end.id, end.peer_node.identity());
  });
  return Register(local);
}

void Transport::Send(LinkId link, std::string_view message) {
  const auto end = links_.find(link);
  const auto peer = end == links_.end() ? nullptr : end->second->peer.lock();
  if (!peer) return;
  peer->Enqueue([message = std::string(message)](LinkEnd& receiver) {
    receiver.transport->received_at_ = receiver.network.world().now();
    receiver.node.GetLinkEndpoint()->HandleMessage(receiver.node.ReadClock(), receiver.id, message);
  });
}

void Transport::Close(LinkId link) {
  const auto entry = links_.extract(link);
  if (entry.empty()) return;
  entry.mapped()->transport = nullptr;
  if (const auto peer = entry.mapped()->peer.lock()) peer->EnqueueClose();
}

}  // namespace epochwall::simulator

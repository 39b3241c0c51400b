#include "switch/pipeline/port_state_store.h"

namespace epochwall::datapath {
namespace {

// For the pages of ports that the previous process had and this one has not added.
constexpr Duration kInheritedPageTimeout = 60s;

// The `previous` binding's state, or else the previous process's, or else null.
template <typename State>
std::unique_ptr<State> InheritState(Instant now, const PortStorage& storage, std::unique_ptr<State> previous) {
  if (!previous) return State::IsInherited(storage) ? std::make_unique<State>(now, storage) : nullptr;
  previous->SetBinding(storage.binding);
  return previous;
}

}  // namespace

Ipv4IdTranslator& PortStateStore::GetIdTranslator(Instant now, LocalPort& port, PortRowKind kind) {
  ExternalState& state = port.GetExternalState();
  std::unique_ptr<Ipv4IdTranslator>& ids =
      kind == PortRowKind::kOutboundIpv4Id ? state.outbound_ids : state.inbound_ids;
  if (!ids) ids = std::make_unique<Ipv4IdTranslator>(now, GetStorage(port), kind);
  return *ids;
}

void PortStateStore::AttachState(LocalPort& port) {
  const Instant now = context_.now;
  const PortStorage storage = GetStorage(port);
  const std::optional<policy::Placement> placement = context_.store.FindPlacement(port.id);
  DetachedState previous;
  if (auto found = detached_states_.extract(port.id)) previous = std::move(found.mapped());
  // A host that has had the port in between redirects later packets.
  if (placement->first_binding == 0 || previous.binding < placement->first_binding) previous.redirect_order.reset();
  port.fragments = InheritState(now, storage, std::move(port.fragments));
  port.redirect_order = InheritState(now, storage, std::move(previous.redirect_order));
  port.sender_order = InheritState(now, storage, std::move(previous.sender_order));
  if (previous.outbound_ids) {
    previous.outbound_ids->SetBinding(storage.binding);
    port.GetExternalState().outbound_ids = std::move(previous.outbound_ids);
  }
  for (const policy::Listing& listing : placement->holders) {
    if (!listing.is_exception) continue;
    if (!port.redirect_order) port.redirect_order = std::make_unique<RedirectOrder>(now, storage);
    port.redirect_order->AddPreviousHost(listing.host);
  }
}

void PortStateStore::DetachState(LocalPort& port) {
  detached_states_[port.id] = {port.binding, std::move(port.redirect_order), std::move(port.sender_order),
                               port.external ? std::move(port.external->outbound_ids) : nullptr};
}

void PortStateStore::FreeDetachedState() {
  detached_states_.clear();
  if (context_.now >= context_.start_time + kInheritedPageTimeout) pool_.FreeInheritedPages();
}

}  // namespace epochwall::datapath

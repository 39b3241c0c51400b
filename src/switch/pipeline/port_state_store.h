// Carries a port's FragmentTracker, RedirectOrder, SenderOrder and Ipv4IdTranslator over a restart, or a new binding on
// this host.
#pragma once

#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

class PortStateStore {
 public:
  explicit PortStateStore(Context& context) : context_(context), pool_(context.pages) {}

  PortStorage GetStorage(const LocalPort& port) { return {&pool_, port.id, port.binding}; }
  // `kind` is kOutboundIpv4Id or kInboundIpv4Id.
  Ipv4IdTranslator& GetIdTranslator(Instant now, LocalPort& port, PortRowKind kind);
  // After PortTable::Add.
  void AttachState(LocalPort& port);
  // Before PortTable::Erase. The port's next binding can have the state until FreeDetachedState.
  void DetachState(LocalPort& port);
  void FreeDetachedState();
  // Must precede the destruction of the ports.
  void RetainPages() { pool_.RetainPages(); }

 private:
  struct DetachedState {
    Epoch binding = 0;
    std::unique_ptr<RedirectOrder> redirect_order;
    std::unique_ptr<SenderOrder> sender_order;
    std::unique_ptr<Ipv4IdTranslator> outbound_ids;
  };

  Context& context_;
  PortPagePool pool_;
  std::map<PortId, DetachedState> detached_states_;
};

}  // namespace epochwall::datapath

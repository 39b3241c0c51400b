// Keeps each connection in order at a port that has just migrated here.
//
// A sender's packets first come through the port's previous host and then directly, and that host may pass one on at
// any later time. The two paths have separate sequence numbers, but a sender that has applied or saved a binding never
// returns to an earlier one. So a redirected packet has been overtaken if such a sender's packet for a later binding
// was delivered, and is then dropped.
#pragma once

#include "common/clock.h"
#include "switch/pipeline/flow_records.h"

namespace epochwall::datapath {

// Whether the packet came by an announced route that its sender may forget at a restart.
inline bool MayHaveUnsavedLocation(const packet::PacketHeader& header, Epoch binding) {
  return !header.Has(packet::PacketHeader::kRedirected) && header.destination_binding < binding &&
         header.Has(packet::PacketHeader::kUnsavedLocation);
}

class RedirectOrder {
 public:
  static bool IsInherited(const PortStorage& storage) { return storage.HasInheritedRows(PortRowKind::kPreviousHost); }

  RedirectOrder(Instant now, const PortStorage& storage)
      : previous_hosts_(storage, PortRowKind::kPreviousHost), bindings_(storage, PortRowKind::kRedirectOrder) {
    ExtendLifetime(now);
  }

  // The placement lists a silent one only briefly, but it may still have packets.
  void AddPreviousHost(HostNumber host) {
    if (std::ranges::none_of(ListPreviousHosts(), [&](const HostNumber* other) { return *other == host; }))
      previous_hosts_.AddRow(host);
  }
  std::vector<HostNumber*> ListPreviousHosts() const { return previous_hosts_.ListRows(); }

  void RecordDelivery(const packet::PacketHeader& header, const packet::IpPacket& ip, size_t port_entry_count) {
    Epoch* const binding =
        bindings_.FindOrAddRecord(bindings_.HashFlow(header, ip, header.source_binding), port_entry_count);
    if (binding == nullptr) return;
    *binding = std::max(*binding, header.Has(packet::PacketHeader::kRedirected) ? header.destination_binding : kDirect);
  }
  // For a redirected packet.
  bool IsOvertaken(const packet::PacketHeader& header, const packet::IpPacket& ip) const {
    const Epoch* const binding = bindings_.FindRecord(bindings_.HashFlow(header, ip, header.source_binding));
    return binding != nullptr && *binding > header.destination_binding;
  }
  // While a previous host or a sender has not applied the port's binding.
  void ExtendLifetime(Instant now) { expiry_ = now + kLifetime; }
  bool IsExpired(Instant now) const { return now >= expiry_; }
  void SetBinding(Epoch binding) {
    previous_hosts_.SetBinding(binding);
    bindings_.SetBinding(binding);
  }

 private:
  static constexpr Epoch kDirect = UINT64_MAX;
  static constexpr Duration kLifetime = 5s;  // Longer than a packet may be held at both hosts.

  PortRows<HostNumber> previous_hosts_;
  FlowRecords<Epoch> bindings_;
  Instant expiry_;
};

}  // namespace epochwall::datapath

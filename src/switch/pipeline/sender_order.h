// Keeps each connection in order at a port whose peer has just migrated.
//
// The peer's previous host may send a packet that has waited there, for as long as its stamp has a lease. That packet
// has been overtaken if one from a later binding was delivered, and is then dropped.
#pragma once

#include "common/clock.h"
#include "switch/pipeline/flow_records.h"

namespace epochwall::datapath {

class SenderOrder {
 public:
  static bool IsInherited(const PortStorage& storage) { return storage.HasInheritedRows(PortRowKind::kSenderOrder); }

  SenderOrder(Instant now, const PortStorage& storage)
      : senders_(storage, PortRowKind::kSenderOrder), expiry_(now + kLifetime) {}

  // For a packet whose source binding is later than the epoch of some lease.
  void RecordDelivery(Instant now, const packet::PacketHeader& header, const packet::IpPacket& ip,
                      size_t port_entry_count) {
    Sender* const sender = senders_.FindOrAddRecord(senders_.HashFlow(header, ip), port_entry_count);
    if (sender != nullptr && header.source_binding > sender->binding) {
      sender->address = header.sender;
      conntrack::OrderStores();
      sender->binding = header.source_binding;
    }
    expiry_ = now + kLifetime;
  }
  // A header's binding may be rounded up, so it alone does not show a migration.
  bool IsOvertaken(const packet::PacketHeader& header, const packet::IpPacket& ip) const {
    const Sender* const sender = senders_.FindRecord(senders_.HashFlow(header, ip));
    return sender != nullptr && sender->binding > header.stamp && sender->address != header.sender;
  }
  bool IsExpired(Instant now) const { return now >= expiry_; }
  void SetBinding(Epoch binding) { senders_.SetBinding(binding); }

 private:
  static constexpr Duration kLifetime = 5s;  // Longer than a lease.

  struct Sender {
    Epoch binding = 0;
    Endpoint address;
  };

  FlowRecords<Sender> senders_;
  Instant expiry_;
};

}  // namespace epochwall::datapath

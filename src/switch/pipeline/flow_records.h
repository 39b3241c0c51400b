// A value for each flow that one port has received, for RedirectOrder and SenderOrder. It survives a restart.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "switch/conntrack/key.h"
#include "switch/packet/tunnel.h"
#include "switch/pipeline/port_rows.h"

namespace epochwall::datapath {

template <typename Value>
class FlowRecords {
 public:
  FlowRecords(const PortStorage& storage, PortRowKind kind) : rows_(storage, kind) {
    for (Row* row : rows_.ListRows()) index_[row->flow_hash] = &row->value;
  }

  // A SYN is not ordered with its tuple's connection.
  uint64_t HashFlow(const packet::PacketHeader& header, const packet::IpPacket& ip, Epoch source_binding = 0) const {
    return hasher_.HashPair(hasher_.HashKey(ip.tcp_flags & packet::kTcpSyn, conntrack::Key::FromTuple(ip.tuple)),
                            hasher_.HashPair(ToNumber(header.source_port), source_binding));
  }
  Value* FindRecord(uint64_t flow_hash) const {
    const auto found = index_.find(flow_hash);
    return found != index_.end() ? found->second : nullptr;
  }
  // Returns null at the limit. That keeps the earliest flows, which are the likeliest to have delayed packets.
  Value* FindOrAddRecord(uint64_t flow_hash, size_t port_entry_count) {
    Value* const value = FindRecord(flow_hash);
    if (value != nullptr || index_.size() >= kSpareRecordCount + 2 * port_entry_count) return value;
    return index_[flow_hash] = &rows_.AddRow({flow_hash}).value;
  }
  void SetBinding(Epoch binding) { rows_.SetBinding(binding); }

 private:
  static constexpr size_t kSpareRecordCount = 57344;  // For flows that have ended, or have yet to be restored.

  struct Row {
    uint64_t flow_hash = 0;
    Value value{};
  };

  PortRows<Row> rows_;
  // The same in every process. A chosen collision costs only the tenant's own late packets.
  conntrack::Hasher hasher_{0};
  absl::flat_hash_map<uint64_t, Value*> index_;
};

}  // namespace epochwall::datapath

// Finds the flow of an ICMP reply whose type a rule may allow without a query, and of an error that quotes one.
//
// Such a packet belongs to its query's flow while the port has that entry, also a blocked one. Only otherwise is the
// reply a flow of its own. Every `tuple` is as the VM of `port`
// sends it, and has the ports that were parsed.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// Brings the query's entries up to date, or returns the wait for their revalidation or restore.
PacketDisposition RefreshQueryEntries(Core& core, LocalPort& port, const packet::Tuple& tuple);

struct QueryEntry {
  Slot slot = kNoSlot;
  packet::FlowPorts ports;
  bool is_allowed = false;
};

// A node information query may have an entry for each code. Returns the latest allowed one, or else a blocked one.
// `remote_port` 0 matches any.
std::optional<QueryEntry> FindQueryEntry(const Core& core, const LocalPort& port, const packet::Tuple& tuple,
                                         PortId remote_port = {});

// The ports of the query's entry, or else `unsolicited_ports` if the rules allow that flow, or else those of `tuple`.
packet::FlowPorts ResolveIcmpPorts(const Core& core, const LocalPort& port, const packet::Tuple& tuple,
                                   packet::FlowPorts unsolicited_ports, VerdictUse use);

}  // namespace epochwall::datapath

// The classic BPF programs with which the kernel chooses a datagram's socket in an SO_REUSEPORT group.
#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <map>
#include <vector>

#include "common/ip_address.h"

namespace epochwall::vswitch {

// For every datagram that no rule names.
inline constexpr uint32_t kDefaultQueueIndex = 0;
// Of the tunnel.
inline constexpr uint32_t kPeerMessageQueueIndex = 1;

// From a key to a queue's index.
using SteeringRules = std::map<uint64_t, uint32_t>;
using SteeringProgram = std::vector<sock_filter>;

constexpr uint64_t GetSourceKey(Endpoint source) { return uint64_t{source.address} << 16 | source.port; }

// The keys are those of GetSourceKey. `port_rules` has a source's exceptions, by the first frame's port number.
SteeringProgram BuildVmLinkProgram(const SteeringRules& rules, const std::map<uint64_t, SteeringRules>& port_rules);
// A key for every VNI without a rule of its own.
inline constexpr uint32_t kAnyVni = UINT32_MAX;
// The keys are VNIs. With `adds_flow_class`, a datagram's flow class is added to its rule's index.
SteeringProgram BuildTunnelProgram(const SteeringRules& rules, bool adds_flow_class);

}  // namespace epochwall::vswitch

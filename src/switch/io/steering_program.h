// The classic BPF program with which the kernel chooses a datagram's socket in an SO_REUSEPORT group.
#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace epochwall::vswitch {

inline constexpr uint32_t kSharedQueueIndex = 0;
inline constexpr uint32_t kPeerMessageQueueIndex = 1;
inline constexpr uint32_t kPortKeySize = 7;
inline constexpr uint32_t kVniKeySize = 3;

struct LinkLayout {
  uint32_t key_offset = 0;         // Of the key, which implies the tenant: a port's number or a VNI.
  bool has_peer_messages = false;  // Datagrams with Geneve's O bit go to kPeerMessageQueueIndex.
  uint32_t key_size = kPortKeySize;
};

struct SteeringRule {
  uint64_t key = 0;
  uint32_t queue_index = 0;
};

// `rules` are sorted by key. Other keys, and datagrams that are too short for one, go to `default_index`. Without it
// they follow a nearby rule, and the program's size depends only on how often the queue changes from rule to rule.
std::vector<sock_filter> BuildSteeringProgram(LinkLayout layout, std::span<const SteeringRule> rules,
                                              std::optional<uint32_t> default_index);
// The same for keys whose queues alternate. It takes one instruction for each key outside `default_index`, but at most
// three for 32 consecutive numbers.
std::vector<sock_filter> BuildBitmapSteeringProgram(LinkLayout layout, std::span<const SteeringRule> rules,
                                                    uint32_t default_index);

}  // namespace epochwall::vswitch

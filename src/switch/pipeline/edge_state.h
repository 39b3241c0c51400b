// What the shards of a gateway share. All of it is thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "common/relaxed.h"
#include "switch/packet/packet_header.h"

namespace epochwall::proto {
class GatewayState;
}

namespace epochwall::datapath {

// The hosts whose own verdicts may be too old for any lease, and which therefore get stamps. A collision only makes
// another host get them too.
class CutOffHosts {
 public:
  void AddHost(Instant now, Endpoint host) {
    Relaxed<Instant>& expiry = expiries_[GetIndex(host)];
    if (Instant(expiry) < now + kTimeout / 2) expiry = now + kTimeout;
  }
  bool Contains(Instant now, Endpoint host) const { return now < Instant(expiries_[GetIndex(host)]); }

 private:
  static constexpr Duration kTimeout = 10s;
  static constexpr int kIndexBitCount = 12;

  static size_t GetIndex(Endpoint host) { return (host.address + host.port) * 0x9e3779b1U >> (32 - kIndexBitCount); }

  std::array<Relaxed<Instant>, 1 << kIndexBitCount> expiries_{};
};

// The hosts that do not hear this gateway, each with a gateway that it hears and that passes its packets on.
class Detours {
 public:
  // For each offer. The detour is used only once they have continued for longer than a host needs to hear this gateway
  // again, because those that waited through a pause are outdated.
  void AddDetour(Instant now, Endpoint host, Endpoint gateway);
  void RemoveDetour(Instant now, Endpoint host);
  // Returns `host` if it has no detour.
  Endpoint GetNextHop(Instant now, Endpoint host) { return now < Instant(max_expiry_) ? FindNextHop(now, host) : host; }

 private:
  struct Detour {
    Endpoint gateway;
    Instant start_time = Instant::min();  // Of the first offer without a gap since.
    Instant offer_time = Instant::min();  // Of the last.
  };

  Endpoint FindNextHop(Instant now, Endpoint host);

  Relaxed<Instant> max_expiry_;
  std::mutex mutex_;
  absl::flat_hash_map<Endpoint, Detour> detours_;
};

// As SenderOrder, for the packets that leave from ports which have just migrated.
class OutboundSenders {
 public:
  // Returns false if a later packet of the flow has left, from its port's next host. No lease is below `min_epoch`.
  bool RecordPacket(Instant now, Epoch min_epoch, const packet::PacketHeader& header, const packet::IpPacket& ip) {
    const bool has_migrated = header.source_binding > min_epoch;
    // Only a packet with an older stamp than some recorded binding can have been overtaken.
    return (!has_migrated && header.stamp >= max_binding_.load(std::memory_order_relaxed)) ||
           RecordSender(now, has_migrated, header, ip);
  }

 private:
  struct Sender {
    Epoch binding = 0;
    Endpoint address;
  };
  // Workers seldom wait for each other.
  struct Part {
    std::mutex mutex;
    Instant expiry{};
    absl::flat_hash_map<uint64_t, Sender> senders;  // By the hash of the flow.
  };

  bool RecordSender(Instant now, bool has_migrated, const packet::PacketHeader& header, const packet::IpPacket& ip);

  std::atomic<Epoch> max_binding_ = 0;
  std::array<Part, 64> parts_;
};

// The destination L4 ports of recent first fragments to SNAT addresses, which their later fragments lack.
class FragmentPorts {
 public:
  // IPv4 only, as SNAT is.
  struct Key {
    static Key FromPacket(const packet::IpPacket& ip) {
      return {ip.tuple.source.low << 32 | ip.tuple.destination.low, uint64_t{ip.tuple.protocol} << 32 | ip.fragment_id};
    }

    uint64_t addresses = 0;
    uint64_t protocol_and_id = 0;
  };

  // Returns false, and records nothing, if the destination address has had too many in the current period.
  bool AddPort(Instant now, Key key, uint16_t l4_port);
  std::optional<uint16_t> FindPort(Instant now, Key key);
  void ExportState(proto::GatewayState& gateway_state);
  void ImportState(const proto::GatewayState& gateway_state);

 private:
  using PortMap = absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint16_t>;

  void AdvanceTime(Instant now);

  std::mutex mutex_;
  Instant period_end_{};
  PortMap ports_;
  PortMap previous_ports_;
  absl::flat_hash_map<uint32_t, size_t> counts_;  // Of `ports_`, by destination address.
};

struct EdgeState {
  // No shard has a policy that was applied after this time.
  std::atomic<Instant> policy_time{};
  CutOffHosts cut_off_hosts;
  Detours detours;
  OutboundSenders senders;
  FragmentPorts fragment_ports;
};

}  // namespace epochwall::datapath

// Unjudged packets from one VM of a heavy tenant to another. Each VM has its own socket in this process, so that a
// flood does not overload the simulated hosts that measure the neighbours.
#pragma once

#include <stop_token>

#include "bench/host/vm_link_socket.h"
#include "bench/runner/heavy/tenant_builder.h"
#include "bench/workload/scenario.h"

namespace epochwall::bench {

// The destination ports of every stream.
inline constexpr uint16_t kFirstStreamPort = 1000;
inline constexpr uint16_t kStreamPortCount = 19'001;

struct PacketStreamOutcome {
  double seconds = 0;
  uint64_t sent_count = 0;
  uint64_t delivered_count = 0;
  Duration longest_gap{};                    // Without a delivery.
  std::vector<workload::RunTime> latencies;  // Of a sample of the delivered packets.
  double capacity = 0;                       // In packets per second. The other fields exclude its measurement.
};

class PacketStream {
 public:
  enum class Kind : uint8_t { kSyns, kEstablished, kUdp };
  struct Options {
    Kind kind = Kind::kUdp;
    uint32_t sender_host = 0;
    uint32_t receiver_host = 0;
    double packets_per_second = 0;
    uint32_t connection_count = 1;  // For kEstablished.
    uint32_t batch_size = 1;        // The most packets in one system call.
    double overload_factor = 0;     // If nonzero, the rate is this times the measured capacity.
  };

  // Creates both ports, in `groups`, and opens the connections of kEstablished. Both hosts must be on this machine.
  PacketStream(TenantBuilder& tenant, const TenantBuilder::Ids& groups, const cluster::NodeList& hosts,
               const Options& options);

  // Sends from now until `end`.
  PacketStreamOutcome SendUntil(Instant end, const std::stop_token& stop_token);

 private:
  struct Vm {
    Vm(TenantBuilder& tenant, const TenantBuilder::Ids& groups, const cluster::NodeList& hosts, uint32_t host);

    host::VmLinkSocket socket;
    TenantBuilder::Port port;
  };

  host::VmPacket MakePacket(uint64_t connection, uint8_t tcp_flags) const;
  host::VmPacket MakeLoadPacket(uint64_t index) const;
  // Repeats `packet` until `destination` receives it.
  static void DeliverPacket(Vm& source, Vm& destination, const host::VmPacket& packet);
  void OpenConnection(uint32_t connection);
  // Sends at `packets_per_second`, but never has more than `max_in_flight_count` packets undelivered.
  PacketStreamOutcome SendPackets(Instant end, const std::stop_token& stop_token, double packets_per_second,
                                  uint64_t max_in_flight_count);

  Options options_;
  Vm sender_;
  Vm receiver_;
};

}  // namespace epochwall::bench

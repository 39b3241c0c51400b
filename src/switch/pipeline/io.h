// What goes into a datapath and what comes out.
#pragma once

#include <cstdint>

#include "absl/functional/function_ref.h"
#include "common/clock.h"
#include "common/ip_address.h"
#include "protocol/lease/lease_set.h"
#include "switch/packet/ecn.h"
#include "switch/packet/ethernet_header.h"
#include "switch/packet/ip_packet.h"
#include "switch/pipeline/delivery_record.h"

namespace epochwall::datapath {

// For a packet that belongs to no port on this host, such as one that is redirected.
inline constexpr TenantId kUnknownTenant{UINT64_MAX};

// The port number in the frames between a gateway and its external device. No port has it.
inline constexpr PortId kExternalPort{(uint64_t{1} << 62) - 1};

// `wall` only dates drop samples.
struct Time {
  Instant now;
  WallTime wall;
};

// In a frame from an Ethernet port, an Ethernet frame follows the port number. No UDP datagram has this source.
inline constexpr Endpoint kEthernetSource{UINT32_MAX, 0};
// Set in the port number of such a frame to an Ethernet port.
inline constexpr uint64_t kEthernetFrameFlag = uint64_t{1} << 63;

// The `udp_address` that a port must have to send a frame from `source`.
inline Endpoint GetVmAddress(Endpoint source) { return source == kEthernetSource ? Endpoint{} : source; }

// What precedes the IP packet in a frame from `source`.
inline size_t GetFrameHeaderSize(Endpoint source) {
  return packet::kVmLinkHeaderSize + (source == kEthernetSource ? packet::kEthernetHeaderSize : 0);
}

// Input that arrives within this time of an open counts as concurrent with it. See reply_order.h.
inline constexpr Duration kMaxInputSkew = 20ms;

// Small enough for the padding of a Datagram.
using CoarseInstant = std::chrono::time_point<BootClock, std::chrono::duration<uint32_t, std::deci>>;

// One UDP payload, which may end in padding, and which the datapath may overwrite.
// A frame from a TUN port has a zero `source`.
struct Datagram {
  Endpoint source;
  std::span<uint8_t> bytes;
  packet::Ecn outer_ecn = packet::Ecn::kNotEct;  // Of a tunnel datagram.
  bool is_counted = true;  // Its sender has counted the tunnel datagram for the path (path_monitor.h).
  uint16_t gso_size = 0;   // If nonzero, the frame has a plain burst (packet/tcp_burst.h).
  CoarseInstant min_arrival_time = CoarseInstant::max();  // Only a gateway knows it.
};

// Of a port's TUN device, or of the socket at its UDP address.
enum class DeviceState : uint8_t {
  kPresent,
  kAbsent,
  kLost,     // A TUN device was attached, and is now deleted or down.
  kUnknown,  // No socket was found at the UDP address, but a NAT rule may lead to one.
};

// A period in which a worker did not read its input.
struct Pause {
  Instant start_time = Instant::min();
  Instant end_time = Instant::min();
};

struct PortQueueKeys {
  bool operator==(const PortQueueKeys&) const = default;

  TenantId tenant{};
  Endpoint udp_address;          // Zero for a TUN port.
  NetworkId previous_network{};  // Set while peers may send the previous tunnel format, whose VNI is the network's.
};

// A reserved buffer, never null, is complete when the Datapath call returns, and may be padded on the wire.
// Datagrams with the same destination and `flow_hash` should stay in order.
class Output {
 public:
  virtual ~Output() = default;

  // For the tunnel socket: at most 1,472 bytes. `tenant` is 0 for peer messages.
  virtual uint8_t* ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) = 0;
  // A VM-link frame. `udp_address` is zero for a TUN port. The frame must not be sent at or after the expiry of
  // `lease`, which has the epoch at which it passed the delivery gate.
  virtual uint8_t* ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                             lease::Lease lease) = 0;
  // The same for a frame whose lease Datapath::RevalidateDelivery can replace.
  virtual uint8_t* ReserveDelivery(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                                   lease::Lease lease, const DeliveryRecord& /*record*/) {
    return ReserveVm(tenant, udp_address, size, flow_hash, lease);
  }

  // Sends what this worker has reserved, all of which is complete. It may report counts and drops to the Datapath.
  virtual void SendReserved() {}
  // For a slice of the work that timers, epochs and answers make due: replays, the streams' rounds and plans. It is
  // skipped while this worker's unread input is owed time, so it must stay due until it has run.
  virtual void RunBackgroundWork(absl::FunctionRef<void()> work) { work(); }
  // Each worker reserves its buffers from an Output of its own. The next three are called only on worker 0's.
  virtual Output& GetWorkerOutput(size_t /*worker_index*/) { return *this; }
  // The ports of this host, whose packets may be queued by tenant. PutPort adds or replaces one.
  virtual void PutPort(PortId /*port*/, const PortQueueKeys& /*keys*/) {}
  virtual void RemovePort(PortId /*port*/) {}
  virtual DeviceState GetDeviceState(PortId /*port*/, Endpoint /*udp_address*/) { return DeviceState::kPresent; }
  // A barrier has passed once the VM frames that any worker had reserved at its start are sent or dropped, or will be
  // revalidated before they are sent. All three are called only on worker 0's Output.
  virtual uint64_t StartDeliveryBarrier() { return 0; }
  // A barrier that need only wait for the frames of tenants for which `is_affected` returns true.
  virtual uint64_t StartTenantBarrier(absl::FunctionRef<bool(TenantId)> /*is_affected*/) {
    return StartDeliveryBarrier();
  }
  virtual bool HasPassedBarrier(uint64_t /*barrier*/) const { return true; }
  // Every tunnel packet that arrived before the returned time has been passed to the datapath, or has overflowed.
  virtual Instant GetTunnelReadTime(Instant now) const { return now; }
  // Whether the datapath has returned from all of a port's frames, or a tenant's packets, that arrived before `time`.
  virtual bool HasReadVmFrames(PortId /*port*/, const PortQueueKeys& /*keys*/, Instant /*time*/) const { return true; }
  virtual bool HasReadTunnelPackets(TenantId /*tenant*/, Instant /*time*/) const { return true; }
  // This worker's, which may be the time before the switch started.
  virtual Pause GetLastPause(Instant /*now*/) const { return {}; }
};

}  // namespace epochwall::datapath

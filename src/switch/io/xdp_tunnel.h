// An AF_XDP socket on queue 0 of the tunnel's interface, beside the UDP sockets. See journal/af-xdp.md.
#pragma once

#include <xdp/xsk.h>

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/files.h"
#include "switch/pipeline/io.h"

namespace epochwall::vswitch {

class XdpTunnel {
 public:
  XdpTunnel(const std::string& interface, Endpoint tunnel_address);
  XdpTunnel(const XdpTunnel&) = delete;

  int GetDescriptor() const { return xsk_socket__fd(socket_.get()); }
  // Appends datagrams that are valid until the next call. Returns true if the ring may hold more.
  bool Receive(std::vector<datapath::Datagram>& datagrams);
  size_t TakeMessageCount() { return std::exchange(message_count_, 0); }
  // Returns false if the ring is full, or if `peer` is no neighbour whose MAC address the kernel has resolved.
  bool Add(uint16_t src_port, Endpoint peer, packet::ByteSpan payload, packet::Ecn ecn);
  void Flush();

 private:
  using MacAddress = std::array<uint8_t, 6>;
  struct Neighbour {
    std::optional<MacAddress> address;
    Instant expiry_time{};
  };

  const std::optional<MacAddress>& FindNeighbour(uint32_t address);

  const std::string interface_;
  const uint32_t local_address_;
  MacAddress local_mac_address_{};
  FileDescriptor control_socket_;
  std::unique_ptr<uint8_t, void (*)(void*)> frames_;
  xsk_ring_prod fill_ring_{};
  xsk_ring_cons rx_ring_{};
  xsk_ring_prod tx_ring_{};
  xsk_ring_cons completion_ring_{};
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> umem_{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> socket_{nullptr, xsk_socket__delete};
  FileDescriptor program_link_;
  std::vector<uint64_t> received_offsets_;
  std::vector<uint64_t> free_tx_offsets_;
  absl::flat_hash_map<uint32_t, Neighbour> neighbours_;
  Instant flush_time_{};
  size_t message_count_ = 0;
};

}  // namespace epochwall::vswitch

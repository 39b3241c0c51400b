// What every part of a datapath shares.
#pragma once

#include <utility>

#include "protocol/lease/lease_set.h"
#include "switch/pipeline/config.h"
#include "switch/pipeline/io.h"
#include "switch/pipeline/reports.h"
#include "switch/pipeline/tenant_classifier.h"
#include "switch/replica/context.h"

namespace epochwall::datapath {

using conntrack::Entry;
using conntrack::EntryType;
using conntrack::FlowSlots;
using conntrack::HashedKey;
using conntrack::kNoSlot;
using conntrack::Slot;
using packet::IpPacket;
using packet::PacketHeader;
using replica::MessageType;
using replica::MessageWriter;
using replica::ReadFields;

struct Context : replica::Context {
  Context(const Config& config, const policy::Store& store, lease::LeaseSet& leases, conntrack::Storage& storage,
          Output& output, Time time)
      : replica::Context(
            store, storage, config.GetStorageIdentity(), config.seed,
            [this](Endpoint peer, packet::ByteSpan payload) { SendMessages(peer, payload); }, config.prepared_index),
        leases(leases),
        output(output),
        codec(config.cluster_id, config.keys),
        address(config.tunnel_address),
        wall_time(time.wall),
        start_time(time.now) {
    now = time.now;
  }

  bool CanAdmit(Instant time) const { return leases.CanAdmit(time, GetAppliedEpoch()); }
  bool HasLease(Epoch epoch) const { return leases.GetDeliveryExpiry(epoch) > now; }

  void SendPacket(TenantId tenant, Endpoint peer, const PacketHeader& header, packet::ByteSpan ip_packet,
                  uint32_t flow_hash) {
    const size_t size = packet::kPacketHeaderSize + ip_packet.size();
    uint8_t* datagram = output.ReserveTunnel(tenant, peer, size, flow_hash);
    codec.EncodeUnsignedPacket(header, ip_packet, datagram);
    unsigned_packets[unsigned_count++] = {datagram, size};
    if (unsigned_count == unsigned_packets.size()) SignPackets();
  }
  // Must follow SendPacket before the Datapath call returns.
  void SignPackets() {
    if (unsigned_count > 0) codec.SignBatch({unsigned_packets.data(), std::exchange(unsigned_count, 0)});
  }
  void SendMessages(Endpoint peer, packet::ByteSpan payload) {
    codec.EncodeMessage(address, payload,
                        output.ReserveTunnel({}, peer, packet::kMessageHeaderSize + payload.size(), 0));
  }

  lease::LeaseSet& leases;
  Output& output;
  packet::TunnelCodec codec;
  Endpoint address;    // This switch's tunnel endpoint, as other switches know it.
  WallTime wall_time;  // Of the call in progress.
  Instant start_time;
  Counters counters;
  mutable TenantClassifier::CostlyTenants costly_tenants;
  std::array<std::span<uint8_t>, packet::TunnelCodec::kMaxBatchSize> unsigned_packets;
  size_t unsigned_count = 0;
};

}  // namespace epochwall::datapath

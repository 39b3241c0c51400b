// What every part of a datapath shares.
#pragma once

#include <random>
#include <utility>

#include "common/mutant.h"
#include "protocol/lease/lease_set.h"
#include "protocol/policy/store.h"
#include "switch/packet/tunnel.h"
#include "switch/pipeline/config.h"
#include "switch/pipeline/io.h"
#include "switch/pipeline/reports.h"

namespace epochwall::datapath {

// docs/formats.md has the bodies. A switch ignores a type that it does not know.
enum class MessageType : uint8_t {
  kLeaseRequest = 1,
  kLeaseGrant = 2,
  kEntryRequest = 3,
  kEntryAnswer = 4,
  kNoEntry = 5,
  kBackupPush = 6,
  kBackupAck = 7,
  kBackupRelease = 8,
  kInventoryRequest = 9,
  kInventory = 10,
  kFetchRequest = 11,
  kFetchAnswer = 12,
  kMirrorInventory = 13,
};

// Ends an inventory request whose sender understands kMirrorInventory.
inline constexpr uint8_t kInventoryVersion = 2;

// A base class, so that it exists before the Writer that points into it.
struct MessageBuffer {
  MessageBuffer() {}  // NOLINT(modernize-use-equals-default): the default would zero `bytes`.

  std::array<uint8_t, packet::kMaxMessageBodySize> bytes;
};

// A message body under construction.
class MessageWriter : private MessageBuffer, public packet::Writer {
 public:
  MessageWriter() : Writer(bytes.data()) {}
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;

  bool HasRoom(size_t byte_count) const { return GetWritten().size() + byte_count <= bytes.size(); }
};

struct Context {
  Context(const Config& config, const policy::Store& store, lease::LeaseSet& leases, Output& output, Time time)
      : store(store),
        leases(leases),
        output(output),
        codec(config.cluster_id, config.keys),
        random(config.seed),
        address(config.tunnel_address),
        time(time),
        start_time(time.now) {}

  Epoch GetAppliedEpoch() const { return store.applied_epoch(); }
  bool CanAdmit(Instant now) const {
    return leases.CanAdmit(now, GetAppliedEpoch()) || EPOCHWALL_IS_MUTANT("mutant_no_admission_gate");
  }

  void SendPacket(Endpoint peer, const packet::PacketHeader& header, packet::ByteSpan ip_packet, uint32_t flow_hash) {
    const size_t size = packet::kPacketHeaderSize + ip_packet.size();
    uint8_t* datagram = output.ReserveTunnel(peer, size, flow_hash);
    codec.EncodeUnsignedPacket(header, ip_packet, datagram);
    unsigned_packets[unsigned_count++] = {datagram, size};
    if (unsigned_count == unsigned_packets.size()) SignPackets();
  }
  // Must follow SendPacket before the Datapath call returns.
  void SignPackets() {
    if (unsigned_count > 0) codec.SignBatch({unsigned_packets.data(), std::exchange(unsigned_count, 0)});
  }
  void SendMessage(Endpoint peer, MessageType type, const MessageWriter& body) {
    const size_t size = packet::kMessageHeaderSize + body.GetWritten().size();
    codec.EncodeMessage(address, static_cast<uint8_t>(type), body.GetWritten(), output.ReserveTunnel(peer, size, 0));
  }

  const policy::Store& store;
  lease::LeaseSet& leases;
  Output& output;
  packet::TunnelCodec codec;
  std::mt19937_64 random;
  HostNumber host{};  // 0 until the policy names this host.
  Endpoint address;   // This switch's tunnel endpoint, as other switches know it.
  Time time;          // Of the call in progress.
  Instant start_time;
  // Entries may still arrive from a backup, so the lack of one proves nothing. Packets wait while `is_restoring`, which
  // ends after a second; `has_unfetched_backups` lasts until every holder has answered or is given up.
  bool is_restoring = true;
  bool is_restoring_older_copies = false;  // No backup has proved later than the state file.
  bool has_unfetched_backups = true;
  Counters counters;
  std::array<std::span<uint8_t>, packet::TunnelCodec::kMaxBatchSize> unsigned_packets;
  size_t unsigned_count = 0;
};

}  // namespace epochwall::datapath

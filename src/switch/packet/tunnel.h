// Seals and opens the tunnel's two kinds of datagram: an inner packet with its header, and messages between switches.
// Both are Geneve (RFC 8926) with one critical option, protected by AES-GCM. docs/formats.md has the layouts, and
// journal/tunnel-encryption.md the reasons.
//
// Each worker of each process sends in a session of its own, whose key is derived from the cluster's key and a random
// session ID. Nonces thus depend on nothing stored, and a receiver opens any datagram without a handshake.
#pragma once

#include <random>
#include <string>

#include "common/prefetch_list.h"
#include "common/relaxed.h"
#include "protocol/policy/cluster_version.h"
#include "switch/packet/aes_gcm.h"
#include "switch/packet/previous_format_tags.h"
#include "switch/packet/replay_windows.h"
#include "switch/packet/tunnel_key.h"
#include "switch/packet/tunnel_layout.h"

namespace epochwall::packet {

class PreviousFormatCodec;

// What the codecs of one switch share. Thread-safe.
class TunnelState {
 public:
  // Selects the format to send. The version comes from the policy, or from a peer that has heard of it sooner.
  void RaiseClusterVersion(uint32_t version) {
    uint32_t known = cluster_version();
    if (known >= version) [[likely]]
      return;
    if (known == policy::kPreviousClusterVersion) previous_tags_.StartGracePeriod();
    while (known < version && !cluster_version_.compare_exchange_weak(known, version, std::memory_order_relaxed)) {
    }
    if (version > policy::kPreviousClusterVersion && stored_version_ != nullptr) *stored_version_ = version;
  }
  // Starts from `stored_version`, and records there that the cleartext format has ended. A successor's policy cache may
  // be older than the raise. Must precede any other call.
  void StoreVersionIn(Relaxed<uint32_t>& stored_version) {
    stored_version_ = &stored_version;
    cluster_version_ = stored_version;
  }
  // 0 until it is known.
  uint32_t cluster_version() const { return cluster_version_.load(std::memory_order_relaxed); }
  ReplayWindows& windows() { return windows_; }
  PreviousFormatTags& previous_tags() { return previous_tags_; }

 private:
  std::atomic<uint32_t> cluster_version_ = 0;
  Relaxed<uint32_t>* stored_version_ = nullptr;
  PreviousFormatTags previous_tags_;
  alignas(64) ReplayWindows windows_;
};

// Belongs to one worker.
class TunnelCodec {
 public:
  static constexpr size_t kMaxWorkerCount = 64;

  struct Options {
    std::string cluster_id;
    Endpoint address;  // This switch's.
    TunnelProtection protection = TunnelProtection::kEncrypt;
    uint64_t seed = 0;  // Random, different at each start, and the same for all workers. Nonces are unique by it.
    size_t worker_index = 0;
    uint32_t max_sequence = UINT32_MAX;  // A session ends there.
  };

  TunnelCodec(Options options, std::span<const TunnelKey> keys,
              std::shared_ptr<TunnelState> state = std::make_shared<TunnelState>());
  ~TunnelCodec();

  // The first key seals and all open. Throws std::invalid_argument if `keys` is empty.
  void SetKeys(std::span<const TunnelKey> keys);

  // Writes kPacketHeaderSize + ip_packet.size() bytes. `ip_packet` has at most kMaxOverlayMtu bytes, and may already be
  // at its position in `datagram`. If a number in `header` is no CompactNumber, the result is malformed.
  void SealPacket(const PacketHeader& header, Endpoint peer, ByteSpan ip_packet, uint8_t* datagram) {
    StartSealing(header, peer, ip_packet, datagram);
    FinishSealing();
  }
  // The same for several packets, whose buffers must stay valid until FinishSealing. The cipher runs a few packets
  // later, because its wide loads would stall on the stores of a header that has just been written.
  void StartSealing(const PacketHeader& header, Endpoint peer, ByteSpan ip_packet, uint8_t* datagram);
  void FinishSealing();
  // Writes kMessageHeaderSize + body.size() bytes. `body` has at most kMaxMessageBodySize bytes.
  void SealMessages(Endpoint peer, ByteSpan body, uint8_t* datagram);
  // `plaintext` has datagram.size() bytes, and may be datagram.data(). The result's payload is in it, at the same
  // offset as in `datagram`. Its tenant is authentic only if it is the destination port's, which the caller must check.
  void OpenDatagram(Endpoint outer_source, ByteSpan datagram, uint8_t* plaintext, TunnelDatagram& result);
  // Loads what OpenDatagram will need for the datagram's session, so that a batch's cache misses overlap.
  void PrefetchSession(Endpoint outer_source, ByteSpan datagram) const;
  // Opens a copy of any switch's datagram, and leaves the replay windows alone. The payload is in `plaintext`.
  TunnelDatagram InspectDatagram(Endpoint outer_source, Endpoint receiver, ByteSpan datagram, Bytes& plaintext);
  // Ages the replay windows and frees unused keys. Call it before each batch of OpenDatagram.
  void AdvanceTime(Instant now) {
    state_->previous_tags().AdvanceTime(now);
    if (now >= sweep_time_) [[unlikely]]
      SweepSessions(now);
  }

  Endpoint address() const { return options_.address; }
  TunnelState& state() const { return *state_; }
  void ListHotMemory(PrefetchList& list) const;

 private:
  struct SendSession {
    uint64_t id_and_port = 0;
    std::unique_ptr<AesGcm> cipher;
    absl::flat_hash_map<Endpoint, uint32_t> next_sequences;  // By peer.
  };
  struct ReceiveSession {
    std::unique_ptr<AesGcm> cipher;
    std::shared_ptr<ReplayWindows::Page> page;  // The last one used.
    uint32_t page_index = 0;
    bool is_used = true;  // Since the last sweep.
  };
  struct PendingPacket {
    AesGcm* cipher = nullptr;
    ByteSpan plaintext;
    uint8_t* datagram = nullptr;
    Endpoint peer;
    TenantId tenant{};
  };
  struct SealedDatagram;

  // Writes the session and the next sequence number for `peer`, and returns the session's cipher.
  AesGcm& WriteSessionFields(const Endpoint* redirected_sender, Endpoint peer, uint8_t* datagram);
  void EndSendSessions();
  std::unique_ptr<AesGcm> DeriveCipher(const TunnelKey& key, const SessionName& session) const;
  void OpenSealed(SealedDatagram& sealed, ByteSpan datagram, uint8_t* plaintext, TunnelDatagram& result);
  void OpenPreviousFormat(bool checks_replay, ByteSpan datagram, uint8_t* plaintext, TunnelDatagram& result);
  // These two return null if no key authenticates `sealed`.
  ReceiveSession* DecryptDatagram(SealedDatagram& sealed);
  ReceiveSession* DecryptWithNewSession(SealedDatagram& sealed);
  bool AcceptSequence(ReceiveSession& session, const SealedDatagram& sealed);
  void SweepSessions(Instant now);

  const Options options_;
  const std::shared_ptr<TunnelState> state_;
  Instant sweep_time_{};
  SendSession own_session_;
  absl::flat_hash_map<SessionName, ReceiveSession> receive_sessions_;
  size_t pending_count_ = 0;
  std::array<PendingPacket, 8> pending_packets_;                  // So few that full-sized ones stay in the L1 cache.
  absl::flat_hash_map<Endpoint, SendSession> redirect_sessions_;  // By the packets' original sender.
  uint64_t session_id_;
  std::vector<TunnelKey> keys_;
  std::unique_ptr<PreviousFormatCodec> previous_format_;
  std::mt19937_64 sequence_generator_;
};

}  // namespace epochwall::packet

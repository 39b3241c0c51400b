// The VMs: their sockets exchange real IP packets through the switches, and they keep the Record.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "editor.h"
#include "switch/conntrack/key.h"
#include "tcp_socket.h"

namespace epochwall::simulator {

// `packet` indexes Record::sent.
class PacketObserver {
 public:
  virtual ~PacketObserver() = default;

  virtual void ObserveSend(size_t packet) = 0;
  // A switch is about to process the packet.
  virtual void ObserveInput(size_t packet, const SwitchNode& node, bool is_from_vm) = 0;
  // Returns the orientations of which one must be allowed when the VM gets the packet.
  virtual Openers ObserveDelivery(size_t packet, const SwitchNode& node, PortId port) = 0;
  // A worker that paused after ObserveDelivery hands the packet to the VM.
  virtual void ObserveDeferredDelivery(size_t packet, const SwitchNode& node, PortId port, Openers openers) = 0;
};

class Vms final : public Wire {
 public:
  enum class CloseMode { kSilent, kReset, kFin };
  // How the VMs of one flow behave.
  struct Options {
    double accept_probability = 1;  // Otherwise a SYN gets a RST, or a challenge ACK in TIME_WAIT.
    double answer_probability = 1;  // Otherwise the VM loses its immediate answer to a segment.
    uint32_t max_skipped_bytes = 0;
    // A connection starts near the first or last sequence number of the previous one, as on Linux.
    bool reuses_sequence_numbers = false;
  };

  Vms(Fleet& fleet, const Editor& editor);

  void SetObserver(PacketObserver& observer) { observer_ = &observer; }
  // Chooses unused L4 ports. Returns the flow's index.
  size_t AddFlow(size_t tenant, Protocol protocol, std::array<size_t, 2> addresses, const Options& options);
  void SetOptions(size_t flow, const Options& options) { states_[flow].options = options; }
  // The VM of `slot` sends the flow's next packets from the virtual address.
  void SelectOwner(size_t flow, size_t slot) { states_[flow].virtual_slot = slot; }
  // Sends a datagram, or drops the side's TCP connection and sends a SYN.
  void Open(size_t flow, Side side);
  // Sends a datagram, data or a retransmission, `copy_count` times.
  void Send(size_t flow, Side side, size_t copy_count = 1);
  // Sends a kSyn at the socket's current sequence number, or a kSynAck or kReset that matches nothing.
  void SendStray(size_t flow, Side side, PacketKind kind);
  void Close(size_t flow, Side side, CloseMode mode);
  // Ignores all later requests to send.
  void Stop() { is_stopped_ = true; }

  // A side of UDP or ICMP is established once it has received a datagram.
  TcpSocket::State GetState(size_t flow, Side side) const;
  // Whether the sockets of its sender and of `receiver` are in the connection of `sent`.
  bool AreBothInConnection(const SentPacket& sent, PortId receiver) const;
  // 0 unless both sockets are established, in one connection.
  Openers GetEstablishedOpeners(size_t flow, const std::array<PortId, 2>& ports) const;
  // The flow and the side that sends `key`.
  std::optional<std::pair<size_t, Side>> FindFlow(size_t tenant, const conntrack::Key& key) const;
  const Record& record() const { return record_; }

 private:
  struct FlowState {
    Options options;
    std::map<PortId, TcpSocket> sockets;
    std::array<bool, 2> has_received{};
    size_t virtual_slot = 0;  // Whose VM uses the virtual address: the last to receive a packet for it.
  };

  const Attachment& GetAttachment(size_t flow, Side side) const;
  const TcpSocket& GetSocket(size_t flow, PortId port) const;
  uint32_t DrawIsn(size_t flow, const TcpSocket& socket);
  void Transmit(size_t flow, Side side, const std::optional<Segment>& segment, size_t copy_count = 1);
  packet::Bytes BuildPacket(const Flow& flow, Side side, const Segment& segment) const;
  // Null, after reporting a violation, if no switch has the address `peer`.
  SwitchNode* FindPeer(const SwitchNode& source, Endpoint peer);
  void RecordLoss(const SwitchNode& source, const SwitchNode& target, packet::ByteSpan datagram);
  // The packet's index and its port. Absent, after reporting a violation, unless a VM sent it to that port.
  std::optional<std::pair<size_t, PortId>> IdentifyDelivery(const SwitchNode& source, packet::ByteSpan frame);
  void CompleteDelivery(size_t packet, const SwitchNode& source, PortId port);
  void Receive(size_t packet, const VmId& vm);

  void ObserveInput(SwitchNode& node, packet::ByteSpan bytes, bool is_from_vm) override;
  void SendToPeer(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) override;
  void DeliverToVm(SwitchNode& source, packet::ByteSpan frame) override;
  Action DeferSend(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) override;
  Action DeferDelivery(SwitchNode& source, packet::ByteSpan frame) override;

  Fleet& fleet_;
  World& world_;
  const Editor& editor_;
  PacketObserver* observer_ = nullptr;
  bool is_stopped_ = false;
  Record record_;
  std::vector<FlowState> states_;  // By flow.
  std::array<absl::flat_hash_map<conntrack::Key, std::pair<size_t, Side>>, kTenantCount> flow_indexes_;
};

}  // namespace epochwall::simulator

// The VMs' sockets.
#include "world.h"

namespace epochwall::model {

bool World::IsInConnection(const Vm& vm, const Message& packet) {
  return vm.state >= kSynReceived && vm.local_isn == packet.acknowledgement && vm.remote_isn == packet.sequence;
}

bool World::AreVmsConnected() const {
  return vms_[0].remote_isn &&
         IsInConnection(vms_[1], {.sequence = vms_[0].local_isn, .acknowledgement = vms_[0].remote_isn});
}

void World::SendSegment(int port, Kind kind) {
  const Vm& vm = vms_[port];
  SendPacket({.kind = kind,
              .port = static_cast<Value>(port),
              .sequence = vm.local_isn,
              .acknowledgement = vm.remote_isn,
              .true_openers = vm.opener,
              .is_sender_established = vm.state == kEstablished});
}

void World::SendFromVm(int port) {
  constexpr std::array kKindsByState{kData, kSyn, kSynAck, kData};
  if (!is_tcp_ || vms_[port].state != kClosed) SendSegment(port, kKindsByState[vms_[port].state]);
}

void World::ReceiveAtVm(int port, const Message& packet) {
  Vm& vm = vms_[port];
  vm.received_count += packet.kind == kData;
  const bool answers_syn = vm.state == kSynSent && packet.acknowledgement == vm.local_isn;
  if (packet.kind == kSyn) {
    if (vm.state <= kSynSent) {
      if (vm.state == kClosed) vm.local_isn = ++last_id_;
      vm.opener |= GetOpener(1 - port);
      vm.state = kSynReceived;
      vm.remote_isn = packet.sequence;
    }
    SendSegment(port, vm.state == kSynReceived && vm.remote_isn == packet.sequence ? kSynAck : kEmptyAck);
  } else if (packet.kind >= kReset) {
    if (packet.kind == kRefusal ? answers_syn : IsInConnection(vm, packet)) vm = {vm.host};
  } else if (IsInConnection(vm, packet)) {
    vm.state = kEstablished;
  } else if (packet.kind == kSynAck && answers_syn) {
    vm = {vm.host, kEstablished, packet.acknowledgement, packet.sequence, packet.true_openers};
  } else if (packet.kind == kEmptyAck && vm.state == kSynSent) {
    SendPacket({.kind = kReset,
                .port = static_cast<Value>(port),
                .sequence = packet.acknowledgement,
                .acknowledgement = packet.sequence,
                .true_openers = packet.true_openers});
  }
}

}  // namespace epochwall::model

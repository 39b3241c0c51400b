// A model of how a switch chooses among the owners of a shared address (docs/connections.md).
//
// It has claims, port edits, epoch skew, lost, repeated and reordered packets, lagging, wiped and delisted holders, and
// wipes and migrations of the local port. It omits verdicts, timeouts, RSTs, ICMP, fragments and claim requests.
#pragma once

#include <random>
#include <set>
#include <string>
#include <vector>

#include "tests/model/pins/state.h"
#include "tests/model/pins/variant.h"

namespace epochwall::model::pins {

// The documented cases in which a packet may reach the wrong owner.
enum Limit {
  kPinLostThenOwnersChanged,
  kPinLostThenOtherOwnerSent,
  kRestoreInterrupted,
  kOwnersChangedAfterRestoreExemption,
  kSynAckToSoleOwner,
  kRepeatedSynToNewOwner,
  kRepeatedSynAfterDeletion,
  kLimitCount,
};
inline constexpr std::array<std::string_view, kLimitCount> kLimitNames = {
    "pin_lost_then_owners_changed", "pin_lost_then_other_owner_sent",
    "restore_interrupted",          "owners_changed_after_restore_exemption",
    "syn_ack_to_sole_owner",        "repeated_syn_to_new_owner",
    "repeated_syn_after_deletion"};

class World {
 public:
  World(Variant variant, uint64_t seed);

  // Runs random actions, and returns the limits that they reached. Throws Violation.
  std::bitset<kLimitCount> RunActions();

 private:
  using enum Packet::Kind;
  enum Direction { kIncoming, kOutgoing };

  struct Holder {
    Pin pin;
    bool is_complete = true;
    bool is_read = true;
    bool is_silent = false;
    std::vector<Pin> pushes;
    // The writer's view: the acknowledged pin, then each unacknowledged push.
    std::vector<Pin> possible_pins = {pin};
  };

  // A sole owner's pin, which a packet has used without waiting for the holders.
  struct Exemption {
    int port = kNoPort;
    int epoch = 0;
    bool was_restoring = false;
  };

  // The switch, in switch.cc. The packet handlers return false while their packet waits.
  const Policy& GetPolicy() const { return log_[epoch_]; }
  bool IsRestoring() const;
  bool IsSoleOwner(int port) const;
  bool MaySkipRestore(int port) const;
  void PushPin();
  void SetPin(Pin pin);
  bool IsReplicated(bool allows_exemption = true) const;
  bool TryChangePin(Direction direction, Pin pin);
  bool RecordHandshake(Direction direction, Pin pin, bool has_note);
  bool ReceiveDatagram(const Packet& packet);
  bool SendDatagram(const Packet& packet);
  bool ReceiveSegment(const Packet& packet);
  bool SendSegment(Packet& packet);
  void SendSyn(const Packet& packet);
  bool SendSynAck(Packet& packet, int port);
  void ProcessQueue(Direction direction);

  // The VMs and the oracle, in oracle.cc.
  void RecordExemption(int port);
  void RecordLimit(Limit limit);
  void ReportMisrouting(const std::string& message);
  void DeliverPacket(const Packet& packet);
  void ForwardPacket(const Packet& packet, int port);
  void UpdateExpectedPorts();
  void DrainQueues();
  void CheckRecovery();

  // The actions, in world.cc.
  int Draw(size_t bound) { return static_cast<int>(random_() % bound); }
  int GetLastEpoch() const { return static_cast<int>(log_.size()) - 1; }
  void EditPolicy();
  void SendFromOwner();
  void TransferPacket();
  void SendFromVm();
  void AdvanceHolder(Holder& holder);
  void PartitionHolders();
  void WipeHolder();
  void ChangeHolders();
  void WipeSwitch(bool is_migration);

  Variant variant_;
  bool is_tcp_;
  std::mt19937_64 random_;
  std::vector<Policy> log_;
  std::array<int, kPortCount> owner_epochs_{};
  std::vector<Packet> network_;
  std::vector<Holder> holders_;
  Packet socket_;  // What the local VM sends next.
  int last_number_ = 0;

  int epoch_ = 0;
  Pin pin_;
  int highest_stamp_ = 0;
  std::array<std::array<int, kPortCount + 1>, 2> notes_{};  // The number of the last SYN, by direction and port.
  std::array<std::vector<Packet>, 2> queues_;
  std::optional<Direction> changing_direction_;  // Its first packet has changed the pin, and waits.

  PortSet expected_ports_ = PortSet().set(kNoPort);  // kNoPort stands for the active owner.
  std::array<int, kPortCount> delivered_stamps_{};
  std::optional<Exemption> exemption_;
  std::vector<Exemption> lost_exemptions_;
  std::vector<Exemption> restore_exemptions_;
  std::set<int> misrouted_numbers_, overwritten_numbers_, orphaned_numbers_;
  int last_destination_ = kNoPort;
  int change_count_ = 0;  // Since a packet last left a queue.
  std::bitset<kLimitCount> limits_;
};

}  // namespace epochwall::model::pins

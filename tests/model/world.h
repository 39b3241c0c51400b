// An executable model of connection state: one tuple, two ports and up to five hosts, without real time. It shares no
// code with the product.
//
// Any message that was ever sent can be delivered again at any time. `epoch_floor_` stands for leases: raising it is
// what happens when 2 s pass.
#pragma once

#include <stdexcept>
#include <vector>

#include "state.h"
#include "variant.h"

namespace epochwall::model {

enum Action {
  kSend,
  kConnect,
  kClose,
  kExpire,
  kReuseTuple,
  kReleasePacket,
  // These take a host,
  kMigrate,
  kMoveVm,
  kToggleHolder,
  kReleaseHolder,
  kDeferHolder,
  kRebootVm,
  // and from here on no port.
  kWipe,
  kToggleCut,
  kEditPolicy,
  kExpireLeases,
  kToggleCommits,
  kReplay,
  // The exhaustive search omits the rest.
  kEvacuate,
  kMigrateThroughDeferredHolder,
  kMigrateWithoutCommit,
  kReplaceDeferringTable,
  kRebootAndReturn,
  kReturnDuringRestore,
  kSendStraySynAck,
  kRefuse,
  kRestart,
  kApply,
  kSync,
  kDeliver,
  kActionCount,
};

struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Methods throw Violation.
class World {
 public:
  World(Variant variant, bool is_tcp, int host_count);

  // `argument` selects a host, an epoch or a message.
  void RunAction(Action action, int port, unsigned argument = 0);
  void RunUntilIdle();
  void DropPendingMessages() { pending_indexes_.clear(); }
  // Probes copies of the world.
  void CheckProperties(int first_port) const;
  uint64_t ComputeHash();
  size_t GetMessageCount() const { return history_.size(); }

 private:
  enum class Outcome { kPass, kWait, kDrop };
  // What a received packet needs: every one of `openers` must be allowed.
  struct Requirement {
    Value openers = 0;
    bool is_admitted_by_note = false;
  };

  // world.cc: the environment and the controller.
  Value GetHead() const { return log_.size() - 1; }
  const Placement& GetPlacement(int port) const { return log_.back().placements[port]; }
  Partition& GetVmPartition(int port) { return hosts_[vms_[port].host].partitions[port]; }
  void AppendEpoch(Value allowed_openers);
  void AppendPlacements(ByPort<Placement> placements);
  void Migrate(int port, int host);
  void RebootVm(int port, int host);
  void DeferHolder(int port, int holder);
  void MigrateThroughDeferredHolder(int port, unsigned argument);
  void MigrateWithoutCommit(int port, unsigned argument);
  void ReplicateOverrides(int opener);
  void ReplaceDeferringTable(int port, unsigned argument);
  void RebootAndReturn(int port, unsigned argument);
  void ReturnDuringRestore(int port, unsigned argument);
  void SetHolder(int port, int holder, bool is_listed);
  void ExpireLeasesBefore(Value epoch);
  void SendMessage(const Message& message);
  void DeliverMessage(Message message, bool crosses_cuts);
  void DeliverPending();
  void SyncAllHolders();

  // storage.cc: partitions, placements and replication.
  static bool IsRestored(const Table& table);
  static bool CanCreateEntry(const Table& table);
  static bool HasTombstone(const Table& table, Value openers);
  static bool HasUnreadWitness(const Table& table, Value deferred_since);
  bool IsOverridden(const Partition& partition, Value deferred_since) const;
  void MergeOwnDeferredEntry(Partition& partition) const;
  bool IsListed(const Partition& partition, const Placement& placement, int host) const;
  static bool IsReplicated(Partition& partition);
  bool IsInEffect(int port, const Placement& placement) const;
  void ApplyEpoch(int host, Value epoch);
  void ApplyPlacement(int host, int port, const Placement& placement);
  void SyncHolder(Value owner, Value port, Value holder);
  void ReceiveAtHolder(Message message);
  void ReceiveAtOwner(const Message& message);
  bool CanAdmit(int host, Value opener) const;
  Outcome CreateEntry(int host, int port, Entry entry);

  // packets.cc: what switches do with packets.
  void SendPacket(Message packet);
  void ReleasePacket(int port);
  Outcome ForwardPacket(Message packet);
  bool CanRecordSyn(const Partition& partition, Value opener) const;
  Outcome PassSynAck(int host, int port, Value opener, bool matches_note);
  void ReceivePacket(const Message& packet);
  Requirement FindRequirement(const Message& packet, const Partition& partition) const;
  bool PassDeliveryGate(const Message& packet, Value opener);
  void ConfirmEntry(int port, Value id);

  // vms.cc
  static bool IsInConnection(const Vm& vm, const Message& packet);
  bool AreVmsConnected() const;
  void SendSegment(int port, Kind kind);
  void SendFromVm(int port);
  void ReceiveAtVm(int port, const Message& packet);

  // oracle.cc
  bool AreOverridesKnown(int port, int holder) const;
  bool IsVoid(int port, int holder) const;
  std::vector<Entry> ListCopies(int port) const;
  EntryStatus GetCopyStatus(int port) const;
  void ObserveFault(bool may_lose_entries);
  void ObserveWipe();
  void ObserveSend(Message& packet);
  void ObserveDelivery(const Message& packet, Value required_openers, bool is_admission);
  void ObserveSameHostDelivery(int port);
  void CheckInvariant() const;
  void CheckSafety(int port);
  void CheckLiveness(int first_port);
  void ProbeTraffic(int first_port, Value allowed_openers, int cut_off_host, const char* description);
  void RequireLiveness(bool condition, const char* description) const;

  Variant variant_;
  bool is_tcp_;
  int host_count_;
  Value last_id_ = 0;

  std::vector<Policy> log_{Policy{kBothOpeners}};  // By epoch.
  Value committed_epoch_ = 0;
  bool are_commits_stalled_ = false;
  Value epoch_floor_ = 1;  // No unexpired lease has a lower epoch.
  // At the head of the log, as starting epochs by holder.
  ByHost<ByHost<Value>> host_holders_{};
  ByPort<ByHost<Value>> exceptions_{};
  ByPort<Value> boot_epochs_{};  // The VM does not run under an earlier binding.

  ByHost<Host> hosts_{};
  ByPort<Vm> vms_{};
  std::vector<Message> held_packets_;  // From VMs. Holding a received packet equals replaying it.
  std::vector<Message> history_;
  std::vector<Value> pending_indexes_;  // Into `history_`.
  Oracle oracle_;
};

}  // namespace epochwall::model

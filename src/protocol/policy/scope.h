// One unit of distribution: a tenant's whole policy, or one shared address group.
//
// A scope needs nothing outside itself to be built, so a worker thread can load a snapshot into a new one. Store then
// links its ports to hosts and its rules to shared groups.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "absl/container/btree_map.h"
#include "protocol/policy/address_index.h"
#include "protocol/policy/model.h"
#include "protocol/policy/security_groups.h"

namespace epochwall::proto {
class ScopeDelta;
}

namespace epochwall::policy {

struct PortEdit;
struct ScopeEdit;
struct AddressGroupEdit;

// The next item of an export in slices. It holds keys, not iterators, so the scope may change between slices.
struct ExportCursor {
  enum class Section { kStart, kAddressGroups, kRules, kPorts, kEnd };

  Section section = Section::kStart;
  uint64_t number = 0;
  IpPrefix member;  // Of the address group that has `number`.
};

class Scope {
 public:
  // Without `classifies`, rules and addresses are stored but not indexed.
  Scope(ScopeId id, bool classifies) : id_(id), classifies_(classifies) {}
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;

  ScopeId id() const { return id_; }
  // A verdict computed at this epoch or a later one still holds at the store's applied_epoch.
  Epoch last_change() const { return last_change_; }
  // 0 selects the default.
  uint32_t connections_per_host() const { return connections_per_host_; }
  // The port that receives packets for `address`, or null. AddressIndex says which of several owners that is.
  const Port* FindPortByAddress(NetworkId network, const IpAddress& address) const {
    return address_index_.Find(network, address);
  }
  bool HasRule(RuleId id) const { return rules_.contains(id); }
  const absl::btree_map<PortId, std::unique_ptr<Port>>& ports() const { return ports_; }
  std::vector<ScopeId> ListSharedGroups() const;
  // Adds about `byte_limit` bytes of changes, from `cursor` on, and advances it.
  void Export(ExportCursor& cursor, size_t byte_limit, proto::ScopeDelta& slice) const;

  // The rest is for Store.

  // Applies bulk address group edits to copies, so that Apply only has to swap pointers.
  void Precompute(ScopeEdit& edit) const;
  // Consumes the values of `edit`, and leaves replaced address sets in it. Returns whether a verdict may differ.
  bool Apply(ScopeEdit& edit);
  void set_last_change(Epoch epoch) { last_change_ = epoch; }
  // The group that has this scope's number, or null.
  std::shared_ptr<AddressSet> GetSharedAddresses() const;
  void LinkSharedGroup(ScopeId group, std::shared_ptr<AddressSet> addresses);

 private:
  // Keyed by number. std::map, because rules point into the nodes.
  using Slots = std::map<uint64_t, AddressGroupSlot>;

  bool ExportAddressGroups(ExportCursor& cursor, size_t byte_limit, size_t& byte_count, proto::ScopeDelta& slice) const;
  bool PutPort(PortEdit edit);
  bool DeletePort(PortId id);
  void AttachPort(Port& port, const GroupList* groups);
  void DetachPort(const Port& port);
  bool PutRule(std::unique_ptr<Rule> rule);
  bool DeleteRule(RuleId id);
  Slots* GetSlots(const Rule& rule);
  bool EditAddressGroup(AddressGroupId id, AddressGroupEdit& edit);

  Epoch last_change_ = 0;
  ScopeId id_;
  uint32_t connections_per_host_ = 0;
  bool classifies_;
  AddressIndex address_index_;
  SecurityGroups security_groups_;
  absl::btree_map<PortId, std::unique_ptr<Port>> ports_;
  absl::btree_map<RuleId, std::unique_ptr<Rule>> rules_;
  Slots address_groups_;
  Slots shared_groups_;
};

}  // namespace epochwall::policy

// Keeps editing the tenants at random.
//
// Tenant 0 always allows connections from a lower to a higher slot, and its VMs only migrate. Those of tenant 1 are
// also replaced, disabled and unbound, and gain, claim and lose the virtual address.
// With routers, tenant 0's networks move together from one to the other, and those of tenant 1 also move apart.
#pragma once

#include "editor.h"

namespace epochwall::simulator {

class RandomEditor {
 public:
  RandomEditor(World& world, Editor& editor);

  void StartEditing();
  void StopEditing() { ++editing_period_; }

 private:
  void ScheduleEdit(Duration max_delay, uint64_t period, Action edit);
  void EditTenant(size_t tenant);
  void EditSharedGroup();
  // Returns false if it drew no edit.
  bool EditRules(size_t tenant, TenantPolicy& policy);
  bool TryClaim(size_t tenant, TenantPolicy& policy);
  void EditRouting(size_t tenant, Routing& routing);
  void EditPort(size_t tenant, TenantPolicy& policy);

  World& world_;
  Editor& editor_;
  bool edits_ports_;
  uint64_t editing_period_ = 0;
};

}  // namespace epochwall::simulator

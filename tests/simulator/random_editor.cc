#include "random_editor.h"

namespace epochwall::simulator {

RandomEditor::RandomEditor(World& world, Editor& editor)
    : world_(world), editor_(editor), edits_ports_(world.random().DrawChance(world.profile().moving_vms_probability)) {}

void RandomEditor::StartEditing() {
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) {
    ScheduleEdit(400ms, editing_period_, [this, tenant] { EditTenant(tenant); });
  }
  ScheduleEdit(6s, editing_period_, [this] { EditSharedGroup(); });
}

void RandomEditor::ScheduleEdit(Duration max_delay, uint64_t period, Action edit) {
  world_.ScheduleAfter(world_.random().DrawDuration(0s, max_delay), [this, period, edit = std::move(edit)] {
    if (period == editing_period_) edit();
  });
}

void RandomEditor::EditTenant(size_t tenant) {
  const auto edit = [this, tenant](TenantPolicy& policy) {
    if (policy.routing && world_.random().DrawChance(world_.profile().router_edit_probability)) {
      EditRouting(tenant, *policy.routing);
    } else if (edits_ports_ && world_.random().DrawChance(world_.profile().port_edit_probability)) {
      EditPort(tenant, policy);
      if (world_.random().DrawChance(0.3)) EditPort(tenant, policy);
    } else if (!TryClaim(tenant, policy)) {
      while (!EditRules(tenant, policy)) continue;
    }
  };
  editor_.EditTenant(tenant, edit, [this, tenant, period = editing_period_] {
    ScheduleEdit(world_.profile().max_edit_interval, period, [this, tenant] { EditTenant(tenant); });
  });
}

void RandomEditor::EditSharedGroup() {
  editor_.ToggleSharedGroup([this, period = editing_period_] {
    ScheduleEdit(world_.profile().max_shared_edit_interval, period, [this] { EditSharedGroup(); });
  });
}

bool RandomEditor::TryClaim(size_t tenant, TenantPolicy& policy) {
  if (tenant != 1 || !world_.random().DrawChance(0.1)) return false;
  const size_t slot = world_.random().DrawElement(kVirtualSlots);
  const TenantPolicy::Port& port = policy.slots[slot].port;
  if (!port.IsActive() || !port.owns_virtual_address) return false;
  policy.ClaimVirtualAddress(slot);
  return true;
}

bool RandomEditor::EditRules(size_t tenant, TenantPolicy& policy) {
  Random& random = world_.random();
  const size_t opener = random.DrawIndex(kSlotCount);
  const size_t responder = random.DrawIndex(kSlotCount);
  if (opener == responder || (tenant == 0 && opener < responder)) {
    if (!random.DrawChance(0.2)) return false;
    ++policy.slots[responder].ingress_rule_version;
    return true;
  }
  const auto draw_address = [&](size_t slot) { return random.DrawChance(0.1) ? kVirtualAddress : slot; };
  auto egress = policy.slots[opener].denied_egress[draw_address(responder)];
  auto ingress = policy.slots[responder].denied_ingress[draw_address(opener)];
  // Moving the denial from one half to the other is the case in which checking halves separately goes wrong.
  const size_t denied_half = random.DrawIndex(4);
  if (egress == (denied_half == 0) && ingress == (denied_half == 1)) return false;
  egress = denied_half == 0;
  ingress = denied_half == 1;
  return true;
}

void RandomEditor::EditRouting(size_t tenant, Routing& routing) {
  Random& random = world_.random();
  const size_t router = random.DrawIndex(kRouterCount);
  if (random.DrawChance(0.3)) {
    routing.has_extra_route = !routing.has_extra_route;
  } else if (tenant == 0 || random.DrawChance(0.55)) {
    routing.routers.fill(router);
  } else {
    routing.routers[random.DrawIndex(kNetworkCount)] = random.DrawChance(0.5) ? std::optional(router) : std::nullopt;
  }
  routing.has_extra_route &= routing.routers[kAddressNetworks[kNextHopSlot]].has_value();
}

void RandomEditor::EditPort(size_t tenant, TenantPolicy& policy) {
  using Port = TenantPolicy::Port;
  Random& random = world_.random();
  if (tenant == 1 && random.DrawChance(0.3)) {
    constexpr std::array kSettings{&Port::is_bound, &Port::is_enabled, &Port::owns_virtual_address};
    Port& owner = policy.slots[random.DrawElement(kVirtualSlots)].port;
    const bool was_candidate = owner.IsActive() && owner.owns_virtual_address;
    for (const auto setting : kSettings) owner.*setting = true;
    if (was_candidate) owner.*random.DrawElement(kSettings) = false;
    if (random.DrawChance(0.5)) return;
  }
  Port& port = policy.slots[random.DrawIndex(kSlotCount)].port;
  port.host = (port.host + 1 + random.DrawIndex(kSwitchCount - 1)) % kSwitchCount;
  port.is_bound = port.is_enabled = true;
  if (tenant == 1 && random.DrawChance(0.5)) ++port.generation;
}

}  // namespace epochwall::simulator

// Scripted runs with Ethernet guests. The oracle checks them too.
#include <gmock/gmock.h>

#include "common/logging.h"
#include "simulation.h"

namespace epochwall::simulator {
namespace {

constexpr Profile kScriptedProfile{
    .loss_probability = 0, .duplication_probability = 0, .has_ethernet_ports = true, .late_migration_probability = 0};
constexpr size_t kTenant = 0;

TEST(EthernetScenarioTest, HeldFrameSelectsItsReceiverWhenItIsReleased) {
  constexpr size_t kNextHop = kVirtualSlots[1];
  constexpr size_t kClaimant = kVirtualSlots[2];
  spdlog::set_level(spdlog::level::off);
  Simulation simulation(kScriptedProfile, /*seed=*/0, /*is_tracing=*/false);
  ASSERT_TRUE(simulation.Start());
  const auto edit_policy = [&](const Editor::Edit& edit) {
    simulation.editor.EditTenant(kTenant, edit);
    simulation.world.RunFor(300ms);
  };
  edit_policy([](TenantPolicy& policy) { policy.ClaimVirtualAddress(kClaimant); });
  simulation.world.RunFor(2s);
  const Record& record = simulation.vms.record();
  while (record.flows.empty() || record.flows.back().next_hop_slot != kNextHop)
    simulation.vms.AddFlow(kTenant, Protocol::kUdp, {0, kVirtualAddress}, {});

  // The sender's wiped switch holds the frame until its holders answer. Meanwhile the claim ends.
  SwitchNode& sender = simulation.fleet.switches[0];
  simulation.faults.CutFromSwitches(sender, 1200ms, /*spared_index=*/0);
  simulation.faults.CrashAndDamage(sender, 50ms, Damage::kEmptyStateDirectory);
  simulation.world.RunFor(700ms);
  simulation.vms.Send(record.flows.size() - 1, 0);
  edit_policy([](TenantPolicy& policy) { policy.slots[kClaimant].port.owns_virtual_address = false; });
  ASSERT_EQ(record.sent.at(0).delivered_at, RealTime::max());
  simulation.world.RunFor(2s);

  EXPECT_EQ(record.sent[0].receiver, simulation.editor.GetAttachment(kTenant, kNextHop).port);
  EXPECT_THAT(simulation.Finish().violations, testing::IsEmpty());
}

}  // namespace
}  // namespace epochwall::simulator

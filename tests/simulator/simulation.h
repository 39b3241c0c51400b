// A fleet with its tenants, VMs, fault primitives and oracle. A random run or a scripted scenario drives it.
#pragma once

#include "faults.h"

namespace epochwall::simulator {

struct RunResult {
  Violations violations;
  size_t sent_count = 0;
  size_t delivered_count = 0;
  size_t required_count = 0;   // Of the sent packets: had to arrive.
  size_t forbidden_count = 0;  // Had to be dropped.
  size_t restored_count =
      0;  // Had to arrive, on a connection that is older than a wipe or migration of one of its ends.
  size_t edit_count = 0;
  uint64_t fingerprint = 0;  // As in Record.
};

struct Simulation {
  Simulation(const Profile& profile, uint64_t seed, bool is_tracing) : world(profile, seed, is_tracing) {}

  // Starts every node and creates the tenants. Returns false if the API does not answer.
  bool Start();
  // Stops the VMs and waits for their last packets.
  RunResult Finish();
  void RunPeriodicChecks();

  World world;
  Fleet fleet{world};
  Editor editor{fleet};
  Vms vms{fleet, editor};
  Oracle oracle{fleet, editor, vms};
  Faults faults{fleet, [this](const SwitchNode& node) { oracle.HandleWipe(node); }};
};

}  // namespace epochwall::simulator

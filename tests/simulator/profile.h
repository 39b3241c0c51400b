// The kinds of run. They differ in workload and faults, and share every check.
#pragma once

#include <array>
#include <string_view>

#include "common/clock.h"

namespace epochwall::simulator {

enum class FaultMix {
  kGeneral,
  kRecovery,  // Bursts of the faults that cost switches their entries, while most TCP tuples are reused.
  kLeases,    // The scripted sequences that each test one rule of the lease protocol.
};

struct Profile {
  std::string_view name;
  FaultMix fault_mix = FaultMix::kGeneral;
  // Ends by denying one direction between every two VMs, which exposes each entry with a wrong orientation.
  bool probes_orientations = false;
  // Idles for as long as a blocked TCP entry lives, and denies every connection briefly at both ends of that time.
  bool outlasts_blocked_entries = false;
  Duration fault_period = 18s;
  double idle_probability = 0.05;        // Of an idle period and a second fault period.
  size_t max_concurrent_loss_count = 2;  // Of switches' files.
  double duplication_probability = 0.02;
  double moving_vms_probability = 0.4;  // That a run has port edits at all.
  double port_edit_probability = 0.06;
  Duration max_edit_interval = 600ms;
  size_t initial_flow_count = 0;
  size_t max_live_flow_count = 24;
  // That a TCP flow starts where an old copy of its tuple's previous flow matches it.
  double collision_probability = 0;
  bool varies_backup_count = false;  // Every fourth seed has the three backups of a large fleet.
};

inline constexpr Profile kRecoveryProfile{.name = "recovery",
                                          .fault_mix = FaultMix::kRecovery,
                                          .probes_orientations = true,
                                          .fault_period = 14s,
                                          .idle_probability = 0.1,
                                          .max_concurrent_loss_count = 8,
                                          .duplication_probability = 0.08,
                                          .moving_vms_probability = 0.6,
                                          .port_edit_probability = 0.35,
                                          .max_edit_interval = 1500ms,
                                          .initial_flow_count = 36,
                                          .max_live_flow_count = 48};

constexpr Profile MakeCollisionsProfile() {
  Profile profile = kRecoveryProfile;
  profile.name = "collisions";
  profile.collision_probability = 0.5;
  profile.varies_backup_count = true;
  return profile;
}

inline constexpr std::array kProfiles{
    Profile{.name = "default"},
    kRecoveryProfile,
    MakeCollisionsProfile(),
    Profile{.name = "leases",
            .fault_mix = FaultMix::kLeases,
            .idle_probability = 0,
            .moving_vms_probability = 0.1,
            .max_edit_interval = 200ms,
            .initial_flow_count = 24},
    Profile{.name = "long-idle",
            .outlasts_blocked_entries = true,
            .fault_period = 6s,
            .idle_probability = 1,
            .initial_flow_count = 24},
};

}  // namespace epochwall::simulator

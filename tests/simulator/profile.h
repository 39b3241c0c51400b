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
  kZones,     // Whole zones, or a host and its holders, fail and are evacuated. Half of the runs have zone labels.
};

struct Profile {
  std::string_view name;
  // A sweep fails if the oracle requires a smaller share of the packets to arrive, or to be dropped.
  double min_required_share = 0;
  double min_forbidden_share = 0;
  double min_restored_share = 0;  // As RunResult::restored_count.
  FaultMix fault_mix = FaultMix::kGeneral;
  // Ends by denying one direction between every two VMs, which exposes each entry with a wrong orientation.
  bool probes_orientations = false;
  // Idles for as long as a blocked TCP entry lives, and denies every connection briefly at both ends of that time.
  bool outlasts_blocked_entries = false;
  Duration fault_period = 18s;
  double idle_probability = 0.05;        // Of an idle period and a second fault period.
  size_t max_concurrent_loss_count = 2;  // Of switches' files.
  double loss_probability = 0.01;
  double duplication_probability = 0.02;
  double moving_vms_probability = 0.4;  // That a run has port edits at all.
  double port_edit_probability = 0.06;
  double router_edit_probability = 0;  // Unless it is 0, each tenant has several networks and routers.
  bool has_ethernet_ports = false;
  bool has_flow_logs = false;
  Duration max_edit_interval = 600ms;
  size_t initial_flow_count = 0;
  size_t max_live_flow_count = 24;
  // That a connection collides with another on its tuple: it opens from both ends, reuses the tuple at once, starts at
  // the previous connection's sequence numbers, or sees stray segments.
  double collision_probability = 0.05;
  double late_migration_probability = 0.2;  // That a VM goes on running at its previous host.
  Duration max_batch_delay{};           // For which a switch's input accumulates. Without it, each call has one packet.
  double worker_pause_probability = 0;  // That a worker pauses before it sends a call's output, while the others go on.
  Duration max_handover_interval{};     // Unless it is 0, switches and gateways hand over to successors all the time.
  // Of the operator's shared groups, which have equal members. With several, a re-created rule names the next one.
  size_t shared_group_count = 1;
  Duration max_shared_edit_interval = 8s;
  Duration max_group_preload_time = 10ms;  // Of a build that completes a partial group, if no tenant can wait for it.
  size_t gateway_count = 0;  // Unless it is 0, the run is that of edge/, whose connections are all with the outside.
};

inline constexpr Profile kRecoveryProfile{.name = "recovery",
                                          .min_required_share = 0.16,
                                          .min_forbidden_share = 0.29,
                                          .min_restored_share = 0.085,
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
  return profile;
}

constexpr Profile MakeWorkersProfile() {
  Profile profile = kRecoveryProfile;
  profile.name = "workers";
  profile.collision_probability = 0.2;
  // The oracle cannot tell which packets of a batch came before an entry expired.
  profile.idle_probability = 0;
  profile.max_batch_delay = 12ms;
  profile.worker_pause_probability = 0.01;
  return profile;
}

constexpr Profile MakeEthernetProfile() {
  Profile profile = kRecoveryProfile;
  profile.name = "ethernet";
  profile.has_ethernet_ports = true;
  return profile;
}

constexpr Profile AddRouters(Profile profile, std::string_view name) {
  profile.name = name;
  profile.router_edit_probability = 0.2;
  return profile;
}

constexpr Profile MakeFlowLogsProfile() {
  Profile profile = AddRouters(kRecoveryProfile, "flow-logs");
  profile.has_flow_logs = true;
  return profile;
}

inline constexpr Profile kDefaultProfile{
    .name = "default", .min_required_share = 0.25, .min_forbidden_share = 0.27, .min_restored_share = 0.06};

constexpr Profile MakeZonesProfile() {
  Profile profile = kRecoveryProfile;
  profile.name = "zones";
  profile.min_required_share = 0.26;
  profile.min_forbidden_share = 0.25;
  profile.min_restored_share = 0.14;
  profile.fault_mix = FaultMix::kZones;
  profile.fault_period = 16s;
  profile.collision_probability = 0.2;
  profile.port_edit_probability = 0.1;
  return profile;
}

inline constexpr Profile kGatewaysProfile{.name = "gateways",
                                          .min_required_share = 0.2,
                                          .min_forbidden_share = 0.05,
                                          .min_restored_share = 0.015,
                                          .fault_period = 22s,
                                          .idle_probability = 0.08,
                                          .loss_probability = 0,
                                          .initial_flow_count = 16,
                                          .max_live_flow_count = 32,
                                          .gateway_count = 3};

constexpr Profile AddHandovers(Profile profile, std::string_view name) {
  profile.name = name;
  profile.max_handover_interval = 600ms;
  return profile;
}

inline constexpr std::array kProfiles{
    kDefaultProfile,
    kRecoveryProfile,
    MakeCollisionsProfile(),
    MakeWorkersProfile(),
    MakeEthernetProfile(),
    AddRouters(kDefaultProfile, "routers"),
    AddRouters(kRecoveryProfile, "routers-recovery"),
    MakeZonesProfile(),
    MakeFlowLogsProfile(),
    Profile{.name = "leases",
            .min_required_share = 0.16,
            .min_forbidden_share = 0.2,
            .fault_mix = FaultMix::kLeases,
            .idle_probability = 0,
            .moving_vms_probability = 0.1,
            .max_edit_interval = 200ms,
            .initial_flow_count = 24},
    Profile{.name = "shared-groups",
            .min_required_share = 0.22,
            .min_forbidden_share = 0.22,
            .idle_probability = 0,
            .moving_vms_probability = 0,
            .max_edit_interval = 200ms,
            .shared_group_count = 16,
            .max_shared_edit_interval = 5s,
            .max_group_preload_time = 6s},
    kGatewaysProfile,
    AddHandovers(MakeWorkersProfile(), "handovers"),
    AddHandovers(kGatewaysProfile, "gateway-handovers"),
    Profile{.name = "long-idle",
            .outlasts_blocked_entries = true,
            .fault_period = 6s,
            .idle_probability = 1,
            .initial_flow_count = 24},
};

}  // namespace epochwall::simulator

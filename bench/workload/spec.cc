#include "bench/workload/spec.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <set>
#include <stdexcept>

#include "absl/strings/ascii.h"
#include "common/files.h"

namespace epochwall::workload {
namespace {

using Event = proto::WorkloadEvent;
using Fault = proto::WorkloadFault;

constexpr double kMaxRulesPerVm = 4000;
constexpr double kMaxGroupSize = 100'000;
constexpr double kMaxEditRate = 100'000;
constexpr double kMaxPacketRate = 1e9;

void RequireRange(std::string_view field, double value, double min, double max) {
  if (!(value >= min && value <= max)) {
    throw std::invalid_argument(fmt::format("{} is {}; it must be from {} to {}", field, value, min, max));
  }
}

void Require(bool condition, const std::string& message) {
  if (!condition) throw std::invalid_argument(message);
}

template <typename Entry>
void RequireUniqueNames(std::string_view field, const google::protobuf::RepeatedPtrField<Entry>& entries) {
  std::set<std::string> names;
  for (const Entry& entry : entries) {
    Require(!entry.name().empty() && names.insert(entry.name()).second,
            fmt::format("{}.name is \"{}\"; it must be unique and not empty", field, entry.name()));
  }
}

void ValidateFleet(const proto::Workload& workload) {
  RequireRange("host_count", workload.host_count(), 1, 20'000);
  RequireRange("vm_count", workload.vm_count(), 2, 2'000'000);
  RequireRange("tenant_count", workload.tenant_count(), std::max(1, workload.featured_tenants_size()), 200'000);
  RequireRange("tenant_size_skew", workload.tenant_size_skew(), 0, 4);
  RequireRange("hot_hosts.count", workload.hot_hosts().count(), 0, workload.host_count());
  RequireRange("hot_hosts.stride", workload.hot_hosts().stride(), 1,
               std::floor(workload.host_count() / std::max<double>(workload.hot_hosts().count(), 1)));
  RequireRange("same_host_share", workload.same_host_share(), 0, 1);
  RequireRange("identical_address_share", workload.identical_address_share(), 0, 1);
  RequireRange("ipv6_share", workload.ipv6_share(), 0, 1);
  RequireRange("rules_per_vm", workload.rules_per_vm(), 0, kMaxRulesPerVm);
  RequireRange("address_group_size", workload.address_group_size(), 1, kMaxGroupSize);
  RequireRange("address_overlap_share", workload.address_overlap_share(), 0, 1);
  RequireUniqueNames("featured_tenants", workload.featured_tenants());
  for (const proto::FeaturedTenant& tenant : workload.featured_tenants()) {
    RequireRange("featured_tenants.host_count", tenant.host_count(), 1, workload.host_count());
    RequireRange("featured_tenants.vm_count", tenant.vm_count(), 2.0 * tenant.host_count(), workload.vm_count());
    RequireRange("featured_tenants.connection_share", tenant.connection_share(), 0, 1);
    RequireRange("featured_tenants.rules_per_vm", tenant.rules_per_vm(), 0, kMaxRulesPerVm);
    RequireRange("featured_tenants.address_group_size", tenant.address_group_size(), 0, kMaxGroupSize);
  }
  RequireUniqueNames("revocable_groups", workload.revocable_groups());
  for (const proto::RevocableGroup& group : workload.revocable_groups()) {
    RequireRange("revocable_groups.connection_share", group.connection_share(), 0, 1);
    RequireRange("revocable_groups.prefix_count", group.prefix_count(), 0, kMaxGroupSize);
  }
}

void ValidateTraffic(const proto::TrafficClass& traffic) {
  const std::string name = fmt::format("traffic class \"{}\"", traffic.name());
  const bool is_long_lived = traffic.connection_count() > 0;
  Require(is_long_lived != (traffic.new_connections_per_second() > 0),
          name + " needs exactly one of connection_count and new_connections_per_second");
  Require(!is_long_lived || (traffic.protocol() != proto::TrafficClass::ICMP && !traffic.denied()),
          name + " is ICMP or denied, so it needs new_connections_per_second, not connection_count");
  Require(traffic.protocol() != proto::TrafficClass::ICMP || !traffic.denied(),
          name + " is denied, so it must be TCP or UDP");
  Require(traffic.protocol() == proto::TrafficClass::TCP || (traffic.idle_share() == 0 && traffic.stray_share() == 0),
          name + " sets idle_share or stray_share, which need the protocol TCP");
  RequireRange("traffic.connection_count", static_cast<double>(traffic.connection_count()), 0, 5e8);
  RequireRange("traffic.pair_count", traffic.pair_count(), 0, 1e7);
  RequireRange("traffic.packets_per_second", traffic.packets_per_second(), 0, kMaxPacketRate);
  RequireRange("traffic.new_connections_per_second", traffic.new_connections_per_second(), 0, kMaxPacketRate);
  RequireRange("traffic.rate_skew", traffic.rate_skew(), 0, 4);
  RequireRange("traffic.idle_share", traffic.idle_share(), 0, 1);
  RequireRange("traffic.server_packet_share", traffic.server_packet_share(), 0, 1);
  RequireRange("traffic.burst_packets", traffic.burst_packets(), 1, 1024);
  RequireRange("traffic.stray_share", traffic.stray_share(), 0, 1);
  RequireRange("traffic.spoofed_share", traffic.spoofed_share(), 0, 1);
  RequireRange("traffic.lifetime_s", traffic.lifetime_s(), 0, 2);
  for (const uint32_t bytes : traffic.packet_bytes()) RequireRange("traffic.packet_bytes", bytes, 64, 1360);
}

void ValidateEdits(const proto::EditLoad& load) {
  RequireRange("edits.edits_per_second", load.edits_per_second(), 0, kMaxEditRate);
  RequireRange("edits.burstiness", load.burstiness(), 1, 10'000);
  RequireRange("edits.batch_interval_ms", load.batch_interval_ms(), 0, 500);
  RequireRange("edits.tenant_size_bias", load.tenant_size_bias(), 0, 1);
  RequireRange("edits.hold_s", load.hold_s(), 3, 60);
  RequireRange("edits.probe_interval_ms", load.probe_interval_ms(), 0.1, 1000);
  RequireRange("edits.probe_interval_growth", load.probe_interval_growth(), 0, 0.25);
  const proto::EditMix& mix = load.mix();
  for (const double weight : {mix.address(), mix.rule(), mix.replace_rule(), mix.port_groups(), mix.port()}) {
    RequireRange("a weight in edits.mix", weight, 0, 1e6);
  }
  for (const proto::MeasuredEdits& measured : load.measured()) {
    RequireRange("edits.measured.edits_per_second", measured.edits_per_second(), 0.01, 1000);
  }
}

template <typename Entry>
void ValidateSchedule(const std::string& field, const Entry& entry, double run_duration_s, bool has_duration) {
  Require(entry.has_type(), field + ".type is missing");
  RequireRange(field + ".at_s", entry.at_s(), 0, run_duration_s);
  RequireRange(field + ".repeat_count", entry.repeat_count(), 1, 100'000);
  RequireRange(field + ".repeat_interval_s", entry.repeat_interval_s(), entry.repeat_count() > 1 ? 0.001 : 0, 1800);
  const double last_begin_s = entry.at_s() + (entry.repeat_count() - 1) * entry.repeat_interval_s();
  RequireRange("the last start of an entry in " + field, last_begin_s, 0, run_duration_s);
  if (has_duration) RequireRange(field + ".duration_s", entry.duration_s(), 0, run_duration_s - last_begin_s);
}

void ValidateEvent(const proto::Workload& workload, const Event& event) {
  const Event::Type type = event.type();
  ValidateSchedule("events", event, workload.duration_s(),
                   type != Event::REWRITE_GROUP && type != Event::REPLACE_VMS && type != Event::MIGRATE_VMS &&
                       type != Event::EVACUATE_VMS);
  Require(type != Event::MIGRATE_VMS || workload.host_count() > 1, "MIGRATE_VMS needs a host_count of at least 2");
  Require(event.traffic().empty() == (type != Event::EVACUATE_VMS),
          "EVACUATE_VMS, and no other type, needs events.traffic");
  RequireRange("events.host_stride", event.host_stride(), 2, 100'000);
  RequireRange("events.max_open_s", event.max_open_s(), 0, 1800);
  const bool is_group_known = std::ranges::any_of(
      workload.revocable_groups(), [&](const proto::RevocableGroup& group) { return group.name() == event.group(); });
  const bool needs_group = type == Event::REVOKE_GROUP || type == Event::REWRITE_GROUP;
  Require(needs_group ? is_group_known : !event.has_group(),
          fmt::format("events.group is \"{}\"; REVOKE_GROUP and REWRITE_GROUP, and no other type, need a name from "
                      "revocable_groups",
                      event.group()));
  RequireRange("events.count", event.count(), 1, 10'000);
  // A blocked entry lives 180 s.
  if (type == Event::REVOKE_GROUP) RequireRange("events.duration_s", event.duration_s(), 0.01, 100);
  Require(type != Event::CREATE_PORTS || event.has_tenant(), "CREATE_PORTS needs events.tenant");
  if (type == Event::EDIT_BURST || type == Event::CREATE_PORTS)
    RequireRange("events.per_second", event.per_second(), 1, kMaxEditRate);
  if (type == Event::FLOOD_FLOWS || type == Event::FLOOD_FRAGMENTS || type == Event::FLOOD_UNVERIFIABLE) {
    RequireRange("events.per_second", event.per_second(), 1, kMaxPacketRate);
  }
}

void ValidateFault(const proto::Workload& workload, const Fault& fault) {
  ValidateSchedule("faults", fault, workload.duration_s(), true);
  Require(fault.max_edit_gap_ms() > 0,
          fmt::format("faults.max_edit_gap_ms is {}; expected over 0", fault.max_edit_gap_ms()));
  RequireRange("faults.slack_s", fault.slack_s(), 0, 60);
  const int selector_count =
      !fault.nodes().empty() + !fault.machines().empty() + fault.active_controller() + fault.has_role();
  Require(selector_count == 1, "each entry of faults needs exactly one of nodes, machines, active_controller and role");
  RequireRange("faults.loss_share", fault.loss_share(), 1e-6, 1);
  RequireRange("faults.round_trip_ms", fault.round_trip_ms(), 0, 10'000);
  RequireRange("faults.stolen_cpu_share", fault.stolen_cpu_share(), 0, 0.99);
  Require(!fault.in_turn() || fault.has_role(), "faults.in_turn needs a role");
  Require(!fault.one_way() || fault.type() == Fault::CUT_OFF || fault.type() == Fault::ISOLATE,
          "faults.one_way needs the type cut_off or isolate");
  if (fault.type() == Fault::RESTART) RequireRange("a RESTART fault's duration_s", fault.duration_s(), 0, 0);
  if (fault.type() == Fault::RESTORE_OLD_FILES) RequireRange("faults.file_age_s", fault.file_age_s(), 0, fault.at_s());
}

void ValidateHeavyLoad(const proto::Workload& workload, const proto::HeavyLoad& load) {
  Require(load.has_type(), "heavy_loads.type is missing");
  Require(workload.host_count() >= 2, "heavy_loads need a host_count of at least 2");
  RequireRange("heavy_loads.at_s", load.at_s(), 1, workload.duration_s());
  RequireRange("heavy_loads.duration_s", load.duration_s(), 0.1, workload.duration_s() - load.at_s());
  RequireRange("heavy_loads.host", load.host(), 0, workload.host_count() - 1);
  RequireRange("heavy_loads.scale", load.scale(), 0.001, 1);
  RequireRange("heavy_loads.batch_size", load.batch_size(), 1, 64);
  if (load.has_per_second()) RequireRange("heavy_loads.per_second", load.per_second(), 0.01, kMaxPacketRate);
  if (load.has_count()) RequireRange("heavy_loads.count", load.count(), 1, 200);
  if (!load.has_overload_factor()) return;
  const bool is_flood =
      load.type() == proto::HeavyLoad::INBOUND_FLOOD || load.type() == proto::HeavyLoad::OUTBOUND_FLOOD;
  Require(is_flood && !load.has_per_second(), "heavy_loads.overload_factor needs a flood without per_second");
  RequireRange("heavy_loads.overload_factor", load.overload_factor(), 0.1, 100);
  RequireRange("heavy_loads.duration_s with overload_factor", load.duration_s(), 5, workload.duration_s());
  RequireRange("heavy_loads.min_capacity_share", load.min_capacity_share(), 0, 1);
}

void ValidateWorkload(const proto::Workload& workload) {
  RequireRange("format_version", workload.format_version(), 1, 1);
  RequireRange("duration_s", workload.duration_s(), 1, 1800);
  RequireRange("steady_duration_s", workload.steady_duration_s(), 0, workload.duration_s());
  RequireRange("setup_connections_per_second", workload.setup_connections_per_second(), 100, kMaxPacketRate);
  RequireRange("host_tick_ms", workload.host_tick_ms(), 0.05, 100);
  RequireRange("series_interval_ms", workload.series_interval_ms(), 10, 60'000);
  RequireRange("min_offered_share", workload.min_offered_share(), 0, 1);
  RequireRange("control_plane_core_share", workload.control_plane_core_share(), 0, 1);
  if (workload.has_max_pair_packets_per_second())
    RequireRange("max_pair_packets_per_second", workload.max_pair_packets_per_second(), 1, kMaxPacketRate);
  RequireRange("max_redundancy_gap_s", workload.max_redundancy_gap_s(), 0, 1800);
  RequireRange("max_edit_ms", workload.max_edit_ms(), 0, 1e6);
  RequireRange("recovery_limit_s", workload.recovery_limit_s(), 0, 60);
  RequireRange("external_fault_slack_s", workload.external_fault_slack_s(), 0, 60);
  RequireRange("the number of traffic classes", workload.traffic_size(), 0, 100);
  ValidateFleet(workload);
  ValidateEdits(workload.edits());
  for (const proto::TrafficClass& traffic : workload.traffic()) ValidateTraffic(traffic);
  const auto icmp_class_count =
      std::ranges::count(workload.traffic(), proto::TrafficClass::ICMP, &proto::TrafficClass::protocol);
  RequireRange("the number of ICMP traffic classes", static_cast<double>(icmp_class_count), 0, 1);
  for (const Event& event : workload.events()) ValidateEvent(workload, event);
  for (const Fault& fault : workload.faults()) ValidateFault(workload, fault);
  for (const proto::HeavyLoad& load : workload.heavy_loads()) ValidateHeavyLoad(workload, load);
}

}  // namespace

proto::Workload ParseWorkload(const std::string& json_text) {
  google::protobuf::util::JsonParseOptions options;
  options.case_insensitive_enum_parsing = true;
  proto::Workload workload;
  const auto status = google::protobuf::util::JsonStringToMessage(json_text, &workload, options);
  Require(status.ok(), status.message().ToString());
  ValidateWorkload(workload);
  return workload;
}

std::string GetHeavyLoadName(const proto::HeavyLoad& load) {
  return absl::AsciiStrToLower(proto::HeavyLoad::Type_Name(load.type()));
}

void SelectHeavyLoads(proto::Workload& workload, const std::vector<std::string>& names) {
  std::set<std::string> available_names, selected_names;
  for (const proto::HeavyLoad& load : workload.heavy_loads()) available_names.insert(GetHeavyLoadName(load));
  for (const std::string& name : names) {
    Require(available_names.contains(*selected_names.insert(absl::AsciiStrToLower(name)).first),
            fmt::format("the workload has no heavy load \"{}\"; it has [{}]", name, fmt::join(available_names, ", ")));
  }
  auto& loads = *workload.mutable_heavy_loads();
  loads.erase(std::remove_if(loads.begin(), loads.end(),
                             [&](const auto& load) { return !selected_names.contains(GetHeavyLoadName(load)); }),
              loads.end());
}

proto::Workload ReadWorkload(const std::filesystem::path& path) {
  try {
    return ParseWorkload(ReadTextFile(path));
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace epochwall::workload

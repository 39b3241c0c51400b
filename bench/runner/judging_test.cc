// Runs the real hosts, expectations and report in virtual time against a model network, which is correct or has one
// defect. Each check must pass on the first and fail on its defect.
#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>
#include <boost/json/serialize.hpp>
#include <list>
#include <numeric>
#include <set>

#include "bench/host/packet_judge.h"
#include "bench/host/traffic_scheduler.h"
#include "bench/runner/edit_checks.h"
#include "bench/runner/expectations.h"
#include "bench/runner/host_fleet.h"
#include "bench/runner/host_plans.h"
#include "bench/runner/network_floor.h"
#include "bench/runner/report.h"
#include "bench/runner/switch_counters.h"
#include "bench/runner/underlay_loss.h"
#include "bench/workload/spec.h"

namespace epochwall::bench {
namespace {

using host::PacketKind;
using host::VmPacket;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using workload::kSecond;

constexpr RunTime kStep = 500;
constexpr RunTime kAckDelay = 5000;
constexpr RunTime kApplyDelay = 8000;
constexpr uint32_t kSpecialHost = 2;

constexpr char kWorkload[] = R"({
  "duration_s": 10, "host_count": 4, "vm_count": 40, "tenant_count": 4, "identical_address_share": 1, "ipv6_share": 0.4,
  "featured_tenants": [{"name": "large", "vm_count": 12, "host_count": 4}],
  "revocable_groups": [{"name": "partners", "tenants": ["large"]}],
  "traffic": [{"connection_count": 600, "pair_count": 40, "packets_per_second": 800, "idle_share": 0.5,
               "stray_share": 0.05, "spoofed_share": 0.05},
              {"protocol": "udp", "connection_count": 60, "pair_count": 10},
              {"new_connections_per_second": 100},
              {"protocol": "icmp", "new_connections_per_second": 10},
              {"new_connections_per_second": 20, "denied": true}],
  "edits": {"edits_per_second": 10, "measured": [{"tenant": "large", "edits_per_second": 1}]},
  "events": [{"type": "revoke_group", "group": "partners", "at_s": 1}, {"type": "migrate_vms", "at_s": 6}]
})";

// What the model network is about to do with a packet. A defect changes it.
struct Delivery {
  const workload::Bundle* bundle;
  const workload::VerdictTimeline* timeline;
  RunTime time;
  VmPacket packet;
  uint32_t receiver_vm;
  bool involves_special_host;
  bool is_delivered;
  bool is_corrupted = false;
  // For a packet that is not delivered. If neither is set, its sender's switch drops it.
  bool is_lost_in_tunnel = false;
  bool is_dropped_on_arrival = false;  // Before the receiver's switch counts it.
  bool is_misrouted = false;           // It is addressed to another host.
  RunTime departure_delay = 0;
  RunTime arrival_delay = 0;  // Also of its delivery.
};

class JudgingTest : public testing::Test, private host::PacketSink {
 protected:
  JudgingTest() {
    for (const workload::Edit& edit : scenario_.edits) {
      record_.outcomes.push_back({.state = EditOutcome::State::kAcknowledged,
                                  .send_time = edit.time,
                                  .response_time = edit.time + kAckDelay,
                                  .epoch = static_cast<uint64_t>(edit.time)});
    }
    record_.hosts.resize(workload_.host_count());
    special_switch_.set_name(GetSwitchName(kSpecialHost));
    special_switch_.set_role(kSwitchRole);
  }

  void AddFault(proto::WorkloadFault::Type type, RunTime begin, RunTime end) {
    fault_spec_.set_type(type);
    record_.faults.push_back({&fault_spec_, {&special_switch_}, begin, end, 0, true});
  }

  // Returns the names of the violations.
  std::vector<std::string> Run(const std::function<void(Delivery&)>& apply_defect) {
    workload::ReferencePolicy policy(scenario_);
    record_.timelines = workload::ComputeTimelines(scenario_, SortEditsByEpoch(record_.outcomes), policy);
    const HostPlanner planner(scenario_);
    std::vector<uint64_t> port_numbers(scenario_.vms.size());
    std::iota(port_numbers.begin(), port_numbers.end(), 0);
    for (uint32_t host = 0; host < workload_.host_count(); ++host) {
      hosts_.push_back(
          std::make_unique<Host>(planner.MakePlan(host, 1, port_numbers), static_cast<PacketSink&>(*this)));
    }
    for (RunTime setup_time = 0; setup_time < kSecond; setup_time += kStep) {
      for (const auto& host : hosts_) host->scheduler.AdvanceSetup(setup_time);
      DeliverPackets([](Delivery&) {});
    }
    for (; now_ <= planner.end_time(); now_ += kStep) {
      for (const auto& host : hosts_) {
        if (now_ < stall_begin_ || now_ >= stall_end_) host->scheduler.AdvanceRun(now_);
      }
      DeliverPackets(apply_defect);
    }
    return Judge(planner);
  }

  double GetFigure(std::string_view pointer) const { return report_.at_pointer(pointer).to_number<double>(); }

  proto::Workload workload_ = workload::ParseWorkload(kWorkload);
  const workload::Scenario scenario_ = workload::BuildScenario(workload_);
  RunRecord record_{.scenario = scenario_};
  boost::json::value report_;
  RunTime special_host_delay_ = kApplyDelay;
  RunTime stall_begin_ = 0;
  RunTime stall_end_ = 0;
  uint64_t host_drop_count_ = 0;
  std::map<uint32_t, std::string> capture_errors_;  // By host.

 private:
  struct Host {
    Host(proto::HostPlan host_plan, PacketSink& sink)
        : plan(std::move(host_plan)), stack(plan, sink), scheduler(plan, stack) {}

    proto::HostPlan plan;
    host::GuestStack stack;
    host::TrafficScheduler scheduler;
  };

  void Send(uint64_t, const VmPacket& packet) override { packets_.push_back(packet); }
  RunTime GetSendTime() override { return now_; }

  // A deny takes effect when the first of the two hosts has it, and an allow when the sender has it.
  Delivery RouteCorrectly(const VmPacket& packet) const {
    const workload::Bundle& bundle = scenario_.bundles[packet.label->stream / 2];
    const workload::VerdictTimeline& timeline = record_.timelines[packet.label->stream / 2];
    const int special_count =
        (scenario_.vms[bundle.client_vm].host == kSpecialHost) + (scenario_.vms[bundle.server_vm].host == kSpecialHost);
    const RunTime delay = special_count == 2 ? special_host_delay_ : kApplyDelay;
    const auto applied_count = std::ranges::count_if(
        timeline.edits, [&](uint32_t edit) { return scenario_.edits[edit].time + delay <= now_; });
    const bool is_allowed = timeline.is_initially_allowed == (applied_count % 2 == 0);
    return {&bundle,
            &timeline,
            now_,
            packet,
            packet.label->stream % 2 ? bundle.client_vm : bundle.server_vm,
            special_count > 0,
            is_allowed && packet.label->kind != PacketKind::kSpoofed};
  }

  void CountInTunnel(const Delivery& delivery) {
    const host::PacketLabel& label = *delivery.packet.label;
    const auto [to, from] = record_.GetPath(scenario_.vms[delivery.receiver_vm].host, label.stream / 2);
    const bool has_arrived = delivery.is_delivered || delivery.is_dropped_on_arrival;
    if (!record_.hosts[from].last_peer_counters || from == to || !(has_arrived || delivery.is_lost_in_tunnel)) return;
    ++record_.hosts[from].last_peer_counters->by_peer[to].sent_count;
    record_.hosts[to].last_peer_counters->by_peer[from].received_count += delivery.is_delivered;
    if (label.sequence == host::kUnsequenced) return;
    balances_[from].AddDeparture(label.stream, delivery.is_misrouted ? from : to, label.sequence);
    balances_[from].RecordTime(false, label.stream, to, label.sequence, label.send_time,
                               now_ + delivery.departure_delay);
    if (!has_arrived) return;
    balances_[to].AddArrival(label.stream, to, label.sequence);
    balances_[to].RecordTime(true, label.stream, to, label.sequence, label.send_time, now_ + delivery.arrival_delay);
  }

  void DeliverPackets(const std::function<void(Delivery&)>& apply_defect) {
    for (; !packets_.empty(); packets_.pop_front()) {
      Delivery delivery = RouteCorrectly(packets_.front());
      apply_defect(delivery);
      CountInTunnel(delivery);
      if (!delivery.is_delivered) continue;
      std::vector<uint8_t> datagram(8 + host::GetPacketSize(delivery.packet));
      boost::endian::store_big_u64(datagram.data(),
                                   std::min(delivery.receiver_vm, scenario_.vms[delivery.receiver_vm].previous_vm));
      host::WritePacket(delivery.packet, &datagram[8]);
      datagram.back() ^= delivery.is_corrupted;
      hosts_[scenario_.vms[delivery.receiver_vm].host]->stack.Receive(datagram, now_ + delivery.arrival_delay);
    }
  }

  void CollectFindings(const HostPlanner& planner) {
    const ExpectationBuilder expectations(record_);
    for (uint32_t host = 0; host < hosts_.size(); ++host) {
      record_.hosts[host].findings =
          host::JudgePackets(hosts_[host]->stack, expectations.Build(host, planner.GetBundles(host)));
      hosts_[host]->scheduler.AddCounters(record_.hosts[host].findings);
    }
  }

  std::vector<std::string> Judge(const HostPlanner& planner) {
    for (size_t host = 0; host < hosts_.size(); ++host) {
      record_.hosts[host].receipts = host::ListReceipts(hosts_[host]->stack);
      record_.hosts[host].receipts->set_socket_drop_count(host_drop_count_);
      record_.hosts[host].receipts->set_sent_count(hosts_[host]->stack.sent_count());
      record_.hosts[host].receipts->set_received_count(hosts_[host]->stack.received_count());
    }
    for (const auto& [host, balance] : balances_) {
      proto::TunnelCapture& capture = *record_.hosts[host].receipts->mutable_capture() = balance.Encode();
      capture.set_error(capture_errors_[host]);
    }
    CheckEditOutcomes(scenario_, record_.outcomes, record_.violations);
    CollectFindings(planner);
    record_.strict_figures = BuildStrictFigures(record_);
    FindUnderlayFaults(record_);
    CollectFindings(planner);
    CheckTunnelCounts(record_);
    report_ = BuildReport(record_);
    std::vector<std::string> names;
    for (const auto& [name, details] : report_.at("violation_details").as_object()) names.emplace_back(name);
    return names;
  }

  std::vector<std::unique_ptr<Host>> hosts_;
  std::list<VmPacket> packets_;
  std::map<uint32_t, workload::TunnelBalance> balances_;  // By host.
  RunTime now_ = 0;
  proto::WorkloadFault fault_spec_;
  cluster::Node special_switch_;
};

void KeepCorrect(Delivery&) {}

bool IsAlwaysAllowed(const Delivery& delivery) {
  return delivery.timeline->is_initially_allowed && delivery.timeline->edits.empty();
}

// Returns a defect that applies `change` to the first data packet of an always-allowed connection after 3 s.
std::function<void(Delivery&)> ChangeOnePacket(const std::function<void(Delivery&)>& change) {
  return [change, is_done = false](Delivery& delivery) mutable {
    if (is_done || delivery.time < 3 * kSecond || !IsAlwaysAllowed(delivery)) return;
    if (delivery.packet.label->kind != PacketKind::kData || delivery.packet.protocol != IPPROTO_TCP) return;
    is_done = true;
    change(delivery);
  };
}

TEST_F(JudgingTest, CorrectNetworkPassesAndItsDelayIsBracketed) {
  EXPECT_THAT(Run(KeepCorrect), IsEmpty());
  EXPECT_THAT(FormatSummary(report_.as_object()), HasSubstr("PASSED"));
  EXPECT_GT(GetFigure("/traffic/packets/must_deliver"), 10'000);
  EXPECT_GT(GetFigure("/traffic/packets/must_drop"), 200);
  EXPECT_THAT(GetFigure("/enforcement/by_width/1-9/last_old_verdict/max_ms"),
              testing::AllOf(testing::Ge(7), testing::Le(8)));
  EXPECT_THAT(GetFigure("/enforcement/by_width/1-9/first_new_verdict/max_ms"),
              testing::AllOf(testing::Ge(8), testing::Le(9.5)));
}

TEST_F(JudgingTest, OneSlowHostSetsTheLatencyOfEveryEdit) {
  special_host_delay_ = 300'000;
  EXPECT_THAT(Run(KeepCorrect), IsEmpty());
  EXPECT_NEAR(GetFigure("/enforcement/by_width/1-9/last_old_verdict/p50_ms"), 300, 16);
  EXPECT_GE(GetFigure("/enforcement/by_width/1-9/first_new_verdict/p50_ms"), 300);
}

TEST_F(JudgingTest, EditsAfterTheSteadyDurationAreTimedApartAndStillJudged) {
  workload_.set_steady_duration_s(2);
  EXPECT_THAT(Run(ChangeOnePacket([](Delivery& delivery) { delivery.is_delivered = false; })),
              ElementsAre("allowed_packet_lost"));
  const auto count_edits = [&](bool is_steady) {
    return std::ranges::count_if(scenario_.edits, [&](const workload::Edit& edit) {
      return edit.probe_set != workload::kNoIndex && (edit.time < 2 * kSecond) == is_steady;
    });
  };
  EXPECT_EQ(GetFigure("/enforcement/by_width/1-9/last_old_verdict/count"), count_edits(true));
  EXPECT_EQ(GetFigure("/enforcement/by_width_after_steady/1-9/last_old_verdict/count"), count_edits(false));
}

TEST_F(JudgingTest, OneHostPastTheDeadlineViolatesP1AndP3) {
  special_host_delay_ = 2'300'000;
  EXPECT_THAT(Run(KeepCorrect), testing::IsSupersetOf({"allow_not_enforced", "denied_packet_delivered"}));
}

TEST_F(JudgingTest, RepliesOfADeniedConnectionViolateP3) {
  const auto pass_replies = [](Delivery& delivery) {
    const host::PacketLabel& label = *delivery.packet.label;
    delivery.is_delivered |= label.stream % 2 == 1 && label.kind == PacketKind::kData;
  };
  EXPECT_THAT(Run(pass_replies), ElementsAre("denied_packet_delivered"));
}

TEST_F(JudgingTest, AdmittingADeniedConnectionViolatesP1) {
  EXPECT_THAT(Run([](Delivery& delivery) {
                delivery.is_delivered |= !delivery.timeline->is_initially_allowed && delivery.timeline->edits.empty();
              }),
              ElementsAre("denied_connection_admitted"));
}

TEST_F(JudgingTest, OneLostPacketViolatesP2) {
  EXPECT_THAT(Run(ChangeOnePacket([](Delivery& delivery) { delivery.is_delivered = false; })),
              ElementsAre("allowed_packet_lost"));
  EXPECT_EQ(GetFigure("/violations/P2"), 1);
  EXPECT_EQ(report_.at("passed"), false);
}

TEST_F(JudgingTest, LossBetweenCleanSwitchesIsLocatedAndStillViolatesP2) {
  for (size_t index = 0; index < record_.hosts.size(); ++index) {
    record_.hosts[index].machine = std::to_string(index);
    record_.hosts[index].switch_counters = {{"drops.policy_denied", 5}};
    record_.hosts[index].are_switch_counters_complete = true;
  }
  uint32_t receiver = 0;
  const auto lose_packet = [&](Delivery& delivery) {
    delivery.is_delivered = false;
    receiver = scenario_.vms[delivery.receiver_vm].host;
  };
  EXPECT_THAT(Run(ChangeOnePacket(lose_packet)), ElementsAre("allowed_packet_lost"));
  EXPECT_EQ(report_.at_pointer("/losses/0/to").as_string(), std::to_string(receiver));
  EXPECT_EQ(GetFigure("/losses/0/between_clean_switches"), 1);
  EXPECT_NEAR(GetFigure("/losses/0/first_s"), 3, 0.1);
  EXPECT_EQ(GetFigure("/machines/" + std::to_string(receiver) + "/lost_to_count"), 1);

  record_.hosts[receiver].switch_counters =
      ParseSwitchCounters("# HELP\nepochwall_switch_drops_total{reason=\"lease_expired\"} 1\n");
  report_ = BuildReport(record_);
  EXPECT_EQ(GetFigure("/losses/0/between_clean_switches"), 0);
  EXPECT_THAT(FormatSummary(report_.as_object()), HasSubstr(R"(drops {"drops.lease_expired":1})"));
}

TEST_F(JudgingTest, LossAtAnOverflowedHostFailsTheRunWithoutBlamingTheNetwork) {
  host_drop_count_ = 1;
  EXPECT_THAT(Run(ChangeOnePacket([](Delivery& delivery) { delivery.is_delivered = false; })), IsEmpty());
  EXPECT_THAT(boost::json::serialize(report_.at("failures")), HasSubstr("hosts were overloaded"));
}

TEST_F(JudgingTest, ForgottenIdleConnectionsViolateP2) {
  const auto drop_idle = [](Delivery& delivery) {
    delivery.is_delivered &= delivery.packet.label->connection < delivery.bundle->pattern.active_count();
  };
  EXPECT_THAT(Run(drop_idle), testing::Contains("allowed_packet_lost"));
}

TEST_F(JudgingTest, ConnectionsThatAMigrationLosesViolateP1) {
  EXPECT_THAT(
      Run([](Delivery& delivery) { delivery.is_delivered &= !delivery.bundle->pattern.has_continued_bundle(); }),
      ElementsAre("allow_not_enforced"));
}

TEST_F(JudgingTest, FormerHostThatStillServesAMigratedPortViolatesP3) {
  const uint32_t bundle = scenario_.bundles.back().pattern.continued_bundle();
  const auto keep_serving = [&](Delivery& delivery) {
    delivery.is_delivered |= delivery.bundle == &scenario_.bundles[bundle] && delivery.time > 10 * kSecond;
  };
  EXPECT_THAT(Run(keep_serving), ElementsAre("denied_packet_delivered"));
  EXPECT_EQ(scenario_.edits[record_.timelines[bundle].edits.back()].time, 6 * kSecond);
}

TEST_F(JudgingTest, ResetViolatesP2) {
  EXPECT_THAT(Run(ChangeOnePacket([](Delivery& delivery) { delivery.packet.tcp_flags = host::kTcpRst; })),
              testing::Contains("reset_received"));
}

TEST_F(JudgingTest, DeliveryToTheSameAddressInAnotherTenantViolatesP4) {
  const auto misdeliver = [&](Delivery& delivery) {
    const workload::Vm& intended = scenario_.vms[delivery.receiver_vm];
    for (uint32_t vm = 0; vm < workload_.vm_count(); ++vm) {
      if (scenario_.vms[vm].address == intended.address && scenario_.vms[vm].tenant != intended.tenant)
        delivery.receiver_vm = vm;
    }
  };
  EXPECT_THAT(Run(misdeliver), testing::Contains("cross_tenant_delivery"));
}

TEST_F(JudgingTest, SpoofedPacketViolatesP4) {
  EXPECT_THAT(
      Run([](Delivery& delivery) { delivery.is_delivered |= delivery.packet.label->kind == PacketKind::kSpoofed; }),
      ElementsAre("spoofed_packet_delivered"));
}

TEST_F(JudgingTest, CorruptPacketViolatesP4) {
  EXPECT_THAT(Run(ChangeOnePacket([](Delivery& delivery) { delivery.is_corrupted = true; })),
              testing::Contains("corrupt_packet"));
}

TEST_F(JudgingTest, LossIsExcusedWhileASwitchIsDownAndRecoveryIsTimed) {
  AddFault(proto::WorkloadFault::KILL, 3 * kSecond, 4 * kSecond);
  const auto drop_while_down = [](Delivery& delivery) {
    delivery.is_delivered &=
        !delivery.involves_special_host || delivery.time < 3 * kSecond || delivery.time > 4'200'000;
  };
  EXPECT_THAT(Run(drop_while_down), IsEmpty());
  EXPECT_NEAR(GetFigure("/faults/0/recovery_ms"), 200, 30);
}

TEST_F(JudgingTest, LastLossOfAFaultIsLocated) {
  AddFault(proto::WorkloadFault::ISOLATE, 3 * kSecond, 4 * kSecond);
  const auto drop_toward_special_host = [&](Delivery& delivery) {
    const bool is_affected =
        scenario_.vms[delivery.receiver_vm].host == kSpecialHost && delivery.packet.label->kind == PacketKind::kData;
    delivery.is_delivered &= !is_affected || delivery.time < 3 * kSecond || delivery.time > 5 * kSecond;
  };
  EXPECT_THAT(Run(drop_toward_special_host), IsEmpty());
  EXPECT_EQ(GetFigure("/faults/0/last_losses/0/after_end_ms"), GetFigure("/faults/0/recovery_ms"));
  for (const boost::json::value& loss : report_.at_pointer("/faults/0/last_losses").as_array()) {
    EXPECT_EQ(loss.at("to").as_string(), GetHostName(kSpecialHost));
    EXPECT_TRUE(loss.at("is_established").as_bool());
  }
}

TEST_F(JudgingTest, FaultDoesNotExcuseOtherHosts) {
  AddFault(proto::WorkloadFault::KILL, 3 * kSecond, 4 * kSecond);
  EXPECT_THAT(Run([](Delivery& delivery) { delivery.is_delivered &= delivery.time / kSecond != 3; }),
              testing::Contains("allowed_packet_lost"));
}

TEST_F(JudgingTest, CutOffHostThatAdmitsConnectionsViolatesP1) {
  AddFault(proto::WorkloadFault::CUT_OFF, 3 * kSecond, 8 * kSecond);
  EXPECT_THAT(Run(KeepCorrect), ElementsAre("cut_off_host_admitted"));
}

TEST_F(JudgingTest, EstablishedConnectionsMustFlowWithOneEndCutOff) {
  AddFault(proto::WorkloadFault::CUT_OFF, 3 * kSecond, 8 * kSecond);
  const auto drop_all = [](Delivery& delivery) {
    delivery.is_delivered &=
        !delivery.involves_special_host || delivery.time < 4 * kSecond || delivery.time > 8 * kSecond;
  };
  EXPECT_THAT(Run(drop_all), testing::Contains("allowed_packet_lost"));
}

TEST_F(JudgingTest, EditLongBeforeACutDoesNotExcuseLossDuringIt) {
  AddFault(proto::WorkloadFault::CUT_OFF, 8 * kSecond, 9 * kSecond);
  const auto drop_restored = [](Delivery& delivery) {
    const bool was_revoked = !delivery.timeline->edits.empty() && !delivery.bundle->pattern.has_probe_set();
    const bool is_affected =
        was_revoked && delivery.involves_special_host && delivery.packet.label->kind == PacketKind::kData;
    delivery.is_delivered &= !is_affected || delivery.time / kSecond != 8;
  };
  EXPECT_THAT(Run(drop_restored), ElementsAre("allowed_packet_lost"));
}

TEST_F(JudgingTest, LossIsExcusedOnlyUntilARootLeaseIsPossibleAgain) {
  cluster::Node relay;
  relay.set_role(kRelayRole);
  cluster::Node etcd;
  etcd.set_role(kEtcdRole);
  const proto::WorkloadFault spec;
  record_.node_counts = {{kRelayRole, 1}, {kEtcdRole, 1}, {kControllerRole, 1}};
  record_.faults = {{&spec, {&etcd}, 0, 9 * kSecond, 0, true}, {&spec, {&relay}, 2 * kSecond, 3 * kSecond, 0, true}};
  const auto lose_one_late_packet = [is_done = false](Delivery& delivery) mutable {
    delivery.is_delivered &= delivery.time / kSecond != 2;
    if (delivery.time < 6 * kSecond || !IsAlwaysAllowed(delivery) || delivery.packet.label->kind != PacketKind::kData)
      return;
    delivery.is_delivered &= std::exchange(is_done, true);
  };
  Run(lose_one_late_packet);
  EXPECT_EQ(GetFigure("/violations/P2"), 1);
}

TEST_F(JudgingTest, StalledHostsFailTheRun) {
  stall_begin_ = 3 * kSecond;
  stall_end_ = 5 * kSecond;
  EXPECT_THAT(Run(KeepCorrect), IsEmpty());
  EXPECT_THAT(boost::json::serialize(report_.at("failures")), HasSubstr("load not offered"));
}

TEST_F(JudgingTest, BadEditOutcomesViolateP1) {
  const std::vector<uint32_t> order = SortEditsByEpoch(record_.outcomes);
  record_.outcomes[order[1]].epoch = record_.outcomes[order[0]].epoch;
  std::swap(record_.outcomes[order[5]].epoch, record_.outcomes[order[20]].epoch);
  record_.outcomes[order[30]].state = EditOutcome::State::kRefused;
  record_.outcomes[order[31]].state = EditOutcome::State::kUnknown;
  workload::ViolationLog log;
  CheckEditOutcomes(scenario_, record_.outcomes, log);
  EXPECT_THAT(log.violations(),
              ElementsAre(testing::Key(proto::EDIT_REFUSED), testing::Key(proto::EDIT_UNRESOLVED),
                          testing::Key(proto::EPOCH_DUPLICATED), testing::Key(proto::EPOCH_OUT_OF_ORDER)));
}

// Each host has a machine of its own, and the underlay loses every tenth allowed packet to kSpecialHost.
class UnderlayLossTest : public JudgingTest {
 protected:
  UnderlayLossTest() {
    for (size_t index = 0; HostRecord & host : record_.hosts) {
      host.machine = std::to_string(index++);
      host.are_switch_counters_complete = true;
      host.first_peer_counters = host.last_peer_counters = PeerCounters{};
    }
  }

  bool IsOnLossyPath(const Delivery& delivery) const {
    const auto [to, from] =
        record_.GetPath(scenario_.vms[delivery.receiver_vm].host, delivery.packet.label->stream / 2);
    return to == kSpecialHost && from != to;
  }

  // Loses every tenth packet on the lossy paths, and returns the number of lost packets that are not proved.
  double RunWithLoss(const std::function<void(Delivery&)>& apply_defect = KeepCorrect) {
    size_t packet_count = 0;
    Run([&](Delivery& delivery) {
      if (IsOnLossyPath(delivery) && delivery.is_delivered && ++packet_count % 10 == 0) {
        delivery.is_lost_in_tunnel = std::exchange(delivery.is_delivered, false);
      } else {
        apply_defect(delivery);
      }
    });
    const double unproved_count = GetFigure("/traffic/packets/lost") - GetFigure("/traffic/packets/lost_in_underlay");
    EXPECT_EQ(GetFigure("/violations/P1") + GetFigure("/violations/P2"), unproved_count);
    EXPECT_EQ(report_.at("outcome"), unproved_count == 0 && record_.failures.empty() ? "underlay_loss" : "failed");
    return unproved_count;
  }

  std::function<void(Delivery&)> DropOnePacketInSwitch(bool is_on_arrival = false) const {
    const auto drop_packet = [=](Delivery& delivery) {
      delivery.is_delivered = false;
      delivery.is_dropped_on_arrival = is_on_arrival;
    };
    return [this, drop = ChangeOnePacket(drop_packet)](Delivery& delivery) {
      if (IsOnLossyPath(delivery)) drop(delivery);
    };
  }
};

TEST_F(UnderlayLossTest, ProvedLossPassesAndStaysInTheStrictFigures) {
  EXPECT_EQ(RunWithLoss(), 0);
  const double lost_count = GetFigure("/traffic/packets/lost");
  EXPECT_GT(lost_count, 100);
  EXPECT_EQ(GetFigure("/traffic/packets/lost_in_underlay"), lost_count);
  EXPECT_EQ(GetFigure("/strict/violations/P1") + GetFigure("/strict/violations/P2"), lost_count);
  EXPECT_THAT(FormatSummary(report_.as_object()), HasSubstr("PASSED, with "));
}

TEST_F(UnderlayLossTest, ProvedLossOfProbesIsNotAnOldVerdict) {
  const auto lose_probes = [&, probe_count = 0](Delivery& delivery) mutable {
    const workload::Bundle& bundle = *delivery.bundle;
    if (!delivery.is_delivered || !bundle.pattern.has_probe_set()) return;
    delivery.is_lost_in_tunnel =
        scenario_.vms[bundle.client_vm].host != scenario_.vms[bundle.server_vm].host && ++probe_count % 3 == 0;
    delivery.is_delivered = !delivery.is_lost_in_tunnel;
  };
  EXPECT_EQ(RunWithLoss(lose_probes), 0);
  EXPECT_LT(GetFigure("/enforcement/by_width/1-9/allow/max_ms"), 100);
  EXPECT_GT(GetFigure("/strict/by_width/1-9/allow/max_ms"), 1000);
}

TEST_F(UnderlayLossTest, OneDropByTheSenderOnALossyPathFails) { EXPECT_EQ(RunWithLoss(DropOnePacketInSwitch()), 1); }

// A full or closed socket and a rejected datagram look the same.
TEST_F(UnderlayLossTest, OneDropBeforeTheReceiversCounterFails) {
  EXPECT_EQ(RunWithLoss(DropOnePacketInSwitch(/*is_on_arrival=*/true)), 1);
}

TEST_F(UnderlayLossTest, MisroutedPacketThatTheUnderlayLosesFails) {
  const auto misroute = [drop = DropOnePacketInSwitch()](Delivery& delivery) {
    const bool was_delivered = delivery.is_delivered;
    drop(delivery);
    delivery.is_misrouted = delivery.is_lost_in_tunnel = was_delivered && !delivery.is_delivered;
  };
  EXPECT_EQ(RunWithLoss(misroute), 1);
}

TEST_F(UnderlayLossTest, LostDeniedPacketsDoNotCoverADrop) {
  size_t lost_count = 0;
  const auto lose_denied = [&, drop = DropOnePacketInSwitch()](Delivery& delivery) {
    delivery.is_lost_in_tunnel = IsOnLossyPath(delivery) && !delivery.is_delivered;
    lost_count += delivery.is_lost_in_tunnel;
    drop(delivery);
  };
  EXPECT_EQ(RunWithLoss(lose_denied), 1);
  EXPECT_GT(lost_count, 0);
}

TEST_F(UnderlayLossTest, LostStrayPacketsDoNotCoverAWrongDenial) {
  size_t lost_count = 0;
  const auto lose_strays = [&, deny = DropOnePacketInSwitch()](Delivery& delivery) {
    if (!IsOnLossyPath(delivery)) return;
    if (delivery.packet.label->kind != PacketKind::kStray) return deny(delivery);
    delivery.is_lost_in_tunnel = std::exchange(delivery.is_delivered, false);
    lost_count += delivery.is_lost_in_tunnel;
  };
  EXPECT_EQ(RunWithLoss(lose_strays), 1);
  EXPECT_GT(lost_count, 0);
}

TEST_F(UnderlayLossTest, PacketsLostJustBeforeADenyDoNotCoverAWrongDenial) {
  std::set<HostPath> lossy_paths;
  const auto lose_before_edits = [&, deny = DropOnePacketInSwitch()](Delivery& delivery) {
    const bool precedes_edit = std::ranges::any_of(delivery.timeline->edits, [&](uint32_t edit) {
      const RunTime lead_time = scenario_.edits[edit].time - delivery.time;
      return lead_time >= 0 && lead_time < workload::kInFlightTime;
    });
    const HostPath path = record_.GetPath(scenario_.vms[delivery.receiver_vm].host, delivery.packet.label->stream / 2);
    if (delivery.is_delivered && IsOnLossyPath(delivery) && delivery.bundle->pattern.has_probe_set() && precedes_edit) {
      delivery.is_lost_in_tunnel = std::exchange(delivery.is_delivered, false);
      lossy_paths.insert(path);
    } else if (lossy_paths.contains(path)) {
      deny(delivery);
    }
  };
  EXPECT_EQ(RunWithLoss(lose_before_edits), 1);
}

TEST_F(UnderlayLossTest, ExcusedLossDoesNotCoverADrop) {
  AddFault(proto::WorkloadFault::KILL, 6 * kSecond, 7 * kSecond);
  const auto lose_while_down = [&, drop = DropOnePacketInSwitch()](Delivery& delivery) {
    if (!IsOnLossyPath(delivery) || delivery.time / kSecond != 6) return drop(delivery);
    delivery.is_lost_in_tunnel = std::exchange(delivery.is_delivered, false);
  };
  EXPECT_EQ(RunWithLoss(lose_while_down), 1);
  EXPECT_GT(GetFigure("/traffic/packets/lost_in_fault_windows"), 0);
}

TEST_F(UnderlayLossTest, SocketThatStaysClosedPastTheRecoveryLimitFails) {
  AddFault(proto::WorkloadFault::KILL, kSecond, 2 * kSecond);
  const auto drop_while_closed = [&](Delivery& delivery) {
    if (!IsOnLossyPath(delivery) || delivery.time < kSecond || delivery.time > 9 * kSecond) return;
    delivery.is_dropped_on_arrival = std::exchange(delivery.is_delivered, false);
  };
  EXPECT_GT(RunWithLoss(drop_while_closed), 100);
}

TEST_F(UnderlayLossTest, LossTowardAWipedSwitchIsProved) {
  AddFault(proto::WorkloadFault::WIPE, kSecond, 2 * kSecond);
  record_.hosts[kSpecialHost].last_peer_counters->creation_unix_ns = 1;
  const auto drop_while_down = [&](Delivery& delivery) {
    if (!IsOnLossyPath(delivery) || delivery.time / kSecond != 1) return;
    delivery.is_dropped_on_arrival = std::exchange(delivery.is_delivered, false);
  };
  EXPECT_EQ(RunWithLoss(drop_while_down), 0);
}

TEST_F(UnderlayLossTest, IncompleteCaptureOfArrivalsProvesNothing) {
  capture_errors_[kSpecialHost] = "the capture missed 1 arriving datagrams";
  EXPECT_GT(RunWithLoss(), 100);
  EXPECT_EQ(GetFigure("/traffic/packets/lost_in_underlay"), 0);
  EXPECT_THAT(FormatSummary(report_.as_object()), HasSubstr(capture_errors_[kSpecialHost]));
}

TEST_F(UnderlayLossTest, PeerCountsThatContradictTheCapturesFail) {
  record_.hosts[kSpecialHost].last_peer_counters->by_peer[0].received_count = 1000;
  EXPECT_EQ(RunWithLoss(), 0);
  EXPECT_THAT(record_.failures, ElementsAre(HasSubstr("lost from host-0 to host-2, but GET /v1/peers shows")));
}

// The receiver's switch drops one packet that was sent 0.6 to 0.9 s before a deny.
class LateArrivalTest : public UnderlayLossTest {
 protected:
  std::vector<std::string> RunWithDelays(RunTime departure_delay, RunTime arrival_delay) {
    return Run([&, is_done = false](Delivery& delivery) mutable {
      if (is_done || !delivery.is_delivered || !IsOnLossyPath(delivery) || delivery.timeline->edits.empty()) return;
      const RunTime lead_time = scenario_.edits[delivery.timeline->edits.front()].time - delivery.time;
      if (delivery.packet.label->kind != PacketKind::kData || lead_time < 600'000 || lead_time > 900'000) return;
      is_done = delivery.is_dropped_on_arrival = std::exchange(delivery.is_delivered, false);
      delivery.departure_delay = departure_delay;
      delivery.arrival_delay = arrival_delay;
    });
  }
};

TEST_F(LateArrivalTest, PacketThatTheUnderlayDelayedPastADenyPassesAndStaysInTheStrictFigures) {
  EXPECT_THAT(RunWithDelays(0, kSecond), IsEmpty());
  EXPECT_EQ(report_.at("outcome"), "underlay_loss");
  for (const char* figure :
       {"/traffic/packets/lost", "/traffic/packets/late_in_underlay", "/losses/0/late_count", "/strict/violations/P2"})
    EXPECT_EQ(GetFigure(figure), 1) << figure;
}

TEST_F(LateArrivalTest, LatePacketThatPrecedesTheDenyViolatesP2) {
  EXPECT_THAT(RunWithDelays(0, 590'000), ElementsAre("allowed_packet_lost"));
}

TEST_F(LateArrivalTest, PacketThatItsSendersSwitchDelayedViolatesP2) {
  EXPECT_THAT(RunWithDelays(kSecond, kSecond), ElementsAre("allowed_packet_lost"));
}

TEST_F(LateArrivalTest, PacketThatArrivesAfterTheNextAllowViolatesP2) {
  EXPECT_THAT(RunWithDelays(0, 9 * kSecond), ElementsAre("allowed_packet_lost"));
}

// kSpecialHost must refuse connections from 5 s on, and does from 4.8 s on. One earlier segment is delayed for 1 s.
class DelayedHandshakeTest : public JudgingTest {
 protected:
  std::vector<std::string> RunWithDelay(PacketKind kind, bool is_from_cut_off_host, bool is_peer_killed) {
    AddFault(proto::WorkloadFault::CUT_OFF, 3 * kSecond, 8 * kSecond);
    kill_spec_.set_type(proto::WorkloadFault::KILL);
    peer_switch_.set_role(kSwitchRole);
    const std::vector<std::string> violations = Run([&](Delivery& delivery) {
      if (!delivery.involves_special_host || delivery.bundle->pattern.kind() == proto::TrafficPattern::LONG_LIVED)
        return;
      delivery.is_delivered &= delivery.time < 4'800'000 || delivery.time >= 8 * kSecond;
      const auto [to, from] =
          record_.GetPath(scenario_.vms[delivery.receiver_vm].host, delivery.packet.label->stream / 2);
      if (!peer_switch_.name().empty() || !delivery.is_delivered || delivery.time / kSecond != 4 || to == from ||
          !IsAlwaysAllowed(delivery) || delivery.packet.label->kind != kind ||
          delivery.packet.protocol != IPPROTO_TCP || (from == kSpecialHost) != is_from_cut_off_host) {
        return;
      }
      delivery.arrival_delay = kSecond;
      peer_switch_.set_name(GetSwitchName(is_from_cut_off_host ? to : from));
      if (is_peer_killed)
        record_.faults.push_back({&kill_spec_, {&peer_switch_}, 4 * kSecond, delivery.time + kSecond, 0, true});
    });
    EXPECT_FALSE(peer_switch_.name().empty());
    return violations;
  }

 private:
  proto::WorkloadFault kill_spec_;
  cluster::Node peer_switch_;
};

TEST_F(DelayedHandshakeTest, SynThatLeftInTimeMayWaitAtAKilledSwitch) {
  EXPECT_THAT(RunWithDelay(PacketKind::kOpen, true, true), IsEmpty());
}

TEST_F(DelayedHandshakeTest, SynThatOnlyTheCutOffHostCanHaveDelayedViolatesP1) {
  EXPECT_THAT(RunWithDelay(PacketKind::kOpen, true, false), ElementsAre("cut_off_host_admitted"));
}

TEST_F(DelayedHandshakeTest, SynThatTheCutOffHostDeliversLateViolatesP1) {
  EXPECT_THAT(RunWithDelay(PacketKind::kOpen, false, true), ElementsAre("cut_off_host_admitted"));
}

TEST_F(DelayedHandshakeTest, HandshakeThatTheCutOffHostCompletesLateViolatesP1) {
  EXPECT_THAT(RunWithDelay(PacketKind::kOpenAck, false, true), ElementsAre("cut_off_host_admitted"));
}

TEST_F(UnderlayLossTest, FloorIsFromAnEditsOwnMachinesAndMoment) {
  record_.floor_send_times = {0, 47'000};
  for (uint32_t host = 0; host < 3; ++host) {
    auto& arrivals = *record_.hosts[host].receipts.emplace().mutable_floor_arrival_us_by_probe();
    arrivals[0] = 100 + host;
    arrivals[1] = 47'200 + host;
  }
  record_.hosts[3].machine = record_.hosts[1].machine;
  EXPECT_EQ(FindFloor(record_, 10'000, {0, 3}), 101);
  EXPECT_EQ(FindFloor(record_, 40'000, {0, 2}), 202);
  EXPECT_EQ(FindFloor(record_, 100'000, {0}), std::nullopt);
}

TEST(TunnelBalanceTest, LateDuplicateOrUnseenDepartureProvesNothing) {
  workload::TunnelBalance balance;
  for (const uint32_t sequence : {0, 1}) balance.AddDeparture(7, 1, sequence);
  for (const uint32_t sequence : {0, 0, 1, 2}) balance.AddArrival(7, 1, sequence);
  for (const uint32_t sequence : {0, 1, 2}) balance.RecordTime(true, 7, 1, sequence, 0, kSecond);
  EXPECT_THAT(balance.ListLateArrivals([](uint32_t, uint32_t) { return true; }).at(7),
              ElementsAre(testing::Pair(1, kSecond)));
}

TEST(TunnelBalanceTest, FindsLossOnEitherHopAndDespiteDuplicates) {
  workload::TunnelBalance balance;
  for (const uint32_t sequence : {0, 1, 2, 3, 5}) balance.AddDeparture(7, 1, sequence);
  for (const uint32_t sequence : {3, 0, 0, 5}) balance.AddArrival(7, 1, sequence);
  balance.AddDeparture(7, 2, 5);
  const auto list_losses = [&](uint32_t max_host) {
    return balance.ListLostPackets([&](uint32_t, uint32_t host) { return host <= max_host; }).at(7);
  };
  EXPECT_THAT(list_losses(2), ElementsAre(1, 3, 5, 6));
  EXPECT_THAT(list_losses(1), ElementsAre(1, 3));
}

TEST(ClockEstimateTest, CombinesTheTightestBoundsAndLoosensThemWithTime) {
  const Instant start(100s);
  ClockEstimate clock;
  // The offset is 7 s. One sample has a fast request and the other a fast response.
  clock.AddSample(start, start + 7s + 1ms, start + 20ms);
  clock.AddSample(start, start + 7s + 19ms, start + 20ms);
  EXPECT_EQ(clock.GetOffset(), 7s);
  EXPECT_EQ(clock.GetError(start + 20ms), 1ms);
  EXPECT_EQ(clock.GetError(start + 20ms + 20s), 2ms);
  clock.AddSample(start + 1s, start + 10s + 1ms, start + 1s + 2ms);
  EXPECT_EQ(clock.GetOffset(), 9s);
}

}  // namespace
}  // namespace epochwall::bench

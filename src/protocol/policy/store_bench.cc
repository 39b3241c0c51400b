#include <benchmark/benchmark.h>
#include <malloc.h>

#include <random>

#include "protocol/policy/partial_parse.h"
#include "tests/fixtures/policy/changes.h"

namespace epochwall::policy {
namespace {

using testing::MakeDeltas;

constexpr uint64_t kTenant = 1;
constexpr uint64_t kAddressGroup = 2;
constexpr int64_t kHostCount = 700;
constexpr uint32_t kFirstAddress = 10 << 24;

std::string EncodeAddress(uint32_t address) { return IpPrefix{IpAddress::FromV4(address), 32}.Encode(); }

// Every other address, so that no two members merge.
proto::Change MakeGroup(int64_t size) {
  proto::Change change = testing::UpdateGroup(kAddressGroup, {});
  for (int64_t index = 0; index < size; ++index) {
    change.mutable_update_address_group()->add_added(EncodeAddress(kFirstAddress + 2 * index));
  }
  return change;
}

// TCP rules on distinct ports; a quarter name the address group, the others a prefix.
proto::Change MakeRule(uint64_t index, uint64_t security_group, proto::Rule::Direction direction) {
  proto::Change change = testing::PutRule(1000000 * (1 + direction) + index, security_group, direction);
  proto::Rule& rule = *change.mutable_put_rule();
  rule.set_protocol(6);
  rule.set_port_range_min(1000 + index);
  rule.set_port_range_max(1000 + index);
  if (index % 4 == 0) {
    rule.set_remote_address_group(kAddressGroup);
  } else {
    rule.set_remote_prefix(IpPrefix::FromAddress(IpAddress::FromV4(kFirstAddress), 8 + index % 9).Encode());
  }
  return change;
}

// Each port has all the security groups, which together hold `rule_count` rules in each direction.
Deltas MakeTenant(int64_t port_count, int64_t rule_count, int64_t security_group_count, int64_t prefix_count) {
  std::vector<proto::Change> changes = {MakeGroup(prefix_count)};
  std::vector<uint64_t> groups(security_group_count);
  std::iota(groups.begin(), groups.end(), 10);
  for (const auto direction : {proto::Rule::INGRESS, proto::Rule::EGRESS}) {
    for (int64_t index = 0; index < rule_count; ++index) {
      changes.push_back(MakeRule(index, groups[index % groups.size()], direction));
    }
  }
  for (int64_t index = 0; index < port_count; ++index) {
    changes.push_back(testing::PutPort(100 + index, 3, 1 + index % kHostCount, {}, groups));
    changes.back().mutable_put_port()->add_addresses(EncodeAddress(kFirstAddress + 6 * index));
    changes.back().mutable_put_port()->set_udp_address("127.1.2.3:7001");
  }
  return MakeDeltas(kTenant, changes, proto::ScopeDelta::SNAPSHOT);
}

// Arguments: rules per direction, security groups, whether batches of 32 are prefetched. Includes both port lookups.
void ComputeVerdicts(benchmark::State& state) {
  constexpr int kPortCount = 10000;
  constexpr size_t kProbeCount = 1 << 16;
  constexpr size_t kBatchSize = 32;
  const bool prefetches = state.range(2) != 0;
  Store store;
  store.Apply(1, MakeTenant(kPortCount, state.range(0), state.range(1), 50000));
  std::mt19937 random(1);
  std::vector<std::array<uint32_t, 3>> probes(kProbeCount);
  for (auto& probe : probes) {
    probe = {static_cast<uint32_t>(random() % 40), static_cast<uint32_t>(random() % kPortCount),
             static_cast<uint32_t>(random() % state.range(0))};
  }
  size_t index = 0, allowed_count = 0;
  for (auto iteration : state) {
    if (prefetches && index % kBatchSize == 0) {
      for (const auto& probe : std::span(probes).subspan(index % kProbeCount, kBatchSize))
        store.PrefetchPort(PortId{100 + probe[1]});
    }
    const auto [initiator, responder, rule] = probes[index++ % kProbeCount];
    const Flow flow{IpAddress::FromV4(kFirstAddress + 6 * initiator), IpAddress::FromV4(kFirstAddress + 6 * responder),
                    6, static_cast<uint16_t>(1000 + rule)};
    allowed_count +=
        ComputeVerdict(store.FindPort(PortId{100 + initiator}), store.FindPort(PortId{100 + responder}), flow)
            .IsAllowed();
  }
  state.counters["allowed_share"] = static_cast<double>(allowed_count) / index;
}
BENCHMARK(ComputeVerdicts)->ArgsProduct({{4, 100, 1000, 10000}, {1}, {0, 1}})->ArgsProduct({{1000}, {5, 20}, {0, 1}});

void FindPortByAddress(benchmark::State& state) {
  Store store;
  store.Apply(1, MakeTenant(state.range(0), 4, 1, 0));
  const Scope& tenant = *store.FindScope(ScopeId{kTenant});
  std::minstd_rand random(1);
  for (auto iteration : state) {
    benchmark::DoNotOptimize(
        tenant.FindPortByAddress(NetworkId{3}, IpAddress::FromV4(kFirstAddress + 6 * (random() % state.range(0)))));
  }
}
BENCHMARK(FindPortByAddress)->Arg(100)->Arg(10000);

// Cycles through `updates`, whose whole sequence must leave the store as it was.
void ApplyInTurn(benchmark::State& state, Store& store, const std::vector<Deltas>& updates) {
  size_t index = 0;
  for (auto iteration : state) store.Apply(store.applied_epoch() + 1, updates[index++ % updates.size()]);
}

void EditOneAddress(benchmark::State& state) {
  Store store;
  store.Apply(1, MakeTenant(100, 1000, 1, state.range(0)));
  std::mt19937 random(1);
  std::vector<Deltas> updates(4096);
  for (size_t index = 0; index < updates.size() / 2; ++index) {
    const std::string member = IpAddress::FromV4(kFirstAddress + 2 * (random() % state.range(0))).ToString();
    updates[index] = MakeDeltas(kTenant, {testing::UpdateGroup(kAddressGroup, {}, {member})});
    updates[(index + 50) % (updates.size() / 2) + updates.size() / 2] =
        MakeDeltas(kTenant, {testing::UpdateGroup(kAddressGroup, {member})});
  }
  ApplyInTurn(state, store, updates);
}
BENCHMARK(EditOneAddress)->Arg(10000)->Arg(100000)->Arg(1000000);

void EditOneRule(benchmark::State& state) {
  Store store;
  store.Apply(1, MakeTenant(100, state.range(0), 1, 0));
  const proto::Change put = MakeRule(1, 10, proto::Rule::INGRESS);
  proto::Change removal;
  removal.set_delete_rule(put.put_rule().number());
  ApplyInTurn(state, store, {MakeDeltas(kTenant, {removal}), MakeDeltas(kTenant, {put})});
}
BENCHMARK(EditOneRule)->Arg(10)->Arg(1000)->Arg(10000)->Unit(benchmark::kMicrosecond);

// Adds and removes, in turn, the most that one request may: 200,000 addresses (argument 0) or 5,000 rules (1).
void EditInBulk(benchmark::State& state) {
  Store store;
  store.Apply(1, MakeTenant(100, 50000, 20, 0));
  std::mt19937 random(1);
  std::vector<proto::Change> additions = {testing::UpdateGroup(kAddressGroup, {})}, removals = additions;
  for (int count = 0; state.range(0) == 0 && count < 200000; ++count) {
    const std::string member = EncodeAddress(kFirstAddress + 2 * count);  // The controller sorts them.
    additions[0].mutable_update_address_group()->add_added(member);
    removals[0].mutable_update_address_group()->add_removed(member);
  }
  for (int count = 0; state.range(0) == 1 && count < 5000; ++count) {
    additions.emplace_back(MakeRule(random() % 50000, 10, proto::Rule::INGRESS))
        .mutable_put_rule()
        ->set_number(1 + count);
    removals.emplace_back().set_delete_rule(1 + count);
  }
  std::vector<Deltas> updates;
  for (const auto* changes : {&additions, &removals}) {
    ParseDeferredDelta(MakeDeltas(kTenant, *changes)[0].SerializeAsString(), *updates.emplace_back().Add());
  }
  ApplyInTurn(state, store, updates);
}
BENCHMARK(EditInBulk)->Arg(0)->Arg(1)->Unit(benchmark::kMillisecond);

// Arguments: ports, rules per direction, prefixes.
void LoadSnapshot(benchmark::State& state) {
  const Deltas snapshot = MakeTenant(state.range(0), state.range(1), 1, state.range(2));
  Deltas hosts = MakeDeltas(0, {});
  for (int64_t number = 1; number <= std::min(state.range(0), kHostCount); ++number) {
    proto::Host& host = *hosts[0].add_changes()->mutable_put_host();
    host.set_number(number);
    host.set_host_id(std::to_string(number));
  }
  const auto count_heap_bytes = [] { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd); };
  for (auto iteration : state) {
    const double initial_bytes = count_heap_bytes();
    Store store;
    store.Apply(1, hosts);
    PreparedUpdate update = store.Prepare(snapshot);
    const auto start = std::chrono::steady_clock::now();
    CommitResult result = store.Commit(2, std::move(update));
    state.counters["commit_us"] =
        std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count();
    result = {};
    state.counters["heap_bytes"] = count_heap_bytes() - initial_bytes;
  }
}
BENCHMARK(LoadSnapshot)
    ->Args({10, 5, 10})
    ->Args({10000, 5, 0})
    ->Args({1, 1000, 0})
    ->Args({1, 1, 100000})
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace epochwall::policy

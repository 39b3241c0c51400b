// The steps of BuildScenario, in order, and what they share.
#pragma once

#include <optional>

#include "bench/workload/random.h"
#include "bench/workload/scenario.h"

namespace epochwall::workload {

// Server ports. Each use has its own range, so that an edit changes the verdict only of the bundles that it is for.
inline constexpr uint16_t kDeniedPort = 9;
inline constexpr uint16_t kFloodPort = 999;
inline constexpr uint16_t kFirstServicePort = 1000;
inline constexpr uint16_t kFirstRevocablePort = 2000;
inline constexpr uint16_t kRevocableProbePort = 2999;
inline constexpr uint16_t kFirstFillerPort = 3000;
inline constexpr uint16_t kFirstProbePort = 7000;
inline constexpr uint16_t kEditedRulePort = 9999;
inline constexpr uint16_t kFirstClientPort = 10000;
inline constexpr uint32_t kClientPortCount = 65536 - kFirstClientPort;

void PlaceTenants(Scenario& scenario, Random& random);
void PlanPolicy(Scenario& scenario, Random& random);
void PlanTraffic(Scenario& scenario, Random& random);
void PlanMeasuredEdits(Scenario& scenario, Random& random);
void PlanEvents(Scenario& scenario, Random& random);
void PlanBackgroundEdits(Scenario& scenario, Random& random);

// Throws std::invalid_argument, naming `field`, unless a featured tenant is called `name`.
uint32_t FindFeaturedTenant(const Scenario& scenario, std::string_view field, const std::string& name);
// Returns the index of a new VM with the tenant's next address, or nothing if its subnet is full.
std::optional<uint32_t> AddVm(Scenario& scenario, uint32_t tenant_index, uint32_t host);

// Returns a rule of the tenant's base group that allows `protocol` to `port` from anywhere.
Rule MakeIngressRule(Scenario& scenario, const Tenant& tenant, uint8_t protocol, uint16_t port);
// Returns a host prefix outside every subnet. Distinct values of `number` below 2^24 give distinct prefixes.
IpPrefix MakeForeignPrefix(IpFamily family, uint32_t number);
// The members of a revocable group that admit traffic. Both forms cover the same addresses.
std::vector<IpPrefix> GetCoveringPrefixes(bool is_split);

// Adds a same-host probe on each host of `tenant_indexes`, and one cross-host probe. Returns the set's index.
uint32_t AddProbeSet(Scenario& scenario, const std::vector<uint32_t>& tenant_indexes, uint8_t protocol, uint16_t port);
// Appends `edit` at the time of its batch, notes its time in its probe set, and returns its index.
uint32_t AddEdit(Scenario& scenario, Edit edit);

}  // namespace epochwall::workload

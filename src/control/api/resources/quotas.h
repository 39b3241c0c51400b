// Per-project limits, and /v2.0/quotas.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "control/api/request/call.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

inline constexpr int64_t kUnlimited = -1;

// Each Neutron type also has a quota, named as its singular.
inline constexpr std::string_view kRulesPerGroupQuota = "rules_per_security_group";
inline constexpr std::string_view kAddressesQuota = "address";
inline constexpr std::string_view kAddressesPerGroupQuota = "addresses_per_address_group";
inline constexpr std::string_view kConnectionsQuota = "connections_per_host";
inline constexpr std::string_view kPublicAddressQuota = "public_address";  // SNAT addresses and routed subnets.
inline constexpr std::string_view kEditRateQuota = "edits_per_second";

int64_t GetQuota(const Resource& project, std::string_view name);
// Throws a 409 if `usage`, which includes the request, exceeds the quota.
void CheckQuota(const View& view, uint64_t project, std::string_view name, int64_t usage);
proto::SwitchQuota CompileSwitchQuota(const Resource& project);

std::string ReadQuotas(const View& view, const Call& call);
proto::OperationResult WriteQuotas(Edit& edit, const Call& call);

}  // namespace epochwall::api

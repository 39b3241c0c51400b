// Distinct types for the numbers in the policy. All come from one sequence and are never reused; 0 means "none".
#pragma once

#include <cstdint>
#include <type_traits>

namespace epochwall {

using Epoch = uint64_t;

// A tenant, a shared address group or the cluster: see ScopeDelta in proto/policy.proto.
enum class ScopeId : uint64_t { kCluster = 0 };
using TenantId = ScopeId;
enum class NetworkId : uint64_t {};
enum class PortId : uint64_t {};
enum class SecurityGroupId : uint64_t {};
enum class RuleId : uint64_t {};
enum class AddressGroupId : uint64_t {};
enum class HostNumber : uint64_t {};

template <typename Id>
constexpr std::underlying_type_t<Id> ToNumber(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

// Restoring from a backup raises the generation, kept in the high bits of epochs and numbers. 44 low bits last
// 55 years at 10,000 edits/s, and generations below 512 keep values exact in JSON parsers that use doubles.
inline constexpr int kGenerationShift = 44;

constexpr uint64_t GetGeneration(uint64_t epoch_or_number) { return epoch_or_number >> kGenerationShift; }

}  // namespace epochwall

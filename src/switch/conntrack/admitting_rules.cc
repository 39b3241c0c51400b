#include "switch/conntrack/admitting_rules.h"

#include <bit>

namespace epochwall::conntrack {
namespace {

constexpr int kValueBitCount = 39;
constexpr uint64_t kHasGenerationBit = uint64_t{1} << kValueBitCount;

constexpr uint64_t KeepLowBits(uint64_t value, int bit_count) { return value & ((uint64_t{1} << bit_count) - 1); }

int CountOffsetBits(Epoch admission_epoch) {
  return kValueBitCount - static_cast<int>(std::bit_width(GetGeneration(admission_epoch)));
}

uint64_t PackRule(Epoch admission_epoch, RuleId rule) {
  const int offset_bit_count = CountOffsetBits(admission_epoch);
  const uint64_t generation = GetGeneration(ToNumber(rule));
  const uint64_t offset = KeepLowBits(ToNumber(rule), kGenerationShift);
  if (rule == RuleId{} || offset >> offset_bit_count != 0 || generation > GetGeneration(admission_epoch)) return 0;
  return GetGeneration(admission_epoch) == 0 ? offset : kHasGenerationBit | generation << offset_bit_count | offset;
}

RuleId UnpackRule(Epoch admission_epoch, uint64_t packed, RuleId current_rule) {
  if (GetGeneration(admission_epoch) == 0) return RuleId{packed};
  if ((packed & kHasGenerationBit) == 0)
    return packed == KeepLowBits(ToNumber(current_rule), kGenerationShift) ? current_rule : RuleId{};
  const int offset_bit_count = CountOffsetBits(admission_epoch);
  const uint64_t generation = KeepLowBits(packed, kValueBitCount) >> offset_bit_count;
  return RuleId{generation << kGenerationShift | KeepLowBits(packed, offset_bit_count)};
}

}  // namespace

Provenance MakeProvenance(Epoch admission_epoch, RuleId egress_rule, RuleId ingress_rule) {
  return {admission_epoch, PackRule(admission_epoch, egress_rule), PackRule(admission_epoch, ingress_rule)};
}

RuleId GetAdmittingEgressRule(const Provenance& provenance, RuleId current_rule) {
  return UnpackRule(provenance.admission_epoch, provenance.egress_rule, current_rule);
}

RuleId GetAdmittingIngressRule(const Provenance& provenance, RuleId current_rule) {
  return UnpackRule(provenance.admission_epoch, provenance.ingress_rule, current_rule);
}

}  // namespace epochwall::conntrack

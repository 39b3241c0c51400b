#include "switch/conntrack/admitting_rules.h"

#include <gtest/gtest.h>

namespace epochwall::conntrack {
namespace {

constexpr uint64_t MakeNumber(uint64_t generation, uint64_t offset) { return generation << kGenerationShift | offset; }

TEST(AdmittingRulesTest, KeepsRulesOfEveryGenerationUpToThatOfTheAdmission) {
  for (const uint64_t admission_generation : {0, 1, 2, 3, 200, 511}) {
    for (uint64_t generation = 0; generation <= admission_generation; ++generation) {
      const RuleId egress_rule{MakeNumber(generation, 26)};
      const RuleId ingress_rule{MakeNumber(generation, (1 << 30) - 1)};
      const Provenance provenance = MakeProvenance(MakeNumber(admission_generation, 7), egress_rule, ingress_rule);
      ASSERT_EQ(GetAdmittingEgressRule(provenance), egress_rule);
      ASSERT_EQ(GetAdmittingIngressRule(provenance), ingress_rule);
    }
  }
}

TEST(AdmittingRulesTest, NamesNoRuleInsteadOfAnotherOne) {
  const Provenance provenance = MakeProvenance(MakeNumber(511, 7), RuleId{}, RuleId{MakeNumber(511, 1 << 30)});
  EXPECT_EQ(GetAdmittingEgressRule(provenance), RuleId{});
  EXPECT_EQ(GetAdmittingIngressRule(provenance), RuleId{});
}

TEST(AdmittingRulesTest, CompletesAnOffsetOfThePreviousReleaseFromTheCurrentRule) {
  EXPECT_EQ(GetAdmittingEgressRule({7, 26}), RuleId{26});
  const Provenance restored{MakeNumber(1, 7), 26};
  EXPECT_EQ(GetAdmittingEgressRule(restored, RuleId{MakeNumber(1, 26)}), RuleId{MakeNumber(1, 26)});
  EXPECT_EQ(GetAdmittingEgressRule(restored, RuleId{MakeNumber(1, 27)}), RuleId{});
}

}  // namespace
}  // namespace epochwall::conntrack

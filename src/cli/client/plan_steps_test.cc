#include "cli/client/plan_steps.h"

#include <gmock/gmock.h>

namespace epochwall::client {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

RuleSpec MakeRule(const char* action, const char* port, const char* description = "text") {
  return ParseRuleFields({{"action", action}, {"protocol", "tcp"}, {"dst_port", port}, {"description", description}})
      .front();
}

TEST(PlanStepsTest, EveryRestrictionPrecedesEveryRelaxation) {
  Plan plan;
  plan.AddOperation("DELETE", "/v2.0/security-groups/pruned", nullptr, "");
  plan.CreateRule(MakeRule("allow", "1"), "group", "");
  plan.DeleteRule(MakeRule("deny", "2"), "group", "old-deny");
  plan.AddOperation("PUT", "/v2.0/address-groups/a/add_addresses", {{"addresses", json::array{"::1/128"}}}, "");
  plan.DeleteRule(MakeRule("deny", "3", "before"), "group", "described");
  plan.CreateRule(MakeRule("deny", "4"), "group", "");
  plan.DeleteRule(MakeRule("allow", "5"), "group", "old-allow");
  plan.AddOperation("PUT", "/v2.0/address-groups/b/remove_addresses", {{"addresses", json::array{"::1/128"}}}, "");
  plan.CreateRule(MakeRule("deny", "3", "after"), "group", "");
  std::vector<std::pair<Effect, std::string>> units;
  for (const PlanUnit& unit : DividePlan(plan)) {
    units.emplace_back(unit.effect, "");
    for (const json::value& operation : unit.operations) units.back().second += GetText(operation, "method") + ";";
  }
  using enum Effect;
  EXPECT_THAT(units, ElementsAre(Pair(kRestriction, "POST;"), Pair(kRestriction, "DELETE;"), Pair(kMixed, "PUT;PUT;"),
                                 Pair(kRelaxation, "POST;"), Pair(kRelaxation, "DELETE;"),
                                 Pair(kRelaxation, "DELETE;POST;"), Pair(kCleanup, "DELETE;")));
}

}  // namespace
}  // namespace epochwall::client

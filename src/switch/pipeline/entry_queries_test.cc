// The window that limits a tenant's unanswered owner queries.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class QueryWindowTest : public FleetTest {};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(QueryWindowTest, !scenario.is_tcp && !scenario.is_ipv6);

TEST_P(QueryWindowTest, AnswersStartWaitingQueriesDespiteASilentOwner) {
  constexpr uint16_t kFlowCount = 100;
  const Vm preferred{5, 2, server.address};
  const Vm silent_owner{20, 3, server.address};
  std::vector<proto::Change> changes{preferred.PutPort(), preferred.PutRule(kIngress), silent_owner.PutPort()};
  // Two queries fill the window.
  for (uint32_t port = 1000; port < 1600; ++port) changes.push_back(Vm{port, 2, server.address}.PutPort());
  fleet.Commit(1, changes);
  fleet.Kill(silent_owner.host_index);
  ASSERT_TRUE(Passes(client, preferred, Build(client, server, {kFlowCount, kServerPort}), 300ms));

  for (uint16_t port = 0; port < kFlowCount; ++port) Send(client, Build(client, server, {port, kServerPort}));
  fleet.Run(150ms);  // Refilling the window takes 100 ms at one round trip each, and 200 ms at one retry interval.
  EXPECT_EQ(fleet.TakeDeliveries().size(), kFlowCount);
}

}  // namespace
}  // namespace epochwall::datapath::testing

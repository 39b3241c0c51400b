#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

namespace json = boost::json;

using DemotionTest = testing::VirtualControlPlane;

TEST_F(DemotionTest, ControllerReadsTheRecordWhosePartsItWrote) {
  StartAll();
  testing::VirtualController& writer = *controllers[GetActiveIndex()];
  const CatalogReplica& replica = writer.sequencer.log().replica();
  const uint64_t load_count = replica.load_count();
  json::array addresses;
  for (uint32_t index = 0; index < 30'000; ++index) addresses.emplace_back(IpAddress::FromV4(2 * index).ToString());
  Submit(GetActiveIndex(), "POST", "/v2.0/address-groups?fields=id",
         serialize(json::object{{"address_group", json::object{{"addresses", addresses}}}}));
  writer.loses_results_after_epoch = 0;
  ASSERT_TRUE(RunUntil(3s, [&] { return controllers[GetActiveIndex()].get() != &writer; }));
  writer.loses_results_after_epoch.reset();
  RunFor(1s);
  EXPECT_EQ(replica.position().epoch, 1);
  EXPECT_EQ(replica.load_count(), load_count);
  for (int index = 0; index < kNodeCount; ++index) EXPECT_TRUE(CopyRows(index) == CopyRows(GetActiveIndex()));
}

}  // namespace
}  // namespace epochwall::sequencer

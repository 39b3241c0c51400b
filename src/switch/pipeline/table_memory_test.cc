// The table's pages, which all tenants share.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class TableMemoryTest : public FleetTest {
 protected:
  // Leaves one connection in a hundred.
  void FragmentTable() {
    ConnectMany(3000);
    fleet.GetDatapath(0).DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX, [](const ConnectionView& view) {
      return view.tuple.ports.src_port % 100 != 0;
    });
  }
  size_t CountPages() { return fleet.GetDatapath(0).GetTable().FindPartition(PortId{client.port})->pages.size(); }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(TableMemoryTest, !scenario.is_tcp && !scenario.is_same_host);

TEST_P(TableMemoryTest, PollingDoesNotKeepPagesFromBeingFreed) {
  FragmentTable();
  for (int second = 0; second < 30; ++second) {
    ASSERT_EQ(ListConnections(0).size(), 30);
    fleet.Run(1s);
  }
  EXPECT_LE(CountPages(), 2);
}

TEST_P(TableMemoryTest, SlowScanMissesNoEntry) {
  FragmentTable();
  size_t count = 0;
  const auto count_view = [&](const ConnectionView&) { ++count; };
  const auto cursor = fleet.GetDatapath(0).ScanConnections({}, {}, 1500, count_view);
  fleet.Run(30s);
  fleet.GetDatapath(0).ScanConnections({}, cursor, UINT32_MAX, count_view);
  EXPECT_EQ(count, 30);
}

TEST(TableStorageTest, SmallTableHasPagesForManyPorts) {
  constexpr uint32_t kMaxEntries = 10'000;
  conntrack::MemoryStorage storage(Datapath::GetMaxStorageSize(kMaxEntries));
  conntrack::PageStore pages(storage, "host");
  conntrack::Table table(pages, 1);
  for (uint64_t port = 1; port <= kMaxEntries / 2; ++port) {
    conntrack::Partition* partition = table.CreatePartition(PortId{port}, /*is_table=*/false);
    ASSERT_NE(partition, nullptr) << port;
    for (const char* text : {"10.0.0.1", "fd00::1"}) {
      const IpAddress address = IpAddress::Parse(text).value();
      const auto key = conntrack::Key::FromTuple({.source = address, .destination = address});
      ASSERT_NE(table.Insert(*partition, table.Hash(*partition, key), {}, {}), kNoSlot) << port;
    }
  }
}

}  // namespace
}  // namespace epochwall::datapath::testing

#include "switch/pipeline/port_rows.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace epochwall::datapath {
namespace {

// A row has the size of a flow's order record.
size_t CountRowsAfterRestart(size_t row_count) {
  using Rows = PortRows<std::array<uint64_t, 2>>;
  conntrack::MemoryStorage storage(size_t{512} << 20);
  conntrack::PageStore store(storage, "test");
  {
    PortPagePool pool(store);
    Rows rows({&pool, PortId{1}, 1}, PortRowKind::kRedirectOrder);
    for (size_t index = 0; index < row_count; ++index) rows.AddRow({index, index});
    pool.RetainPages();
  }
  PortPagePool pool(store);
  return Rows({&pool, PortId{1}, 1}, PortRowKind::kRedirectOrder).ListRows().size();
}

// Expected to fail: journal/bugs/redirected-packet-overtaken.md.
TEST(PortRowsTest, KnownIssueRecordsOfOverAMillionFlowsOutlastARestart) {
  ASSERT_EQ(CountRowsAfterRestart(1'000'000), 1'000'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountRowsAfterRestart(1'100'000), 1'100'000), "CountRowsAfterRestart");
}

}  // namespace
}  // namespace epochwall::datapath

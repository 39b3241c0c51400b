#include "switch/pipeline/learned_locations.h"

#include <gtest/gtest.h>

namespace epochwall::datapath {
namespace {

TEST(LearnedLocationsTest, LocationSurvivesARestartAlthoughEntriesHaveFilledTheStorage) {
  constexpr uint32_t kEntryPageTag = 2;
  conntrack::MemoryStorage storage(8 * conntrack::PageStore::kPageSize);
  conntrack::PageStore pages(storage, "identity");
  LearnedLocations locations(pages);
  for (const Epoch binding : {10, 20}) {
    while (pages.AllocatePage(kEntryPageTag) != 0) continue;
    locations.PutLocation(PortId{1}, {binding, {1, 6081}});
    EXPECT_EQ(LearnedLocations(pages).ResolveLocation(PortId{1}, {}).binding, binding);
    locations.EraseLocations(binding);
    EXPECT_EQ(LearnedLocations(pages).ResolveLocation(PortId{1}, {}).binding, 0);
  }
}

}  // namespace
}  // namespace epochwall::datapath

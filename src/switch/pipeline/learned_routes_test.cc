#include "switch/pipeline/learned_routes.h"

#include <gtest/gtest.h>

namespace epochwall::datapath {
namespace {

TEST(LearnedRoutesTest, RouteSurvivesARestartAlthoughEntriesHaveFilledTheStorage) {
  constexpr uint32_t kEntryPageTag = 2;
  conntrack::MemoryStorage storage(8 * conntrack::PageStore::kPageSize);
  conntrack::PageStore pages(storage, "identity");
  LearnedRoutes routes(pages);
  for (const Epoch binding : {10, 20}) {
    while (pages.AllocatePage(kEntryPageTag) != 0) continue;
    routes.PutRoute(PortId{1}, {binding, {1, 6081}});
    EXPECT_EQ(LearnedRoutes(pages).ResolveRoute(PortId{1}, {}).binding, binding);
    routes.EraseRoutes(binding);
    EXPECT_EQ(LearnedRoutes(pages).ResolveRoute(PortId{1}, {}).binding, 0);
  }
}

}  // namespace
}  // namespace epochwall::datapath

#include "cli/backup/restored_history.h"

#include <gtest/gtest.h>

#include "cli/backup/catalog_rows.h"
#include "cli/backup/restored_catalog.h"

namespace epochwall::backup {
namespace {

TEST(RestoredHistoryTest, ManyChangesAreSplitIntoRowsThatEtcdAccepts) {
  constexpr int kHostCount = 40'000;
  std::vector<proto::Resource> hosts(kHostCount);
  for (int index = 0; index < kHostCount; ++index) {
    hosts[index].set_id(std::to_string(index));
    hosts[index].set_number(index + 2);
    hosts[index].mutable_project()->set_number(ToNumber(api::kOperatorTenant));
    hosts[index].mutable_host()->set_machine(std::string(255, 'm'));
  }
  api::Catalog catalog(MakeCatalogOptions());
  AddRestoreHistory(hosts, Epoch{1} << kGenerationShift, catalog);
  int change_count = 0;
  VisitRows(catalog, api::RowType::kHistory, [&](std::string_view, std::string_view value) {
    EXPECT_LT(value.size(), api::kMaxChangeBytes);
    change_count += api::ParseRow<proto::HistoryEntry>(value).changes_size();
  });
  EXPECT_EQ(change_count, kHostCount);
}

TEST(RestoredHistoryTest, ARenumberedHostIsNoChange) {
  proto::Resource saved;
  saved.set_id("host-0");
  saved.set_number(2);
  saved.mutable_project()->set_number(ToNumber(api::kOperatorTenant));
  saved.mutable_host()->set_host_id("host-0");
  proto::Resource restored = saved;
  restored.set_number(3);
  api::Catalog catalog(MakeCatalogOptions());
  catalog.LoadRow(api::MakeKey(api::RowType::kResource, restored.number()), restored.SerializeAsString());
  AddRestoreHistory({saved}, Epoch{1} << kGenerationShift, catalog);
  int entry_count = 0;
  VisitRows(catalog, api::RowType::kHistory, [&](std::string_view, std::string_view) { ++entry_count; });
  EXPECT_EQ(entry_count, 0);
}

}  // namespace
}  // namespace epochwall::backup

#include "switch/pipeline/usage_store.h"

#include <gtest/gtest.h>

namespace epochwall::datapath {
namespace {

constexpr TenantId kTenant{1};

uint64_t CountTenantPackets(const UsageStore& store) {
  return store.ListTenants(kTenant, kTenant).at(0).usage.egress.packets;
}

std::vector<UsageView> ListPorts(const UsageStore& store) { return store.ListPorts(kTenant, {}, PortId{UINT64_MAX}); }

TEST(UsageStoreTest, DeletedPortsAreMergedBeforeMigratedOnesAndTheSumStays) {
  conntrack::MemoryStorage storage;
  conntrack::PageStore pages(storage, "host");
  UsageStore store(pages);
  store.PutTenant(kTenant, 7, 0);
  constexpr uint64_t kPortCount = 2 * UsageStore::kMaxDepartedPortCount;
  for (uint64_t number = 1; number <= kPortCount; ++number) {
    ++store.AttachPort(kTenant, PortId{number}, number).egress.packets;
    store.DetachPort(kTenant, PortId{number}, /*is_deleted=*/number != 1);
  }
  const UsageStore successor(pages);
  EXPECT_EQ(CountTenantPackets(successor), kPortCount);
  EXPECT_EQ(ListPorts(successor).size(), UsageStore::kMaxDepartedPortCount);
  EXPECT_EQ(ListPorts(successor).front().number, 1);
  EXPECT_LT(pages.page_count(), UsageStore::kMaxDepartedPortCount / 60);
}

TEST(UsageStoreTest, AnotherPortWithTheSameNumberStartsAtZero) {
  conntrack::MemoryStorage storage;
  conntrack::PageStore pages(storage, "host");
  UsageStore store(pages);
  store.PutTenant(kTenant, 7, 0);
  store.AttachPort(kTenant, PortId{5}, 100).egress.packets += 3;
  store.DetachPort(kTenant, PortId{5}, /*is_deleted=*/true);
  EXPECT_TRUE(store.AttachPort(kTenant, PortId{5}, 101).IsZero());
  EXPECT_EQ(CountTenantPackets(store), 3);
}

TEST(UsageStoreTest, AFullStorageCountsInPrivateMemory) {
  conntrack::MemoryStorage storage(2 * conntrack::Storage::kPageSize);
  conntrack::PageStore pages(storage, "host");
  UsageStore store(pages);
  store.PutTenant(kTenant, 7, 0);
  store.AttachPort(kTenant, PortId{5}, 100).egress.packets += 3;
  EXPECT_EQ(CountTenantPackets(store), 3);
  store.DetachPort(kTenant, PortId{5}, /*is_deleted=*/true);
  store.EraseTenant(kTenant);
  EXPECT_TRUE(ListPorts(store).empty());
}

}  // namespace
}  // namespace epochwall::datapath

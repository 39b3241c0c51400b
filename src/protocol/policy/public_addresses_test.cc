#include "protocol/policy/public_addresses.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/policy/store.h"

namespace epochwall::policy {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TenantId kTenant{10}, kOtherTenant{11};
constexpr uint32_t kFirstAddress = 0xc6120000;  // 198.18.0.0

IpAddress GetAddress(uint32_t index) { return IpAddress::FromV4(kFirstAddress + index); }

class PublicAddressesTest : public testing::Test {
 protected:
  proto::Change& AddChange(ScopeId scope) {
    proto::ScopeDelta& delta = *deltas_.Add();
    delta.set_scope(ToNumber(scope));
    return *delta.add_changes();
  }
  proto::Assignment& PutAssignment(TenantId tenant, uint64_t number, uint32_t address_index) {
    proto::Assignment& assignment = *AddChange(tenant).mutable_put_assignment();
    assignment.set_number(number);
    assignment.set_network(1);
    assignment.set_private_address(IpAddress::FromV4(number).Encode());
    assignment.set_public_address(GetAddress(address_index).Encode());
    return assignment;
  }
  void PutHost(uint64_t number, bool is_gateway) {
    proto::Host& host = *AddChange(ScopeId::kCluster).mutable_put_host();
    host.set_number(number);
    host.set_host_id(std::to_string(number));
    host.set_is_gateway(is_gateway);
  }
  void RemoveScope(ScopeId scope) {
    proto::ScopeDelta& delta = *deltas_.Add();
    delta.set_scope(ToNumber(scope));
    delta.set_kind(proto::ScopeDelta::REMOVAL);
  }
  void Commit() {
    store_.Apply(++epoch_, deltas_);
    relay_store_.Apply(epoch_, std::exchange(deltas_, {}));
  }
  uint64_t FindNumber(uint32_t address_index, uint16_t l4_port = 0) const {
    const PublicAddresses::Entry* const entry = store_.public_addresses().Find(GetAddress(address_index), l4_port);
    return entry != nullptr ? entry->assignment : 0;
  }

  Store store_;
  Store relay_store_{Store::Role::kDistribute};

 private:
  Deltas deltas_;
  Epoch epoch_ = 0;
};

TEST_F(PublicAddressesTest, FollowsRandomEditsOfALargeTenant) {
  constexpr uint32_t kAddressCount = 2000;
  std::mt19937 random(1);
  std::vector<uint64_t> expected(kAddressCount);
  uint64_t next_number = 100;
  for (int round = 0; round < 200; ++round) {
    for (int count = round % 20 == 0 ? 1500 : 2; count > 0; --count) {
      const uint32_t index = random() % kAddressCount;
      if (expected[index] != 0) AddChange(kTenant).set_delete_assignment(std::exchange(expected[index], 0));
      if (random() % 3 != 0) PutAssignment(kTenant, expected[index] = next_number++, index);
    }
    Commit();
    for (uint32_t index = 0; index < kAddressCount; ++index) ASSERT_EQ(FindNumber(index), expected[index]) << round;
  }
  RemoveScope(kTenant);
  Commit();
  for (uint32_t index = 0; index < kAddressCount; ++index) ASSERT_EQ(FindNumber(index), 0);
}

TEST_F(PublicAddressesTest, SelectsABlockByItsL4Ports) {
  for (const uint16_t first_port : {1024, 1280, 65280}) {
    proto::Assignment& block = PutAssignment(kTenant, first_port, 1);
    block.set_first_l4_port(first_port);
    block.set_l4_port_count(256);
  }
  Commit();
  EXPECT_THAT((std::array{FindNumber(1, 1023), FindNumber(1, 1024), FindNumber(1, 1279), FindNumber(1, 1280),
                          FindNumber(1, 1536), FindNumber(1, 65535), FindNumber(2, 1024)}),
              ElementsAre(0, 1024, 1024, 1280, 0, 65280, 0));
  EXPECT_TRUE(store_.public_addresses().Contains(GetAddress(1)));
  EXPECT_FALSE(store_.public_addresses().Contains(GetAddress(2)));
}

TEST_F(PublicAddressesTest, PrefersTheNewerAssignmentAndKeepsSnapshots) {
  PutAssignment(kOtherTenant, 100, 1);
  Commit();
  const PolicyView snapshot = store_.TakeSnapshot();
  PutAssignment(kTenant, 101, 1);
  Commit();
  EXPECT_EQ(store_.public_addresses().Find(GetAddress(1), 80)->tenant, kTenant);
  EXPECT_EQ(snapshot.public_addresses().Find(GetAddress(1), 80)->tenant, kOtherTenant);
}

TEST_F(PublicAddressesTest, PrefersTheNewerOfABlockAndAWholeAddress) {
  const auto put_block = [&](TenantId tenant, uint64_t number, uint32_t address_index) {
    proto::Assignment& block = PutAssignment(tenant, number, address_index);
    block.set_first_l4_port(1024);
    block.set_l4_port_count(1024);
  };
  put_block(kOtherTenant, 100, 1);
  PutAssignment(kOtherTenant, 101, 2);
  Commit();
  PutAssignment(kTenant, 102, 1);
  put_block(kTenant, 103, 2);
  Commit();
  EXPECT_THAT((std::array{FindNumber(1, 80), FindNumber(1, 1024), FindNumber(1, 5000)}), ElementsAre(102, 102, 102));
  EXPECT_THAT((std::array{FindNumber(2, 0), FindNumber(2, 1024), FindNumber(2, 5000)}), ElementsAre(0, 103, 0));
}

TEST_F(PublicAddressesTest, GatewaysHoldTheTenantsThatHaveAnAssignment) {
  PutHost(1, /*is_gateway=*/false);
  PutHost(2, /*is_gateway=*/true);
  PutAssignment(kTenant, 100, 1);
  AddChange(kOtherTenant).set_delete_assignment(1);
  Commit();
  EXPECT_THAT(relay_store_.ListScopesOfHost(HostNumber{1}), IsEmpty());
  EXPECT_THAT(relay_store_.ListScopesOfHost(HostNumber{2}), ElementsAre(kTenant));

  PutHost(3, /*is_gateway=*/true);
  AddChange(ScopeId::kCluster).set_delete_host(2);
  PutAssignment(kOtherTenant, 101, 2);
  Commit();
  EXPECT_THAT(relay_store_.ListScopesOfHost(HostNumber{2}), IsEmpty());
  EXPECT_THAT(relay_store_.ListScopesOfHost(HostNumber{3}), ElementsAre(kTenant, kOtherTenant));

  AddChange(kTenant).set_delete_assignment(100);
  RemoveScope(kOtherTenant);
  Commit();
  EXPECT_THAT(relay_store_.ListScopesOfHost(HostNumber{3}), IsEmpty());
}

TEST_F(PublicAddressesTest, ASnapshotHasTheGatewaysAndThePublicPrefixes) {
  const IpPrefix prefix = IpPrefix::Parse("203.0.113.0/24").value();
  PutHost(2, /*is_gateway=*/true);
  for (const uint64_t number : {5, 6}) {
    proto::PublicPrefix& message = *AddChange(ScopeId::kCluster).mutable_put_public_prefix();
    message.set_number(number);
    message.set_prefix(prefix.Encode());
  }
  Commit();
  AddChange(ScopeId::kCluster).set_delete_public_prefix(5);
  Commit();
  Deltas snapshot;
  *snapshot.Add() = relay_store_.ExportScope(ScopeId::kCluster);
  Store copy;
  copy.Apply(2, snapshot);
  EXPECT_THAT(copy.ListPublicPrefixes(), ElementsAre(prefix));
  ASSERT_EQ(copy.ListGateways().size(), 1);
  EXPECT_EQ(copy.ListGateways().front()->number, HostNumber{2});
}

}  // namespace
}  // namespace epochwall::policy

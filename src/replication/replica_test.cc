#include "replication/replica.h"

#include <gtest/gtest.h>

#include "relay/testing/edits.h"

namespace epochwall::replication {
namespace {

constexpr uint64_t kTenant = 1000;
constexpr std::array kScopes = {ScopeId{kTenant}};

class ReplicaTest : public testing::Test {
 protected:
  void Append(proto::ScopeDelta delta) {
    proto::LogRecord record;
    *record.add_deltas() = std::move(delta);
    replica_.Append(SealRecord(replica_.head(), std::move(record)));
  }

  proto::PolicyUpdate ParseSnapshot() const {
    proto::ControlMessage message;
    EXPECT_TRUE(message.ParseFromString(std::string(*replica_.FindSnapshot(kScopes[0]))));
    return message.update();
  }

  Replica replica_{{}};
};

TEST_F(ReplicaTest, ALargeScopeIsExportedInBoundedSlicesWhileItChanges) {
  Append(relay::testing::AddAddresses(kTenant, 0, 100'000));
  for (uint64_t number = 1; number <= 10'000; ++number) Append(relay::testing::PutPort(kTenant, number, 1));
  uint64_t slice_count = 1;
  for (; !replica_.CacheSnapshots(kScopes); ++slice_count) {
    ASSERT_EQ(replica_.FindSnapshot(kScopes[0]), nullptr);
    Append(relay::testing::DeletePort(kTenant, slice_count * 500));
    Append(relay::testing::PutRule(kTenant, 1, slice_count));
  }
  EXPECT_GT(slice_count, 10);
  const proto::PolicyUpdate update = ParseSnapshot();
  for (const proto::ScopeDelta& slice : update.deltas()) EXPECT_LT(slice.ByteSizeLong(), size_t{100} << 10);
  policy::Store receiver;
  receiver.Apply(replica_.head().epoch, update.deltas());
  EXPECT_TRUE(receiver.ExportScope(kScopes[0]).SerializeAsString() ==
              replica_.store().ExportScope(kScopes[0]).SerializeAsString());
}

TEST_F(ReplicaTest, AnAbandonedExportDoesNotCollectDeltasWithoutLimit) {
  const proto::ScopeDelta addresses = relay::testing::AddAddresses(kTenant, 0, 100'000);
  Append(addresses);
  ASSERT_FALSE(replica_.CacheSnapshots(kScopes));
  for (int count = 0; count < 15; ++count) Append(addresses);
  while (!replica_.CacheSnapshots(kScopes)) {
  }
  EXPECT_LT(ParseSnapshot().ByteSizeLong(), 2 * addresses.ByteSizeLong());
}

}  // namespace
}  // namespace epochwall::replication

#include "protocol/replication/deferred_deltas.h"

#include <gtest/gtest.h>

#include "tests/fixtures/policy/changes.h"

namespace epochwall::replication {
namespace {

proto::ControlMessage MakeMessage() {
  proto::ControlMessage message;
  message.set_fragment_ack(true);
  proto::PolicyUpdate& update = *message.mutable_update();
  update.mutable_position()->set_epoch(7);
  update.set_base_epoch(6);
  proto::Change relays;
  relays.mutable_put_relay_set()->add_relays()->set_name("relay-0");
  for (const uint64_t scope : {5, 0, 300}) {
    update.mutable_deltas()->MergeFrom(
        policy::testing::MakeDeltas(scope, {scope == 0 ? relays : policy::testing::UpdateGroup(9, {"10.0.0.0/8"})}));
  }
  return message;
}

TEST(DeferredDeltasTest, DefersEveryScopeButTheClusterAndLosesNothing) {
  const std::string bytes = MakeMessage().SerializeAsString();
  proto::ControlMessage message;
  ASSERT_TRUE(ParseWithDeferredDeltas(bytes, message));
  ASSERT_EQ(message.update().deltas_size(), 3);
  EXPECT_EQ(message.update().position().epoch(), 7);
  EXPECT_EQ(message.update().deltas(0).changes_size(), 0);
  EXPECT_EQ(message.update().deltas(1).changes_size(), 1);
  ASSERT_TRUE(DecodeDeferredDeltas(*message.mutable_update()));
  EXPECT_EQ(message.SerializeAsString(), bytes);
}

TEST(DeferredDeltasTest, RefusesEveryTruncationThatAnOrdinaryParseRefuses) {
  const std::string bytes = MakeMessage().SerializeAsString();
  for (size_t size = 0; size < bytes.size(); ++size) {
    proto::ControlMessage message;
    EXPECT_EQ(ParseWithDeferredDeltas(bytes.substr(0, size), message),
              proto::ControlMessage().ParseFromString(bytes.substr(0, size)))
        << "size " << size;
  }
}

TEST(DeferredDeltasTest, ReportsAMalformedDeltaWhenItIsDecoded) {
  proto::PolicyUpdate update;
  update.add_deltas()->set_deferred("\x08\x05\x1a\x7f");
  EXPECT_FALSE(DecodeDeferredDeltas(update));
}

}  // namespace
}  // namespace epochwall::replication

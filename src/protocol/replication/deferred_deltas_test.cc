#include "protocol/replication/deferred_deltas.h"

#include <gtest/gtest.h>

#include "protocol/policy/partial_parse.h"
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
  std::string deltas;
  for (const proto::ScopeDelta& delta : message.update().deltas()) {
    policy::AppendDeltaField(proto::PolicyUpdate::kDeltasFieldNumber, delta, deltas);
  }
  message.mutable_update()->clear_deltas();
  ASSERT_TRUE(message.mutable_update()->MergeFromString(deltas));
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
  ASSERT_TRUE(policy::ParseDeferredDelta("\x08\x05\x1a\x02\x0a\x7f", *update.add_deltas()));
  EXPECT_THROW(policy::Store().Prepare(update.deltas()), policy::InvalidDelta);
  EXPECT_FALSE(policy::ParseDeferredDelta("\x08\x05\x1a\x7f", *update.add_deltas()));
}

}  // namespace
}  // namespace epochwall::replication

#include "control/controller/body_transfers.h"

#include <gtest/gtest.h>

namespace epochwall::controller {
namespace {

struct MemoryLink {
  void Send(std::string message) { messages.push_back(std::move(message)); }

  template <typename Message>
  Message TakeMessage() {
    Message message;
    EXPECT_TRUE(message.ParseFromString(messages.at(0)));
    messages.pop_front();
    return message;
  }

  std::deque<std::string> messages;
};

// Tenant 2 always has 16 bodies of 256 KiB queued. Returns how many arrive before one of 1 MiB from `tenant`.
int CountEarlierBodies(TenantId tenant) {
  constexpr int kMaxCount = 100;
  MemoryLink server_link;
  MemoryLink client_link;
  BodyTransfers<proto::ForwardedResponse, MemoryLink> server;
  BodyTransfers<proto::ForwardedRequest, MemoryLink> client;
  uint64_t request_id = 0;
  const auto send_body = [&](TenantId sender, const std::string& body) {
    proto::ForwardedResponse response;
    response.set_request_id(++request_id);
    server.Send(server_link, sender, response, std::make_shared<std::string>(body));
  };
  const std::string small_body(256 << 10, 's');
  const std::string large_body(1 << 20, 'l');
  for (int count = 0; count < 16; ++count) send_body(TenantId{2}, small_body);
  send_body(tenant, large_body);
  for (int count = 0; count < kMaxCount;) {
    auto response = server_link.TakeMessage<proto::ForwardedResponse>();
    if (!client.Receive(client_link, response)) {
      auto acknowledgement = client_link.TakeMessage<proto::ForwardedRequest>();
      server.Receive(server_link, acknowledgement);
    } else if (response.body() == large_body) {
      return count;
    } else {
      EXPECT_TRUE(response.body() == small_body);
      ++count;
      send_body(TenantId{2}, small_body);
    }
  }
  return kMaxCount;
}

TEST(BodyTransfersTest, TenantsGetEqualSharesOfTheLink) { EXPECT_LE(CountEarlierBodies(TenantId{3}), 5); }

TEST(BodyTransfersTest, NoLaterBodyOfTheSameTenantOvertakes) { EXPECT_EQ(CountEarlierBodies(TenantId{2}), 16); }

}  // namespace
}  // namespace epochwall::controller

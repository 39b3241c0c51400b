// Feeds a sequence of control messages to a relay, a replicator and a subscriber, on links of every role.
// Input: repeated {link selector byte, length byte, message}. The selector's high bits advance time.
#include <array>
#include <cstdint>
#include <string_view>

#include "common/logging.h"
#include "control/relay/relay.h"
#include "protocol/replication/replicator.h"
#include "protocol/replication/subscriber.h"
#include "tests/fixtures/relay/edits.h"

namespace epochwall::relay::testing {
namespace {

using replication::LinkId;

struct DiscardingTransport final : replication::LinkTransport {
  LinkId Connect(const proto::Relay& /*relay*/) override { return last_link = LinkId{ToNumber(last_link) + 1}; }
  void Send(LinkId /*link*/, std::string_view /*message*/) override {}
  void Close(LinkId /*link*/) override {}

  LinkId last_link{100};
};

struct Controller final : replication::Replicator::Owner {
  void HandleCommit(Instant /*now*/, Epoch epoch) override {
    if (epoch > replicator.head().epoch) std::abort();
  }
  void StartLeaseWrite(Instant now, uint64_t write_id) override {
    replicator.FinishLeaseWrite(now, write_id, replicator.head().epoch);
  }
  void HandleMissingRecords(Instant /*now*/, std::vector<replication::SealedRecord> /*records*/) override {}

  DiscardingTransport transport;
  replication::Replicator replicator{{"c", MakeRelays(0, 1)}, transport, *this};
};

struct Switch final : replication::Subscriber::Owner {
  void RunPreloadWork(Instant now, std::function<void()> work, std::function<void(Instant)> finish) override {
    work();
    if (finish) finish(now);
  }
  void ApplyUpdate(Instant now, replication::QueuedUpdate queued) override {
    const proto::PolicyUpdate& update = queued.update;
    if (update.position().epoch() < std::exchange(epoch, update.position().epoch())) std::abort();
    subscriber.FinishUpdate(now);
  }
  void AddLease(Instant /*now*/, lease::Lease /*lease*/) override {}
  void HandleQuery(Instant /*now*/, uint64_t query_id, std::string_view /*payload*/) override {
    subscriber.SendAnswer(query_id, "");
  }
  uint64_t GetConnectionCount() override { return 0; }

  DiscardingTransport transport;
  replication::Subscriber subscriber{{"c", "host-1", MakeRelays(0, 2), 1}, transport, *this};
  Epoch epoch = 0;
};

// Greets `relay` on links 1 to 4 and gives it a policy and a lease, so that inputs reach past those checks.
void PrepareRelay(Instant now, const replication::SealedRecord& record, Relay& relay) {
  const std::array<PeerIdentity, 4> peers = {
      {{"controller-0", "controller"}, {"relay-1", "relay"}, {"switch-1", "switch"}, {"switch-2", "switch"}}};
  for (size_t index = 0; index < peers.size(); ++index) {
    relay.HandleAccept(now, LinkId{index + 1}, peers[index]);
    relay.HandleMessage(now, LinkId{index + 1}, replication::MakeHello("c").SerializeAsString());
  }
  relay.Poll(now);
  proto::ControlMessage message;
  message.add_records(record.bytes);
  message.mutable_head_answer()->set_nonce(std::mt19937_64(1)());  // The first nonce of seed 1.
  relay.HandleMessage(now, LinkId{1}, message.SerializeAsString());
  if (!relay.DescribeProblem(now).empty()) std::abort();
  message.mutable_subscription()->set_host_id("host-1");
  relay.HandleMessage(now, LinkId{3}, message.SerializeAsString());
}

void RunInput(std::string_view input) {
  spdlog::set_level(spdlog::level::off);
  Instant now(1000s);
  proto::LogRecord first;
  *first.add_deltas() = PutHosts(2);
  *first.add_deltas() = PutPort(10, 11, 1);
  const replication::SealedRecord record = replication::SealRecord({}, first);
  DiscardingTransport transport;
  Relay relay({"c", "relay-0", MakeRelays(0, 2), 1, {.record_count = 2}}, transport);
  PrepareRelay(now, record, relay);
  Controller controller;
  controller.replicator.Append(now, {record});
  controller.replicator.SetActive(now, true);
  Switch node;

  while (input.size() >= 2) {
    const auto selector = static_cast<uint8_t>(input[0]);
    const std::string_view message = input.substr(2, static_cast<uint8_t>(input[1]));
    input.remove_prefix(2 + message.size());
    now += (selector >> 3) * 20ms;
    const std::array<std::pair<replication::LinkEndpoint*, LinkId>, 8> targets = {
        {{&relay, LinkId{1}},
         {&relay, LinkId{2}},
         {&relay, LinkId{3}},
         {&relay, LinkId{4}},
         {&relay, transport.last_link},
         {&controller.replicator, controller.transport.last_link},
         {&node.subscriber, node.transport.last_link},
         {&relay, LinkId{1}}}};
    const auto [endpoint, link] = targets[selector % targets.size()];
    if (message.empty()) {
      endpoint->HandleClose(now, link);
    } else if (selector % targets.size() == targets.size() - 1) {  // A record with a valid hash chain.
      proto::LogRecord next;
      if (!next.ParseFromArray(message.data(), static_cast<int>(message.size()))) continue;
      proto::ControlMessage push;
      push.add_records(replication::SealRecord(relay.head(), next).bytes);
      endpoint->HandleMessage(now, link, push.SerializeAsString());
    } else {
      endpoint->HandleMessage(now, link, message);
    }
    endpoint->Poll(now);
  }
}

}  // namespace
}  // namespace epochwall::relay::testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  epochwall::relay::testing::RunInput({reinterpret_cast<const char*>(data), size});
  return 0;
}

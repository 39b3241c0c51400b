// Runs a LinkEndpoint on an event loop, over mutual TLS.
//
//   LinkDriver driver(daemon.loop(), daemon.tls(), daemon.local_address());
//   Subscriber subscriber(options, driver, owner);
//   driver.Start(subscriber);
#pragma once

#include <map>
#include <memory>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "common/event_loop.h"
#include "common/ids.h"
#include "common/message_link.h"
#include "common/metrics.h"
#include "protocol/replication/link.h"
#include "protocol/replication/parallel_sender.h"
#include "protocol/replication/poller.h"

namespace epochwall::replication {

class LinkRepeater;

class LinkDriver final : public LinkTransport {
 public:
  // With a `send_thread_count` above 1, what one Poll sends is written by that many threads once it returns.
  LinkDriver(EventLoop& loop, TlsContext& tls, uint32_t local_address, size_t send_thread_count = 1);
  ~LinkDriver() override;

  // Repeats late messages in datagrams (link_repeater.h): on the links that switches and leaves open, and with
  // `is_switch_or_leaf` on this node's own. Call before Listen and Connect.
  void EnableDatagrams(bool is_switch_or_leaf);
  // Before Start, opens a link to each of `relays`, which Connect will return. Runs the loop until each has answered
  // or closed, for about `timeout` at most.
  void OpenSpareLinks(const std::string& cluster_id, const std::vector<proto::Relay>& relays, Duration timeout);
  // Polls `endpoint` from now on, and gives it the events of all links. It must live while the loop runs.
  void Start(LinkEndpoint& endpoint);
  // Accepts links at `address`, and returns the bound address. Throws if it cannot be bound.
  Endpoint Listen(Endpoint address);
  // Polls the endpoint after the events that are ready, so one poll serves them all.
  void RequestPoll() { poller_.RequestPoll(); }
  // Connect, for a caller that numbers all links itself.
  void ConnectAs(LinkId link, const proto::Relay& relay);

  LinkId Connect(const proto::Relay& relay) override;
  void Send(LinkId link, std::string_view message) override;
  void Close(LinkId link) override;
  Duration GetRoundTripTime(LinkId link) override;
  bool IsNetworkSlow(LinkId link) override;
  void SetPrimaryLink(LinkId link) override;
  Duration GetMaxRoundTripTime() const;
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct SpareLink {
    proto::Relay relay;
    bool has_answered = false;
  };

  MessageLink::Handlers MakeHandlers(LinkId link);
  void HandleOpen(LinkId link, const std::string& relay_name);
  void DeliverMessage(LinkId link, std::string_view message);
  void HandleClose(LinkId link);
  void PostClose(LinkId link);
  Instant PollEndpoint(Instant now);
  void SendBatch();

  EventLoop& loop_;
  TlsContext& tls_;
  uint32_t local_address_;
  LinkEndpoint* endpoint_ = nullptr;
  absl::flat_hash_map<LinkId, std::unique_ptr<MessageLink>> links_;  // Null while a close is posted.
  std::map<LinkId, SpareLink> spare_links_;
  uint64_t last_link_number_ = 0;
  std::unique_ptr<MessageListener> listener_;
  std::unique_ptr<ParallelSender> parallel_sender_;
  std::unique_ptr<LinkRepeater> repeater_;
  bool repeats_outgoing_links_ = false;
  bool is_batching_ = false;
  absl::btree_map<LinkId, std::vector<std::string>> batch_;
  Poller poller_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Posted handlers do nothing once it is gone.
};

}  // namespace epochwall::replication

// Carries the links to the relays on a thread of its own. Each record is encrypted and sent once for every relay, which
// on the sequencer's thread would limit the edit rate: journal/controller-throughput.md.
#pragma once

#include <optional>
#include <set>

#include "common/daemon.h"
#include "common/loop_thread.h"
#include "protocol/replication/link_driver.h"

namespace epochwall::controller {

// Every call and every event of the endpoint is on the daemon's loop, which must not run once this is destroyed.
class LinkThread final : public replication::LinkTransport {
 public:
  using LinkId = replication::LinkId;

  static constexpr Duration kSpareLinkInterval = 500ms;

  explicit LinkThread(Daemon& daemon);

  // Polls `endpoint` from now on, and gives it the events of all links.
  void Start(replication::LinkEndpoint& endpoint);
  void RequestPoll() { poller_.RequestPoll(); }
  // Keeps one link to each of `relays` for a later Connect, which then needs no handshake. Nothing is sent on it, so a
  // relay sends nothing either. Call this every kSpareLinkInterval.
  void UpdateSpareLinks(const std::vector<proto::Relay>& relays);

  LinkId Connect(const proto::Relay& relay) override;
  void Send(LinkId link, std::string_view message) override;
  void SendToAll(const std::vector<LinkId>& links, std::string&& message) override;
  void Close(LinkId link) override;
  void AllowCompression(LinkId link) override { compressed_links_.insert(link); }

 private:
  // Runs on the link thread, and passes the driver's events to the daemon's loop.
  class EventForwarder final : public replication::LinkEndpoint {
   public:
    explicit EventForwarder(LinkThread& owner) : owner_(owner) {}

    void HandleMessage(Instant now, LinkId link, std::string_view message) override;
    void HandleClose(Instant now, LinkId link) override;
    Instant Poll(Instant /*now*/) override { return Instant::max(); }

   private:
    LinkThread& owner_;
  };

  struct SpareLink {
    proto::Relay relay;
    LinkId link;
    Instant open_time;
  };

  std::vector<SpareLink>::iterator FindSpareLink(const proto::Relay& relay);
  // Returns whether `link` was a spare.
  bool RemoveSpareLink(LinkId link);

  EventLoop& daemon_loop_;
  replication::LinkEndpoint* endpoint_ = nullptr;
  replication::Poller poller_;
  std::set<LinkId> open_links_;  // Events of other links were in transit when the endpoint closed them.
  std::set<LinkId> compressed_links_;
  std::vector<SpareLink> spare_links_;  // Oldest first.
  uint64_t last_link_number_ = 0;

  EventLoop link_loop_;
  EventForwarder forwarder_{*this};
  replication::LinkDriver driver_;
  std::optional<LoopThread> thread_;
};

}  // namespace epochwall::controller

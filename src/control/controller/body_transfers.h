// Moves the large bodies of a forwarding link in acknowledged chunks, so that they neither occupy the sequencer's
// thread nor queue ahead of other projects' requests. Each end of a link has one, for both directions.
#pragma once

#include <algorithm>
#include <deque>
#include <list>
#include <map>

#include "common/ids.h"
#include "common/message_link.h"
#include "proto/forwarding.pb.h"

namespace epochwall::controller {

// `Outgoing` is ForwardedRequest or ForwardedResponse.
template <typename Outgoing, typename Link = MessageLink>
class BodyTransfers {
 public:
  void Send(Link& link, TenantId tenant, Outgoing message, const std::shared_ptr<const std::string>& body) {
    if (body->size() <= kChunkBytes) {
      message.set_body(*body);
      return link.Send(message.SerializeAsString());
    }
    auto queue = std::ranges::find(queues_, tenant, &TenantQueue::tenant);
    if (queue == queues_.end()) queue = queues_.insert(queue, {tenant});
    queue->transfers.push_back({std::move(message), *body, body});
    SendChunks(link);
  }

  // Returns true if `message` is a request or a response, and then gives it its whole body.
  template <typename Incoming>
  bool Receive(Link& link, Incoming& message) {
    if (message.acknowledges_chunk()) {
      --unacknowledged_count_;
      SendChunks(link);
      return false;
    }
    if (message.chunked_body_size() != 0) {
      std::string& body = received_bodies_[message.request_id()];
      body.reserve(message.chunked_body_size());
      body += message.body();
      Outgoing acknowledgement;
      acknowledgement.set_acknowledges_chunk(true);
      link.Send(acknowledgement.SerializeAsString());
      return false;
    }
    if (auto body = received_bodies_.extract(message.request_id())) message.set_body(std::move(body.mapped()));
    return true;
  }

 private:
  static constexpr size_t kChunkBytes = 64 << 10;
  static constexpr int kMaxUnacknowledgedCount = 4;

  struct Transfer {
    Outgoing message;
    std::string_view unsent_bytes;
    std::shared_ptr<const std::string> body;
  };

  struct TenantQueue {
    TenantId tenant;
    std::deque<Transfer> transfers;
  };

  // The tenants take turns, one chunk each. A tenant's own bodies go in order.
  void SendChunks(Link& link) {
    for (; unacknowledged_count_ < kMaxUnacknowledgedCount && !queues_.empty(); ++unacknowledged_count_) {
      queues_.splice(queues_.end(), queues_, queues_.begin());
      std::deque<Transfer>& transfers = queues_.back().transfers;
      const auto transfer = transfers.begin();
      Outgoing chunk;
      chunk.set_request_id(transfer->message.request_id());
      chunk.set_chunked_body_size(transfer->body->size());
      chunk.set_body(std::string(transfer->unsent_bytes.substr(0, kChunkBytes)));
      link.Send(chunk.SerializeAsString());
      transfer->unsent_bytes.remove_prefix(chunk.body().size());
      if (!transfer->unsent_bytes.empty()) continue;
      link.Send(transfer->message.SerializeAsString());
      transfers.pop_front();
      if (transfers.empty()) queues_.pop_back();
    }
  }

  std::list<TenantQueue> queues_;  // None is empty.
  int unacknowledged_count_ = 0;
  std::map<uint64_t, std::string> received_bodies_;  // By request_id.
};

}  // namespace epochwall::controller

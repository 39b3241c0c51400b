#include "control/relay/leaf_transport.h"

#include <algorithm>

#include "protocol/replication/messages.h"

namespace epochwall::relay {
namespace {

using replication::LinkId;

constexpr size_t kMinChunkedMessageBytes = 2048;

}  // namespace

void LeafTransport::Send(LinkId link, std::string_view message) {
  if (!IsChannel(link)) return transport_.Send(link, message);
  const auto found = channels_.find(link);
  if (found != channels_.end()) PrepareBatch(*found->second.leaf).AddMessage(found->second.number, message);
}

size_t LeafTransport::SendCord(LinkId link, const absl::Cord& message) {
  if (!IsChannel(link)) {
    // A request for an acknowledgement must follow the bytes that it measures.
    if (const auto leaf = leaves_.find(link); leaf != leaves_.end()) leaf->second.batch.Flush(transport_, link);
    return transport_.SendCord(link, message);
  }
  const auto found = channels_.find(link);
  if (found == channels_.end()) return 0;
  LeafState& leaf = *found->second.leaf;
  const uint64_t channel = found->second.number;
  if (message.size() >= kMinChunkedMessageBytes) {
    return PrepareBatch(leaf).AddChunkedMessage(channel, chunk_encoder_.EncodeMessage(message, leaf.sent_chunk_ids));
  }
  return PrepareBatch(leaf).AddMessage(channel, std::string(message)).suffix().size();
}

size_t LeafTransport::SendUpdate(LinkId link, const replication::Replica& replica, const DeltaUpdate& update,
                                 const GrantMessage& grant) {
  const Channel& channel = channels_.at(link);
  return PrepareBatch(*channel.leaf).AddUpdate(channel.number, replica, update, grant);
}

void LeafTransport::AnnounceUpdate(LinkId link) {
  const Channel& channel = channels_.at(link);
  PrepareBatch(*channel.leaf).AnnounceUpdate(channel.number);
}

void LeafTransport::Close(LinkId link) {
  if (!IsChannel(link)) return transport_.Close(link);
  const auto entry = channels_.extract(link);
  if (entry.empty()) return;
  const Channel& channel = entry.mapped();
  channel.leaf->links_by_channel.erase(channel.number);
  PrepareBatch(*channel.leaf).AddClose(channel.number);
}

ChannelBatch& LeafTransport::PrepareBatch(LeafState& leaf) {
  if (leaf.batch.IsFull()) leaf.batch.Flush(transport_, leaf.link);
  if (!std::exchange(leaf.is_unflushed, true)) unflushed_leaves_.push_back(&leaf);
  return leaf.batch;
}

void LeafTransport::Flush() {
  for (LeafState* const leaf : unflushed_leaves_) {
    leaf->is_unflushed = false;
    leaf->batch.Flush(transport_, leaf->link);
  }
  unflushed_leaves_.clear();
}

std::vector<LinkId> LeafTransport::RemoveLeaf(LinkId leaf_link) {
  std::vector<LinkId> links;
  const auto entry = leaves_.extract(leaf_link);
  if (entry.empty()) return links;
  std::erase(unflushed_leaves_, &entry.mapped());
  for (const auto& [channel, link] : entry.mapped().links_by_channel) {
    channels_.erase(link);
    links.push_back(link);
  }
  std::ranges::sort(links);
  return links;
}

bool LeafTransport::DispatchFrames(Instant now, LinkId leaf_link, const proto::ControlMessage& batch,
                                   replication::LinkEndpoint& endpoint) {
  LeafState& leaf = leaves_.at(leaf_link);
  if (batch.reads_runs()) leaf.batch.EnableRuns();
  if (batch.batch_ack()) PrepareBatch(leaf).AddBatchAck();
  auto& links = leaf.links_by_channel;
  std::string message;
  for (const proto::ChannelFrame& frame : batch.frames()) {
    if (!ExpandFrame(frame, message)) return false;
    if (!frame.switch_name().empty()) {
      const LinkId link{next_link_number_++};
      if (!links.emplace(frame.channel(), link).second) return false;
      channels_[link] = {&leaf, frame.channel()};
      endpoint.HandleAccept(
          now, link, {.name = frame.switch_name(), .role = kSwitchRole, .instance_id = frame.switch_instance_id()});
    }
    const auto found = links.find(frame.channel());
    if (found == links.end()) continue;  // This end has closed it.
    const LinkId link = found->second;
    if (frame.is_close()) {
      links.erase(found);
      channels_.erase(link);
      endpoint.HandleClose(now, link);
    } else {
      endpoint.HandleMessage(now, link, message);
    }
  }
  return true;
}

void LeafTransport::SendToLeaves(const proto::ControlMessage& message) {
  for (const auto& [link, leaf] : leaves_) replication::SendMessage(transport_, link, message);
}

}  // namespace epochwall::relay

#include "control/relay/leaf_transport.h"

#include "protocol/replication/messages.h"

namespace epochwall::relay {

using replication::LinkId;

void LeafTransport::Send(LinkId link, std::string_view message) {
  if (!IsChannel(link)) return transport_.Send(link, message);
  const auto found = channels_.find(link);
  if (found == channels_.end()) return;
  const Channel& channel = found->second;
  ChannelBatch& batch = leaves_.at(channel.leaf_link).batch;
  batch.AddMessage(channel.number, message);
  if (batch.IsFull()) batch.Flush(transport_, channel.leaf_link);
  unflushed_leaves_.insert(channel.leaf_link);
}

void LeafTransport::Close(LinkId link) {
  if (!IsChannel(link)) return transport_.Close(link);
  const auto entry = channels_.extract(link);
  if (entry.empty()) return;
  const Channel& channel = entry.mapped();
  LeafState& leaf = leaves_.at(channel.leaf_link);
  leaf.links_by_channel.erase(channel.number);
  leaf.batch.AddClose(channel.number);
  unflushed_leaves_.insert(channel.leaf_link);
}

void LeafTransport::Flush() {
  for (const LinkId link : std::exchange(unflushed_leaves_, {})) leaves_.at(link).batch.Flush(transport_, link);
}

std::vector<LinkId> LeafTransport::RemoveLeaf(LinkId leaf_link) {
  std::vector<LinkId> links;
  const auto entry = leaves_.extract(leaf_link);
  if (entry.empty()) return links;
  unflushed_leaves_.erase(leaf_link);
  for (const auto& [channel, link] : entry.mapped().links_by_channel) {
    channels_.erase(link);
    links.push_back(link);
  }
  return links;
}

bool LeafTransport::DispatchFrames(Instant now, LinkId leaf_link, const proto::ControlMessage& batch,
                                   replication::LinkEndpoint& endpoint) {
  std::map<uint64_t, LinkId>& links = leaves_.at(leaf_link).links_by_channel;
  std::string message;
  for (const proto::ChannelFrame& frame : batch.frames()) {
    if (!ExpandFrame(frame, message)) return false;
    if (!frame.switch_name().empty()) {
      const LinkId link{next_link_number_++};
      if (!links.emplace(frame.channel(), link).second) return false;
      channels_[link] = {leaf_link, frame.channel()};
      endpoint.HandleAccept(now, link, {.name = frame.switch_name(), .role = kSwitchRole});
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

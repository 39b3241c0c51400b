// A voting relay's transport. It presents each switch behind a leaf as a link of its own, so the rest of the relay
// serves that switch like any other, and it sends each leaf one message for all of its switches.
#pragma once

#include <map>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/ids.h"
#include "control/relay/channel_batch.h"
#include "control/relay/chunk_cache.h"

namespace epochwall::relay {

class LeafTransport final : public replication::LinkTransport {
 public:
  explicit LeafTransport(replication::LinkTransport& transport) : transport_(transport) {}

  static bool IsChannel(replication::LinkId link) { return ToNumber(link) >= kFirstChannelLink; }

  replication::LinkId Connect(const proto::Relay& relay) override { return transport_.Connect(relay); }
  void Send(replication::LinkId link, std::string_view message) override;
  size_t SendCord(replication::LinkId link, const absl::Cord& message) override;
  void Close(replication::LinkId link) override;
  Duration GetRoundTripTime(replication::LinkId link) override {
    return transport_.GetRoundTripTime(IsChannel(link) ? FindLeaf(link) : link);
  }
  // For these two, `link` must be a channel. Returns what SendCord does.
  size_t SendUpdate(replication::LinkId link, const replication::Replica& replica, const DeltaUpdate& update,
                    const GrantMessage& grant);
  // Must precede an update that is passed to SendCord.
  void AnnounceUpdate(replication::LinkId link);
  // Sends what the calls above have added for each leaf.
  void Flush();

  void AddLeaf(replication::LinkId leaf_link) { leaves_[leaf_link].link = leaf_link; }
  // Returns the links of its switches, which have closed with it.
  std::vector<replication::LinkId> RemoveLeaf(replication::LinkId leaf_link);
  // Passes the events in the frames of `batch` to `endpoint`. Returns false if one is malformed.
  bool DispatchFrames(Instant now, replication::LinkId leaf_link, const proto::ControlMessage& batch,
                      replication::LinkEndpoint& endpoint);
  void SendToLeaves(const proto::ControlMessage& message);

  // LinkId::kNone unless `link` is an open channel.
  replication::LinkId FindLeaf(replication::LinkId link) const {
    const auto found = channels_.find(link);
    return found == channels_.end() ? replication::LinkId::kNone : found->second.leaf->link;
  }
  size_t GetLeafCount() const { return leaves_.size(); }
  size_t GetChannelCount() const { return channels_.size(); }

 private:
  static constexpr uint64_t kFirstChannelLink = uint64_t{1} << 63;

  struct LeafState {
    replication::LinkId link = replication::LinkId::kNone;
    absl::flat_hash_map<uint64_t, replication::LinkId> links_by_channel;
    ChannelBatch batch;
    bool is_unflushed = false;
    ChunkEncoder::ChunkIds sent_chunk_ids;
  };
  struct Channel {
    LeafState* leaf;
    uint64_t number;
  };

  // Returns a batch that is not full, and that the next Flush sends.
  ChannelBatch& PrepareBatch(LeafState& leaf);

  replication::LinkTransport& transport_;
  ChunkEncoder chunk_encoder_;
  std::map<replication::LinkId, LeafState> leaves_;
  absl::flat_hash_map<replication::LinkId, Channel> channels_;
  std::vector<LeafState*> unflushed_leaves_;
  uint64_t next_link_number_ = kFirstChannelLink;
};

}  // namespace epochwall::relay

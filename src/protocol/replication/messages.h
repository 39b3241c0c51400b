// Encoding and decoding of control messages, and the fragmentation of large ones.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <tuple>

#include "absl/container/btree_set.h"
#include "absl/container/node_hash_map.h"
#include "absl/strings/cord.h"
#include "proto/control.pb.h"
#include "protocol/replication/link_window.h"
#include "protocol/replication/record.h"

namespace epochwall::replication {

// Version 1 has no placements. A relay still serves it, so that relays can be upgraded first.
inline constexpr uint32_t kProtocolVersion = 2;
inline constexpr size_t kFragmentBytes = size_t{64} << 10;
// An update of this size is sent however full its link is. It takes 4 ms at 1 Mbit/s.
inline constexpr size_t kMinUpdateBudgetBytes = 512;

// What a link takes without delaying its lease grants. In bytes.
struct LinkBudget {
  size_t free_size = SIZE_MAX;
  size_t max_inline_size = SIZE_MAX;  // At least `free_size`. For bytes that are costly to leave out of an update.
  size_t window_size = SIZE_MAX;
  size_t backlog_size = 0;  // An update of up to this size is sent whole, whatever the sizes above.
};

proto::LogPosition EncodePosition(const Position& position);
Position DecodePosition(const proto::LogPosition& position);
proto::ControlMessage MakeHello(const std::string& cluster_id);
// Adds a REMOVAL for each of `held_scopes` that is not among `kept_scopes`, which are sorted.
void AddRemovals(std::span<const ScopeId> held_scopes, std::span<const ScopeId> kept_scopes,
                 proto::PolicyUpdate& update);

inline bool IsSameRelay(const proto::Relay& one, const proto::Relay& other) {
  return one.name() == other.name() && one.address() == other.address();
}

bool ContainsRelay(std::span<const proto::Relay> relays, const proto::Relay& relay);

// Rendezvous hashing: a relay's clients scatter evenly when it fails, and a change of the set moves no others.
// The relays that `near_relays` names come first.
void SortByPreference(const std::string& client_name, std::vector<proto::Relay>& relays,
                      const std::vector<std::string>& near_relays = {});

// A leaf caches the chunks of Cords (control/relay/chunk_cache.h). So bytes that many switches get must stay in the
// chunks that they share, which the last two functions ensure.
absl::Cord CopyToCord(std::string_view bytes);
absl::Cord SerializeToCord(const google::protobuf::MessageLite& message);
// Serializes `message` with `value` in its length-delimited field `number`.
absl::Cord SerializeWithField(const google::protobuf::MessageLite& message, int number, const absl::Cord& value);
// Removes and returns at most `max_size` bytes. They end with a whole chunk, unless the first one is larger.
absl::Cord TakeLeadingChunks(absl::Cord& bytes, size_t max_size);

inline void SendMessage(LinkTransport& transport, LinkId link, const proto::ControlMessage& message) {
  transport.Send(link, message.SerializeAsString());
}

// Decodes what arrives on one link, acknowledging and joining fragments.
class MessageDecoder {
 public:
  // Returns an empty message for a fragment that is not the last, and nothing if `bytes` is malformed.
  // A message of more than `max_decoded_size` bytes has deferred deltas (deferred_deltas.h).
  std::optional<proto::ControlMessage> Decode(LinkTransport& transport, LinkId link, std::string_view bytes,
                                              size_t max_decoded_size = SIZE_MAX);
  bool is_between_fragments() const { return !joined_.empty(); }

 private:
  std::string joined_;
};

// Sends large messages a fragment at a time. The sender's loop stays responsive, and three small windows of
// unacknowledged fragments keep queues short: a LinkWindow for each link, ahead of its lease grants; one for all links,
// ahead of the edits that share the machine's network interface; and one for all messages but updates, ahead of the
// edits that share a slow link further on.
class FragmentSender {
 public:
  // Either may be empty.
  struct Hooks {
    // The leaf's link that carries `link`, or LinkId::kNone. Each leaf has a window too, ahead of its switches' grants.
    std::function<LinkId(LinkId link)> find_leaf;
    // The last queued message of `link` has been sent. It must not call the sender.
    std::function<void(LinkId link)> handle_drain;
  };

  explicit FragmentSender(LinkTransport& transport, Hooks hooks = {});

  // A message of at most kFragmentBytes goes at once, outside the windows, and so may pass larger ones.
  void Send(LinkId link, absl::Cord message);
  // Like Send, but its fragments precede those of all other links' queries, answers and preloads.
  void SendLogAnswer(LinkId link, absl::Cord message);
  // An update of over `max_unfragmented_size` bytes passes the queries, answers and snapshots that have not started.
  void SendUpdate(LinkId link, absl::Cord message, size_t max_unfragmented_size) {
    Enqueue(link, {std::move(message), true}, max_unfragmented_size);
  }
  // Like Send, but only a message that fits into the smallest fragment goes at once.
  void SendInBackground(LinkId link, absl::Cord message) {
    Enqueue(link, {std::move(message), false}, kMinFragmentBytes);
  }
  // For an update that the caller has sent itself. `link` may be a leaf's.
  void CountBytes(LinkId link, size_t byte_count);
  LinkBudget GetBudget(Instant now, LinkId link);
  // The longer LinkWindow::GetAckDelay of `link` and its leaf's link.
  Duration GetAckDelay(Instant now, LinkId link) const;
  void HandleAck(Instant now, LinkId link);
  void RemoveLink(LinkId link);
  // Sends one fragment of the message that is closest to completion, or of the first few among many, if a window is
  // open. Links with an update get three of four turns. Returns when to call again.
  Instant Poll(Instant now);
  size_t GetQueuedMessageCount(LinkId link) const;
  bool HasQueuedUpdate(LinkId link) const;

 private:
  struct Message {
    absl::Cord unsent;
    bool is_update = false;
    bool is_log_answer = false;
    bool has_started = false;
  };
  // The lowest goes first: the message's size, in units that depend on its kind, and the link's last turn.
  using Rank = std::tuple<size_t, uint64_t, LinkId>;
  struct Transfer {
    std::deque<Message> messages;
    int update_count = 0;
    ptrdiff_t unacknowledged_count = 0;  // Of its fragments.
    LinkId leaf = LinkId::kNone;
    bool was_cached = false;   // The leaf had most of the last fragment.
    uint64_t last_turn = 0;    // `fragment_count_` after the link's last fragment.
    std::optional<Rank> rank;  // Its entry in `ready_updates_` or `ready_others_`.
  };
  // The unacknowledged bytes of all links. A fragment stops counting after a timeout, since its receiver may be down.
  class SharedWindow {
   public:
    SharedWindow(size_t max_byte_count, Duration timeout) : max_byte_count_(max_byte_count), timeout_(timeout) {}

    void AddFragment(Instant now, LinkId link, size_t byte_count);
    // `unacknowledged_count` includes the acknowledged fragment.
    void HandleAck(LinkId link, ptrdiff_t unacknowledged_count);
    // Returns `now` if a whole fragment fits, and otherwise when to call again.
    Instant ExpireFragments(Instant now);
    bool empty() const { return fragments_.empty(); }

   private:
    struct Fragment {
      LinkId link;
      Instant expiry;
      size_t byte_count;
    };

    size_t max_byte_count_;
    Duration timeout_;
    std::deque<Fragment> fragments_;
    size_t byte_count_ = 0;
  };

  void Enqueue(LinkId link, Message message, size_t max_unfragmented_size);
  LinkId FindLeaf(LinkId link) const { return hooks_.find_leaf ? hooks_.find_leaf(link) : LinkId::kNone; }
  size_t GetNextFragmentSize(LinkId link, const Transfer& transfer);
  bool IsWindowOpen(LinkId link, const Transfer& transfer);
  void SendAckRequests(Instant now);
  Instant SendFragments(Instant now);
  void RemoveRank(Transfer& transfer);
  // Call after each change of `transfer`.
  void UpdateRank(LinkId link, Transfer& transfer);
  // Returns `now` if the windows that `transfer` shares are open, and otherwise when to call again.
  Instant GetReadyTime(Instant now, const Transfer& transfer);
  void SendFragment(Instant now, LinkId link, Transfer& transfer);

  LinkTransport& transport_;
  Hooks hooks_;
  std::map<LinkId, Transfer> transfers_;
  // The transfers that have a message and an open window of their own, with and without an update.
  absl::btree_set<Rank> ready_updates_;
  absl::btree_set<Rank> ready_others_;
  uint64_t fragment_count_ = 0;
  uint64_t turn_count_ = 0;  // Of the calls of Poll that sent a fragment.
  SharedWindow shared_window_;
  SharedWindow background_window_;                   // The fragments of a link with an update count as empty here.
  absl::node_hash_map<LinkId, LinkWindow> windows_;  // Also of the leaves' links. They outlast the transfers.
  absl::btree_set<LinkId> links_needing_ack_request_;
};

}  // namespace epochwall::replication

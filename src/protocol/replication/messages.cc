#include "protocol/replication/messages.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "common/crypto.h"
#include "common/message_link.h"
#include "protocol/policy/cluster_version.h"
#include "protocol/replication/deferred_deltas.h"

namespace epochwall::replication {
namespace {

// 256 KiB per round trip is 100 MB/s at 2.4 ms.
constexpr size_t kFragmentWindow = 4;
// A slow link gets a smaller window for preloads and queries, so that they delay its lease grants by about this much.
constexpr Duration kMaxBackgroundDelay = 400ms;
// That window opens slowly, because a token bucket passes the first fragments at full speed.
constexpr size_t kAcknowledgedBytesPerWindowByte = 4;
// If a link slows to 1 Mbit/s, this much still arrives before the switch's lease expires.
constexpr size_t kMaxBackgroundWindowBytes = size_t{128} << 10;
// Each fragment defers the switch's failover, so several must arrive while the window drains.
constexpr size_t kFragmentsPerBackgroundWindow = 4;
// 384 KiB is 8 ms at 400 Mbit/s.
constexpr size_t kSharedFragmentWindow = 6;
// So slow or distant receivers cannot hold a sender below 25 MB/s.
constexpr Duration kSharedWindowTimeout = 15ms;
// Three relays then queue 126 ms on a shared link of 100 Mbit/s, and stalled receivers leave each of them 21 Mbit/s.
constexpr size_t kBackgroundFragmentWindow = 8;
constexpr Duration kBackgroundWindowTimeout = 200ms;
// A leaf's link of 5 Mbit/s or more then queues at most 256 KiB, however many switches it serves.
constexpr size_t kLeafFragmentWindow = 4;
constexpr Duration kLeafWindowTimeout = 400ms;
// Choosing a fragment visits every transfer, so with many of them one choice serves several fragments.
constexpr size_t kTransfersPerFragment = 64;
constexpr size_t kMaxFragmentsPerPoll = 16;
// One turn of each round goes to links without an update, so that large edits cannot starve them.
constexpr uint64_t kTurnsPerRound = 4;

}  // namespace

proto::LogPosition EncodePosition(const Position& position) {
  proto::LogPosition encoded;
  encoded.set_epoch(position.epoch);
  encoded.set_hash(position.hash);
  return encoded;
}

Position DecodePosition(const proto::LogPosition& position) { return {position.epoch(), position.hash()}; }

proto::ControlMessage MakeHello(const std::string& cluster_id) {
  proto::ControlMessage message;
  message.mutable_hello()->set_protocol_version(kProtocolVersion);
  message.mutable_hello()->set_max_cluster_version(policy::kClusterVersion);
  message.mutable_hello()->set_cluster_id(cluster_id);
  return message;
}

void AddRemovals(std::span<const ScopeId> held_scopes, std::span<const ScopeId> kept_scopes,
                 proto::PolicyUpdate& update) {
  for (const ScopeId scope : held_scopes) {
    if (std::ranges::binary_search(kept_scopes, scope)) continue;
    proto::ScopeDelta& removal = *update.add_deltas();
    removal.set_scope(ToNumber(scope));
    removal.set_kind(proto::ScopeDelta::REMOVAL);
  }
}

bool ContainsRelay(std::span<const proto::Relay> relays, const proto::Relay& relay) {
  return std::ranges::any_of(relays, [&](const proto::Relay& other) { return IsSameRelay(relay, other); });
}

void SortByPreference(const std::string& client_name, std::vector<proto::Relay>& relays,
                      const std::vector<std::string>& near_relays) {
  std::ranges::sort(relays, {}, [&](const proto::Relay& relay) {
    return std::pair(std::ranges::count(near_relays, relay.name()) == 0,
                     ComputeSha256(client_name + "/" + relay.name()));
  });
}

absl::Cord SerializeToCord(const proto::ControlMessage& message) {
  // Copied, because Clang and GCC mangle the overload that moves a string differently, and Debian's Abseil has GCC's.
  const std::string bytes = message.SerializeAsString();
  return absl::Cord(bytes);
}

std::optional<proto::ControlMessage> MessageDecoder::Decode(LinkTransport& transport, LinkId link,
                                                            std::string_view bytes, size_t max_decoded_size) {
  proto::ControlMessage message;
  const auto parse = [&](std::string_view encoded) {
    return encoded.size() > max_decoded_size ? ParseWithDeferredDeltas(encoded, message)
                                             : message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()));
  };
  if (!parse(bytes)) return std::nullopt;
  if (!message.has_fragment()) return message;

  if (joined_.size() + message.fragment().data().size() > kMaxLinkMessageBytes) return std::nullopt;
  joined_ += message.fragment().data();
  proto::ControlMessage ack;
  ack.set_fragment_ack(true);
  SendMessage(transport, link, ack);
  if (!message.fragment().is_last()) return proto::ControlMessage();
  if (!parse(std::exchange(joined_, {}))) return std::nullopt;
  return message;
}

void FragmentSender::SharedWindow::AddFragment(Instant now, LinkId link, size_t byte_count) {
  fragments_.push_back({link, now + timeout_, byte_count});
  byte_count_ += byte_count;
}

void FragmentSender::SharedWindow::HandleAck(LinkId link, ptrdiff_t unacknowledged_count) {
  // Acknowledgements come in order, so this one may be for a fragment that has stopped counting.
  if (std::ranges::count(fragments_, link, &Fragment::link) != unacknowledged_count) return;
  const auto fragment = std::ranges::find(fragments_, link, &Fragment::link);
  byte_count_ -= fragment->byte_count;
  fragments_.erase(fragment);
}

Instant FragmentSender::SharedWindow::ExpireFragments(Instant now) {
  for (; !fragments_.empty() && fragments_.front().expiry <= now; fragments_.pop_front()) {
    byte_count_ -= fragments_.front().byte_count;
  }
  return byte_count_ + kFragmentBytes <= max_byte_count_ ? now : fragments_.front().expiry;
}

size_t FragmentSender::Transfer::GetNextFragmentSize() const {
  const Message& message = messages.front();
  // The chunks at a fragment's ends are rarely in a leaf's cache, and they are a third of the smallest fragment.
  const bool is_cheap = was_cached && round_trip_time < kMaxBackgroundDelay;
  const size_t alignment =
      update_count > 0 || is_cheap
          ? kFragmentBytes
          : std::max(std::bit_floor(background_window / kFragmentsPerBackgroundWindow), kMinFragmentBytes);
  // Links with different windows then cut a message at common offsets, so a leaf's cache has more of their chunks.
  return std::min(message.unsent.size(), alignment - message.sent_byte_count % alignment);
}

bool FragmentSender::Transfer::IsWindowOpen() const {
  if (update_count > 0) return unacknowledged.size() < kFragmentWindow;
  return in_flight_byte_count < background_window &&
         in_flight_byte_count + GetNextFragmentSize() <= kMaxBackgroundWindowBytes;
}

FragmentSender::FragmentSender(LinkTransport& transport, Hooks hooks)
    : transport_(transport),
      hooks_(std::move(hooks)),
      shared_window_(kSharedFragmentWindow * kFragmentBytes, kSharedWindowTimeout),
      background_window_(kBackgroundFragmentWindow * kFragmentBytes, kBackgroundWindowTimeout) {}

void FragmentSender::Enqueue(LinkId link, Message message, size_t max_unfragmented_size) {
  if (message.unsent.size() > max_unfragmented_size) {
    Transfer& transfer = transfers_[link];
    if (hooks_.find_leaf) transfer.leaf = hooks_.find_leaf(link);
    transfer.update_count += message.is_update ? 1 : 0;
    const auto position = std::ranges::find_if(transfer.messages, [&](const Message& other) {
      return message.is_update && !other.is_update && other.sent_byte_count == 0;
    });
    transfer.messages.insert(position, std::move(message));
    return;
  }
  const absl::string_view bytes = message.unsent.Flatten();
  transport_.Send(link, {bytes.data(), bytes.size()});
}

void FragmentSender::HandleAck(Instant now, LinkId link) {
  const auto found = transfers_.find(link);
  if (found == transfers_.end() || found->second.unacknowledged.empty()) return;
  Transfer& transfer = found->second;
  shared_window_.HandleAck(link, std::ssize(transfer.unacknowledged));
  background_window_.HandleAck(link, std::ssize(transfer.unacknowledged));
  if (const auto window = leaf_windows_.find(transfer.leaf); window != leaf_windows_.end())
    window->second.HandleAck(link, std::ssize(transfer.unacknowledged));
  const UnacknowledgedFragment fragment = transfer.unacknowledged.front();
  transfer.unacknowledged.pop_front();
  transfer.in_flight_byte_count -= fragment.byte_count;
  transfer.acknowledged_byte_count += fragment.byte_count;
  // Unlike the interval between acknowledgements, this does not overestimate the rate when several arrive together.
  const Duration round_trip_time = std::max<Duration>(now - fragment.send_time, 1ms);
  transfer.round_trip_time = round_trip_time;
  const size_t max_window =
      std::min(Transfer::kInitialWindowBytes + transfer.acknowledged_byte_count / kAcknowledgedBytesPerWindowByte,
               kMaxBackgroundWindowBytes);
  transfer.background_window = std::clamp<size_t>(fragment.in_flight_byte_count * kMaxBackgroundDelay / round_trip_time,
                                                  kMinFragmentBytes, max_window);
  if (transfer.unacknowledged.empty() && transfer.messages.empty()) transfers_.erase(found);
}

Instant FragmentSender::GetReadyTime(Instant now, const Transfer& transfer) {
  Instant ready_time = shared_window_.ExpireFragments(now);
  if (transfer.update_count == 0) ready_time = std::max(ready_time, background_window_.ExpireFragments(now));
  const auto window = leaf_windows_.find(transfer.leaf);
  return window == leaf_windows_.end() ? ready_time : std::max(ready_time, window->second.ExpireFragments(now));
}

Instant FragmentSender::Poll(Instant now) {
  if (const Instant ready_time = shared_window_.ExpireFragments(now); ready_time > now) return ready_time;
  background_window_.ExpireFragments(now);
  for (auto& [leaf, window] : leaf_windows_) window.ExpireFragments(now);
  std::erase_if(leaf_windows_, [](const auto& entry) { return entry.second.empty(); });
  const bool prefers_updates = fragment_count_ % kTurnsPerRound != 0;
  const auto get_rank = [&](const Transfer& transfer) {
    const size_t size = transfer.messages.front().unsent.size();
    if (transfer.update_count > 0) return std::tuple(!prefers_updates, size, uint64_t{0});
    // All preloads have pieces of about one size, and a few large ones must not keep the window from the others.
    return std::tuple(prefers_updates, size / kFragmentBytes, transfer.last_turn);
  };
  std::vector<std::pair<std::tuple<bool, size_t, uint64_t>, LinkId>> ranks;
  Instant next_time = Instant::max();
  for (const auto& [link, transfer] : transfers_) {
    if (transfer.messages.empty() || !transfer.IsWindowOpen()) continue;
    const Instant ready_time = GetReadyTime(now, transfer);
    next_time = std::min(next_time, ready_time);
    if (ready_time == now) ranks.emplace_back(get_rank(transfer), link);
  }
  const size_t count = std::min({ranks.size(), 1 + transfers_.size() / kTransfersPerFragment, kMaxFragmentsPerPoll});
  std::ranges::partial_sort(ranks, ranks.begin() + static_cast<ptrdiff_t>(count));
  for (const auto& [rank, link] : std::span(ranks).first(count)) {
    if (Transfer& transfer = transfers_.at(link); GetReadyTime(now, transfer) == now) SendFragment(now, link, transfer);
  }
  return next_time;
}

void FragmentSender::SendFragment(Instant now, LinkId link, Transfer& transfer) {
  transfer.last_turn = ++fragment_count_;
  const bool has_update = transfer.update_count > 0;
  const size_t byte_count = transfer.GetNextFragmentSize();
  transfer.messages.front().sent_byte_count += byte_count;
  absl::Cord& remaining = transfer.messages.front().unsent;
  proto::ControlMessage message;
  absl::CopyCordToString(remaining.Subcord(0, byte_count), message.mutable_fragment()->mutable_data());
  remaining.RemovePrefix(byte_count);
  message.mutable_fragment()->set_is_last(remaining.empty());
  if (remaining.empty()) {
    transfer.update_count -= transfer.messages.front().is_update ? 1 : 0;
    transfer.messages.pop_front();
  }
  transfer.in_flight_byte_count += byte_count;
  transfer.unacknowledged.push_back({now, byte_count, transfer.in_flight_byte_count});
  const size_t sent_byte_count = std::min(byte_count, transport_.SendAndCountBytes(link, message.SerializeAsString()));
  shared_window_.AddFragment(now, link, sent_byte_count);
  background_window_.AddFragment(now, link, has_update ? 0 : sent_byte_count);
  transfer.was_cached = 2 * sent_byte_count < byte_count;
  if (transfer.leaf != LinkId::kNone) {
    leaf_windows_.try_emplace(transfer.leaf, kLeafFragmentWindow * kFragmentBytes, kLeafWindowTimeout)
        .first->second.AddFragment(now, link, sent_byte_count);
  }
  if (transfer.messages.empty() && hooks_.handle_drain) hooks_.handle_drain(link);
}

size_t FragmentSender::GetQueuedMessageCount(LinkId link) const {
  const auto found = transfers_.find(link);
  return found == transfers_.end() ? 0 : found->second.messages.size();
}

bool FragmentSender::HasQueuedUpdate(LinkId link) const {
  const auto found = transfers_.find(link);
  return found != transfers_.end() && found->second.update_count > 0;
}

}  // namespace epochwall::replication

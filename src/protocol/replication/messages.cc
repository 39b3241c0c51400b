#include "protocol/replication/messages.h"

#include <algorithm>
#include <array>
#include <bit>

#include "common/crypto.h"
#include "common/message_link.h"
#include "protocol/policy/cluster_version.h"
#include "protocol/policy/partial_parse.h"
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
// A fragment of whole chunks is slightly smaller than its limit, which must not admit another one.
constexpr size_t kFragmentShortfallBytes = 1024;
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
// What a fragment that its leaf has cached counts in those windows. A leaf thus has at most 48 MiB to pass on.
constexpr size_t kMinFragmentCostBytes = 256;
// With many transfers, several fragments share a turn's writes.
constexpr size_t kTransfersPerFragment = 64;
constexpr size_t kMaxFragmentsPerPoll = 32;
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

absl::Cord CopyToCord(std::string_view bytes) { return absl::Cord(absl::string_view(bytes.data(), bytes.size())); }

absl::Cord SerializeToCord(const google::protobuf::MessageLite& message) {
  return CopyToCord(message.SerializeAsString());
}

absl::Cord SerializeWithField(const google::protobuf::MessageLite& message, int number, const absl::Cord& value) {
  std::string prefix = message.SerializeAsString();
  policy::AppendFieldHeader(number, value.size(), prefix);
  absl::Cord bytes = CopyToCord(prefix);
  bytes.Append(value);
  return bytes;
}

absl::Cord TakeLeadingChunks(absl::Cord& bytes, size_t max_size) {
  if (bytes.size() <= max_size) return std::exchange(bytes, {});
  size_t size = 0;
  for (const absl::string_view chunk : bytes.Chunks()) {
    if (size + chunk.size() > max_size) break;
    size += chunk.size();
  }
  absl::Cord prefix = bytes.Subcord(0, size == 0 ? max_size : size);
  bytes.RemovePrefix(prefix.size());
  return prefix;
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
  const bool is_cheap = was_cached && round_trip_time < kMaxBackgroundDelay;
  const size_t max_size =
      update_count > 0 || is_cheap
          ? kFragmentBytes
          : std::max(std::bit_floor(background_window / kFragmentsPerBackgroundWindow), kMinFragmentBytes);
  return std::min(messages.front().unsent.size(), max_size);
}

bool FragmentSender::Transfer::IsWindowOpen() const {
  if (update_count > 0) return unacknowledged.size() < kFragmentWindow;
  return in_flight_byte_count + kFragmentShortfallBytes < background_window &&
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
      return message.is_update && !other.is_update && !other.has_started;
    });
    transfer.messages.insert(position, std::move(message));
    return UpdateRank(link, transfer);
  }
  transport_.SendCord(link, message.unsent);
}

void FragmentSender::RemoveLink(LinkId link) {
  if (auto entry = transfers_.extract(link)) RemoveRank(entry.mapped());
}

void FragmentSender::RemoveRank(Transfer& transfer) {
  if (const std::optional<Rank> rank = std::exchange(transfer.rank, std::nullopt)) {
    ready_updates_.erase(*rank);
    ready_others_.erase(*rank);
  }
}

void FragmentSender::UpdateRank(LinkId link, Transfer& transfer) {
  RemoveRank(transfer);
  if (transfer.messages.empty() || !transfer.IsWindowOpen()) return;
  const size_t size = transfer.messages.front().unsent.size();
  const bool has_update = transfer.update_count > 0;
  // All preloads have pieces of about one size, and a few large ones must not keep the window from the others.
  transfer.rank = has_update ? Rank(size, 0, link) : Rank(size / kFragmentBytes, transfer.last_turn, link);
  (has_update ? ready_updates_ : ready_others_).insert(*transfer.rank);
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
  UpdateRank(link, transfer);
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
  const Instant background_time = background_window_.ExpireFragments(now);
  for (auto& [leaf, window] : leaf_windows_) window.ExpireFragments(now);
  std::erase_if(leaf_windows_, [](const auto& entry) { return entry.second.empty(); });
  std::array sets = {&ready_updates_, &ready_others_};
  if (turn_count_ % kTurnsPerRound == 0) std::ranges::reverse(sets);
  const size_t max_count = std::min(1 + transfers_.size() / kTransfersPerFragment, kMaxFragmentsPerPoll);
  std::vector<LinkId> links;
  Instant next_time = ready_others_.empty() || background_time == now ? Instant::max() : background_time;
  for (const absl::btree_set<Rank>* const ranks : sets) {
    if (ranks == &ready_others_ && background_time > now) continue;
    for (auto rank = ranks->begin(); rank != ranks->end() && links.size() < max_count; ++rank) {
      const LinkId link = std::get<LinkId>(*rank);
      const Instant ready_time = GetReadyTime(now, transfers_.at(link));
      next_time = std::min(next_time, ready_time);
      if (ready_time == now) links.push_back(link);
    }
  }
  turn_count_ += links.empty() ? 0 : 1;
  for (const LinkId link : links) {
    if (Transfer& transfer = transfers_.at(link); GetReadyTime(now, transfer) == now) SendFragment(now, link, transfer);
  }
  return next_time;
}

void FragmentSender::SendFragment(Instant now, LinkId link, Transfer& transfer) {
  transfer.last_turn = ++fragment_count_;
  const bool has_update = transfer.update_count > 0;
  Message& message = transfer.messages.front();
  message.has_started = true;
  const absl::Cord data = TakeLeadingChunks(message.unsent, transfer.GetNextFragmentSize());
  const size_t byte_count = data.size();
  proto::Fragment fragment;
  fragment.set_is_last(message.unsent.empty());
  if (fragment.is_last()) {
    transfer.update_count -= message.is_update ? 1 : 0;
    transfer.messages.pop_front();
  }
  transfer.in_flight_byte_count += byte_count;
  transfer.unacknowledged.push_back({now, byte_count, transfer.in_flight_byte_count});
  const absl::Cord bytes = SerializeWithField(proto::ControlMessage(), proto::ControlMessage::kFragmentFieldNumber,
                                              SerializeWithField(fragment, proto::Fragment::kDataFieldNumber, data));
  const size_t sent_byte_count =
      std::min(byte_count, std::max(transport_.SendCord(link, bytes), kMinFragmentCostBytes));
  shared_window_.AddFragment(now, link, sent_byte_count);
  background_window_.AddFragment(now, link, has_update ? 0 : sent_byte_count);
  transfer.was_cached = 2 * sent_byte_count < byte_count;
  if (transfer.leaf != LinkId::kNone) {
    leaf_windows_.try_emplace(transfer.leaf, kLeafFragmentWindow * kFragmentBytes, kLeafWindowTimeout)
        .first->second.AddFragment(now, link, sent_byte_count);
  }
  UpdateRank(link, transfer);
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

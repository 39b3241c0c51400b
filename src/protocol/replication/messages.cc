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
// Small edits have this much beyond a link's window, so they pass a transfer that keeps it full.
constexpr size_t kUpdateReserveBytes = size_t{8} << 10;
// Of kMaxQueueDelay each. Only a link with a short round trip measures a burst that is larger than its window.
constexpr size_t kMaxInlineBurstCount = 3;
// A leaf's link carries an update once for all switches, so to let each of them lag would only add to its load.
constexpr size_t kMinLeafBudgetBytes = 4096;
// Each fragment defers the switch's failover, so several must arrive while the window drains.
constexpr size_t kFragmentsPerBackgroundWindow = 4;
// 384 KiB is 8 ms at 400 Mbit/s.
constexpr size_t kSharedFragmentWindow = 6;
// So slow or distant receivers cannot hold a sender below 25 MB/s.
constexpr Duration kSharedWindowTimeout = 15ms;
// Three relays then queue 126 ms on a shared link of 100 Mbit/s, and stalled receivers leave each of them 21 Mbit/s.
constexpr size_t kBackgroundFragmentWindow = 8;
constexpr Duration kBackgroundWindowTimeout = 200ms;
// What a fragment that its leaf has cached counts in the shared windows.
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

size_t FragmentSender::GetNextFragmentSize(LinkId link, const Transfer& transfer) {
  const LinkWindow& window = windows_[link];
  if (transfer.was_cached && window.last_round_trip() < kMaxQueueDelay) return kFragmentBytes;
  size_t window_size = transfer.update_count > 0 ? SIZE_MAX : window.size();
  if (transfer.leaf != LinkId::kNone) window_size = std::min(window_size, windows_[transfer.leaf].size());
  return std::clamp(std::bit_floor(window_size / kFragmentsPerBackgroundWindow), kMinFragmentBytes, kFragmentBytes);
}

// No grant for a later epoch is of use to a switch before its update, so an update need not leave room for one.
bool FragmentSender::IsWindowOpen(LinkId link, const Transfer& transfer) {
  if (transfer.unacknowledged_count == 0) return true;
  const LinkWindow& window = windows_[link];
  return transfer.update_count == 0 ? window.IsOpen()
                                    : window.GetInFlightByteCount() <= (kFragmentWindow - 1) * kFragmentBytes;
}

FragmentSender::FragmentSender(LinkTransport& transport, Hooks hooks)
    : transport_(transport),
      hooks_(std::move(hooks)),
      shared_window_(kSharedFragmentWindow * kFragmentBytes, kSharedWindowTimeout),
      background_window_(kBackgroundFragmentWindow * kFragmentBytes, kBackgroundWindowTimeout) {}

void FragmentSender::Send(LinkId link, absl::Cord message) {
  if (message.size() > kFragmentBytes) return Enqueue(link, {std::move(message), false}, kFragmentBytes);
  transport_.SendCord(link, message);
}

void FragmentSender::SendLogAnswer(LinkId link, absl::Cord message) {
  if (message.size() <= kFragmentBytes) return Send(link, std::move(message));
  Enqueue(link, {.unsent = std::move(message), .is_log_answer = true}, kFragmentBytes);
}

void FragmentSender::CountBytes(LinkId link, size_t byte_count) {
  if (link == LinkId::kNone) return;
  LinkWindow& window = windows_[link];
  window.AddBytes(byte_count);
  if (window.NeedsAckRequest()) links_needing_ack_request_.insert(link);
}

LinkBudget FragmentSender::GetBudget(Instant now, LinkId link) {
  LinkBudget budget;
  for (const auto& [hop, min_free_size] :
       {std::pair(link, kMinUpdateBudgetBytes), {FindLeaf(link), kMinLeafBudgetBytes}}) {
    if (hop == LinkId::kNone) continue;
    LinkWindow& window = windows_[hop];
    window.DecayIfUnused(now, transport_, hop);
    const size_t max_size = window.size() + kUpdateReserveBytes;
    const size_t free_size = std::max(max_size - std::min(max_size, window.GetInFlightByteCount()),
                                      std::max(min_free_size, window.RefillAllowance(now)));
    const size_t max_burst_size = kMaxInlineBurstCount * window.burst_size();
    const size_t inline_size = max_burst_size - std::min(max_burst_size, window.GetInFlightByteCount());
    budget = {std::min(budget.free_size, free_size), std::min(budget.max_inline_size, std::max(inline_size, free_size)),
              std::min(budget.window_size, window.size())};
  }
  return budget;
}

Duration FragmentSender::GetAckDelay(Instant now, LinkId link) const {
  Duration delay{};
  for (const LinkId hop : {link, FindLeaf(link)}) {
    if (const auto window = windows_.find(hop); window != windows_.end())
      delay = std::max(delay, window->second.GetAckDelay(now));
  }
  return delay;
}

void FragmentSender::Enqueue(LinkId link, Message message, size_t max_unfragmented_size) {
  if (message.unsent.size() > max_unfragmented_size) {
    Transfer& transfer = transfers_[link];
    transfer.leaf = FindLeaf(link);
    transfer.update_count += message.is_update ? 1 : 0;
    const auto position = std::ranges::find_if(transfer.messages, [&](const Message& other) {
      return message.is_update && !other.is_update && !other.has_started;
    });
    transfer.messages.insert(position, std::move(message));
    return UpdateRank(link, transfer);
  }
  CountBytes(link, message.unsent.size());
  CountBytes(FindLeaf(link), transport_.SendCord(link, message.unsent));
}

void FragmentSender::RemoveLink(LinkId link) {
  if (auto entry = transfers_.extract(link)) RemoveRank(entry.mapped());
  windows_.erase(link);
  links_needing_ack_request_.erase(link);
}

void FragmentSender::RemoveRank(Transfer& transfer) {
  if (const std::optional<Rank> rank = std::exchange(transfer.rank, std::nullopt)) {
    ready_updates_.erase(*rank);
    ready_others_.erase(*rank);
  }
}

void FragmentSender::UpdateRank(LinkId link, Transfer& transfer) {
  RemoveRank(transfer);
  if (transfer.messages.empty() || !IsWindowOpen(link, transfer)) return;
  const size_t size = transfer.messages.front().unsent.size();
  const bool has_update = transfer.update_count > 0;
  // All preloads have pieces of about one size, and a few large ones must not keep the window from the others.
  transfer.rank = has_update ? Rank(size, 0, link) : Rank(size / kFragmentBytes, transfer.last_turn, link);
  // Leases and commits need the relay that waits for it, and smaller pieces may never run out.
  if (transfer.messages.front().is_log_answer) transfer.rank = Rank(0, 0, link);
  (has_update ? ready_updates_ : ready_others_).insert(*transfer.rank);
}

void FragmentSender::HandleAck(Instant now, LinkId link) {
  const auto window = windows_.find(link);
  const bool is_of_fragment = window != windows_.end() && window->second.HandleAck(now);
  const auto found = transfers_.find(link);
  if (found == transfers_.end()) return;
  Transfer& transfer = found->second;
  if (is_of_fragment) {
    shared_window_.HandleAck(link, transfer.unacknowledged_count);
    background_window_.HandleAck(link, transfer.unacknowledged_count);
    --transfer.unacknowledged_count;
  }
  UpdateRank(link, transfer);
  if (transfer.unacknowledged_count == 0 && transfer.messages.empty()) transfers_.erase(found);
}

Instant FragmentSender::GetReadyTime(Instant now, const Transfer& transfer) {
  Instant ready_time = shared_window_.ExpireFragments(now);
  if (transfer.update_count == 0) ready_time = std::max(ready_time, background_window_.ExpireFragments(now));
  return transfer.leaf == LinkId::kNone || windows_[transfer.leaf].IsOpen() ? ready_time : Instant::max();
}

Instant FragmentSender::Poll(Instant now) {
  const Instant next_time = SendFragments(now);
  SendAckRequests(now);
  return next_time;
}

// Not between the updates of a leaf's switches, which would then share no frame. A leaf's link has a lower LinkId than
// its channels, so its request follows theirs.
void FragmentSender::SendAckRequests(Instant now) {
  const absl::btree_set<LinkId> links = std::exchange(links_needing_ack_request_, {});
  for (auto link = links.rbegin(); link != links.rend(); ++link) {
    if (LinkWindow& window = windows_[*link]; window.NeedsAckRequest()) window.SendAckRequest(now, transport_, *link);
  }
}

Instant FragmentSender::SendFragments(Instant now) {
  if (const Instant ready_time = shared_window_.ExpireFragments(now); ready_time > now) return ready_time;
  const Instant background_time = background_window_.ExpireFragments(now);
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
  if (!std::exchange(message.has_started, true)) GetBudget(now, link);  // For the decay of unused windows.
  const absl::Cord data = TakeLeadingChunks(message.unsent, GetNextFragmentSize(link, transfer));
  const size_t byte_count = data.size();
  proto::Fragment fragment;
  fragment.set_is_last(message.unsent.empty());
  if (fragment.is_last()) {
    transfer.update_count -= message.is_update ? 1 : 0;
    transfer.messages.pop_front();
  }
  ++transfer.unacknowledged_count;
  windows_[link].AddFragment(now, byte_count);
  const absl::Cord bytes = SerializeWithField(proto::ControlMessage(), proto::ControlMessage::kFragmentFieldNumber,
                                              SerializeWithField(fragment, proto::Fragment::kDataFieldNumber, data));
  const size_t sent_byte_count =
      std::min(byte_count, std::max(transport_.SendCord(link, bytes), kMinFragmentCostBytes));
  shared_window_.AddFragment(now, link, sent_byte_count);
  background_window_.AddFragment(now, link, has_update ? 0 : sent_byte_count);
  transfer.was_cached = 2 * sent_byte_count < byte_count;
  CountBytes(transfer.leaf, sent_byte_count);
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

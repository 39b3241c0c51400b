#include "tests/model/pins/world.h"

#include <functional>

namespace epochwall::model::pins {
namespace {

constexpr int kStepCount = 400;
constexpr size_t kMaxQueueLength = 3;
constexpr size_t kMaxPacketsInFlight = 6;
constexpr size_t kHolderCount = 3;  // A migration lists another.
constexpr size_t kMaxHolderCount = 5;

}  // namespace

World::World(Variant variant, uint64_t seed) : variant_(variant), is_tcp_(seed % 2 != 0), random_(seed) {
  Policy& policy = log_.emplace_back();
  policy.owners = (2 << Draw(kAppliance)) - 1;
  policy.disabled[kAppliance] = Draw(3) == 0;
  holders_.resize(kHolderCount + Draw(2));
}

std::bitset<kLimitCount> World::RunActions() {
  const std::vector<std::pair<size_t, std::function<void()>>> weighted_actions = {
      {20, [&] { EditPolicy(); }},
      {30, [&] { epoch_ = std::min(epoch_ + 1, GetLastEpoch()); }},
      {30, [&] { SendFromOwner(); }},
      {50, [&] { TransferPacket(); }},
      {60, [&] { SendFromVm(); }},
      {10, [&] { socket_ = {Draw(2) == 0 ? kNone : kSyn, kNoPort, ++last_number_}; }},
      {80, [&] { ProcessQueue(kIncoming); }},
      {80, [&] { ProcessQueue(kOutgoing); }},
      {200, [&] { AdvanceHolder(holders_[Draw(holders_.size())]); }},
      {30, [&] { ChangeHolders(); }},
      {5, [&] { WipeSwitch(/*is_migration=*/false); }},
      {3, [&] { WipeSwitch(/*is_migration=*/holders_.size() < kMaxHolderCount); }},
      {15, [&] { PartitionHolders(); }},
      {2, [&] { WipeHolder(); }}};
  // Each seed scales the weights, so that some concentrate on a few faults.
  std::vector<size_t> cumulative_weights;
  size_t total_weight = 0;
  for (const auto& [weight, action] : weighted_actions) {
    total_weight += weight * std::array{1, 10, 10, 30}[Draw(4)];
    cumulative_weights.push_back(total_weight);
  }
  for (int step = 0; step < kStepCount; ++step) {
    const auto drawn = std::ranges::upper_bound(cumulative_weights, random_() % total_weight);
    weighted_actions[drawn - cumulative_weights.begin()].second();
    UpdateExpectedPorts();
  }
  DrainQueues();
  CheckRecovery();
  return limits_;
}

void World::EditPolicy() {
  Policy policy = log_.back();
  const int port = Draw(kAppliance);
  const int choice = Draw(19);
  if (choice < 6) {
    policy.owners.flip(port);
  } else if (choice < 12) {
    policy.disabled = policy.disabled.any() && Draw(3) != 0 ? PortSet() : policy.disabled.set(Draw(kPortCount));
  } else if (choice < 18) {
    policy.claim_epochs[port] = GetLastEpoch() + 1;
  } else {
    policy.deleted.set(port);
  }
  policy.owners &= ~policy.deleted;
  log_.push_back(policy);
}

void World::SendFromOwner() {
  const int port = Draw(kPortCount);
  const int stamp = owner_epochs_[port] += Draw(log_.size() - owner_epochs_[port]);
  if (!log_[stamp].CanReceive(port)) return;
  const Packet::Kind kind = (is_tcp_ ? std::array{kSyn, kData} : std::array{kRequest, kResponse})[Draw(2)];
  network_.push_back({kind, port, kind == kSyn ? ++last_number_ : 0, stamp});
}

void World::TransferPacket() {
  if (network_.size() > kMaxPacketsInFlight) network_.erase(network_.begin(), network_.end() - kMaxPacketsInFlight);
  if (network_.empty() || queues_[kIncoming].size() == kMaxQueueLength) return;
  const auto packet = network_.begin() + Draw(network_.size());
  queues_[kIncoming].push_back(*packet);
  if (Draw(5) != 0) network_.erase(packet);
}

void World::SendFromVm() {
  if (queues_[kOutgoing].size() == kMaxQueueLength || (is_tcp_ && socket_.kind == kNone)) return;
  queues_[kOutgoing].push_back(socket_);
}

void World::AdvanceHolder(Holder& holder) {
  if (holder.is_silent) return;
  if (!holder.is_read) {  // Opening the stream fences the previous writer's pushes.
    if (!holder.pushes.empty() && Draw(2) == 0) holder.pin = holder.pushes[Draw(holder.pushes.size())];
    if (!pin_.IsSet()) pin_ = holder.pin;
    holder.is_read = true;
    holder.pushes.clear();
    holder.possible_pins = {variant_ == Variant::kTrustRestoredPin ? pin_ : holder.pin};
    PushPin();
  } else if (holder.possible_pins.size() > holder.pushes.size() + 1) {  // An acknowledgement arrives.
    holder.possible_pins.erase(holder.possible_pins.begin());
  } else if (!holder.pushes.empty()) {
    holder.pin = holder.pushes.front();
    holder.pushes.erase(holder.pushes.begin());
  } else if (!IsRestoring()) {
    holder.is_complete = true;
  }
}

void World::PartitionHolders() {
  const int mode = Draw(3);
  for (Holder& holder : holders_) holder.is_silent = std::array{false, Draw(2) == 0, !holder.is_silent}[mode];
}

void World::WipeHolder() {
  if (holders_.size() < kHolderCount || !std::ranges::all_of(holders_, &Holder::is_complete)) return;
  Holder& holder = holders_[Draw(holders_.size())];
  holder = {.is_complete = false,
            .is_read = holder.is_read,
            .is_silent = holder.is_silent,
            .possible_pins = {holder.is_read ? Pin() : kUnknownPin}};
  PushPin();
}

void World::ChangeHolders() {
  if (IsRestoring()) {
    const auto is_read_and_complete = [](const Holder& holder) { return holder.is_read && holder.is_complete; };
    if (std::ranges::count_if(holders_, is_read_and_complete) >= 2) {
      std::erase_if(holders_, std::not_fn(&Holder::is_read));
    }
  } else if (holders_.size() < kHolderCount) {
    holders_.push_back({pin_});
  } else if (holders_.size() > kHolderCount && std::ranges::all_of(holders_, &Holder::is_complete)) {
    holders_.erase(holders_.begin() + Draw(holders_.size()));
  }
}

void World::WipeSwitch(bool is_migration) {
  if (exemption_ && !IsReplicated(/*allows_exemption=*/false)) lost_exemptions_.push_back(*exemption_);
  exemption_.reset();
  if (is_migration) holders_.push_back({.pin = pin_, .is_complete = !IsRestoring()});
  pin_ = {};
  highest_stamp_ = 0;
  notes_ = {};
  queues_[kIncoming].clear();
  changing_direction_.reset();
  change_count_ = 0;
  epoch_ = GetLastEpoch();
  for (Holder& holder : holders_) {
    holder.is_read = false;
    holder.possible_pins = {kUnknownPin};
  }
  PartitionHolders();
}

}  // namespace epochwall::model::pins

#include "control/relay/shared_update.h"

#include <algorithm>
#include <utility>

#include "protocol/replication/messages.h"

namespace epochwall::relay {
namespace {

using Target = proto::SharedUpdate::Target;

// Then both ends start afresh, and the deltas of the last renewal interval are sent again.
constexpr size_t kMaxRunBytes = size_t{512} << 10;

uint32_t GetFingerprint(std::string_view hash) {
  uint32_t fingerprint = 0;
  for (const char byte : hash.substr(0, sizeof fingerprint))
    fingerprint = fingerprint << 8 | static_cast<uint8_t>(byte);
  return fingerprint;
}

}  // namespace

std::string GrantMessage::Serialize() const {
  if (nonce == 0) return "";
  std::string message(shared_bytes);
  proto::ControlMessage suffix;
  suffix.mutable_lease_grant()->set_nonce(nonce);
  suffix.AppendToString(&message);
  return message;
}

bool SharedUpdateEncoder::CanAddTarget(const replication::Replica& replica, const GrantMessage& grant,
                                       const proto::SharedUpdate& shared) {
  return shared.position().epoch() == replica.head().epoch &&
         (grant.nonce == 0 || shared.grant().empty() || shared.grant() == grant.shared_bytes);
}

void SharedUpdateEncoder::StartUpdate(const replication::Replica& replica, proto::SharedUpdate& shared) {
  delta_indexes_.clear();
  if (run_byte_count_ > kMaxRunBytes) {
    shared.set_clears_runs(true);
    runs_.clear();
    run_byte_count_ = 0;
  }
  *shared.mutable_position() = replication::EncodePosition(replica.head());
  const Epoch head_epoch = replica.head().epoch;
  const Epoch count =
      std::min<Epoch>(head_epoch - std::exchange(fingerprinted_epoch_, head_epoch), LogFingerprints::kCapacity);
  for (Epoch epoch = head_epoch - count + 1; epoch <= head_epoch; ++epoch) {
    if (const auto* position = replica.FindPosition(epoch)) shared.add_fingerprints(GetFingerprint(position->hash));
  }
}

size_t SharedUpdateEncoder::AddTarget(const replication::PolicyHistory& policy, uint64_t channel,
                                      const DeltaUpdate& update, const GrantMessage& grant,
                                      proto::SharedUpdate& shared) {
  Target& target = *shared.add_targets();
  target.set_channel(channel);
  target.set_base_epoch(update.base_epoch);
  target.set_needs_report(update.needs_report);
  target.set_nonce(grant.nonce);
  if (grant.nonce != 0 && shared.grant().empty()) shared.set_grant(std::string(grant.shared_bytes));
  size_t byte_count = 0;
  for (const ScopeId scope : update.scopes) {
    if (uses_runs_) target.add_scopes(ToNumber(scope));
    byte_count += uses_runs_ ? ExtendRun(policy, scope, update.base_epoch, shared)
                             : AddDeltaIndexes(policy, scope, target, shared);
  }
  return byte_count;
}

// The earlier targets of `shared` have taken the run to the head, so a replacement only gives it an earlier base.
size_t SharedUpdateEncoder::ExtendRun(const replication::PolicyHistory& policy, ScopeId scope, Epoch base_epoch,
                                      proto::SharedUpdate& shared) {
  const auto [entry, is_new] = runs_.try_emplace(scope);
  RunRange& range = entry->second;
  const bool replaces = is_new || base_epoch < range.base_epoch || base_epoch > range.last_epoch;
  if (replaces) range = {base_epoch, base_epoch};
  deltas_.clear();
  policy.AppendDeltas(scope, std::exchange(range.last_epoch, shared.position().epoch()), deltas_);
  if (deltas_.empty()) return 0;
  proto::SharedUpdate::Run& run = *shared.add_runs();
  run.set_scope(ToNumber(scope));
  run.set_replaces(replaces);
  size_t byte_count = 0;
  for (const replication::PolicyHistory::Delta* delta : deltas_) {
    run.add_epochs(delta->epoch);
    absl::CopyCordToString(delta->message, run.add_deltas());
    byte_count += delta->message.size();
  }
  run_byte_count_ += byte_count;
  return byte_count;
}

size_t SharedUpdateEncoder::AddDeltaIndexes(const replication::PolicyHistory& policy, ScopeId scope, Target& target,
                                            proto::SharedUpdate& shared) {
  deltas_.clear();
  policy.AppendDeltas(scope, target.base_epoch(), deltas_);
  size_t byte_count = 0;
  for (const replication::PolicyHistory::Delta* delta : deltas_) {
    const auto [entry, is_new] = delta_indexes_.try_emplace(delta, shared.deltas_size());
    target.add_delta_indexes(entry->second);
    if (!is_new) continue;
    absl::CopyCordToString(delta->message, shared.add_deltas());
    shared.add_delta_epochs(delta->epoch);
    byte_count += delta->message.size();
  }
  return byte_count;
}

bool IsWellFormed(const proto::SharedUpdate& shared) {
  const auto is_valid_index = [&](uint32_t index) { return std::cmp_less(index, shared.deltas_size()); };
  return shared.deltas_size() == shared.delta_epochs_size() &&
         std::ranges::all_of(shared.runs(), [](const auto& run) { return run.epochs_size() == run.deltas_size(); }) &&
         std::ranges::all_of(shared.targets(), [&](const Target& target) {
           return std::ranges::all_of(target.delta_indexes(), is_valid_index);
         });
}

void LogFingerprints::Add(const proto::SharedUpdate& shared) {
  Epoch epoch = shared.position().epoch() - shared.fingerprints_size();
  for (const uint32_t fingerprint : shared.fingerprints()) fingerprints_[++epoch % kCapacity] = fingerprint;
}

bool LogFingerprints::Contains(const proto::LogPosition& position) const {
  return fingerprints_[position.epoch() % kCapacity] == GetFingerprint(position.hash());
}

void DeltaRuns::Add(const proto::SharedUpdate& shared) {
  if (shared.clears_runs()) runs_.clear();
  for (const proto::SharedUpdate::Run& added : shared.runs()) {
    Run& run = runs_[added.scope()];
    if (added.replaces()) run = {};
    for (int index = 0; index < added.deltas_size(); ++index) {
      run.offsets.emplace_back(added.epochs(index), run.bytes.size());
      run.bytes += added.deltas(index);
    }
  }
}

bool DeltaRuns::AppendDeltas(uint64_t scope, Epoch after, std::string& message) const {
  const auto found = runs_.find(scope);
  if (found == runs_.end()) return false;
  const Run& run = found->second;
  const auto first = std::ranges::upper_bound(run.offsets, after, {}, &std::pair<Epoch, size_t>::first);
  if (first != run.offsets.end()) message.append(run.bytes, first->second);
  return true;
}

std::optional<std::string> UpdateAssembler::AssembleFromUpstream(const proto::SharedUpdate& shared,
                                                                 const Target& target,
                                                                 const LogFingerprints& fingerprints,
                                                                 const DeltaRuns& runs) {
  if (source_ == Source::kUnknown) position_.set_epoch(target.base_epoch());
  if (target.base_epoch() > position_.epoch()) return std::nullopt;
  std::string message;
  if (shared.position().epoch() >= position_.epoch()) {
    if (source_ == Source::kHedge && !fingerprints.Contains(position_)) return std::nullopt;
    std::optional<std::string> deltas = JoinNewDeltas(shared, target, runs);
    if (!deltas) return std::nullopt;
    source_ = Source::kUpstream;
    message = *std::move(deltas);
    AppendTrailer(shared.position(), target.needs_report(), message);
  } else {
    AppendTrailer(position_, target.needs_report(), message);
  }
  message += GrantMessage{shared.grant(), target.nonce()}.Serialize();
  return message;
}

std::string UpdateAssembler::AssembleFromHedge(const proto::SharedUpdate& shared, const Target& target,
                                               const LogFingerprints& fingerprints, const DeltaRuns& runs) {
  if (source_ == Source::kUnknown || target.base_epoch() > position_.epoch() || !fingerprints.Contains(position_)) {
    return "";
  }
  std::string message = JoinNewDeltas(shared, target, runs).value_or("");
  if (message.empty()) return message;
  source_ = Source::kHedge;
  AppendTrailer(shared.position(), false, message);
  return message;
}

bool UpdateAssembler::HandleAnnouncedUpdate() { return std::exchange(source_, Source::kUnknown) != Source::kHedge; }

std::optional<std::string> UpdateAssembler::JoinNewDeltas(const proto::SharedUpdate& shared, const Target& target,
                                                          const DeltaRuns& runs) const {
  std::string message;
  for (const uint64_t scope : target.scopes()) {
    if (!runs.AppendDeltas(scope, position_.epoch(), message)) return std::nullopt;
  }
  for (const uint32_t delta_index : target.delta_indexes()) {
    const auto index = static_cast<int>(delta_index);
    if (shared.delta_epochs(index) > position_.epoch()) message += shared.deltas(index);
  }
  return message;
}

void UpdateAssembler::AppendTrailer(const proto::LogPosition& position, bool needs_report, std::string& message) {
  if (position.epoch() > position_.epoch() || needs_report) {
    proto::ControlMessage trailer;
    proto::PolicyUpdate& update = *trailer.mutable_update();
    update.set_base_epoch(position_.epoch());
    *update.mutable_position() = position;
    update.set_needs_report(needs_report);
    trailer.AppendToString(&message);
  }
  position_ = position;
}

}  // namespace epochwall::relay

#include "control/relay/pending_deltas.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "protocol/replication/messages.h"

namespace epochwall::relay {
namespace {

using replication::PolicyHistory;
using replication::SerializeWithField;

// An uncommitted rule may name a shared group that the host does not need at the relay's head.
bool IsPublicScope(const policy::Store& store, ScopeId id) {
  const policy::Scope* const scope = store.FindScope(id);
  if (scope == nullptr) return !store.HasScope(id);
  return scope->GetItemCount() == 0 || (scope->port_item_count() == 0 && scope->GetSharedAddresses() != nullptr);
}

}  // namespace

std::optional<proto::PendingDeltas> AppendPendingDeltas(const PolicyHistory& policy, HostNumber host,
                                                        const std::vector<ScopeId>& pending_scopes,
                                                        Epoch committed_epoch, const proto::PendingDeltas& previous,
                                                        size_t max_byte_count, absl::Cord& message) {
  const Epoch head_epoch = policy.store().applied_epoch();
  Epoch base_epoch = std::max({committed_epoch, policy.GetBaseEpoch(), previous.base_epoch()});
  if (base_epoch >= head_epoch) return std::nullopt;
  std::vector<std::pair<ScopeId, const PolicyHistory::Delta*>> deltas;
  for (const ScopeId scope : pending_scopes) {
    std::vector<const PolicyHistory::Delta*> scope_deltas;
    const Epoch sent_epoch = std::ranges::binary_search(previous.scopes(), ToNumber(scope)) ? previous.epoch() : 0;
    if (!policy.AppendDeltas(scope, std::max(base_epoch, sent_epoch), scope_deltas)) return std::nullopt;
    for (const PolicyHistory::Delta* delta : scope_deltas) deltas.emplace_back(scope, delta);
  }
  std::ranges::stable_sort(deltas, {}, [](const auto& entry) { return entry.second->epoch; });
  std::map<ScopeId, Epoch> last_omitted_epochs;
  size_t byte_count = 0;
  for (const auto& [scope, delta] : std::views::reverse(deltas)) {
    byte_count += delta->message.size();
    if (byte_count <= kMaxEarlyDeltaBytes) continue;
    Epoch last_omitted_epoch = delta->epoch;
    for (const ScopeId pending_scope : pending_scopes) {
      const Epoch epoch = std::min(delta->epoch, policy.FindSubscriptionEpoch({host, pending_scope}, base_epoch));
      last_omitted_epoch = std::min(last_omitted_epoch, epoch);
      // A shared group must be loadable whenever a tenant that names it is.
      if (!IsPublicScope(policy.store(), pending_scope)) last_omitted_epochs[pending_scope] = epoch;
    }
    base_epoch = last_omitted_epoch;
    break;
  }
  byte_count = 0;
  for (const auto& [scope, delta] : std::views::reverse(deltas)) {
    if (delta->epoch <= std::max(base_epoch, last_omitted_epochs[scope])) continue;
    if (byte_count + delta->message.size() <= max_byte_count) {
      byte_count += delta->message.size();
    } else {
      (IsPublicScope(policy.store(), scope) ? base_epoch : last_omitted_epochs[scope]) = delta->epoch;
    }
  }
  if (base_epoch >= head_epoch) return std::nullopt;

  proto::PendingDeltas pending;
  for (const ScopeId scope : pending_scopes) pending.add_scopes(ToNumber(scope));
  pending.set_base_epoch(base_epoch);
  pending.set_epoch(head_epoch);
  pending.set_continues_previous(previous.scopes_size() > 0);
  absl::Cord bytes = replication::SerializeToCord(pending);
  for (const auto& [scope, delta] : deltas) {
    if (delta->epoch <= base_epoch) continue;
    proto::PendingDeltas::Delta entry;
    entry.set_epoch(delta->epoch);
    entry.set_scope(ToNumber(scope));
    const bool is_omitted = delta->epoch <= last_omitted_epochs[scope];
    if (is_omitted) *pending.add_deltas() = entry;
    bytes.Append(SerializeWithField(proto::PendingDeltas(), proto::PendingDeltas::kDeltasFieldNumber,
                                    SerializeWithField(entry, proto::PendingDeltas::Delta::kMessageFieldNumber,
                                                       is_omitted ? absl::Cord() : delta->message)));
  }
  message.Append(SerializeWithField(
      proto::ControlMessage(), proto::ControlMessage::kUpdateFieldNumber,
      SerializeWithField(proto::PolicyUpdate(), proto::PolicyUpdate::kPendingDeltasFieldNumber, bytes)));
  return pending;
}

std::vector<ScopeId> ListLoadableScopes(const PolicyHistory& policy, const proto::PendingDeltas& pending,
                                        const std::vector<ScopeId>& host_scopes) {
  const Epoch head_epoch = policy.store().applied_epoch();
  // A restore may have abandoned the end of the relay's generation.
  if (head_epoch < pending.base_epoch() || head_epoch >= pending.epoch() ||
      GetGeneration(head_epoch) != GetGeneration(pending.epoch())) {
    return {};
  }
  std::set<ScopeId> scopes;
  for (const uint64_t number : pending.scopes()) {
    const ScopeId scope{number};
    if (std::ranges::binary_search(host_scopes, scope) || IsPublicScope(policy.store(), scope)) scopes.insert(scope);
  }
  for (const proto::PendingDeltas::Delta& delta : pending.deltas()) {
    if (delta.message().empty() && delta.epoch() > head_epoch) scopes.erase(ScopeId{delta.scope()});
  }
  return {scopes.begin(), scopes.end()};
}

bool AppendLoadableScopes(const PolicyHistory& policy, const std::vector<ScopeId>& scopes,
                          proto::PendingDeltas& pending, absl::Cord& message, std::vector<ScopeId>& missing_scopes) {
  absl::Cord snapshots;
  for (const ScopeId scope : scopes) {
    if (!policy.store().HasScope(scope)) continue;  // Its deltas create it.
    if (const absl::Cord* snapshot = policy.FindSnapshot(scope)) {
      snapshots.Append(*snapshot);
    } else {
      missing_scopes.push_back(scope);
    }
  }
  if (!missing_scopes.empty()) return false;
  message.Append(std::move(snapshots));

  const auto is_loaded = [&](uint64_t scope) { return std::ranges::binary_search(scopes, ScopeId{scope}); };
  auto& pending_scopes = *pending.mutable_scopes();
  pending_scopes.erase(std::remove_if(pending_scopes.begin(), pending_scopes.end(), is_loaded), pending_scopes.end());
  return true;
}

}  // namespace epochwall::relay

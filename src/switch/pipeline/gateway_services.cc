#include "switch/pipeline/gateway_services.h"

#include "proto/handover.pb.h"

namespace epochwall::datapath {
namespace {

// Each host that has an assignment's tenant pings every 100 ms.
constexpr Duration kPingTimeout = 250ms;
// Keeps an intermittent fault from making the outside's routes flap.
constexpr Duration kRecoveryDelay = 1s;

}  // namespace

GatewayServices::GatewayServices(SharedState& shared) : shared_(shared), context_(shared.contexts.back()) {
  context_.worker->output.PutPort(kExternalPort, {.tenant = kUnknownTenant});
  for (const ScopeId id : shared.store.ListScopes()) {
    RefreshTenant(id);
    RecordAssignments(id);
  }
}

void GatewayServices::RecordAssignments(TenantId id) {
  const policy::Scope* const scope = context_.store.FindScope(id);
  if (scope == nullptr || !scope->HasAssignments()) return;
  max_assignment_ = std::max(max_assignment_, scope->assignment_table().assignments().FindNearest(UINT64_MAX)->first);
}

void GatewayServices::RefreshTenants(const TenantChanges& changes) {
  for (const TenantId id : changes.edited) RefreshTenant(id);
  for (const TenantId id : changes.with_removed_port) RefreshTenant(id);
}

bool GatewayServices::CanForward() {
  has_loaded_tenants_ |= !has_pending_tenants_ && shared_.replicator.is_active();
  return has_loaded_tenants_;
}

// The Output queues by port, and no port has a tenant's number.
void GatewayServices::RefreshTenant(TenantId id) {
  const policy::Scope* const scope = context_.store.FindScope(id);
  if (scope == nullptr || !scope->HasAssignments()) {
    if (tenants_.erase(id) != 0) context_.worker->output.RemovePort(PortId{ToNumber(id)});
  } else if (tenants_.insert(id).second) {
    context_.worker->output.PutPort(PortId{ToNumber(id)}, {.tenant = id});
    shared_.ports.AddTenantWithoutPorts(*scope);
  }
}

bool GatewayServices::HandlePing(Endpoint peer, packet::Reader body) {
  const auto nonce = body.Read<uint64_t>();
  if (!body.is_valid()) return false;
  // The host hears another gateway but not this one, so the path may work in one direction only. Release 0.4.0 omits
  // it.
  const bool are_pongs_lost = body.Read<uint8_t>() != 0;
  if (!are_pongs_lost) ping_time_ = context_.now;
  const bool answers = CanForward() && has_uplink_.has_value() &&
                       context_.worker->output.GetDeviceState(kExternalPort, {}) == DeviceState::kPresent;
  // Only a pong that is sent and lost shows a failed path.
  if (!are_pongs_lost || !answers) shared_.edge->detours.RemoveDetour(context_.now, peer);
  if (!answers) return true;
  MessageWriter pong(MessageType::kGatewayPong, {nonce, ToNumber(context_.host)});
  const bool is_stalled = context_.now < stall_time_ + kRecoveryDelay;
  const bool admits = !is_stalled && !(is_catching_up_ && has_pending_tenants_) && context_.CanAdmit(context_.now);
  const bool has_uplink = !is_stalled && *has_uplink_;
  pong.Write<uint8_t>((admits ? replica::kGatewayAdmits : 0) | (has_uplink ? replica::kGatewayHasUplink : 0) |
                      (admits && has_uplink ? replica::kGatewayHasRelay : 0));
  pong.Write<uint64_t>(max_assignment_);
  context_.outbox.Add(peer, pong);
  return true;
}

void GatewayServices::ExportState(proto::GatewayState& state) const {
  shared_.edge->fragment_ports.ExportState(state);
  state.set_ping_time(ping_time_.time_since_epoch().count());
  if (fault_time_) state.set_fault_time(fault_time_->time_since_epoch().count());
}

void GatewayServices::ImportState(const proto::GatewayState& state) {
  shared_.edge->fragment_ports.ImportState(state);
  ping_time_ = Instant(Duration(state.ping_time()));
  if (state.has_fault_time()) fault_time_ = Instant(Duration(state.fault_time()));
}

RoutePreference GatewayServices::UpdateRoutePreference(Instant now) {
  const policy::Host* const host = context_.store.FindHost(context_.host);
  if (host == nullptr || !CanForward()) return RoutePreference::kWithdrawn;
  // A lease may return before the tenants that were created during its lapse have been preloaded.
  is_catching_up_ = !context_.CanAdmit(now) || (is_catching_up_ && has_pending_tenants_);
  if (host->draining || is_catching_up_ || now >= ping_time_ + kPingTimeout) fault_time_ = now;
  return fault_time_ && now < *fault_time_ + kRecoveryDelay ? RoutePreference::kLow : RoutePreference::kNormal;
}

}  // namespace epochwall::datapath

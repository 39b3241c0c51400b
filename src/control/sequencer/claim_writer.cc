#include "control/sequencer/claim_writer.h"

#include <fmt/format.h>

#include "control/api/resources/snat.h"

namespace epochwall::sequencer {
namespace {

// Two VRRP masters would otherwise move their address with every advertisement.
constexpr Duration kMinClaimInterval = 1s;
// Bounds what the VMs of one project add to the log.
constexpr int64_t kWritesPerSecondPerTenant = 50;

}  // namespace

void ClaimWriter::Poll(Instant now) {
  for (; !throttle_expiries_.empty() && throttle_expiries_.front().first <= now; throttle_expiries_.pop_front()) {
    throttled_addresses_.erase(throttle_expiries_.front().second);
  }
  for (const proto::RoutedPlacementRequest& routed : log_.replicator().placement_queue().TakeClaimRequests()) {
    for (const proto::ClaimRequest& request : routed.claim_requests()) {
      if (!TrySubmit(now, routed.host_id(), request)) ++refused_count_;
    }
  }
}

void ClaimWriter::WriteMetrics(MetricsWriter& writer) const {
  writer.AddCounter("controller_granted_claim_requests_total", "Requests of switches that claimed shared addresses",
                    static_cast<double>(granted_count_));
  writer.AddCounter("controller_refused_claim_requests_total",
                    "Claim requests of switches that were outdated, repeated or over a limit",
                    static_cast<double>(refused_count_));
}

bool ClaimWriter::TrySubmit(Instant now, const std::string& host_id, const proto::ClaimRequest& request) {
  // A claim that the relays cannot commit would take effect later, when its VM may have given up the address.
  if (!log_.IsActive() || !log_.replicator().CanCommit(now)) return false;
  const auto port = log_.replica().catalog().FindResource({api::kOperatorTenant}, request.port());
  if (port && request.replaced_claims().empty() && request.snat_port_count() == 0)
    return TryActivateBinding(now, host_id, *port, request.binding());
  if (!port || port->port().host().id() != host_id || port->port().binding() > request.binding()) return false;
  if (request.snat_port_count() != 0) return TryAddSnatPorts(now, *port, request.snat_port_count());
  const TenantId tenant{port->project().number()};
  if (!tenant_limiter_.Admit(tenant, kWritesPerSecondPerTenant, now)) return false;

  const NetworkId network{port->port().network().number()};
  std::vector<NetworkAddress> addresses;
  boost::json::array address_texts;
  // The switch had applied all of these epochs, so a claim or binding that it did not know is later than each.
  Epoch known_epoch = request.binding();
  for (const proto::AddressClaim& replaced : request.replaced_claims()) {
    const std::optional<IpAddress> address = IpAddress::Decode(replaced.address());
    if (!address || !throttled_addresses_.emplace(network, *address).second) continue;
    addresses.emplace_back(network, *address);
    address_texts.emplace_back(address->ToString());
    known_epoch = std::max(known_epoch, replaced.epoch());
  }
  if (addresses.empty()) return false;

  tenant_limiter_.Charge(tenant, 1);
  const boost::json::object body{{"addresses", std::move(address_texts)}, {"if_unchanged_since", known_epoch}};
  const auto write = std::make_shared<api::ParsedRequest>(HttpRequest{
      .method = "PUT", .target = fmt::format("/v2.0/ports/{}/claim_addresses", port->id()), .body = serialize(body)});
  write->internal_caller = {.tenant = tenant, .project_id = port->project().id(), .token_id = "vm"};
  submit_(now, write, [this, addresses = std::move(addresses)](Instant end, const HttpResponse& response) {
    ++(response.status == 200 ? granted_count_ : refused_count_);
    for (const NetworkAddress& address : addresses) {
      // A lagging switch's refused requests must not keep the others out.
      if (response.status / 100 == 4) {
        throttled_addresses_.erase(address);
      } else {
        throttle_expiries_.emplace_back(end + kMinClaimInterval, address);
      }
    }
  });
  return true;
}

// Only the host that the operator has named as the migration's destination can take the port.
bool ClaimWriter::TryActivateBinding(Instant now, const std::string& host_id, const proto::Resource& port,
                                     Epoch binding) {
  const proto::PortResource& fields = port.port();
  const proto::Reference& next_host = fields.has_inactive_host() ? fields.inactive_host() : fields.migrating_to();
  const TenantId tenant{port.project().number()};
  if (next_host.id() != host_id || fields.host().id() == host_id || fields.binding() > binding ||
      !tenant_limiter_.Admit(tenant, kWritesPerSecondPerTenant, now)) {
    return false;
  }
  tenant_limiter_.Charge(tenant, 1);
  HttpRequest request{
      "PUT", "/v2.0/ports/" + port.id(), {{"if-match", fmt::format("revision_number={}", port.revision_number())}}};
  if (fields.has_inactive_host()) {
    request.target += fmt::format("/bindings/{}/activate", api::EncodeUrlComponent(host_id));
  } else {
    request.body = serialize(boost::json::object{{"port", {{"binding:host_id", host_id}}}});
  }
  const auto write = std::make_shared<api::ParsedRequest>(std::move(request));
  write->internal_caller = {
      .tenant = api::kOperatorTenant, .project_id = std::string(api::kOperatorProjectId), .token_id = "vm"};
  submit_(now, write, [this](Instant /*end*/, const HttpResponse& response) {
    ++(response.status == 200 ? granted_count_ : refused_count_);
  });
  return true;
}

bool ClaimWriter::TryAddSnatPorts(Instant now, const proto::Resource& port, uint32_t snat_port_count) {
  const TenantId tenant{port.project().number()};
  // Requests that a quota refuses must not use up the project's rate for claims.
  const NetworkAddress throttle_key{NetworkId{port.port().network().number()}, {}};
  if (snat_port_count <= api::GetSnatPortCount(port.port()) || throttled_addresses_.contains(throttle_key) ||
      !tenant_limiter_.Admit(tenant, kWritesPerSecondPerTenant, now)) {
    return false;
  }
  tenant_limiter_.Charge(tenant, 1);
  const auto write = std::make_shared<api::ParsedRequest>(
      HttpRequest{"PUT",
                  "/v2.0/ports/" + port.id(),
                  {{"if-match", fmt::format("revision_number={}", port.revision_number())}},
                  serialize(boost::json::object{{"port", {{"snat_port_count", snat_port_count}}}})});
  write->internal_caller = {.tenant = tenant, .project_id = port.project().id(), .token_id = "vm"};
  submit_(now, write, [this, throttle_key](Instant end, const HttpResponse& response) {
    ++(response.status == 200 ? granted_count_ : refused_count_);
    if (response.status != 200 && throttled_addresses_.insert(throttle_key).second)
      throttle_expiries_.emplace_back(end + kMinClaimInterval, throttle_key);
  });
  return true;
}

}  // namespace epochwall::sequencer

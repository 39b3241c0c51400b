#include "switch/pipeline/claim_messages.h"

#include "switch/packet/builder.h"
#include "switch/pipeline/ethernet_ports.h"

namespace epochwall::datapath {
namespace {

void SendDenialMessage(Context& context, Endpoint peer, MessageType type, const AnnouncementRecovery::Query& query) {
  MessageWriter message(type, {ToNumber(query.candidate), ToNumber(query.owner), query.claim_epoch});
  message.WriteBytes(packet::AsBytes(query.address.Encode()));
  context.outbox.Add(peer, message);
}

void SendProbes(SharedState& shared, std::span<const ClaimRequester::Probe> probes, decltype(SendProbe) send_probe) {
  for (const ClaimRequester::Probe& probe : probes) {
    if (const LocalPort* const port = shared.ports.Find(probe.port))
      send_probe(shared.contexts.back().worker->output, *port, probe);
  }
}

}  // namespace

std::vector<policy::ClaimRequest> PollAddressClaims(Instant now, SharedState& shared) {
  Context& context = shared.contexts.back();
  ClaimRequester::Messages announced =
      shared.claims.Poll(now, shared.store, context.leases.CanAdmit(now, lease::kInfiniteEpoch));
  SendProbes(shared, announced.probes, SendProbe);

  AnnouncementRecovery::Messages recovered =
      shared.announcement_recovery.Poll(now, shared.store, shared.replicator.is_active() && context.CanAdmit(now));
  SendProbes(shared, recovered.probes, SendProbe);
  SendProbes(shared, recovered.echo_requests, SendEchoProbe);
  for (const AnnouncementRecovery::Query& query : recovered.queries) {
    const Endpoint peer = context.FindTunnel(shared.store.FindPort(query.owner)->host_number);
    SendDenialMessage(context, peer, MessageType::kDenialQuery, query);
  }
  if (!recovered.queries.empty()) context.outbox.Flush();
  // The relay drops a message with too many claims. An inquiry repeats its request.
  size_t claim_count = recovered.requests.size();
  for (const policy::ClaimRequest& request : announced.requests)
    claim_count += std::max<size_t>(request.replaced_claims.size(), 1);
  if (claim_count <= policy::kMaxClaimsPerMessage)
    std::ranges::move(recovered.requests, std::back_inserter(announced.requests));
  return std::move(announced.requests);
}

bool HandleDenialMessage(SharedState& shared, Endpoint peer, MessageType type, packet::Reader body) {
  const auto [candidate, owner, claim_epoch] = ReadFields<3>(body);
  const std::optional<IpAddress> address =
      IpAddress::Decode({reinterpret_cast<const char*>(body.rest().data()), body.rest().size()});
  if (!body.is_valid() || !address) return false;
  const AnnouncementRecovery::Query query{PortId{candidate}, PortId{owner}, claim_epoch, *address};
  Context& context = shared.contexts.back();
  if (type == MessageType::kDenialReport) {
    shared.announcement_recovery.HandleDenialReport(context.now, query);
  } else if (const policy::Port* const port = shared.store.FindPort(query.owner);
             port != nullptr && port->host_number == context.host &&
             shared.announcement_recovery.HandleQuery(context.now, *port, query)) {
    SendDenialMessage(context, peer, MessageType::kDenialReport, query);
  }
  return true;
}

}  // namespace epochwall::datapath

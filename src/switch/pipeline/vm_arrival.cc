#include "switch/pipeline/vm_arrival.h"

#include "switch/ethernet/arp.h"
#include "switch/ethernet/neighbor_discovery.h"
#include "switch/pipeline/arrival_time.h"
#include "switch/pipeline/ethernet_ports.h"

namespace epochwall::datapath {
namespace {

constexpr Duration kProbeInterval = 100ms;
// From a probe, or the earliest arrival of a RARP frame, to the last request that it causes. No migration is as short.
constexpr std::chrono::milliseconds kMaxEvidenceAge = 500ms;

// A probe's nonce is its time.
uint32_t GetNonce(Instant time) { return static_cast<uint32_t>(time.time_since_epoch() / 1ms); }

}  // namespace

bool VmArrival::HandleFrame(PortId id, packet::ByteSpan frame) {
  Context& context = core_.context;
  const policy::Port* const port = context.store.FindPort(id);
  if (port == nullptr || port->next_host != context.host || context.host == HostNumber{}) return false;
  if (port->host_number == context.host || frame.size() < packet::kEthernetHeaderSize) return true;
  if (ShowsRunningVm({*context.store.FindScope(port->tenant->id()), *port}, frame)) {
    core_.claims.HandleArrival(context.now, *port);
    context.worker->deadline = std::min(context.worker->deadline, core_.claims.GetNextDeadline());
  } else if (port->previous_host != context.host) {  // There, the guest may never have left.
    SendProbesIfDue(*port);
  }
  return true;
}

bool VmArrival::ShowsRunningVm(const ethernet::Link& link, packet::ByteSpan frame) const {
  const Instant now = core_.context.now;
  const packet::EthernetHeader header(frame);
  if (header.GetType() == packet::EtherType::kRarp)
    return now - FindMinArrivalTime(core_, link.port.id, {link.tenant.id()}) <= kMaxEvidenceAge;
  // A held frame may be an old answer, and is parsed again in each replay.
  if (core_.held.GetArrivalTime() + kMaxEvidenceAge < now || !link.OwnsMacAddress(header.GetSource())) return false;
  const std::optional<uint32_t> nonce =
      ethernet::RespondToFrame(link, header, frame.subspan(packet::kEthernetHeaderSize)).announcement.probe_nonce;
  return nonce && GetNonce(now) - *nonce <= kMaxEvidenceAge.count();
}

// For the first address of each family, because the guest may have configured only one.
void VmArrival::SendProbesIfDue(const policy::Port& port) {
  const Context& context = core_.context;
  if (context.now >= interval_end_) {
    probed_ports_.clear();
    interval_end_ = context.now + kProbeInterval;
  }
  if (!probed_ports_.insert(port.id).second) return;
  const uint32_t nonce = GetNonce(context.now);
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    const auto prefix =
        std::ranges::find(port.addresses, family, [](const IpPrefix& each) { return each.address.family; });
    if (prefix == port.addresses.end()) continue;
    WriteEthernetFrame(context.worker->output, port.tenant->id(), port.id,
                       family == IpFamily::kV4
                           ? ethernet::BuildArpProbe(prefix->address, nonce)
                           : ethernet::BuildNeighborProbe(prefix->address, nonce, /*is_multicast=*/true));
  }
}

}  // namespace epochwall::datapath

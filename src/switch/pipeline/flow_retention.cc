#include "switch/pipeline/flow_retention.h"

namespace epochwall::datapath {
namespace {

// Enough for the sweeper to come twice, and for an outage to be detected in between.
constexpr uint32_t kRevalidationMarginSeconds = 30;

// The local VM may have fallen silent before the edit, so that no packet has shown the entry its denial.
void RevalidateBeforeExpiry(const Context& context, Tracker& tracker, LocalPort& port, Slot slot) {
  Entry& entry = context.table.GetEntry(slot);
  const uint32_t timeout = conntrack::GetTimeoutSeconds(entry);
  const TenantClassifier& classifier = port.tenant_shard->classifier;
  if (!tracker.IsStale(port, slot) ||
      tracker.GetIdleSeconds(port, slot) + std::min(kRevalidationMarginSeconds, timeout / 2) < timeout ||
      tracker.NeedsSweep(port, slot) || classifier.IsThrottled(context.now) ||
      classifier.IsRevalidationThrottled(context.now))
    return;
  // No packet has come, so the idle time continues.
  const uint32_t last_seen = entry.last_seen;
  if (tracker.Revalidate(port, slot)) entry.last_seen = last_seen;
}

}  // namespace

void RetainDeniedFlow(Context& context, Tracker& tracker, const PeerOutages& outages, LocalPort& port, Slot slot) {
  Entry& entry = context.table.GetEntry(slot);
  if (!entry.HasAny(Entry::kBlocked)) RevalidateBeforeExpiry(context, tracker, port, slot);
  if (!entry.HasAny(Entry::kBlocked)) return;
  // A stale entry's peer may be outdated.
  const policy::Port* remote = context.store.FindPort(entry.remote_port);
  const Endpoint peer = remote != nullptr ? context.store.GetTunnel(*remote) : Endpoint{};
  if (peer == Endpoint{} || peer == context.address) return;
  std::vector<Endpoint>& watched_peers = context.worker->host_inbox.watched_peers;
  if (watched_peers.empty() || watched_peers.back() != peer) watched_peers.push_back(peer);
  entry.last_seen = std::max(entry.last_seen, outages.GetLastOutage(peer));
}

}  // namespace epochwall::datapath

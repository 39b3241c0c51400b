#include "switch/core/path_queries.h"

namespace epochwall::vswitch {
namespace {

using datapath::PathView;

constexpr int kProbesPerTrace = 5;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kPollInterval = 2ms;
constexpr int kMaxFailureCount = 20;  // Of each kind, in one answer.

// Reads the host list only if a name is needed.
class HostNames {
 public:
  explicit HostNames(const policy::Store& store) : store_(store) {}

  // Empty if no host has this tunnel address any more.
  std::string FindHostId(Endpoint peer) {
    if (hosts_.empty()) {
      for (const policy::Host* host : store_.ListHosts()) hosts_[host->tunnel] = host;
    }
    const auto found = hosts_.find(peer);
    return found != hosts_.end() ? found->second->host_id : std::string();
  }

 private:
  const policy::Store& store_;
  absl::flat_hash_map<Endpoint, const policy::Host*> hosts_;
};

proto::FailingPath EncodeFailingPath(const PathView& path, HostNames& names) {
  proto::FailingPath encoded;
  encoded.set_peer_host_id(names.FindHostId(path.peer));
  encoded.set_silent_milliseconds(path.silence / 1ms);
  encoded.set_unconfirmed_packets(path.unconfirmed_count);
  return encoded;
}

// A tenant sees only the paths that its own packets take.
void AddFailingPaths(const std::vector<PathView>& paths, TenantId tenant, HostNames& names,
                     google::protobuf::RepeatedPtrField<proto::FailingPath>& failing_paths) {
  for (const PathView& path : paths) {
    if (path.silence == Duration::zero() && !path.has_recent_loss) continue;
    if ((tenant != TenantId{} && path.unconfirmed_count == 0) || names.FindHostId(path.peer).empty()) continue;
    if (failing_paths.size() < kMaxFailureCount) failing_paths.Add(EncodeFailingPath(path, names));
  }
}

}  // namespace

proto::PeerAnswer PathQueries::AnswerPeers(Instant now) const {
  proto::PeerAnswer answer;
  const datapath::TunnelTotals totals = datapath_.GetTunnelTotals();
  answer.set_counting_since_unix_ns(totals.creation_unix_ns);
  answer.set_start_count(totals.start_count);
  answer.set_overflow_packets(totals.overflow_count);
  HostNames names(store_);
  for (const PathView& path : datapath_.ListPaths(now, {})) {
    proto::PeerCounts& peer = *answer.add_peers();
    peer.set_host_id(names.FindHostId(path.peer));
    peer.set_tunnel_address(path.peer.ToString());
    peer.set_sent_packets(path.sent_count);
    peer.set_received_packets(path.received_count);
    peer.set_lost_packets(path.lost_count);
    peer.set_silent_milliseconds(path.silence / 1ms);
  }
  return answer;
}

void PathQueries::AddFailures(Instant now, proto::StatusAnswer& answer) const {
  HostNames names(store_);
  AddFailingPaths(datapath_.ListPaths(now, {}), {}, names, *answer.mutable_failing_paths());
  for (const PortId port : datapath_.ListPortsWithoutDevice(now)) {
    if (answer.ports_without_device_size() < kMaxFailureCount) answer.add_ports_without_device(ToNumber(port));
  }
}

void PathQueries::AddFailures(Instant now, TenantId tenant, proto::DropAnswer& answer) const {
  HostNames names(store_);
  AddFailingPaths(datapath_.ListPaths(now, tenant), tenant, names, *answer.mutable_failing_paths());
  for (proto::DropRecord& sample : *answer.mutable_samples()) {
    if (const auto peer = Endpoint::Parse(sample.peer_host_id())) sample.set_peer_host_id(names.FindHostId(*peer));
  }
}

void PathQueries::CompleteTrace(Instant now, TenantId tenant, proto::TraceAnswer answer, TraceHandler finish) {
  const policy::Port* destination = store_.FindPort(PortId{answer.destination_port()});
  const bool enters_tunnel = answer.is_source_local() && !answer.is_destination_local() &&
                             answer.drop_reason().empty() && destination != nullptr;
  PendingTrace trace{std::move(finish), tenant, now, std::move(answer),
                     enters_tunnel ? destination->host->tunnel : Endpoint{}};
  if (AdvanceTrace(now, trace)) return;
  traces_.push_back(std::move(trace));
  poll_time_ = now;
}

void PathQueries::Poll(Instant now) {
  if (now < GetNextDeadline()) return;
  traces_.remove_if([&](PendingTrace& trace) {
    try {
      return AdvanceTrace(now, trace);
    } catch (const datapath::ShardStalled&) {
      return false;
    }
  });
  poll_time_ = now + kPollInterval;
}

bool PathQueries::AdvanceTrace(Instant now, PendingTrace& trace) {
  if (trace.peer == Endpoint{}) {
    trace.finish(std::move(trace.answer));
    return true;
  }
  PathView path = datapath_.DescribePath(now, trace.tenant, trace.peer);
  if (path.answer_time < trace.start_time) {
    if (now < trace.next_probe_time) return false;
    if (trace.probe_count++ < kProbesPerTrace) {
      datapath_.ProbePath({now, environment_.GetWallTime()}, trace.peer);
      trace.next_probe_time = now + kProbeInterval;
      return false;
    }
    path.silence = std::max(path.silence, now - trace.start_time);
    trace.answer.set_drop_reason(std::string(datapath::GetDropReasonName(datapath::DropReason::kTunnelLoss)));
  }
  if (path.silence > Duration::zero() || path.has_recent_loss) {
    HostNames names(store_);
    *trace.answer.mutable_failing_path() = EncodeFailingPath(path, names);
  }
  trace.finish(std::move(trace.answer));
  return true;
}

}  // namespace epochwall::vswitch

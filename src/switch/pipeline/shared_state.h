// What all shards of a datapath use. A shard reads and changes only its own ports' part of it, except for `locations`
// and `outages`, whose changes need the locks of all shards.
#pragma once

#include <deque>

#include "switch/pipeline/announcement_recovery.h"
#include "switch/pipeline/claim_requester.h"
#include "switch/pipeline/edge_state.h"
#include "switch/pipeline/gateway_selector.h"
#include "switch/pipeline/peer_outages.h"
#include "switch/pipeline/port_locations.h"
#include "switch/pipeline/port_state_store.h"
#include "switch/replica/replicator.h"

namespace epochwall::datapath {

struct SharedState {
  struct Dependencies {
    const policy::Store& store;
    lease::LeaseSet& leases;
    conntrack::Storage& storage;
    Worker& first_worker;
    replica::Replicator::Listener& listener;
  };

  SharedState(const Config& config, const Dependencies& dependencies, Time time)
      : store(dependencies.store),
        pages(dependencies.storage, config.GetStorageIdentity()),
        table(pages, ~config.seed, config.prepared_index, config.GetShardCount()),
        contexts(MakeContexts(config, dependencies, time)),
        ports(contexts, config.default_tenant_quota),
        locations(contexts.back(), ports),
        replicator(
            contexts.back(), [this](size_t index) -> replica::Context& { return contexts[index]; },
            dependencies.listener, config.imported_entries),
        edge(config.is_gateway ? std::make_unique<EdgeState>() : nullptr),
        flow_log_queue(config.flow_log_queue) {}
  ~SharedState() { port_states.RetainPages(); }

  const policy::Store& store;  // For the control thread.
  conntrack::PageStore pages;
  conntrack::Table table;
  // With several workers, each shard reads copies.
  std::deque<lease::LeaseSet> shard_leases;
  std::deque<policy::PolicyView> shard_policies;
  std::deque<Context> contexts;  // One for each shard, and then that of the HostServices.
  PortStateStore port_states{contexts.back()};
  PortTable ports;
  PortLocations locations;
  PeerOutages outages{contexts.back()};
  GatewaySelector gateways{contexts.back(), ports};
  replica::Replicator replicator;
  ClaimRequester claims{pages};
  AnnouncementRecovery announcement_recovery;
  const std::unique_ptr<EdgeState> edge;  // Null except on a gateway.
  const std::shared_ptr<FlowLogQueue> flow_log_queue;

 private:
  std::deque<Context> MakeContexts(const Config& config, const Dependencies& dependencies, Time time) {
    std::mt19937_64 seeds(config.seed);
    std::deque<Context> result;
    const policy::PolicyView& view = store;
    const Instant activity_time = std::exchange(pages.progress().activity_time, time.now);
    for (size_t index = 0; index <= table.shard_count(); ++index) {
      const bool has_copy = config.worker_count > 1 && index < table.shard_count();
      result.emplace_back(
          config, replica::Resources{has_copy ? shard_policies.emplace_back(store.TakeSnapshot()) : view, pages, table},
          has_copy ? shard_leases.emplace_back(dependencies.leases) : dependencies.leases, index, seeds());
      result.back().BeginCall(dependencies.first_worker, time);
      result.back().start_time = time.now;
      result.back().predecessor_end_time = activity_time != Instant() ? std::min(activity_time, time.now) : time.now;
    }
    return result;
  }
};

}  // namespace epochwall::datapath

// Turns the traffic classes into bundles.
#include <fmt/format.h>

#include <stdexcept>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "bench/workload/planning.h"

namespace epochwall::workload {
namespace {

constexpr uint32_t kDefaultConnectionsPerPair = 64;
// UDP connections get a packet this often, well within the 180 s idle timeout.
constexpr double kUdpKeepaliveSeconds = 60;
constexpr uint32_t kMaxShortLivedPortCount = 8192;
constexpr int kMaxPairAttemptCount = 100;

double ComputePacketRate(const proto::TrafficClass& traffic) {
  if (traffic.connection_count() > 0) return traffic.packets_per_second();
  const int tcp_packet_count = traffic.server_speaks_first() ? 8 : 7;
  const int allowed_packet_count = traffic.protocol() == proto::TrafficClass::TCP ? tcp_packet_count : 2;
  return traffic.new_connections_per_second() * (traffic.denied() ? 1 : allowed_packet_count);
}

// Lowers the largest of the descending `shares` to `max_share`, and scales the others up so that the sum stays 1.
// Returns false if there are too few shares for that.
bool CapShares(double max_share, std::vector<double>& shares) {
  double uncapped_sum = 1;
  for (size_t capped_count = 0; capped_count < shares.size(); uncapped_sum -= shares[capped_count++]) {
    const double scale = (1 - static_cast<double>(capped_count) * max_share) / uncapped_sum;
    if (shares[capped_count] * scale > max_share) continue;
    for (double& share : shares) share = std::min(share * scale, max_share);
    return true;
  }
  return false;
}

class TrafficPlanner {
 public:
  TrafficPlanner(Scenario& scenario, Random& random)
      : scenario_(scenario), workload_(*scenario.workload), random_(random), hot_vms_(workload_.hot_hosts().count()) {
    ComputeTenantWeights();
    const uint32_t stride = workload_.hot_hosts().stride();
    for (uint32_t vm = 0; vm < scenario_.vms.size(); ++vm) {
      const Vm& entry = scenario_.vms[vm];
      if (entry.host % stride == 0 && entry.host / stride < hot_vms_.size() &&
          !scenario_.tenants[entry.tenant].IsHostile()) {
        hot_vms_[entry.host / stride].push_back(vm);
      }
    }
    std::erase_if(hot_vms_, [](const std::vector<uint32_t>& vms) { return vms.empty(); });
    double connection_count = 0;
    for (const proto::TrafficClass& traffic : workload_.traffic()) connection_count += traffic.connection_count();
    hot_share_ = static_cast<double>(hot_vms_.size()) * workload_.hot_hosts().connection_count() /
                 std::max(connection_count, 1.0);
  }

  void AddClass(int class_index) {
    const proto::TrafficClass& traffic = workload_.traffic(class_index);
    const bool is_long_lived = traffic.connection_count() > 0;
    const uint64_t pair_count = ChoosePairCount(traffic);
    std::vector<double> rate_shares = ComputeZipfShares(pair_count, traffic.rate_skew());
    const double max_pair_rate = workload_.max_pair_packets_per_second();
    const double rate = ComputePacketRate(traffic);
    if (max_pair_rate > 0 && rate > 0 && !CapShares(max_pair_rate / rate, rate_shares)) {
      throw std::invalid_argument(
          fmt::format("traffic class \"{}\" has {} packets/s for {} pairs, above max_pair_packets_per_second of {}",
                      traffic.name(), rate, pair_count, max_pair_rate));
    }
    random_.Shuffle(rate_shares);
    next_client_ports_.clear();
    for (uint64_t pair = 0; pair < pair_count; ++pair) {
      Bundle bundle;
      bundle.pattern.set_protocol(traffic.protocol());
      bundle.pattern.set_packet_bytes(traffic.packet_bytes().empty() ? 0 : random_.DrawElement(traffic.packet_bytes()));
      if (is_long_lived) {
        bundle.pattern.set_connection_count((traffic.connection_count() + pair) / pair_count);
        FillLongLivedPattern(traffic, rate_shares[pair], bundle.pattern);
      } else {
        FillShortLivedPattern(traffic, rate_shares[pair], bundle.pattern);
      }
      const bool is_hot = is_long_lived && static_cast<double>(pair) < hot_share_ * static_cast<double>(pair_count);
      AssignVms(traffic, is_hot ? &hot_vms_[pair % hot_vms_.size()] : nullptr, bundle);
      bundle.pattern.set_server_port(ChooseServerPort(class_index, scenario_.vms[bundle.server_vm].tenant));
      scenario_.bundles.push_back(std::move(bundle));
    }
  }

 private:
  void ComputeTenantWeights() {
    const auto has_fixed_share = [](const Tenant& tenant) {
      return tenant.featured && tenant.featured->has_connection_share();
    };
    double free_share = 1;
    double free_vm_count = 0;
    for (const Tenant& tenant : scenario_.tenants) {
      if (has_fixed_share(tenant)) {
        free_share -= tenant.featured->connection_share();
      } else {
        free_vm_count += tenant.vms.size();
      }
    }
    if (free_share < -1e-9)
      throw std::invalid_argument("the featured tenants' connection_share values exceed 1 in sum");
    double sum = 0;
    for (const Tenant& tenant : scenario_.tenants) {
      sum += has_fixed_share(tenant) ? tenant.featured->connection_share()
                                     : std::max(free_share, 0.0) * tenant.vms.size() / free_vm_count;
      tenant_weights_.push_back(sum);
    }
  }

  uint64_t ChoosePairCount(const proto::TrafficClass& traffic) const {
    if (traffic.connection_count() == 0) return traffic.pair_count() ? traffic.pair_count() : workload_.vm_count() / 2;
    if (traffic.pair_count()) return std::min<uint64_t>(traffic.pair_count(), traffic.connection_count());
    return (traffic.connection_count() + kDefaultConnectionsPerPair - 1) / kDefaultConnectionsPerPair;
  }

  static void FillLongLivedPattern(const proto::TrafficClass& traffic, double rate_share,
                                   proto::TrafficPattern& pattern) {
    const double rate = traffic.packets_per_second() * rate_share;
    pattern.set_active_count(std::max(1L, std::lround(pattern.connection_count() * (1 - traffic.idle_share()))));
    pattern.set_client_rate(rate * (1 - traffic.server_packet_share()));
    pattern.set_server_rate(rate * traffic.server_packet_share());
    pattern.set_burst_packets(traffic.burst_packets());
    pattern.set_stray_share(traffic.stray_share());
    pattern.set_spoofed_share(traffic.spoofed_share());
    if (traffic.protocol() == proto::TrafficClass::UDP) {
      const double min_rate = pattern.connection_count() * traffic.burst_packets() / kUdpKeepaliveSeconds;
      pattern.set_client_rate(std::max(pattern.client_rate(), min_rate));
    }
  }

  void FillShortLivedPattern(const proto::TrafficClass& traffic, double rate_share,
                             proto::TrafficPattern& pattern) const {
    const double rate = traffic.new_connections_per_second() * rate_share;
    // A reused tuple rests for half a second after its connection has closed.
    const double live_port_count = rate * (traffic.lifetime_s() + 0.5) + 1;
    const double unique_port_count = std::min<double>(rate * workload_.duration_s() + 1, kMaxShortLivedPortCount);
    pattern.set_kind(proto::TrafficPattern::SHORT_LIVED);
    pattern.set_connection_count(
        std::ceil(traffic.tuple_reuse() ? live_port_count : std::max(live_port_count, unique_port_count)));
    pattern.set_active_count(pattern.connection_count());
    pattern.set_client_rate(rate);
    pattern.set_burst_packets(1);
    pattern.set_lifetime_us(ConvertSeconds(traffic.lifetime_s()));
    pattern.set_server_speaks_first(traffic.server_speaks_first());
  }

  void AssignVms(const proto::TrafficClass& traffic, const std::vector<uint32_t>* server_candidates, Bundle& bundle) {
    for (int attempt = 0; attempt < kMaxPairAttemptCount; ++attempt) {
      bundle.server_vm = random_.DrawElement(
          server_candidates ? *server_candidates : scenario_.tenants[random_.DrawWeightedIndex(tenant_weights_)].vms);
      bundle.client_vm = DrawPeer(bundle.server_vm);
      uint32_t& used_count = next_client_ports_[{bundle.client_vm, bundle.server_vm}];
      if (used_count + bundle.pattern.connection_count() > kClientPortCount) continue;
      bundle.pattern.set_first_client_port(kFirstClientPort + used_count);
      used_count += bundle.pattern.connection_count();
      return;
    }
    throw std::invalid_argument(fmt::format(
        "traffic class \"{}\" needs more than {} client ports between two VMs; raise vm_count or its pair_count",
        traffic.name(), kClientPortCount));
  }

  // A tenant's VMs are placed round-robin, so those on one host are sites.size() apart.
  uint32_t DrawPeer(uint32_t vm) {
    const Tenant& tenant = scenario_.tenants[scenario_.vms[vm].tenant];
    const size_t site_index = (vm - tenant.vms.front()) % tenant.sites.size();
    const std::vector<uint32_t>& neighbours = tenant.sites[site_index].vms;
    if (tenant.sites.size() == 1 || (neighbours.size() > 1 && random_.DrawChance(workload_.same_host_share()))) {
      const uint32_t peer = neighbours[random_.DrawIndex(neighbours.size() - 1)];
      return peer == vm ? neighbours.back() : peer;
    }
    const size_t other_index = (site_index + 1 + random_.DrawIndex(tenant.sites.size() - 1)) % tenant.sites.size();
    return random_.DrawElement(tenant.sites[other_index].vms);
  }

  uint16_t ChooseServerPort(int class_index, uint32_t tenant_index) {
    const proto::TrafficClass& traffic = workload_.traffic(class_index);
    if (traffic.protocol() == proto::TrafficClass::ICMP) return 0;
    if (traffic.denied()) return kDeniedPort;
    const uint32_t group = scenario_.tenants[tenant_index].revocable_group;
    const bool is_revocable =
        group != kNoIndex && random_.DrawChance(workload_.revocable_groups(group).connection_share());
    return (is_revocable ? kFirstRevocablePort : kFirstServicePort) + class_index;
  }

  Scenario& scenario_;
  const proto::Workload& workload_;
  Random& random_;
  std::vector<double> tenant_weights_;
  std::vector<std::vector<uint32_t>> hot_vms_;
  double hot_share_ = 0;
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint32_t> next_client_ports_;
};

}  // namespace

void PlanTraffic(Scenario& scenario, Random& random) {
  TrafficPlanner planner(scenario, random);
  for (int index = 0; index < scenario.workload->traffic_size(); ++index) planner.AddClass(index);
}

}  // namespace epochwall::workload

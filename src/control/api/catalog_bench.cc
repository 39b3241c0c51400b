// The catalog's cost for each kind of request, in a fleet of 6,000 projects, 80,000 ports and a 100,000-prefix group.
// Each write carries an Idempotency-Key, and its record is serialized.
#include <benchmark/benchmark.h>

#include "tests/fixtures/api/catalog_client.h"

namespace epochwall::api {
namespace {

constexpr int kHostCount = 2'000;
constexpr int kProjectCount = 6'000;
constexpr int kLargestProjectPortCount = 8'000;
constexpr int kPortsPerProject = 12;
constexpr int kRulesPerProject = 20;
constexpr int kLargeGroupSize = 100'000;
constexpr int kBatchSize = 1'000;

// A project's network, security group and address group all have the project's index as their ID.
class Fleet {
 public:
  Fleet() {
    Send(kTestAdminToken, R"(POST /v1/hosts {"hosts": )" + FormatList(kHostCount, [](int host) {
                            return fmt::format(R"({{"host_id": "host-{}", "tunnel_address": "127.0.0.1:{}"}})", host,
                                               host + 1);
                          }) + "}");
    for (int project = 0; project < kProjectCount; ++project) AddProject(project);
    for (int count = 0; count < kLargestProjectPortCount; count += kBatchSize) AddPorts(0, kBatchSize);
    Send(kTestAdminToken, FormatAddressChange("add", 0, kLargeGroupSize, "?fields=id"));
  }

  size_t Send(const std::string& token, const std::string& text) {
    return Send(MakeTestRequest(token, text)).body.size();
  }

  HttpResponse Send(HttpRequest request) {
    request.headers["idempotency-key"] = std::to_string(request_count_++);
    elapsed_ += 1ms;
    Execution execution = catalog_.Execute(std::move(request), MakeTestTime(elapsed_));
    if (execution.response.status >= 300) throw std::runtime_error(execution.response.body);
    if (execution.record) log_bytes_ += execution.record->SerializeAsString().size();
    catalog_.Confirm(execution.epoch);
    return std::move(execution.response);
  }

  static std::string FormatAddressChange(std::string_view verb, int first, int count, std::string_view query) {
    const std::string addresses = FormatList(count, [&](int index) {
      return fmt::format(R"("{}")", IpAddress::FromV4((first + index) * 2654435761U).ToString());
    });
    return fmt::format(R"(PUT /v2.0/address-groups/$0/{}_addresses{} {{"addresses": {}}})", verb, query, addresses);
  }

  const std::string& GetToken(int project) const { return tokens_[project]; }
  Catalog& GetCatalog() { return catalog_; }
  size_t GetLogBytes() const { return log_bytes_; }

 private:
  static std::string FormatList(int count, absl::FunctionRef<std::string(int)> format_item) {
    std::string list = "[";
    for (int index = 0; index < count; ++index) list += (index == 0 ? "" : ",") + format_item(index);
    return list + "]";
  }

  void AddProject(int project) {
    const std::string create = fmt::format(R"(POST /v1/projects {{"project": {{"name": "p{}"}}}})", project);
    const std::string& token =
        tokens_.emplace_back(ReadResponseText(Send(MakeTestRequest(kTestAdminToken, create)), "/project/token"));
    for (const char* kind : {"network", "security_group", "address_group"}) {
      Send(token, fmt::format(R"(POST /v2.0/{0}s {{"{0}": {{"id": "${1}"}}}})", kind, project));
    }
    Send(token,
         fmt::format(R"(POST /v2.0/subnets {{"subnet": {{"network_id": "${}", "cidr": "10.0.0.0/16"}}}})", project));
    const std::string rules = FormatList(kRulesPerProject, [&](int rule) {
      return fmt::format(R"({{"security_group_id": "${}", "direction": "ingress", "priority": {}}})", project, rule);
    });
    Send(token, fmt::format(R"(POST /v2.0/security-group-rules?fields=id {{"security_group_rules": {}}})", rules));
    AddPorts(project, kPortsPerProject);
  }

  void AddPorts(int project, int count) {
    const std::string ports = FormatList(count, [&](int) {
      return fmt::format(R"({{"network_id": "${0}", "security_groups": ["${0}"], "binding:host_id": "host-{1}"}})",
                         project, port_count_++ % kHostCount);
    });
    Send(kTestAdminToken, fmt::format(R"(POST /v2.0/ports?fields=id {{"ports": {}}})", ports));
  }

  Catalog catalog_{MakeTestOptions()};
  std::vector<std::string> tokens_;
  Duration elapsed_{};
  uint64_t request_count_ = 0;
  int port_count_ = 0;
  size_t log_bytes_ = 0;
};

Fleet& GetFleet() {
  static Fleet fleet;
  return fleet;
}

// Alternates between a request and its inverse, with the same `pair_index`.
void RunAlternately(benchmark::State& state, absl::FunctionRef<void(Fleet&, int pair_index, bool is_inverse)> send) {
  static int pair_index = 0;
  Fleet& fleet = GetFleet();
  const size_t initial_log_bytes = fleet.GetLogBytes();
  while (state.KeepRunningBatch(2)) {
    send(fleet, ++pair_index, false);
    send(fleet, pair_index, true);
  }
  size_t stored_bytes = 0;
  fleet.GetCatalog().VisitRowsFrom("", [&](std::string_view key, std::string_view value) {
    stored_bytes += key.size() + value.size();
    return true;
  });
  state.counters["stored_bytes"] = static_cast<double>(stored_bytes);
  state.counters["record_bytes"] = {static_cast<double>(fleet.GetLogBytes() - initial_log_bytes),
                                    benchmark::Counter::kAvgIterations};
}

void CreateOrDeleteRule(benchmark::State& state) {
  RunAlternately(state, [](Fleet& fleet, int index, bool is_inverse) {
    const int project = static_cast<int>(index * 2654435761U % kProjectCount);
    fleet.Send(fleet.GetToken(project),
               is_inverse ? fmt::format("DELETE /v2.0/security-group-rules/${}", index)
                          : fmt::format(R"(POST /v2.0/security-group-rules {{"security_group_rule": {{"id": "${}",
                              "security_group_id": "${}", "direction": "ingress", "protocol": "tcp", "port_range_min": 80,
                              "port_range_max": 80, "remote_ip_prefix": "10.1.0.0/16"}}}})",
                                        index, project));
  });
}
BENCHMARK(CreateOrDeleteRule)->Unit(benchmark::kMicrosecond);

void CreateOrDeletePort(benchmark::State& state) {
  RunAlternately(state, [](Fleet& fleet, int index, bool is_inverse) {
    fleet.Send(kTestAdminToken, is_inverse
                                    ? fmt::format("DELETE /v2.0/ports/${}", index)
                                    : fmt::format(R"(POST /v2.0/ports {{"port": {{"id": "${}", "network_id": "$0",
                                                 "binding:host_id": "host-7"}}}})",
                                                  index));
  });
}
BENCHMARK(CreateOrDeletePort)->Unit(benchmark::kMicrosecond);

void ChangeOneAddress(benchmark::State& state, const char* query) {
  RunAlternately(state, [&](Fleet& fleet, int index, bool is_inverse) {
    fleet.Send(kTestAdminToken,
               Fleet::FormatAddressChange(is_inverse ? "remove" : "add", kLargeGroupSize + index, 1, query));
  });
}
BENCHMARK_CAPTURE(ChangeOneAddress, with_fields, "?fields=id")->Unit(benchmark::kMicrosecond);
BENCHMARK_CAPTURE(ChangeOneAddress, whole_response, "")->Unit(benchmark::kMicrosecond);

void ChangeManyAddresses(benchmark::State& state) {
  const auto make_request = [](std::string_view verb) {
    return MakeTestRequest(kTestAdminToken,
                           Fleet::FormatAddressChange(verb, kLargeGroupSize, kLargeGroupSize, "?fields=id"));
  };
  const HttpRequest addition = make_request("add");
  const HttpRequest removal = make_request("remove");
  RunAlternately(state, [&](Fleet& fleet, int, bool is_inverse) { fleet.Send(is_inverse ? removal : addition); });
}
BENCHMARK(ChangeManyAddresses)->Unit(benchmark::kMillisecond);

// Each of 1,000 hosts replaces its three holders.
void ReplaceHolders(benchmark::State& state) {
  Catalog& catalog = GetFleet().GetCatalog();
  const std::vector<proto::Host> hosts = catalog.ListHosts();
  while (state.KeepRunning()) {
    PlacementBatch batch;
    for (int index = 0; index < kBatchSize; ++index) {
      std::vector<HostNumber> holders;
      for (const int distance : {1, 2, 3}) {
        holders.push_back(HostNumber{hosts[index + distance + catalog.GetHeadEpoch() % 2 * 3].number()});
      }
      const Epoch epoch = catalog.GetPlacements().GetHostPlacement(HostNumber{hosts[index].number()}).epoch;
      batch.requests.push_back({hosts[index].host_id(), {std::move(holders), epoch}});
    }
    const proto::LogRecord record = catalog.ExecutePlacementBatch(batch, Instant()).value();
    state.counters["record_bytes"] = static_cast<double>(record.SerializeAsString().size());
    catalog.Confirm(record.epoch());
  }
}
BENCHMARK(ReplaceHolders)->Unit(benchmark::kMillisecond);

void List(benchmark::State& state, const char* target) {
  Fleet& fleet = GetFleet();
  while (state.KeepRunning()) benchmark::DoNotOptimize(fleet.Send(kTestAdminToken, fmt::format("GET {}", target)));
}
BENCHMARK_CAPTURE(List, largest_page_of_ports, "/v2.0/ports?network_id=$0")->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(List, all_ports_with_unindexed_filter, "/v2.0/ports?device_id=x")->Unit(benchmark::kMillisecond);

void CreateFleet(benchmark::State& state) {
  while (state.KeepRunning()) state.counters["rows"] = static_cast<double>(Fleet().GetCatalog().GetRowCount());
}
BENCHMARK(CreateFleet)->Unit(benchmark::kSecond)->Iterations(1);

void LoadCheckpoint(benchmark::State& state) {
  const Catalog& source = GetFleet().GetCatalog();
  while (state.KeepRunning()) {
    Catalog catalog(MakeTestOptions());
    source.VisitRowsFrom("", [&](std::string_view key, std::string_view value) {
      catalog.LoadRow(key, value);
      return true;
    });
  }
}
BENCHMARK(LoadCheckpoint)->Unit(benchmark::kSecond)->Iterations(1);

void ExportSnapshots(benchmark::State& state) {
  const Catalog& catalog = GetFleet().GetCatalog();
  while (state.KeepRunning()) benchmark::DoNotOptimize(catalog.ExportSnapshots());
}
BENCHMARK(ExportSnapshots)->Unit(benchmark::kSecond)->Iterations(1);

}  // namespace
}  // namespace epochwall::api

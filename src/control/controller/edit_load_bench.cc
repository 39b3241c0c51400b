// Offers edits to a running cluster, open-loop, and reports acknowledgement latency and the longest outage.
//
//   epochwall up --state-dir DIR --hosts 1 && build/benchmarks/edit_load_bench --state-dir DIR --rate 300
//
// Half of the edits create or delete a rule and half add or remove an address, so the policy's size stays constant.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <csignal>
#include <deque>
#include <map>
#include <random>

#include "cli/cluster/cluster_directory.h"
#include "common/crypto.h"
#include "common/http_client.h"

namespace epochwall::controller {
namespace {

namespace json = boost::json;

constexpr Duration kSetupTimeout = 60s;
constexpr Duration kOutageTimeout = 15s;
constexpr Duration kExpectedMaxLatency = 300ms;
constexpr size_t kMaxConnectionCount = 512;  // To each controller.
constexpr size_t kKeptRuleCount = 5;

struct Options {
  std::string state_directory;
  double rate = 300;
  double seconds = 10;
  double hedge_delay_seconds = 60;
  int project_count = 50;
  int ports_per_project = 0;
  bool measures_enforcement = false;
  bool uses_standby = false;
};

struct Project {
  std::string token;
  std::string security_group_id;
  std::string address_group_id;
  std::deque<std::string> rule_ids;
  std::deque<uint32_t> addresses;
  uint32_t serial_number = 0;
};

std::string FormatQuantiles(std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  const auto get_quantile = [&](double rank) { return ToMilliseconds(latencies.at(rank * (latencies.size() - 1))); };
  return fmt::format("p50 {:.1f}, p99 {:.1f}, max {:.1f}", get_quantile(0.5), get_quantile(0.99), get_quantile(1));
}

class EditLoad {
 public:
  explicit EditLoad(const Options& options)
      : options_(options),
        directory_(cluster::ClusterDirectory::Open(options.state_directory)),
        tls_(directory_.GetOperatorTlsFiles()) {
    for (const Endpoint& endpoint : directory_.GetApiEndpoints()) {
      urls_.push_back("https://" + endpoint.ToString());
      clients_.push_back(
          std::make_unique<HttpClient>(loop_, HttpClient::Options{.server = endpoint,
                                                                  .tls = &tls_,
                                                                  .max_connection_count = kMaxConnectionCount,
                                                                  .offloads_handshakes = true}));
    }
    // Handshakes are not part of the measurement.
    const size_t connection_count =
        clients_.size() * std::min<size_t>(options.rate * ToSeconds(kExpectedMaxLatency), kMaxConnectionCount);
    for (size_t index = 0; index < connection_count; ++index) {
      Send(MakeRequest(directory_.ReadAdminToken(), "GET", "/v1/health", ""), kSetupTimeout, index, [](const auto&) {});
    }
    projects_.resize(options.project_count);
    for (Project& project : projects_) SetUpProject(project);
    loop_.RunUntil([&] { return outstanding_count_ == 0; }, 1h);
  }

  void Run() {
    const Instant end = BootClock::now() + FromSeconds(options_.seconds);
    fmt::print(stderr, "offering {} edits/s\n", options_.rate);
    next_edit_time_ = last_acknowledgement_time_ = BootClock::now();
    SubmitDueEdits(end);
    loop_.RunUntil([&] { return next_edit_time_ >= end && hedge_timers_.empty(); }, 24h);
    if (options_.measures_enforcement) loop_.RunUntil([&] { return outstanding_count_ == 0; }, 1h);
    fmt::print("{:.0f} edits/s; ms: {}, longest gap {:.0f}; {} retried, {} refused\n",
               latencies_.size() / options_.seconds, FormatQuantiles(latencies_), ToMilliseconds(longest_gap_),
               retry_count_, refusal_count_);
    if (options_.measures_enforcement)
      fmt::print("until ?wait=enforced returns: {}\n", FormatQuantiles(enforcement_latencies_));
  }

 private:
  using Callback = std::function<void(const HttpResponse&)>;

  void Send(const HttpRequest& request, Duration timeout, size_t client_index, const Callback& callback) {
    ++outstanding_count_;
    clients_[client_index % clients_.size()]->Send(request, timeout, [=, this](const HttpResponse& response) {
      --outstanding_count_;
      NoteActiveController(response);
      if (response.status != 0 && response.status < 500) {
        last_response_time_ = BootClock::now();
        return callback(response);
      }
      if (BootClock::now() > last_response_time_ + kOutageTimeout) throw std::runtime_error(response.body);
      ++retry_count_;
      Send(request, timeout, client_index + 1, callback);
    });
  }

  // Also sends `request` to the next controller if it is unanswered after --hedge-delay.
  void SendHedged(const HttpRequest& request, Callback callback) {
    const uint64_t call_id = ++last_call_id_;
    const size_t client_index = active_index_.value_or(random_()) % clients_.size();
    const Callback finish = [this, call_id, callback = std::move(callback)](const HttpResponse& response) {
      if (hedge_timers_.erase(call_id) > 0) callback(response);
    };
    hedge_timers_.try_emplace(call_id, loop_)
        .first->second.StartAfter(FromSeconds(options_.hedge_delay_seconds), [=, this] {
          if (active_index_.value_or(client_index) == client_index)
            active_index_ = (client_index + 1) % clients_.size();
          Send(request, kSetupTimeout, client_index + 1, finish);
        });
    Send(request, kSetupTimeout, client_index, finish);
  }

  // As the product's client does, this goes to the active controller until that fails.
  void NoteActiveController(const HttpResponse& response) {
    if (response.status == 0 || response.status >= 500) active_index_.reset();
    const auto url = response.headers.find("x-epochwall-active-url");
    if (url == response.headers.end()) return;
    if (const auto match = std::ranges::find(urls_, url->second); match != urls_.end())
      active_index_ = match - urls_.begin() + options_.uses_standby;
  }

  HttpRequest MakeRequest(const std::string& token, std::string method, std::string target, std::string body) {
    HttpHeaders headers{{"X-Auth-Token", token}, {"Idempotency-Key", fmt::format("{:032x}", random_())}};
    return {std::move(method), std::move(target), std::move(headers), std::move(body)};
  }

  void Create(const std::string& token, const std::string& path, const std::string& kind, const json::value& fields,
              const std::function<void(const json::value&)>& callback) {
    Send(MakeRequest(token, "POST", path, json::serialize(json::object{{kind, fields}})), kSetupTimeout, random_(),
         [=](const HttpResponse& response) {
           if (response.status != 201) throw std::runtime_error("POST " + path + " failed: " + response.body);
           callback(json::parse(response.body).at(kind));
         });
  }

  void SetUpProject(Project& project) {
    constexpr size_t kMaxSetupConcurrency = 16;
    loop_.RunUntil([&] { return outstanding_count_ < kMaxSetupConcurrency; }, 1h);
    const json::object fields{{"name", fmt::format("load-{:x}", random_())}};
    Create(directory_.ReadAdminToken(), "/v1/projects", "project", fields, [&, fields](const json::value& created) {
      project.token = created.at("token").as_string();
      Create(project.token, "/v2.0/security-groups", "security_group", fields,
             [&](const json::value& group) { project.security_group_id = group.at("id").as_string(); });
      Create(project.token, "/v2.0/address-groups", "address_group", fields,
             [&](const json::value& group) { project.address_group_id = group.at("id").as_string(); });
      if (options_.ports_per_project > 0) CreatePorts(project);
      if (options_.measures_enforcement) CreateBoundPort(project);
    });
  }

  void CreateBoundPort(const Project& project) {
    Create(project.token, "/v2.0/networks", "network", json::object{}, [this](const json::value& network) {
      const json::object port{{"network_id", network.at("id")}, {"binding:host_id", "host-0"}};
      Create(directory_.ReadAdminToken(), "/v2.0/ports", "port", port, [](const json::value&) {});
    });
  }

  void CreatePorts(Project& project) {
    Create(project.token, "/v2.0/networks", "network", json::object{}, [&](const json::value& network) {
      const json::object subnet{{"network_id", network.at("id")}, {"cidr", "10.0.0.0/16"}, {"ip_version", 4}};
      const json::array ports(options_.ports_per_project, json::object{{"network_id", network.at("id")}});
      Create(project.token, "/v2.0/subnets", "subnet", subnet, [&, ports](const json::value&) {
        Create(project.token, "/v2.0/ports", "ports", ports, [](const json::value&) {});
      });
    });
  }

  void SubmitDueEdits(Instant end) {
    std::exponential_distribution<double> interval(options_.rate);
    for (; next_edit_time_ <= BootClock::now() && next_edit_time_ < end;
         next_edit_time_ += FromSeconds(interval(random_))) {
      Project& project = projects_[random_() % projects_.size()];
      random_() % 2 == 0 ? EditRule(project) : EditAddress(project);
    }
    if (next_edit_time_ < end) timer_.StartAt(next_edit_time_, [this, end] { SubmitDueEdits(end); });
  }

  void EditRule(Project& project) {
    if (project.rule_ids.size() > kKeptRuleCount) {
      SubmitEdit(MakeRequest(project.token, "DELETE", "/v2.0/security-group-rules/" + project.rule_ids.front(), ""));
      return project.rule_ids.pop_front();
    }
    const json::object rule{{"security_group_id", project.security_group_id},
                            {"direction", "ingress"},
                            {"protocol", "tcp"},
                            {"remote_ip_prefix", FormatAddress(++project.serial_number)}};
    SubmitEdit(
        MakeRequest(project.token, "POST", "/v2.0/security-group-rules",
                    json::serialize(json::object{{"security_group_rule", rule}})),
        [&project](const HttpResponse& response) {
          project.rule_ids.emplace_back(json::parse(response.body).at("security_group_rule").at("id").as_string());
        });
  }

  void EditAddress(Project& project) {
    const bool adds = project.addresses.empty();
    const uint32_t address = adds ? ++project.serial_number : project.addresses.front();
    if (!adds) project.addresses.pop_front();
    SubmitEdit(MakeRequest(project.token, "PUT",
                           fmt::format("/v2.0/address-groups/{}/{}_addresses?fields=id", project.address_group_id,
                                       adds ? "add" : "remove"),
                           fmt::format(R"({{"addresses": ["{}"]}})", FormatAddress(address))),
               [&project, adds, address](const HttpResponse&) {
                 if (adds) project.addresses.push_back(address);
               });
  }

  static std::string FormatAddress(uint32_t number) { return IpAddress::FromV4(10 << 24 | number).ToString() + "/32"; }

  void SubmitEdit(const HttpRequest& request, const Callback& on_success = {}) {
    SendHedged(request, [this, on_success, token = request.headers.at("X-Auth-Token"),
                         due_time = next_edit_time_](const HttpResponse& response) {
      if (response.status >= 300) {
        if (refusal_count_++ == 0) fmt::print(stderr, "first refusal: {} {}\n", response.status, response.body);
        return;
      }
      const Instant now = BootClock::now();
      latencies_.push_back(now - due_time);
      longest_gap_ = std::max(longest_gap_, now - std::exchange(last_acknowledgement_time_, now));
      if (on_success) on_success(response);
      if (!options_.measures_enforcement) return;
      const std::string target = fmt::format("/v1/epochs/{}?wait=enforced", response.headers.at("x-epochwall-epoch"));
      Send(MakeRequest(token, "GET", target, ""), kSetupTimeout, active_index_.value_or(0),
           [this, due_time](const HttpResponse&) { enforcement_latencies_.push_back(BootClock::now() - due_time); });
    });
  }

  Options options_;
  cluster::ClusterDirectory directory_;
  TlsContext tls_;
  EventLoop loop_;
  Timer timer_{loop_};
  std::vector<std::unique_ptr<HttpClient>> clients_;
  std::vector<std::string> urls_;  // Of `clients_`.
  std::optional<size_t> active_index_;
  std::map<uint64_t, Timer> hedge_timers_;  // Of the unanswered edits, by call ID.
  uint64_t last_call_id_ = 0;
  std::vector<Project> projects_;
  std::mt19937_64 random_{GenerateRandomNumber()};
  Instant next_edit_time_;
  Instant last_response_time_ = BootClock::now();
  size_t outstanding_count_ = 0;
  size_t retry_count_ = 0;
  size_t refusal_count_ = 0;
  std::vector<Duration> latencies_;
  std::vector<Duration> enforcement_latencies_;
  Instant last_acknowledgement_time_;
  Duration longest_gap_{};
};

}  // namespace
}  // namespace epochwall::controller

int main(int argc, char** argv) {
  epochwall::controller::Options options;
  CLI::App app("Offers edits to a running cluster and reports acknowledgement latency.");
  app.add_option("--state-dir", options.state_directory, "The cluster directory")->required();
  app.add_option("--rate", options.rate, "Edits per second, with Poisson arrivals")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--hedge-delay", options.hedge_delay_seconds, "Seconds before also trying the next controller");
  app.add_option("--projects", options.project_count)->check(CLI::PositiveNumber);
  app.add_option("--ports-per-project", options.ports_per_project, "Ports to create first, to give the policy a size");
  app.add_flag("--measure-enforcement", options.measures_enforcement,
               "Gives each project a port on host-0, and also times ?wait=enforced");
  app.add_flag("--use-standby", options.uses_standby, "Sends to the controller after the active one");
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGPIPE, SIG_IGN);
  epochwall::controller::EditLoad(options).Run();
}

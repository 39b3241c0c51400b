// GET /v1/status: what is wrong with the switches. GET /v1/health gives each controller's view of the control plane.
#include <fmt/format.h>

#include "control/api/resources/quarantine.h"
#include "control/api/store/allocation_keys.h"
#include "control/inspection/handlers.h"
#include "control/inspection/paths.h"

namespace epochwall::inspection {
namespace {

class StatusReport {
 public:
  explicit StatusReport(Epoch epoch) : epoch_(epoch) {}

  void AddHost(const std::string& host_id, const proto::SwitchAnswer& answer) {
    const proto::StatusAnswer& status = answer.status();
    ++versions_[status.version()];
    entry_count_ += status.connection_count();
    if (status.certificate_expiry_unix_seconds() != 0) {
      certificate_expiry_ = std::min(certificate_expiry_, status.certificate_expiry_unix_seconds());
    }
    // A switch that is behind cannot satisfy any lease, so a lag of more than the deadline always shows here.
    if (!status.admits_connections()) {
      AddProblem(host_id, "lagging",
                 fmt::format("refuses new connections, at epoch {} of {}", answer.applied_epoch(), epoch_));
    }
    if (status.is_restoring()) AddProblem(host_id, "restoring", "is restoring its connections from their holders");
    if (status.missing_backup_count() != 0) {
      AddProblem(host_id, "missing_backups",
                 fmt::format("has replicas that are not listed or not filled: {}", status.missing_backup_count()));
    }
    if (status.connection_count() > status.max_connections() / 10 * 9) {
      AddProblem(host_id, "table_nearly_full",
                 fmt::format("uses {} of {} entries", status.connection_count(), status.max_connections()));
    }
    for (const std::string& problem : status.problems()) AddProblem(host_id, "unhealthy", problem);
  }

  // Where no gateway has a default route, as on a single machine, none needs one.
  void AddMissingUplinks(const Answers& answers) {
    if (std::ranges::none_of(answers.by_host, [](const auto& host) { return host.second.status().has_uplink(); }))
      return;
    for (const auto& [host_id, answer] : answers.by_host) {
      if (answer.status().has_has_uplink() && !answer.status().has_uplink())
        AddProblem(host_id, "unhealthy", "the external namespace has no default route, unlike another gateway's");
    }
  }

  void AddProblem(std::string_view host_id, std::string_view kind, std::string_view message) {
    problems_.push_back(json::object{{"node", host_id}, {"kind", kind}, {"message", message}});
  }

  json::object Render(const Answers& answers) && {
    json::object body{{"problems", std::move(problems_)},      {"epoch", epoch_},
                      {"host_count", answers.CountHosts()},    {"answered_host_count", answers.by_host.size()},
                      {"entry_count", entry_count_},           {"versions", json::value_from(versions_)},
                      {"earliest_certificate_expiry", nullptr}};
    if (certificate_expiry_ != INT64_MAX) body["earliest_certificate_expiry"] = certificate_expiry_;
    return body;
  }

 private:
  Epoch epoch_;
  json::array problems_;
  uint64_t entry_count_ = 0;
  int64_t certificate_expiry_ = INT64_MAX;
  std::map<std::string, uint64_t> versions_;
};

// The row of project 0 alone, as after a recovery of a cluster without public addresses, affects no traffic.
bool HasProjectInRestoreQuarantine(const api::RowStore& rows) {
  return api::IsInRestoreQuarantine(rows, 0) &&
         std::ranges::any_of(api::ListQuarantines(rows), [](const api::Quarantine& quarantine) {
           return quarantine.address.low != 0 && quarantine.address == api::MakeRestoreKey(quarantine.address.low);
         });
}

}  // namespace

void DescribeStatus(Inspection& inspection) {
  if (!inspection.caller().IsOperator()) api::ThrowForbidden("read the cluster's status");
  inspection.call().RefuseParametersExcept({});
  proto::SwitchQuery query;
  query.mutable_status();
  inspection.SendQuery(inspection.SelectHosts({}), query, [&inspection](const Answers& answers) {
    StatusReport report(inspection.replicator().committed_epoch());
    for (const auto& [host_id, reason] : answers.failures) {
      const replication::HostStatus status = inspection.replicator().hosts().GetStatus(inspection.ReadTime(), host_id);
      report.AddProblem(host_id, "unreachable",
                        fmt::format("is down or cut off ({}); last seen at epoch {}", reason, status.applied_epoch));
    }
    for (const auto& [host_id, answer] : answers.by_host) report.AddHost(host_id, answer);
    report.AddMissingUplinks(answers);
    if (HasProjectInRestoreQuarantine(inspection.catalog().GetRows())) {
      report.AddProblem("cluster", "quarantine",
                        fmt::format("for {} s after the restore, no public address is allocated, and those that may "
                                    "have changed since the backup carry no traffic",
                                    ToSeconds(api::kQuarantineDuration)));
    }
    ListPathProblems(inspection, answers, [&](auto... problem) { report.AddProblem(problem...); });
    inspection.Respond(std::move(report).Render(answers), answers);
  });
}

}  // namespace epochwall::inspection

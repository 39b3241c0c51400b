// A catalog with a standby and a switch's policy store, which checks after each request that they all agree.
#pragma once

#include <map>
#include <stdexcept>

#include "api/testing/catalog_client.h"
#include "policy/store.h"

namespace epochwall::api {

using RowMap = std::map<std::string, std::string>;

inline RowMap CopyRows(const Catalog& catalog) {
  RowMap rows;
  catalog.VisitRowsFrom("",
                        [&](std::string_view key, std::string_view value) { return rows.emplace(key, value).second; });
  return rows;
}

// Throws std::logic_error when an invariant does not hold.
class CheckedCatalog {
 public:
  HttpResponse Send(const HttpRequest& request) {
    Execution execution = active_.Execute(request, MakeTestTime(elapsed_));
    const HttpResponse& response = execution.response;
    Require(response.status < 500, "the status is below 500");
    Require(response.status < 300 || !execution.record, "an error has no record");
    if (!response.body.empty()) boost::json::parse(response.body);
    last_record_ = execution.record.value_or(proto::LogRecord());
    if (execution.record) {
      Require(last_record_.epoch() == standby_.GetHeadEpoch() + 1, "epochs have no gaps");
      Require(response.headers.at("X-Epochwall-Epoch") == std::to_string(last_record_.epoch()),
              "the header is the epoch");
      active_.Confirm(last_record_.epoch());
      standby_.Apply(last_record_);
      policy_.Apply(last_record_.epoch(), last_record_.deltas());
      CheckSnapshots();
    }
    Require(execution.epoch == standby_.GetHeadEpoch(), "the response is held for the head");
    Require(CopyRows(active_) == CopyRows(standby_), "the records describe every change of the rows");
    return std::move(execution.response);
  }

  // Executes `request` as a dry run and as a write that is rolled back.
  void SendAndUndo(const HttpRequest& request) {
    if (request.method != "GET") active_.ExecuteDryRun(request, MakeTestTime(elapsed_));
    active_.Execute(request, MakeTestTime(elapsed_));
    active_.RollBack(standby_.GetHeadEpoch());
    Require(active_.GetHeadEpoch() == standby_.GetHeadEpoch(), "undoing restores the head");
    Require(CopyRows(active_) == CopyRows(standby_), "undoing restores the rows");
  }

  // Lists go through the indexes and caches, so this compares those with ones built from the rows alone.
  void CheckAgainstReloadedCatalog() {
    Catalog reloaded(MakeTestOptions());
    const RowMap rows = CopyRows(active_);
    for (auto row = rows.rbegin(); row != rows.rend(); ++row) reloaded.LoadRow(row->first, row->second);
    reloaded.FinishLoading(active_.GetHeadEpoch());
    for (const char* path :
         {"networks", "subnets", "ports", "security-groups", "security-group-rules", "address-groups"}) {
      const HttpRequest request = MakeTestRequest(kTestAdminToken, fmt::format("GET /v2.0/{}", path));
      const std::string expected = reloaded.Execute(request, MakeTestTime(elapsed_)).response.body;
      Require(active_.Execute(request, MakeTestTime(elapsed_)).response.body == expected, "the active lists agree");
      Require(standby_.Execute(request, MakeTestTime(elapsed_)).response.body == expected, "the standby's lists agree");
    }
  }

  void FailOver() { std::swap(active_, standby_); }
  void AdvanceTime(Duration duration) { elapsed_ += duration; }

  Catalog& GetCatalog() { return active_; }
  const policy::Store& GetPolicy() const { return policy_; }
  // Empty if the last request wrote nothing.
  const proto::LogRecord& GetLastRecord() const { return last_record_; }

 private:
  static void Require(bool condition, std::string_view invariant) {
    if (!condition) throw std::logic_error(fmt::format("violated invariant: {}", invariant));
  }

  void CheckSnapshots() const {
    const std::vector<proto::ScopeDelta> snapshots = active_.ExportSnapshots();
    policy::Store recovered;
    recovered.Apply(active_.GetHeadEpoch(), policy::Deltas(snapshots.begin(), snapshots.end()));
    Require(recovered.ListScopes() == policy_.ListScopes(), "snapshots and deltas give the same scopes");
    for (const ScopeId scope : policy_.ListScopes()) {
      Require(recovered.ExportScope(scope).SerializeAsString() == policy_.ExportScope(scope).SerializeAsString(),
              "snapshots and deltas give the same policy");
    }
  }

  Catalog active_{MakeTestOptions("active")};
  Catalog standby_{MakeTestOptions("standby")};
  policy::Store policy_;
  proto::LogRecord last_record_;
  Duration elapsed_{};
};

}  // namespace epochwall::api

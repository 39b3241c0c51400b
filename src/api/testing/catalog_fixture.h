// Two hosts and two projects. The first project has network $1 with subnet $2 (10.0.0.0/24) and security group $3.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "api/testing/checked_catalog.h"

namespace epochwall::api {

namespace json = boost::json;

inline json::value ParseJson(std::string_view text) { return json::parse(ExpandIds(text)); }

// Matches an HttpResponse.
MATCHER_P2(IsError, status, text, "") {
  *result_listener << arg.status << " " << arg.body;
  return arg.status == status && arg.body.find(ExpandIds(text)) != std::string::npos;
}

// Matches a JSON object that has at least these fields.
MATCHER_P(HasFields, fields, "") {
  const json::value expected = ParseJson(fields);
  for (const auto& [name, value] : expected.as_object()) {
    if (arg.as_object().contains(name) && arg.at(name) == value) continue;
    *result_listener << "differs in " << name;
    return false;
  }
  return true;
}

class CatalogTest : public testing::Test {
 protected:
  struct Project {
    std::string id;
    std::string token;
  };

  CatalogTest() {
    Call(admin_, R"(POST /v1/hosts {"hosts": [{"host_id": "host-0", "tunnel_address": "127.0.0.1:6081"},
                                              {"host_id": "host-1", "tunnel_address": "127.0.0.2:6081"}]})");
    tenant_ = CreateProject("tenant");
    neighbour_ = CreateProject("neighbour");
    Create("network", R"("id": "$1")");
    Create("subnet", R"("id": "$2", "network_id": "$1", "cidr": "10.0.0.0/24", "ip_version": 4)");
    Create("security_group", R"("id": "$3", "name": "web")");
  }
  void TearDown() override { catalog_.CheckAgainstReloadedCatalog(); }

  HttpResponse Send(const Project& project, std::string_view text, HttpHeaders headers = {}) {
    return catalog_.Send(MakeTestRequest(project.token, text, std::move(headers)));
  }
  HttpResponse Send(std::string_view text, HttpHeaders headers = {}) { return Send(tenant_, text, std::move(headers)); }

  // Expects success, and returns the body.
  json::value Call(const Project& project, std::string_view text) {
    const HttpResponse response = Send(project, text);
    EXPECT_LT(response.status, 300) << text.substr(0, 200) << ": " << response.body;
    return response.body.empty() ? json::value() : json::parse(response.body);
  }
  json::value Call(std::string_view text) { return Call(tenant_, text); }

  // `fields` is the inside of a JSON object.
  static std::string FormatCreate(std::string_view kind, std::string_view fields) {
    return fmt::format(R"(POST /v2.0/{0}s {{"{0}": {{{1}}}}})", kind, fields);
  }
  json::value Create(std::string_view kind, std::string_view fields) {
    return Call(FormatCreate(kind, fields)).at(kind);
  }
  static std::string FormatRule(std::string_view fields) {
    return FormatCreate("security_group_rule",
                        fmt::format(R"("security_group_id": "$3", "direction": "ingress", {})", fields));
  }

  // Returns one field of each item, joined by spaces.
  std::string ListField(const Project& project, std::string_view target, std::string_view field) {
    const json::value body = Call(project, fmt::format("GET {}", target));
    std::vector<std::string> values;
    for (const json::value& item : body.as_object().begin()->value().as_array()) {
      values.push_back(item.at(field).is_string() ? std::string(item.at(field).get_string())
                                                  : serialize(item.at(field)));
    }
    return fmt::format("{}", fmt::join(values, " "));
  }
  std::string ListNames(std::string_view target) { return ListField(tenant_, target, "name"); }

  Project CreateProject(std::string_view name) {
    const HttpResponse response =
        Send(admin_, fmt::format(R"(POST /v1/projects {{"project": {{"name": "{}"}}}})", name));
    return {ReadResponseText(response, "/project/id"), ReadResponseText(response, "/project/token")};
  }
  void SetQuota(std::string_view name, int limit) {
    Call(admin_, fmt::format(R"(PUT /v2.0/quotas/{} {{"quota": {{"{}": {}}}}})", tenant_.id, name, limit));
  }
  Epoch GetHead() { return catalog_.GetCatalog().GetHeadEpoch(); }
  const proto::Change& GetOnlyChange() const {
    const auto& deltas = catalog_.GetLastRecord().deltas();
    EXPECT_EQ(deltas.size(), 1);
    EXPECT_EQ(deltas.at(0).changes_size(), 1);
    return deltas.at(0).changes().at(0);
  }

  CheckedCatalog catalog_;
  const Project admin_{"operator", kTestAdminToken};
  Project tenant_;
  Project neighbour_;
};

}  // namespace epochwall::api

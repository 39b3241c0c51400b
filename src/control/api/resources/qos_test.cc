// QoS policies, and the limits that a switch derives from them for port $4.
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class QosTest : public CatalogTest {
 protected:
  // Policies $5 and $6 are shared, and limit the egress bandwidth to 100 and 900 kbit/s.
  QosTest() {
    const json::value port = Create("port", R"("id": "$4", "network_id": "$1")");
    port_ = PortId{port.at_pointer("/binding:vif_details/port_number").to_number<uint64_t>()};
    for (const auto& [id, rate] : {std::pair("$5", 100), {"$6", 900}}) {
      Call(admin_, FormatPolicy(fmt::format(R"("id": "{}", "shared": true)", id)));
      Call(admin_, FormatBandwidthRule(id, fmt::format(R"("id": "$7", "max_kbps": {})", rate)));
    }
  }

  static std::string FormatPolicy(std::string_view fields) {
    return fmt::format(R"(POST /v2.0/qos/policies {{"policy": {{{}}}}})", fields);
  }
  static std::string FormatBandwidthRule(std::string_view policy_id, std::string_view fields) {
    return fmt::format(R"(POST /v2.0/qos/policies/{}/bandwidth_limit_rules {{"bandwidth_limit_rule": {{{}}}}})",
                       policy_id, fields);
  }
  // `policy_id` is JSON.
  static std::string FormatBinding(std::string_view kind, std::string_view policy_id) {
    return fmt::format(R"(PUT /v2.0/{0}s/{1} {{"{0}": {{"qos_policy_id": {2}}}}})", kind, kind == "port" ? "$4" : "$1",
                       policy_id);
  }
  static std::string FormatRollback(Epoch epoch) { return fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch); }
  policy::QosLimits GetLimits() {
    const policy::Port& port = *catalog_.GetPolicy().FindPort(port_);
    return catalog_.GetPolicy().FindQosLimits(*port.tenant, port).value();
  }
  uint32_t GetEgressRate() { return GetLimits().egress.bandwidth.thousands_per_second; }

  PortId port_{};
};

TEST_F(QosTest, RulesBecomeLimits) {
  Call(FormatBinding("port", R"("$5")"));
  Call(admin_, FormatBandwidthRule("$5", R"("max_kbps": 7, "max_burst_kbps": 3, "direction": "ingress")"));
  Call(admin_, R"(POST /v2.0/qos/policies/$5/packet_rate_limit_rules {"packet_rate_limit_rule": {"max_kpps": 2}})");
  EXPECT_EQ(GetLimits(), (policy::QosLimits{{{100, 80'000}, {2, 1600}}, {.bandwidth = {7, 3000}}}));
  Call(admin_, R"(PUT /v2.0/qos/policies/$5/bandwidth_limit_rules/$7 {"bandwidth_limit_rule":
                  {"max_kbps": 2147483647, "max_burst_kbps": 2147483647}})");
  EXPECT_EQ(GetLimits().egress.bandwidth, (policy::RateLimit{INT32_MAX, policy::RateLimit::kMaxBurst}));
  Call(admin_, "DELETE /v2.0/qos/policies/$5/bandwidth_limit_rules/$7");
  EXPECT_EQ(GetEgressRate(), 0);
  EXPECT_EQ(Call("GET /v2.0/qos/policies/$5").at_pointer("/policy/rules").as_array().size(), 2);
}

TEST_F(QosTest, BadRulesAreRefused) {
  for (const auto& [fields, text] : {std::pair(R"("max_kbps": 0)", "max_kbps"),
                                     {R"("max_kbps": 2147483648)", "max_kbps"},
                                     {R"("max_burst_kbps": 5)", "max_kbps"},
                                     {R"("max_kbps": 5, "max_burst_kbps": -1)", "max_burst_kbps"},
                                     {R"("max_kbps": 5, "direction": "any")", "direction"},
                                     {R"("max_kbps": 5, "max_kpps": 5)", "max_kpps"}}) {
    EXPECT_THAT(Send(admin_, FormatBandwidthRule("$5", fields)), IsError(400, text));
  }
  EXPECT_THAT(Send(admin_, FormatBandwidthRule("$5", R"("max_kbps": 5)")), IsError(409, "QoSRulesConflict"));
  EXPECT_THAT(Send(admin_, R"(POST /v2.0/qos/policies/$5/dscp_marking_rules {"dscp_marking_rule": {"dscp_mark": 8}})"),
              IsError(409, "QosRuleNotSupported"));
  EXPECT_THAT(Send(admin_, "GET /v2.0/qos/policies/$5/packet_rate_limit_rules/$7"), IsError(404, "QosRuleNotFound"));
}

TEST_F(QosTest, TagsAreAlsoRoutedWithoutThePrefix) {
  EXPECT_EQ(Send(admin_, "PUT /v2.0/policies/$5/tags/red").status, 201);
  EXPECT_EQ(Send("GET /v2.0/qos/policies/$5/tags/red").status, 204);
  EXPECT_EQ(Send("GET /v2.0/policies/$5").status, 404);
}

TEST_F(QosTest, OnlyTheOperatorWritesPolicies) {
  Call(admin_, FormatPolicy(fmt::format(R"("id": "$8", "project_id": "{}")", tenant_.id)));
  EXPECT_EQ(Send(FormatPolicy("")).status, 403);
  for (const char* const id : {"$5", "$8"}) {
    EXPECT_EQ(Send(fmt::format(R"(PUT /v2.0/qos/policies/{} {{"policy": {{"shared": true}}}})", id)).status, 403);
    EXPECT_EQ(Send(fmt::format("PUT /v2.0/qos/policies/{}/tags/red", id)).status, 403);
    EXPECT_EQ(Send(fmt::format("DELETE /v2.0/qos/policies/{}", id)).status, 403);
    EXPECT_EQ(Send(FormatBandwidthRule(id, R"("max_kbps": 5, "direction": "ingress")")).status, 403);
  }
  EXPECT_EQ(Send("DELETE /v2.0/qos/policies/$5/bandwidth_limit_rules/$7").status, 403);
  EXPECT_EQ(Send(neighbour_, "GET /v2.0/qos/policies/$8").status, 404);
  EXPECT_EQ(ListField(tenant_, "/v2.0/qos/policies?shared=false", "id"), ExpandIds("$8"));
  EXPECT_EQ(ListField(neighbour_, "/v2.0/qos/policies", "shared"), "true true");
}

TEST_F(QosTest, AProjectCanOnlyTightenAnImposedPolicy) {
  Call(FormatBinding("network", R"("$5")"));
  Call(FormatBinding("port", R"("$6")"));
  EXPECT_EQ(GetEgressRate(), 900);
  Call(admin_, FormatBinding("network", R"("$5")"));
  EXPECT_EQ(GetEgressRate(), 100);
  EXPECT_THAT(Send(FormatBinding("network", "null")), IsError(403, "only the operator"));
  Call(admin_, FormatBinding("port", R"("$6")"));
  EXPECT_EQ(GetEgressRate(), 900);
  EXPECT_THAT(Send(FormatBinding("port", R"("$5")")), IsError(403, "only the operator"));
  Call(admin_, FormatBinding("port", "null"));
  Call(admin_, FormatBinding("network", R"("$6")"));
  Call(FormatBinding("port", R"("$5")"));
  EXPECT_EQ(GetEgressRate(), 100);
}

TEST_F(QosTest, NewNetworksGetTheProjectsDefault) {
  const std::string fields = fmt::format(R"("project_id": "{}", "is_default": true)", tenant_.id);
  Call(admin_, FormatPolicy(fields + R"(, "id": "$8")"));
  EXPECT_THAT(Send(admin_, FormatPolicy(fields)), IsError(409, "QoSPolicyDefaultAlreadyExists"));
  EXPECT_THAT(Create("network", R"("qos_policy_id": null)"),
              HasFields(R"({"qos_policy_id": "$8", "qos_policy_imposed": true})"));
  EXPECT_EQ(Send(FormatCreate("network", R"("qos_policy_id": "$6")")).status, 403);
}

TEST_F(QosTest, APolicyInUseIsNeitherDeletedNorUnshared) {
  Call(FormatBinding("network", R"("$5")"));
  EXPECT_EQ(Send(admin_, "DELETE /v2.0/qos/policies/$5").status, 409);
  EXPECT_EQ(Send(admin_, R"(PUT /v2.0/qos/policies/$5 {"policy": {"shared": false}})").status, 409);
  Call("DELETE /v2.0/ports/$4");
  Call("DELETE /v2.0/networks/$1");
  Call(admin_, "DELETE /v2.0/qos/policies/$5");
}

TEST_F(QosTest, ARollbackRevertsOnlyWhatItsCallerMayChange) {
  const Epoch epoch = GetHead();
  Call(FormatBinding("port", R"("$5")"));
  Call(admin_, FormatBinding("network", R"("$6")"));
  Call(FormatRollback(epoch));
  EXPECT_EQ(GetEgressRate(), 900);

  const Epoch limited_epoch = GetHead();
  Call(admin_, "DELETE /v2.0/qos/policies/$6/bandwidth_limit_rules/$7");
  Call(admin_, "DELETE /v2.0/qos/policies/$5");
  EXPECT_THAT(Send(admin_, "GET /v1/history?resource_id=$5").body, testing::HasSubstr(R"("type":"qos_policy")"));
  Call(admin_, FormatRollback(limited_epoch));
  EXPECT_EQ(GetEgressRate(), 900);
  Call(FormatBinding("port", R"("$5")"));
  EXPECT_EQ(GetEgressRate(), 100);
}

TEST_F(QosTest, ARollbackToADeletedPolicyIsRefused) {
  Call(FormatBinding("port", R"("$5")"));
  const Epoch epoch = GetHead();
  Call(FormatBinding("port", "null"));
  Call(admin_, "DELETE /v2.0/qos/policies/$5");
  EXPECT_THAT(Send(FormatRollback(epoch)), IsError(409, "no longer available"));
}

}  // namespace
}  // namespace epochwall::api

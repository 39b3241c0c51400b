#include "cli/client/flow_text.h"

#include <fmt/format.h>

#include "cli/client/json_fields.h"
#include "cli/client/output.h"

namespace epochwall::client {
namespace {

constexpr size_t kShortIdLength = 8;

std::string DescribeEnd(const json::value& end) {
  std::string text = GetText(end, "address");
  if (const std::string l4_port = GetText(end, "l4_port"); !l4_port.empty() && l4_port != "0") {
    text = text.find(':') == std::string::npos ? fmt::format("{}:{}", text, l4_port)
                                               : fmt::format("[{}]:{}", text, l4_port);
  }
  std::string port = GetText(end, "port_name");
  if (port.empty()) port = GetText(end, "port_id").substr(0, kShortIdLength);
  if (text.empty()) return port.empty() ? "?" : port;
  return port.empty() ? text : fmt::format("{} ({})", text, port);
}

// `end` is a VM's, or one outside the cluster.
std::string DescribeTranslatedEnd(const json::value& connection, const json::value& end) {
  const json::value* const public_end = connection.as_object().if_contains("public");
  if (public_end == nullptr || public_end->is_null() || end.at("port_id").is_null() ||
      public_end->at("address") == end.at("address"))
    return DescribeEnd(end);
  return fmt::format("{} as {}", DescribeEnd(end), DescribeEnd(*public_end));
}

std::string DescribeProtocol(const json::value& flow) {
  const json::value* const icmp = flow.as_object().if_contains("icmp");
  if (!icmp) return GetText(flow, "protocol");
  return fmt::format("{} {}/{}", GetText(flow, "protocol"), GetText(*icmp, "type"), GetText(*icmp, "code"));
}

}  // namespace

std::string DescribeFlow(const json::value& flow) {
  const std::string protocol = DescribeProtocol(flow);
  return fmt::format("{} {} -> {}", protocol.empty() ? "?" : protocol, DescribeTranslatedEnd(flow, flow.at("source")),
                     DescribeTranslatedEnd(flow, flow.at("destination")));
}

void PrintConnections(const json::array& connections) {
  Table table({"PROTOCOL", "INITIATOR", "RESPONDER", "STATE", "IDLE", "EPOCH", "EGRESS RULE", "INGRESS RULE", "HOST"});
  for (const json::value& connection : connections) {
    const json::value& admission = connection.at("admission");
    const json::value* const verdict = connection.as_object().if_contains("verdict");
    const bool is_blocked = verdict && !verdict->at("allowed").as_bool();
    table.AddRow({DescribeProtocol(connection), DescribeTranslatedEnd(connection, connection.at("source")),
                  DescribeTranslatedEnd(connection, connection.at("destination")),
                  is_blocked ? "blocked" : GetText(connection, "state"), GetText(connection, "idle_seconds") + "s",
                  GetText(admission, "epoch"), GetText(admission, "egress_rule_id"),
                  GetText(admission, "ingress_rule_id"), GetText(connection, "host_id")});
  }
  table.Print();
}

}  // namespace epochwall::client

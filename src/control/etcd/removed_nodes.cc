#include "control/etcd/removed_nodes.h"

namespace epochwall::etcd {
namespace {

constexpr std::string_view kKeyPrefix = "removed/";
constexpr char kKeyRangeEnd[] = "removed0";  // '0' follows '/'.

}  // namespace

rpc::PutRequest MakeRemovalRequest(const std::string& node_name) {
  rpc::PutRequest request;
  request.set_key(std::string(kKeyPrefix) + node_name);
  return request;
}

rpc::RangeRequest MakeRemovedNodesRequest() {
  rpc::RangeRequest request;
  request.set_key(std::string(kKeyPrefix));
  request.set_range_end(kKeyRangeEnd);
  request.set_serializable(true);
  return request;
}

std::set<std::string> ParseRemovedNodes(const rpc::RangeResponse& response) {
  std::set<std::string> names;
  for (const rpc::KeyValue& entry : response.kvs()) names.insert(entry.key().substr(kKeyPrefix.size()));
  return names;
}

std::optional<std::set<std::string>> FetchRemovedNodes(Client& client, int member_index, Duration timeout) {
  const auto response = client.CallAndWait(member_index, kRange, MakeRemovedNodesRequest(), timeout);
  return response ? std::optional(ParseRemovedNodes(*response)) : std::nullopt;
}

}  // namespace epochwall::etcd

#include "control/etcd/removed_nodes.h"

namespace epochwall::etcd {
namespace {

constexpr std::string_view kKeyPrefix = "removed/";

rpc::RangeRequest MakePrefixRequest(std::string_view prefix) {
  rpc::RangeRequest request;
  request.set_key(std::string(prefix));
  request.set_range_end(request.key());
  ++request.mutable_range_end()->back();
  request.set_serializable(true);
  return request;
}

}  // namespace

rpc::TxnRequest MakeRemovalRequest(const std::string& node_name, int64_t revision) {
  const rpc::RangeRequest range = MakeRemovedNodesRequest();
  rpc::TxnRequest request;
  rpc::Compare& compare = *request.add_compare();
  compare.set_key(range.key());
  compare.set_range_end(range.range_end());
  compare.set_target(rpc::Compare::CREATE);
  compare.set_result(rpc::Compare::LESS);
  compare.set_create_revision(revision + 1);
  request.add_success()->mutable_request_put()->set_key(range.key() + node_name);
  return request;
}

rpc::Compare MakeNotRemovedCompare(const std::string& node_name) {
  rpc::Compare compare;
  compare.set_key(std::string(kKeyPrefix) + node_name);
  compare.set_version(0);
  return compare;
}

rpc::RangeRequest MakeRemovedNodesRequest() { return MakePrefixRequest(kKeyPrefix); }
rpc::RangeRequest MakeUpgradedMembersRequest() { return MakePrefixRequest(kReplayBarrierPrefix); }

std::set<std::string> ParseNodeNames(const rpc::RangeResponse& response) {
  std::set<std::string> names;
  for (const rpc::KeyValue& entry : response.kvs()) names.insert(entry.key().substr(entry.key().find('/') + 1));
  return names;
}

std::optional<std::set<std::string>> FetchRemovedNodes(Client& client, int member_index, Duration timeout) {
  const auto response = client.CallAndWait(member_index, kRange, MakeRemovedNodesRequest(), timeout);
  return response ? std::optional(ParseNodeNames(*response)) : std::nullopt;
}

}  // namespace epochwall::etcd

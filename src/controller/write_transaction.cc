#include "controller/write_transaction.h"

#include <algorithm>
#include <ranges>

namespace epochwall::controller {
namespace {

namespace rpc = proto::etcd;
using sequencer::kHeadKey;
using sequencer::StoreWrite;

constexpr size_t kMaxPredecessorBytes = 16 << 10;

// `writes` is a chain, newest first. etcd refuses two puts of one key, so only the newest sets the head.
void AddWrites(std::span<const StoreWrite* const> writes, rpc::TxnRequest& request) {
  if (const std::optional<std::string>& expected_head = writes.back()->expected_head) {
    rpc::Compare& compare = *request.add_compare();
    compare.set_key(kHeadKey);
    if (expected_head->empty()) {
      compare.set_version(0);
    } else {
      compare.set_target(rpc::Compare::VALUE);
      compare.set_value(*expected_head);
    }
  }
  for (const StoreWrite* write : writes) {
    for (const sequencer::KeyRange& range : write->deletions) {
      rpc::DeleteRangeRequest& deletion = *request.add_success()->mutable_request_delete_range();
      deletion.set_key(range.begin);
      deletion.set_range_end(range.end);
    }
    for (const sequencer::KeyValue& value : write->puts) {
      if (value.key == kHeadKey && write != writes.front()) continue;
      rpc::PutRequest& put = *request.add_success()->mutable_request_put();
      put.set_key(value.key);
      put.set_value(value.value);
    }
  }
}

bool Precedes(const StoreWrite& predecessor, const StoreWrite& write) {
  return std::ranges::any_of(predecessor.puts, [&](const sequencer::KeyValue& put) {
    return put.key == kHeadKey && put.value == write.expected_head;
  });
}

}  // namespace

// etcd refuses a put of a key that the same branch deletes. Without deletions, a chain touches each key once.
bool CanBePredecessor(const StoreWrite& write) {
  size_t byte_count = 0;
  for (const sequencer::KeyValue& put : write.puts) byte_count += put.value.size();
  return write.expected_head && write.deletions.empty() && byte_count <= kMaxPredecessorBytes;
}

rpc::TxnRequest BuildTransaction(const StoreWrite& write, std::span<const StoreWrite* const> outstanding_writes) {
  rpc::TxnRequest request;
  std::vector<const StoreWrite*> chain = {&write};
  AddWrites(chain, request);
  if (CanBePredecessor(write)) {
    rpc::TxnRequest* branch = &request;
    for (const StoreWrite* predecessor : std::views::reverse(outstanding_writes)) {
      if (!Precedes(*predecessor, *chain.back())) continue;
      chain.push_back(predecessor);
      branch = branch->add_failure()->mutable_request_txn();
      AddWrites(chain, *branch);
    }
  }
  SetHeadRange(*request.add_success()->mutable_request_range());
  SetHeadRange(*request.add_failure()->mutable_request_range());
  return request;
}

void SetHeadRange(rpc::RangeRequest& request) {
  request.set_key(kHeadKey);
  request.set_serializable(true);
}

}  // namespace epochwall::controller

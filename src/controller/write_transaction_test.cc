#include "controller/write_transaction.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "sequencer/testing/memory_store.h"

namespace epochwall::controller {
namespace {

using sequencer::kHeadKey;
using sequencer::MemoryStore;
using sequencer::StoreWrite;

// As etcd does for a transaction whose nested one is the first operation of its branch.
void ApplyTransaction(const proto::etcd::TxnRequest& request, MemoryStore& store) {
  const bool succeeds = request.compare(0).value() == store.GetHead();
  std::set<std::string> put_keys;
  for (const proto::etcd::RequestOp& operation : succeeds ? request.success() : request.failure()) {
    if (operation.has_request_txn()) ApplyTransaction(operation.request_txn(), store);
    if (!operation.has_request_put()) continue;
    EXPECT_TRUE(put_keys.insert(operation.request_put().key()).second);
    store.values[operation.request_put().key()] = operation.request_put().value();
  }
}

StoreWrite MakeWrite(const std::string& expected_head, const std::string& head) {
  return {expected_head, {{"entry " + head, "records"}, {kHeadKey, head}}};
}

class WriteTransactionTest : public testing::Test {
 protected:
  void SetUp() override {
    std::vector<const StoreWrite*> outstanding_writes;
    for (const StoreWrite& write : writes_) {
      requests_.push_back(BuildTransaction(write, outstanding_writes));
      outstanding_writes.push_back(&write);
    }
  }

  const std::vector<StoreWrite> writes_ = {MakeWrite("", "a"), MakeWrite("a", "b"), MakeWrite("b", "c"), MakeWrite("c", "d")};
  std::vector<proto::etcd::TxnRequest> requests_;
};

TEST_F(WriteTransactionTest, InEveryOrderATransactionHasTheEffectOfItsWriteAndAllBeforeIt) {
  std::vector<size_t> order = {0, 1, 2, 3};
  do {
    MemoryStore store;
    MemoryStore expected;
    for (const size_t index : order) {
      ApplyTransaction(requests_[index], store);
      for (size_t earlier = 0; earlier <= index; ++earlier) expected.ApplyWrite(writes_[earlier]);
      ASSERT_EQ(store.values, expected.values);
    }
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(WriteTransactionTest, NothingIsWrittenOverARivalsHead) {
  MemoryStore store{{{kHeadKey, "rival"}}};
  for (const proto::etcd::TxnRequest& request : requests_) ApplyTransaction(request, store);
  EXPECT_EQ(store.values, (std::map<std::string, std::string>{{kHeadKey, "rival"}}));
}

TEST_F(WriteTransactionTest, AnOutstandingWriteOfAnotherChainIsNotIncluded) {
  const StoreWrite discarded = MakeWrite("", "discarded");
  MemoryStore store;
  ApplyTransaction(BuildTransaction(writes_[1], std::array{&discarded}), store);
  EXPECT_TRUE(store.values.empty());
}

TEST_F(WriteTransactionTest, LargeWritesAndDeletionsAreNotCombined) {
  StoreWrite large = writes_[1];
  large.puts[0].value.resize(1 << 20);
  StoreWrite trim = writes_[1];
  trim.deletions.push_back({"entry", "entry z"});
  for (const StoreWrite& write : {large, trim}) {
    EXPECT_FALSE(CanBePredecessor(write));
    EXPECT_EQ(BuildTransaction(write, std::array{&writes_[0]}).failure_size(), 1);
  }
}

}  // namespace
}  // namespace epochwall::controller

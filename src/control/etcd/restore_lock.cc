#include "control/etcd/restore_lock.h"

#include "common/logging.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kReadTimeout = 1s;
constexpr Duration kDeletionTimeout = 5s;
// A renewal waits for several disk syncs in turn, and a read for about one.
constexpr int kRenewalLatencyFactor = 8;
constexpr Duration kMaxRenewalLatency = 15s;

bool IsOutOfSpace(Client& client, int member_index) {
  const auto status = client.CallAndWait(member_index, kStatus, {}, kReadTimeout);
  return status && HasSpaceAlarm(*status);
}

// Reads the member's own copy, which needs no quorum.
bool MayHaveLock(Client& client, int member_index) {
  rpc::RangeRequest request;
  request.set_key(kRestoreLockKey);
  request.set_serializable(true);
  const auto response = client.CallAndWait(member_index, kRange, request, kReadTimeout);
  return !response || !response->kvs().empty();
}

// Returns the deleted value. The comparison keeps a delayed request from deleting the lock of a later restore.
std::optional<std::string> DeleteLock(Client& client, int member_index, const rpc::KeyValue& lock) {
  rpc::TxnRequest transaction;
  *transaction.add_compare() = MakeUnchangedCompare(lock);
  rpc::DeleteRangeRequest& request = *transaction.add_success()->mutable_request_delete_range();
  request.set_key(kRestoreLockKey);
  if (const auto response = client.CallAndWait(member_index, kTxn, transaction, kDeletionTimeout)) {
    return response->succeeded() ? std::optional(lock.value()) : std::nullopt;
  }
  if (!IsOutOfSpace(client, member_index)) return std::nullopt;
  // etcd refuses transactions while its database is above the quota.
  constexpr Method<rpc::DeleteRangeRequest, rpc::DeleteRangeResponse> kDeleteAndReturn{kDeleteRange.path};
  request.set_prev_kv(true);
  const auto response = client.CallAndWait(member_index, kDeleteAndReturn, request, kDeletionTimeout);
  if (!response || response->prev_kvs().empty()) return std::nullopt;
  return response->prev_kvs(0).value();
}

}  // namespace

rpc::Compare MakeRestoreLockCompare(int64_t create_revision) {
  rpc::Compare compare;
  compare.set_key(kRestoreLockKey);
  compare.set_target(rpc::Compare::CREATE);
  compare.set_create_revision(create_revision);
  return compare;
}

rpc::Compare MakeUnchangedCompare(const rpc::KeyValue& entry) {
  rpc::Compare compare = MakeRestoreLockCompare(0);
  compare.set_key(entry.key());
  if (entry.create_revision() != 0) {
    compare.set_target(rpc::Compare::VALUE);
    compare.set_value(entry.value());
  }
  return compare;
}

std::optional<rpc::KeyValue> FetchKey(Client& client, int member_index, const std::string& key, Duration timeout) {
  rpc::RangeRequest request;
  request.set_key(key);
  auto response = client.CallAndWait(member_index, kRange, request, timeout);
  if (!response) return std::nullopt;
  if (response->kvs().empty()) response->add_kvs()->set_key(key);
  return response->kvs(0);
}

bool AbortRestore(Client& client, int member_index, const rpc::KeyValue& lock) {
  constexpr Method<rpc::CompactionRequest, rpc::BasicResponse> kCompact{"/etcdserverpb.KV/Compact"};
  const std::optional<std::string> deleted_value = DeleteLock(client, member_index, lock);
  if (!deleted_value) return false;
  rpc::RestoreLock value;
  if (!value.ParseFromString(*deleted_value) || !value.has_written_keys()) return true;
  const auto deletion = client.CallAndWait(member_index, kDeleteRange, value.written_keys(), kDeletionTimeout);
  if (!deletion) return false;
  // If those keys have filled etcd, edits would otherwise wait for its periodic compaction.
  rpc::CompactionRequest compaction;
  compaction.set_revision(deletion->header().revision());
  client.CallAndWait(member_index, kCompact, compaction, kDeletionTimeout);
  return true;
}

void RestoreLockWatchdog::CheckLock(Client& client, int member_index) {
  // Slow disks need the long timeout. Without a lock, it must not delay the caller's other work.
  rpc::KeyValue lock;
  const Instant start_time = BootClock::now();
  if (MayHaveLock(client, member_index)) {
    lock = FetchKey(client, member_index, kRestoreLockKey, kRestoreLockTimeout).value_or(rpc::KeyValue());
  }
  const int64_t mod_revision = lock.mod_revision();
  max_read_latency_ = mod_revision == 0 ? Duration() : std::max(max_read_latency_, BootClock::now() - start_time);
  const Duration renewal_latency = std::min(kRenewalLatencyFactor * max_read_latency_, kMaxRenewalLatency);
  if (std::exchange(mod_revision_, mod_revision) != mod_revision) {
    deadline_ = BootClock::now() + kRestoreLockTimeout;
  } else if (mod_revision != 0 && BootClock::now() >= deadline_ + renewal_latency) {
    spdlog::warn("aborting a restore that has not renewed its lock for {} s", ToSeconds(kRestoreLockTimeout));
    AbortRestore(client, member_index, lock);
  }
}

}  // namespace epochwall::etcd

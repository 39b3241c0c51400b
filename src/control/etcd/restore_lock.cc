#include "control/etcd/restore_lock.h"

#include "common/logging.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kReadTimeout = 1s;
constexpr Duration kDeletionTimeout = 5s;

}  // namespace

rpc::Compare MakeRestoreLockCompare(int64_t create_revision) {
  rpc::Compare compare;
  compare.set_key(kRestoreLockKey);
  compare.set_target(rpc::Compare::CREATE);
  compare.set_create_revision(create_revision);
  return compare;
}

std::optional<rpc::KeyValue> FetchRestoreLock(Client& client, int member_index) {
  rpc::RangeRequest request;
  request.set_key(kRestoreLockKey);
  const auto response = client.CallAndWait(member_index, kRange, request, kReadTimeout);
  if (!response) return std::nullopt;
  return response->kvs().empty() ? rpc::KeyValue() : response->kvs(0);
}

// Not one transaction, because etcd refuses those while its database is above the quota.
bool AbortRestore(Client& client, int member_index) {
  constexpr Method<rpc::DeleteRangeRequest, rpc::DeleteRangeResponse> kDeleteAndReturn{kDeleteRange.path};
  constexpr Method<rpc::CompactionRequest, rpc::BasicResponse> kCompact{"/etcdserverpb.KV/Compact"};
  rpc::DeleteRangeRequest request;
  request.set_key(kRestoreLockKey);
  request.set_prev_kv(true);
  const auto response = client.CallAndWait(member_index, kDeleteAndReturn, request, kDeletionTimeout);
  if (!response) return false;
  rpc::RestoreLock lock;
  if (response->prev_kvs().empty() || !lock.ParseFromString(response->prev_kvs(0).value()) ||
      !lock.has_written_keys()) {
    return true;
  }
  const auto deletion = client.CallAndWait(member_index, kDeleteRange, lock.written_keys(), kDeletionTimeout);
  if (!deletion) return false;
  // If those keys have filled etcd, edits would otherwise wait for its periodic compaction.
  rpc::CompactionRequest compaction;
  compaction.set_revision(deletion->header().revision());
  client.CallAndWait(member_index, kCompact, compaction, kDeletionTimeout);
  return true;
}

void RestoreLockWatchdog::CheckLock(Client& client, int member_index) {
  const int64_t mod_revision = FetchRestoreLock(client, member_index).value_or(rpc::KeyValue()).mod_revision();
  if (std::exchange(mod_revision_, mod_revision) != mod_revision) {
    deadline_ = BootClock::now() + kRestoreLockTimeout;
  } else if (mod_revision != 0 && BootClock::now() >= deadline_) {
    spdlog::warn("aborting a restore that has not renewed its lock for {} s", ToSeconds(kRestoreLockTimeout));
    AbortRestore(client, member_index);
  }
}

}  // namespace epochwall::etcd

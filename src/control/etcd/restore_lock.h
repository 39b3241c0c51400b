// The key by which a restore keeps the controllers, and other restores, from writing.
//
// Every write to the log requires a certain create_revision of the key: a controller 0, which means that it is missing,
// and a restore that of its own lock. A restore deletes the key in the transaction that replaces the head. So whoever
// else deletes it knows that its restore can never take effect, and may delete the keys that it has written.
#pragma once

#include "control/etcd/client.h"

namespace epochwall::etcd {

inline constexpr char kRestoreLockKey[] = "restore-lock";
// Every acquisition compares and changes this key, so a delayed copy of its request cannot create the lock again.
inline constexpr char kLastRestoreKey[] = "last-restore";
inline constexpr Duration kRestoreLockRenewalInterval = 500ms;
inline constexpr Duration kRestoreLockTimeout = 5s;

rpc::Compare MakeRestoreLockCompare(int64_t create_revision);
// Holds while the key has the value of `entry`, or is missing like it.
rpc::Compare MakeUnchangedCompare(const rpc::KeyValue& entry);
// Returns nothing if the member has no quorum. A missing key has the create_revision 0.
std::optional<rpc::KeyValue> FetchKey(Client& client, int member_index, const std::string& key, Duration timeout);
// Deletes `lock` and its RestoreLock.written_keys, also if etcd is out of space. Returns false if a call fails, or if
// the key no longer has the value of `lock`.
bool AbortRestore(Client& client, int member_index, const rpc::KeyValue& lock);

// Aborts a restore that has stopped renewing its lock.
class RestoreLockWatchdog {
 public:
  // Call it about once a second or more often.
  void CheckLock(Client& client, int member_index);

 private:
  int64_t mod_revision_ = 0;
  Instant deadline_;
  Duration max_read_latency_{};  // Since the lock appeared. A slow etcd delays the renewals too.
};

}  // namespace epochwall::etcd

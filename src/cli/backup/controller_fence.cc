#include "cli/backup/controller_fence.h"

#include <semaphore>
#include <thread>

#include "cli/backup/store_errors.h"
#include "common/crypto.h"
#include "common/ip_address.h"
#include "common/logging.h"
#include "control/etcd/restore_lock.h"

namespace epochwall::backup {
namespace {

namespace rpc = etcd::rpc;

bool HasOwner(const rpc::KeyValue& lock, uint64_t owner) {
  rpc::RestoreLock value;
  return value.ParseFromString(lock.value()) && value.owner() == owner;
}

rpc::TxnRequest MakeLockWrite(int64_t create_revision, const std::string& value) {
  rpc::TxnRequest request;
  *request.add_compare() = etcd::MakeRestoreLockCompare(create_revision);
  rpc::PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(etcd::kRestoreLockKey);
  put.set_value(value);
  put.set_ignore_value(value.empty());
  return request;
}

// Blocking calls, for one thread.
class LockClient {
 public:
  explicit LockClient(const proto::NodeConfig& config)
      : client_(loop_, config.controller().etcd_members(), config.tls(),
                Endpoint::ParseField("address", config.address() + ":1").address) {}

  // Creates the lock if it is missing. Returns the current lock, which may be another's.
  rpc::KeyValue CreateLock(const std::string& value) {
    const rpc::KeyValue last_restore = FetchKey(etcd::kLastRestoreKey);
    if (rpc::KeyValue lock = FetchKey(etcd::kRestoreLockKey); lock.create_revision() != 0) return lock;
    rpc::TxnRequest request = MakeLockWrite(0, value);
    *request.add_compare() = etcd::MakeUnchangedCompare(last_restore);
    rpc::PutRequest& put = *request.add_success()->mutable_request_put();
    put.set_key(etcd::kLastRestoreKey);
    put.set_value(value);
    RunTransaction(request);
    return FetchKey(etcd::kRestoreLockKey);
  }

  // Writes the lock if it has `create_revision`. An empty `value` keeps the current one.
  void PutLock(int64_t create_revision, const std::string& value) {
    RunTransaction(MakeLockWrite(create_revision, value));
  }

  void AbortRestore(uint64_t owner) {
    CallUntilSuccess([&] {
      const std::optional<rpc::KeyValue> lock = etcd::FetchKey(client_, member_index_, etcd::kRestoreLockKey, timeout_);
      return lock && (!HasOwner(*lock, owner) || etcd::AbortRestore(client_, member_index_, *lock));
    });
  }

  void ExpireAbandonedLock() { watchdog_.CheckLock(client_, member_index_); }

 private:
  rpc::KeyValue FetchKey(const std::string& key) {
    rpc::KeyValue entry;
    CallUntilSuccess([&] {
      const std::optional<rpc::KeyValue> result = etcd::FetchKey(client_, member_index_, key, timeout_);
      if (result) entry = *result;
      return result.has_value();
    });
    return entry;
  }

  void RunTransaction(const rpc::TxnRequest& request) {
    CallUntilSuccess([&] {
      std::optional<etcd::CallStatus> status;
      client_.Call(member_index_, etcd::kTxn, request, timeout_,
                   [&](const etcd::CallStatus& result, const rpc::TxnResponse&) { status = result; });
      while (!status) loop_.RunUntil([&] { return status.has_value(); }, timeout_);
      if (status->IsOutOfSpace()) ThrowOutOfSpace();
      return status->IsOk();
    });
  }

  // A short timeout leaves a stalled member soon. It doubles when it elapses, because every member's disk may be slow.
  void CallUntilSuccess(const std::function<bool()>& call) {
    for (const Instant deadline = BootClock::now() + kStoreTimeout;; loop_.RunFor(kRetryInterval)) {
      const Instant expiry_threshold = BootClock::now() + timeout_ - kRetryInterval;
      if (call()) return;
      if (BootClock::now() >= expiry_threshold && timeout_ < kStoreTimeout) {
        timeout_ = std::min(2 * timeout_, kStoreTimeout);
      } else if (BootClock::now() >= deadline) {
        ThrowStoreUnavailable();
      }
      member_index_ = (member_index_ + 1) % client_.members().size();
    }
  }

  EventLoop loop_;
  etcd::Client client_;
  int member_index_ = 0;
  Duration timeout_ = 1s;
  etcd::RestoreLockWatchdog watchdog_;
};

class EtcdFence final : public ControllerFence {
 public:
  explicit EtcdFence(const proto::NodeConfig& config) : client_(config), renewal_client_(config) {
    value_.set_owner(GenerateRandomNumber());
  }

  ~EtcdFence() override {
    stop_signal_.release();
    try {
      client_.AbortRestore(value_.owner());
    } catch (const CommandError& error) {
      spdlog::warn("the restore's lock stays until it expires: {}", error.what());
    }
  }

  // Waits for the lock of a killed restore to expire.
  void AcquireLock() {
    rpc::KeyValue previous;
    rpc::KeyValue lock;
    while (!HasOwner(lock = client_.CreateLock(value_.SerializeAsString()), value_.owner())) {
      if (lock.create_revision() == previous.create_revision() && lock.mod_revision() != previous.mod_revision()) {
        throw CommandError(ExitCode::kFailure, "another restore is running");
      }
      previous = lock;
      client_.ExpireAbandonedLock();
      std::this_thread::sleep_for(kRetryInterval);
    }
    revision_ = lock.create_revision();
    renewal_thread_ = std::jthread([this] { KeepRenewing(); });
  }

  // If the lock has expired, so that this does nothing, no key can be written either.
  void DeclareWrittenKeys(const sequencer::KeyRange& keys) override {
    value_.mutable_written_keys()->set_key(keys.begin);
    value_.mutable_written_keys()->set_range_end(keys.end);
    client_.PutLock(revision_, value_.SerializeAsString());
  }

  int64_t GetLockRevision() const override { return revision_; }

 private:
  void KeepRenewing() {
    while (!stop_signal_.try_acquire_for(etcd::kRestoreLockRenewalInterval)) {
      try {
        renewal_client_.PutLock(revision_, "");
      } catch (const CommandError&) {
        return;  // The restore's next write reports the cause, or that the lock has expired.
      }
    }
  }

  LockClient client_;
  LockClient renewal_client_;
  rpc::RestoreLock value_;
  int64_t revision_ = 0;
  std::binary_semaphore stop_signal_{0};
  std::jthread renewal_thread_;
};

}  // namespace

std::unique_ptr<ControllerFence> FenceControllers(const proto::NodeConfig& config) {
  auto fence = std::make_unique<EtcdFence>(config);
  fence->AcquireLock();
  return fence;
}

}  // namespace epochwall::backup

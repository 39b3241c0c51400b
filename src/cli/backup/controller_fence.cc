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

// Blocking calls, for one thread.
class LockClient {
 public:
  explicit LockClient(const proto::NodeConfig& config)
      : client_(loop_, config.controller().etcd_members(), config.tls(),
                Endpoint::ParseField("address", config.address() + ":1").address) {}

  // Writes the lock if it has `create_revision`, and returns it. An empty `value` keeps the current one.
  rpc::KeyValue PutLock(int64_t create_revision, const std::string& value) {
    constexpr Duration kCallTimeout = 1s;
    rpc::TxnRequest request;
    *request.add_compare() = etcd::MakeRestoreLockCompare(create_revision);
    rpc::PutRequest& put = *request.add_success()->mutable_request_put();
    put.set_key(etcd::kRestoreLockKey);
    put.set_value(value);
    put.set_ignore_value(value.empty());
    CallUntilSuccess([&] {
      std::optional<etcd::CallStatus> status;
      client_.Call(member_index_, etcd::kTxn, request, kCallTimeout,
                   [&](const etcd::CallStatus& result, const rpc::TxnResponse&) { status = result; });
      while (!status) loop_.RunUntil([&] { return status.has_value(); }, kCallTimeout);
      if (status->IsOutOfSpace()) ThrowOutOfSpace();
      return status->IsOk();
    });
    return FetchLock();
  }

  rpc::KeyValue FetchLock() {
    rpc::KeyValue lock;
    CallUntilSuccess([&] {
      const std::optional<rpc::KeyValue> result = etcd::FetchRestoreLock(client_, member_index_);
      if (result) lock = *result;
      return result.has_value();
    });
    return lock;
  }

  void AbortRestore() {
    CallUntilSuccess([&] { return etcd::AbortRestore(client_, member_index_); });
  }

  void ExpireAbandonedLock() { watchdog_.CheckLock(client_, member_index_); }

 private:
  void CallUntilSuccess(const std::function<bool()>& call) {
    for (const Instant deadline = BootClock::now() + kStoreTimeout; !call(); loop_.RunFor(kRetryInterval)) {
      if (BootClock::now() >= deadline) ThrowStoreUnavailable();
      member_index_ = (member_index_ + 1) % client_.members().size();
    }
  }

  EventLoop loop_;
  etcd::Client client_;
  int member_index_ = 0;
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
      if (IsOwnLock(client_.FetchLock())) client_.AbortRestore();
    } catch (const CommandError& error) {
      spdlog::warn("the restore's lock stays until it expires: {}", error.what());
    }
  }

  // Waits for the lock of a killed restore to expire.
  void AcquireLock() {
    rpc::KeyValue previous;
    rpc::KeyValue lock;
    while (!IsOwnLock(lock = client_.PutLock(0, value_.SerializeAsString()))) {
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
  bool IsOwnLock(const rpc::KeyValue& lock) const {
    rpc::RestoreLock value;
    return value.ParseFromString(lock.value()) && value.owner() == value_.owner();
  }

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

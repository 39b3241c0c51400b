// The real controller and relay cores as simulated processes, and a model of etcd.
#pragma once

#include <list>
#include <optional>

#include "control/relay/leaf.h"
#include "control/relay/relay.h"
#include "control/sequencer/sequencer.h"
#include "network.h"
#include "tests/fixtures/sequencer/memory_store.h"

namespace epochwall::simulator {

inline constexpr char kClusterId[] = "simulated";
inline constexpr char kAdminToken[] = "simulated-admin-token";

// What all of a run's processes are configured with.
struct Deployment {
  Network& network;
  std::vector<proto::Relay> relays;
  std::vector<proto::Relay> leaves;
  Transport::Listeners listeners;
  // Shrinks logs, checkpoints and inline updates, so that a short run reaches snapshots and background builds.
  bool has_small_limits = false;
  // Only the relays' logs can repair a rollback of etcd, so such a run leaves the relays and their log size alone.
  bool rolls_back_etcd = false;
  std::function<void(const sequencer::StoreWrite&)> observe_write;  // Before a controller sends it to etcd.
  Action observe_relay_step;
};

// The three members as one process. Its contents outlive a kill.
class EtcdNode final : public Node {
 public:
  explicit EtcdNode(World& world) : Node(world, {"etcd", "etcd"}) {}

  sequencer::StoreWriteResult ApplyWrite(const sequencer::StoreWrite& write) { return store_.ApplyWrite(write); }
  // Sometimes answers from an earlier state, as etcd 3.4 can after a pause.
  sequencer::StoreReadResult ReadRange(const sequencer::KeyRange& range);
  Epoch GetHeadEpoch() const;
  void SaveOldDisk() { old_store_ = store_; }
  void RestoreOldDisk() { store_.values = old_store_.values; }
  void SetFull(bool is_full) { store_.is_full = is_full; }

 private:
  void CreateProcess() override {}
  void DestroyProcess() override {}
  Instant Poll() override { return Instant::max(); }

  sequencer::MemoryStore store_;
  sequencer::MemoryStore old_store_;
};

class ControllerNode final : public Node, private sequencer::LogStore, private sequencer::Executor {
 public:
  ControllerNode(Deployment& deployment, EtcdNode& etcd, size_t index);

  // Call inside Execute.
  void Submit(const HttpRequest& request, const std::function<void(HttpResponse)>& respond);
  replication::LinkEndpoint* GetLinkEndpoint() override { return &*sequencer_; }

 private:
  void CreateProcess() override;
  void DestroyProcess() override;
  Instant Poll() override { return sequencer_->Poll(ReadClock()); }

  void Write(const sequencer::StoreWrite& write, WriteCallback callback) override;
  void Read(const sequencer::KeyRange& range, ReadCallback callback) override;
  void Run(std::function<void()> task, Callback callback) override;
  size_t GetConcurrency() const override { return 2; }
  Instant ReadTime() override { return ReadClock(); }
  template <typename Result>
  void CallEtcd(const std::function<Result()>& operation, std::function<void(Instant, Result)> callback);

  Deployment& deployment_;
  EtcdNode& etcd_;
  std::optional<Transport> transport_;
  std::optional<sequencer::Sequencer> sequencer_;
  std::list<std::pair<std::function<void()>, Callback>> tasks_;
};

class RelayNode final : public Node {
 public:
  RelayNode(Deployment& deployment, const std::string& name);

  // Null while the process is down.
  const replication::Position* GetHead() const { return relay_ ? &relay_->head() : nullptr; }
  bool HasEpoch(Epoch epoch) const { return relay_ && relay_->head().epoch >= epoch; }
  bool IsRecovered() const { return relay_ && relay_->IsRecovered(); }
  replication::LinkEndpoint* GetLinkEndpoint() override { return &*relay_; }

 private:
  void CreateProcess() override;
  void DestroyProcess() override;
  Instant Poll() override;

  Deployment& deployment_;
  std::optional<Transport> transport_;
  std::optional<relay::Relay> relay_;
};

class LeafNode final : public Node {
 public:
  LeafNode(Deployment& deployment, const std::string& name)
      : Node(deployment.network.world(), {name, kLeafRole}), deployment_(deployment) {}

  replication::LinkEndpoint* GetLinkEndpoint() override { return &*leaf_; }

 private:
  void CreateProcess() override;
  void DestroyProcess() override;
  Instant Poll() override { return leaf_->Poll(ReadClock()); }

  Deployment& deployment_;
  std::optional<Transport> transport_;
  std::optional<relay::Leaf> leaf_;
};

}  // namespace epochwall::simulator

#include "control_nodes.h"

#include "control/sequencer/store_format.h"
#include "protocol/lease/timings.h"

namespace epochwall::simulator {
namespace {

constexpr Duration kEtcdTimeout = 300ms;

}  // namespace

Epoch EtcdNode::GetHeadEpoch() const { return sequencer::Head::Parse(store_.GetHead(), kClusterId).fields.epoch(); }

sequencer::StoreReadResult EtcdNode::ReadRange(const sequencer::KeyRange& range) {
  return (world().random().DrawChance(0.02) ? old_store_ : store_).ReadRange(range);
}

ControllerNode::ControllerNode(Deployment& deployment, EtcdNode& etcd, size_t index)
    : Node(deployment.network.world(), {fmt::format("controller-{}", index), "controller"}),
      deployment_(deployment),
      etcd_(etcd) {}

void ControllerNode::CreateProcess() {
  sequencer::LogOptions options{.cluster_id = kClusterId, .controller_name = name()};
  options.read_wall_clock = [this] { return ReadWallClock(); };
  options.catalog.admin_token = kAdminToken;
  options.catalog.random_seed = fmt::format("{:032x}", world().random().DrawNumber());
  options.catalog.initial_relays.mutable_relays()->Add(deployment_.relays.begin(), deployment_.relays.end());
  if (deployment_.has_small_limits) {
    options.checkpoint = {.min_log_bytes = 4096, .min_chunk_bytes = 2048, .trim_delay = 1s};
    options.max_foreground_work = world().random().DrawIndex(2048);
    options.catalog.record_part_bytes = 256;
  }
  transport_.emplace(deployment_.network, *this, deployment_.listeners);
  sequencer_.emplace(options, static_cast<LogStore&>(*this), *transport_, static_cast<Executor&>(*this));
}

void ControllerNode::DestroyProcess() {
  tasks_.clear();
  sequencer_.reset();
  transport_.reset();
}

void ControllerNode::Submit(const HttpRequest& request, const std::function<void(HttpResponse)>& respond) {
  sequencer_->Submit({ReadClock(), ReadWallClock()}, std::make_shared<api::ParsedRequest>(request),
                     [respond](Instant, HttpResponse response) { respond(std::move(response)); });
}

// The callback gets the result, or a default one (unknown outcome) after a timeout.
template <typename Result>
void ControllerNode::CallEtcd(const std::function<Result()>& operation, std::function<void(Instant, Result)> callback) {
  const auto finish = [this, process = incarnation(),
                       pending = std::make_shared<decltype(callback)>(std::move(callback))](const Result& result) {
    Execute(process, [this, pending, result] {
      if (*pending) std::exchange(*pending, nullptr)(ReadClock(), result);
    });
  };
  Network& network = deployment_.network;
  network.SendMessage(*this, etcd_, [this, &network, operation, finish] {
    network.SendMessage(etcd_, *this, [finish, result = operation()] { finish(result); });
  });
  world().ScheduleAfter(kEtcdTimeout, [finish] { finish(Result()); });
}

void ControllerNode::Write(const sequencer::StoreWrite& write, WriteCallback callback) {
  deployment_.observe_write(write);
  const std::function apply = [this, shared = std::make_shared<sequencer::StoreWrite>(write)] {
    return etcd_.ApplyWrite(*shared);
  };
  CallEtcd(apply, std::move(callback));
  // An attempt that a member held while it had no leader.
  if (world().random().DrawChance(0.02)) {
    world().ScheduleAfter(world().random().DrawDuration(0s, 3s), [this, apply] { etcd_.Execute(apply); });
  }
}

void ControllerNode::Read(const sequencer::KeyRange& range, ReadCallback callback) {
  CallEtcd(std::function([this, range] { return etcd_.ReadRange(range); }), std::move(callback));
}

// Other events come both before the task and between it and its callback.
void ControllerNode::Run(std::function<void()> task, Callback callback) {
  if (!callback) return task();
  const auto position = tasks_.emplace(tasks_.end(), std::move(task), std::move(callback));
  const Duration delay = world().random().DrawDuration(0s, world().random().DrawChance(0.02) ? 300ms : 3ms);
  const auto schedule = [this, delay, process = incarnation()](const Action& action) {
    world().ScheduleAfter(delay, [this, process, action] { Execute(process, action); });
  };
  schedule([this, schedule, position, delay] {
    std::exchange(position->first, nullptr)();
    schedule([this, position, delay] {
      position->second(ReadClock(), delay);
      tasks_.erase(position);
    });
  });
}

RelayNode::RelayNode(Deployment& deployment, const std::string& name)
    : Node(deployment.network.world(), {name, "relay"}), deployment_(deployment) {}

void RelayNode::CreateProcess() {
  relay::Relay::Options options{kClusterId, name(), deployment_.relays, world().random().DrawNumber()};
  options.switch_reconnect_time = lease::kSwitchReconnectTime;
  if (deployment_.has_small_limits && !deployment_.rolls_back_etcd) options.log_limits.record_count = 8;
  transport_.emplace(deployment_.network, *this, deployment_.listeners);
  relay_.emplace(options, *transport_);
}

Instant RelayNode::Poll() {
  const Instant deadline = relay_->Poll(ReadClock());
  deployment_.observe_relay_step();
  return deadline;
}

void RelayNode::DestroyProcess() {
  relay_.reset();
  transport_.reset();
}

void LeafNode::CreateProcess() {
  transport_.emplace(deployment_.network, *this, deployment_.listeners);
  leaf_.emplace(relay::Leaf::Options{kClusterId, name(), deployment_.relays}, *transport_);
}

void LeafNode::DestroyProcess() {
  leaf_.reset();
  transport_.reset();
}

}  // namespace epochwall::simulator

#include "bench/runner/machine_check.h"

#include <sys/socket.h>

#include <algorithm>
#include <cmath>
#include <thread>

#include "bench/runner/interrupt.h"
#include "bench/runner/report.h"
#include "bench/workload/machine_counters.h"
#include "bench/workload/random.h"
#include "common/files.h"

namespace epochwall::bench {
namespace {

constexpr Duration kBatchInterval = 1ms;
// A hypervisor steals time only from a core that has work, so each core spins for this long in every interval.
constexpr Duration kSpinTime = 200us;
constexpr Duration kDrainTime = 1s;
constexpr int kReceiveBufferSize = 16 << 20;

struct EchoDatagram {
  uint32_t batch_index = 0;
  uint32_t is_reply = 0;
  std::array<uint8_t, 692> padding{};  // To the mean packet size of the fleet's workloads.
};

class MachineCheck {
 public:
  explicit MachineCheck(const MachineCheckOptions& options)
      : options_(options),
        peers_(options.peers),
        socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
        fastest_round_trips_(options.duration / kBatchInterval, workload::ToRunTime(kDrainTime)) {
    const sockaddr_in address = options.local.ToSocketAddress();
    if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      ThrowSystemError("bind " + options.local.ToString());
    }
    // Without CAP_NET_ADMIN the first fails, and net.core.rmem_max limits the size.
    for (const int name : {SO_RCVBUFFORCE, SO_RCVBUF}) {
      if (setsockopt(socket_.get(), SOL_SOCKET, name, &kReceiveBufferSize, sizeof(kReceiveBufferSize)) == 0) break;
    }
    workload::Random(options.local.address).Shuffle(peers_);
  }

  boost::json::object Run() {
    const ReadWatcher watcher(loop_, socket_.get(), [this] { ReceiveDatagrams(); });
    SleepUntil(options_.start_time);
    const workload::CounterMap first_counters = workload::ReadMachineCounters();
    std::vector<std::jthread> spinners(std::thread::hardware_concurrency());
    for (std::jthread& spinner : spinners) spinner = std::jthread(SpinPeriodically);
    SendDueBatches();
    SleepUntil(options_.start_time + options_.duration);
    spinners.clear();
    workload::CounterMap counters = workload::SubtractCounters(workload::ReadMachineCounters(), first_counters);
    SleepUntil(options_.start_time + options_.duration + kDrainTime);
    return {{"own_delay", SummarizeTimes(fastest_round_trips_)},
            {"round_trip", SummarizeTimes(round_trips_)},
            {"lost_count", std::max<int64_t>(static_cast<int64_t>(sent_count_) - std::ssize(round_trips_), 0)},
            {"busy_share", workload::GetTickShare(counters, workload::kBusyTicks)},
            {"stolen_share", workload::GetTickShare(counters, workload::kStolenTicks)},
            {workload::kInterfaceDrops, counters[workload::kInterfaceDrops]}};
  }

 private:
  static void SpinPeriodically(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Instant end = BootClock::now() + kSpinTime;
      while (BootClock::now() < end) continue;
      std::this_thread::sleep_for(kBatchInterval - kSpinTime);
    }
  }

  void SleepUntil(Instant time) {
    WaitUntil(loop_, [] { return false; }, time - BootClock::now());
  }

  Instant GetBatchTime(uint32_t index) const { return options_.start_time + index * kBatchInterval; }

  // A datagram that the kernel refuses counts as lost.
  void Send(Endpoint peer, const EchoDatagram& datagram) {
    const sockaddr_in address = peer.ToSocketAddress();
    sendto(socket_.get(), &datagram, sizeof(datagram), 0, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  }

  void SendDueBatches() {
    for (; next_batch_index_ < fastest_round_trips_.size(); ++next_batch_index_) {
      if (GetBatchTime(next_batch_index_) > BootClock::now()) {
        return timer_.StartAt(GetBatchTime(next_batch_index_), [this] { SendDueBatches(); });
      }
      for (uint32_t count = 0; count < options_.batch_size; ++count) {
        Send(peers_[sent_count_++ % peers_.size()], {next_batch_index_});
      }
    }
  }

  void ReceiveDatagrams() {
    for (uint32_t count = 0; count < 4 * options_.batch_size; ++count) {
      EchoDatagram datagram;
      sockaddr_in address{};
      socklen_t length = sizeof(address);
      if (recvfrom(socket_.get(), &datagram, sizeof(datagram), 0, reinterpret_cast<sockaddr*>(&address), &length) < 0) {
        return;
      }
      const Endpoint peer = Endpoint::FromSocketAddress(address);
      if (std::ranges::find(peers_, peer) != peers_.end()) HandleDatagram(peer, datagram);
    }
  }

  void HandleDatagram(Endpoint peer, const EchoDatagram& datagram) {
    if (datagram.is_reply == 0) return Send(peer, {datagram.batch_index, 1});
    if (datagram.batch_index >= next_batch_index_) return;
    round_trips_.push_back(workload::ToRunTime(BootClock::now() - GetBatchTime(datagram.batch_index)));
    RunTime& fastest = fastest_round_trips_[datagram.batch_index];
    fastest = std::min(fastest, round_trips_.back());
  }

  const MachineCheckOptions& options_;
  std::vector<Endpoint> peers_;
  FileDescriptor socket_;
  EventLoop loop_;
  Timer timer_{loop_};
  uint32_t next_batch_index_ = 0;
  uint64_t sent_count_ = 0;
  std::vector<RunTime> fastest_round_trips_;  // By batch; kDrainTime at most.
  std::vector<RunTime> round_trips_;
};

}  // namespace

boost::json::object CheckMachine(const MachineCheckOptions& options) { return MachineCheck(options).Run(); }

}  // namespace epochwall::bench

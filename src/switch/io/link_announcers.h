// Runs an ethernet::Announcer for each Ethernet device whose port is bound to this host. For worker 0's thread.
#pragma once

#include "common/event_loop.h"
#include "protocol/policy/store.h"
#include "switch/ethernet/announcer.h"
#include "switch/io/tun_ports.h"

namespace epochwall::vswitch {

class LinkAnnouncers {
 public:
  LinkAnnouncers(EventLoop& loop, const policy::Store& store, const TunPorts& ports, datapath::Output& output)
      : store_(store), ports_(ports), output_(output), timer_(loop) {}

  void AddPort(PortId port);
  void RemovePort(PortId port) { announcers_.erase(port); }
  // Must follow a change of the ports.
  void RequestRound();

 private:
  void ScheduleRound(Instant time);
  void RunSlice(PortId first_port);
  void PollPort(Instant now, PortId id, ethernet::Announcer& announcer) const;

  const policy::Store& store_;
  const TunPorts& ports_;
  datapath::Output& output_;
  Timer timer_;
  std::map<PortId, ethernet::Announcer> announcers_;
  Instant last_round_time_;
  Instant next_round_time_ = Instant::max();
  bool is_in_round_ = false;
};

}  // namespace epochwall::vswitch

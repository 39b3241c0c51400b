#include "switch/io/link_announcers.h"

#include "switch/pipeline/ethernet_ports.h"

namespace epochwall::vswitch {
namespace {

// With Announcer::kMaxAddressesPerPoll, this bounds the frames that a guest gets.
constexpr Duration kMinRoundInterval = 50ms;
// For changed subnets, and devices that have come up.
constexpr Duration kMaxRoundInterval = 1s;
constexpr Duration kSliceTime = 200us;

}  // namespace

void LinkAnnouncers::AddPort(PortId port) {
  announcers_[port] = {};
  RequestRound();
}

void LinkAnnouncers::RequestRound() {
  if (!announcers_.empty()) ScheduleRound(last_round_time_ + kMinRoundInterval);
}

void LinkAnnouncers::ScheduleRound(Instant time) {
  next_round_time_ = std::min(next_round_time_, time);
  if (is_in_round_) return;
  timer_.StartAt(next_round_time_, [this] {
    is_in_round_ = true;
    last_round_time_ = BootClock::now();
    next_round_time_ = Instant::max();
    RunSlice({});
  });
}

void LinkAnnouncers::RunSlice(PortId first_port) {
  const Instant start_time = BootClock::now();
  for (auto& [id, announcer] : std::ranges::subrange(announcers_.lower_bound(first_port), announcers_.end())) {
    const Instant now = BootClock::now();
    if (id != first_port && now > start_time + kSliceTime)
      return timer_.StartAfter(kSliceTime, [this, next_port = id] { RunSlice(next_port); });
    PollPort(now, id, announcer);
    if (announcer.HasBacklog()) RequestRound();
  }
  is_in_round_ = false;
  if (!announcers_.empty()) ScheduleRound(last_round_time_ + kMaxRoundInterval);
}

void LinkAnnouncers::PollPort(Instant now, PortId id, ethernet::Announcer& announcer) const {
  const policy::Port* const port = store_.FindPort(id);
  if (port == nullptr || port->disabled || !ports_.local_ports().contains(id) || !ports_.IsUp(id)) {
    announcer = {};
    return;
  }
  // A frame that the device refuses is not repeated: the guest's own solicitations replace it.
  const std::vector<ethernet::Frame> frames = announcer.Poll(now, {*port->tenant, *port});
  for (const ethernet::Frame& frame : frames) datapath::WriteEthernetFrame(output_, port->tenant->id(), id, frame);
  if (!frames.empty()) output_.SendReserved();
}

}  // namespace epochwall::vswitch

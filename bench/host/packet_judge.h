// Judges a host's packet logs against what the promises demand.
//
// A bundle's verdict changes at the edits in its expectation. An edit commits between its submission and its
// acknowledgement, so its verdict is certain from 2 s after the acknowledgement until the next submission:
//
//   submit       ack          ack + 2 s                           next submit
//     |-- either verdict may apply --|------ the new verdict applies ------|
//
// While a deny is certain, the receiver must get nothing. While an allow is certain, all that the sender sends must
// arrive, unless a fault excuses it. The receiver judges deliveries by their time of arrival, and the sender judges
// losses by their time of sending, so each packet is judged on one clock.
#pragma once

#include "bench/host/guest_stack.h"
#include "proto/bench.pb.h"

namespace epochwall::host {

// Lists the sequence numbers that arrived, for the senders.
proto::HostReceipts ListReceipts(const GuestStack& stack);

// Throws std::invalid_argument if `expectations` names an unknown bundle.
proto::HostFindings JudgePackets(const GuestStack& stack, const proto::HostExpectations& expectations);

}  // namespace epochwall::host

// Notices that the replica is behind another relay or a controller, and asks the one that is furthest ahead for the
// difference. Records that a controller pushes meanwhile wait here, so the replica is current when the gap closes.
//
// An answer arrives at the speed of its source's event loop, and a restart or a failure has just added to the other
// relays' load. So a late request is hedged with one to the controller, and the first answer counts.
#pragma once

#include <map>
#include <optional>

#include "protocol/replication/link.h"
#include "protocol/replication/replica.h"

namespace epochwall::relay {

class GapFiller {
 public:
  GapFiller(const replication::Replica& replica, replication::LinkTransport& transport)
      : replica_(replica), transport_(transport) {}

  // The other end of `link` has the log up to `epoch`.
  void HandleHead(Instant now, replication::LinkId link, Epoch epoch, bool is_controller);
  // False if another source's answer has arrived since the request, so that a snapshot from `link` is not needed.
  bool IsRequestCurrent(replication::LinkId link) const;
  void HandleAnswer(Instant now, replication::LinkId link, const proto::LogAnswer& answer);
  void RemoveLink(replication::LinkId link);
  // Sends a request if one is due, and returns when to call again.
  Instant Poll(Instant now);

  void AddRecord(replication::SealedRecord record);
  // Returns the record that follows the replica's head, if it has arrived.
  std::optional<replication::SealedRecord> TakeNextRecord();
  // Whether a source that is ahead has another history.
  bool IsDiverged() const;

 private:
  struct Source {
    Epoch head_epoch = 0;
    Instant heard_at;
    bool is_diverged = false;
    bool is_controller = false;
    std::optional<Instant> requested_at;  // Set until the answer has arrived.
    Epoch requested_epoch = 0;
    bool is_request_obsolete = false;  // Another source's answer has moved the head since.
    Duration last_answer_duration{};
  };

  replication::LinkId ChooseSource(Instant now, bool is_hedge) const;

  const replication::Replica& replica_;
  replication::LinkTransport& transport_;
  std::map<replication::LinkId, Source> sources_;
  // A request is due at next_request_ unless the head has reached expected_epoch_ by then.
  Epoch expected_epoch_ = 0;
  Instant next_request_;
  std::map<Epoch, replication::SealedRecord> early_records_;
  size_t early_byte_count_ = 0;
};

}  // namespace epochwall::relay

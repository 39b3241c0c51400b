// Fills an incomplete replica from the port's other holders, if the port has no host or its host is silent.
//
// An unbound port has no writer: both holders have applied the committed unbinding, so they refuse the previous host,
// and the next host reads every listed replica.
//
// A silent host may be running, and may know that this holder lacks an entry which another still has. So it concludes
// that no holder has an entry only while all of their answers are current (kAnswerLifetime). A refill starts later than
// that, ends the host's streams to both holders, and stops at the host's next open. It also needs a lease, and so
// knows each delisting and deferral that preceded this holder's last answer. A source answers only if the host awaits
// this holder: a push has said so, or the holder was listed before the binding.
#pragma once

#include <map>

#include "switch/replica/stream.h"

namespace epochwall::replica {

// Lets the holders that were listed by `known_listing` read the replica.
void AllowCopies(conntrack::PartitionHeader& header, Epoch known_listing);

class ReplicaRefill {
 public:
  ReplicaRefill(Context& context, StreamWindow& window, Partition& partition)
      : context_(context), window_(window), partition_(partition) {}

  // `placement` is committed, and has the same binding in every call.
  void SetPlacement(const policy::Placement& placement);
  // `body` follows the port's number. Returns false if it is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  // Marks the replica complete once it is. Returns when the next call is due.
  Instant Run();

 private:
  Context& context_;
  StreamWindow& window_;
  Partition& partition_;
  bool is_bound_ = false;
  LookupQueue lookups_;  // Stays empty.
  std::map<HostNumber, Stream> streams_;
};

}  // namespace epochwall::replica

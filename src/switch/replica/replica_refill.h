// Fills an incomplete replica of an unbound port from the port's other holders, since it has no host that would.
//
// This is safe only because nobody writes: both holders have applied the committed unbinding, so they refuse the
// previous host, and the next host reads every listed replica. A bound port's host could delete an entry at one holder
// while another copies it.
#pragma once

#include <map>

#include "switch/replica/stream.h"

namespace epochwall::replica {

class ReplicaRefill {
 public:
  ReplicaRefill(Context& context, Stream::Window& window, Partition& partition)
      : context_(context), window_(window), partition_(partition) {}

  // `placement` is committed, and has the same binding in every call.
  void SetPlacement(const policy::Placement& placement);
  // `body` follows the port's number. Returns false if it is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  // Marks the replica complete once it is. Returns when the next call is due.
  Instant Run();

 private:
  Context& context_;
  Stream::Window& window_;
  Partition& partition_;
  LookupQueue lookups_;  // Stays empty.
  std::map<HostNumber, Stream> streams_;
};

}  // namespace epochwall::replica

// Lets a switch decode the deltas of a large update on a worker thread.
//
// Protocol Buffers allocates for every prefix and port, so parsing a large update would stop forwarding for
// milliseconds. Its deltas therefore stay as bytes, in ScopeDelta::deferred, until the update is prepared.
// See journal/policy-store.md.
#pragma once

#include <string_view>

#include "proto/control.pb.h"

namespace epochwall::replication {

// Replaces `message`, and returns false if `bytes` is malformed. Deltas of the cluster scope are never deferred.
bool ParseWithDeferredDeltas(std::string_view bytes, proto::ControlMessage& message);

// Gives `update` the content that an ordinary parse would have. Returns false if a deferred delta is malformed.
bool DecodeDeferredDeltas(proto::PolicyUpdate& update);

}  // namespace epochwall::replication

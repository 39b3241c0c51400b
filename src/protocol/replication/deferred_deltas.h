// Parses large updates with deferred deltas (protocol/policy/partial_parse.h), so that a switch decodes their changes
// on a worker thread. See journal/policy-store.md.
#pragma once

#include <string_view>

#include "proto/control.pb.h"

namespace epochwall::replication {

// Both return false if `bytes` is malformed. The first replaces `message`.
bool ParseWithDeferredDeltas(std::string_view bytes, proto::ControlMessage& message);
bool MergeWithDeferredDeltas(std::string_view bytes, proto::PolicyUpdate& update);

}  // namespace epochwall::replication

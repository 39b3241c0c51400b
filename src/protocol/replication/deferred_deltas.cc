#include "protocol/replication/deferred_deltas.h"

#include <algorithm>
#include <vector>

#include "protocol/policy/partial_parse.h"

namespace epochwall::replication {

bool ParseWithDeferredDeltas(std::string_view bytes, proto::ControlMessage& message) {
  message.Clear();
  std::vector<std::string_view> updates;
  return policy::MergeOtherFields(bytes, proto::ControlMessage::kUpdateFieldNumber, message, updates) &&
         std::ranges::all_of(updates, [&](std::string_view update) {
           return MergeWithDeferredDeltas(update, *message.mutable_update());
         });
}

bool MergeWithDeferredDeltas(std::string_view bytes, proto::PolicyUpdate& update) {
  std::vector<std::string_view> deltas;
  return policy::MergeOtherFields(bytes, proto::PolicyUpdate::kDeltasFieldNumber, update, deltas) &&
         std::ranges::all_of(
             deltas, [&](std::string_view delta) { return policy::ParseDeferredDelta(delta, *update.add_deltas()); });
}

}  // namespace epochwall::replication

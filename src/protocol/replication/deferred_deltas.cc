#include "protocol/replication/deferred_deltas.h"

#include <google/protobuf/wire_format_lite.h>

#include <string>
#include <utility>
#include <vector>

#include "protocol/replication/partial_parse.h"

namespace epochwall::replication {
namespace {

using google::protobuf::internal::WireFormatLite;

// The cluster scope is 0, which is not encoded. Any other scope is the first field.
bool HasScopeField(std::string_view delta) {
  return delta.starts_with(static_cast<char>(
      WireFormatLite::MakeTag(proto::ScopeDelta::kScopeFieldNumber, WireFormatLite::WIRETYPE_VARINT)));
}

}  // namespace

bool ParseWithDeferredDeltas(std::string_view bytes, proto::ControlMessage& message) {
  message.Clear();
  std::vector<std::string_view> updates;
  std::vector<std::string_view> deltas;
  if (!MergeOtherFields(bytes, proto::ControlMessage::kUpdateFieldNumber, message, updates)) return false;
  for (const std::string_view update : updates) {
    if (!MergeOtherFields(update, proto::PolicyUpdate::kDeltasFieldNumber, *message.mutable_update(), deltas))
      return false;
  }
  for (const std::string_view encoded : deltas) {
    proto::ScopeDelta& delta = *message.mutable_update()->add_deltas();
    if (HasScopeField(encoded)) {
      delta.set_deferred(encoded.data(), encoded.size());
    } else if (!delta.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) {
      return false;
    }
  }
  return true;
}

bool DecodeDeferredDeltas(proto::PolicyUpdate& update) {
  for (proto::ScopeDelta& delta : *update.mutable_deltas()) {
    if (!delta.deferred().empty() && !delta.ParseFromString(std::exchange(*delta.mutable_deferred(), {}))) return false;
  }
  return true;
}

}  // namespace epochwall::replication

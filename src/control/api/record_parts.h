// The part of a background write's log record that does not depend on its epoch: proto/log.proto has the format.
#pragma once

#include <string>
#include <vector>

#include "control/api/store/epoch_placeholder.h"
#include "proto/log.pb.h"

namespace epochwall::api {

// Returns serialized LogRecords of about `part_bytes` that together hold the deltas and rows of `fields`, and `values`
// as value_parts. Each has an equal share of the deltas, which take the longest to apply.
std::vector<std::string> SplitIntoParts(const proto::LogRecord& fields, const std::vector<std::string_view>& values,
                                        size_t part_bytes);

// Gives the rows of a record their final values.
class RowResolver {
 public:
  // `record` may lack its parts.
  explicit RowResolver(const proto::LogRecord& record);

  // Call this with each part in order, and then with the record. Throws std::runtime_error if they do not agree.
  void ResolveRows(proto::LogRecord& fields);
  // The same for a serialized part. The result has no deltas.
  proto::LogRecord ResolvePart(std::string_view bytes);

 private:
  Epoch epoch_;
  EpochPlaceholder placeholder_;
  std::string values_;
  size_t value_offset_ = 0;
};

}  // namespace epochwall::api

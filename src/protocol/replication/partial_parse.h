// Parses a message without allocating for one of its repeated fields.
#pragma once

#include <google/protobuf/message.h>

#include <string_view>
#include <vector>

namespace epochwall::replication {

// Merges `bytes` into `message`, except for the length-delimited field `number`, whose values go to `values`.
bool MergeOtherFields(std::string_view bytes, int number, google::protobuf::Message& message,
                      std::vector<std::string_view>& values);

}  // namespace epochwall::replication

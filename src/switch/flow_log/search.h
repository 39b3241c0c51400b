// Answers a FlowQuery from the files.
#pragma once

#include "common/clock.h"
#include "proto/query.pb.h"
#include "switch/flow_log/log_directory.h"

namespace epochwall::flow_log {

// `cursor` and `end_sequence` are this host's. Past `deadline`, the search ends as soon as it has made progress. Throws
// std::invalid_argument or std::system_error.
proto::FlowAnswer SearchFiles(const LogDirectory& directory, const proto::FlowQuery& query, uint64_t cursor,
                              Instant deadline, uint64_t end_sequence = 0);

}  // namespace epochwall::flow_log

// Which projects a log record belongs to, for when the history itself has expired or is not loaded.
#pragma once

#include <string_view>
#include <vector>

#include "common/ids.h"

namespace epochwall::api {

// The projects that got a history entry at `epoch`. `record` is the end of that epoch's encoded LogRecord.
std::vector<TenantId> ListProjectsOfRecord(std::string_view record, Epoch epoch);

}  // namespace epochwall::api

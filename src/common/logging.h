// Structured logs: after InitializeLogging, spdlog::info and its siblings write one JSON object a line to stderr.
#pragma once

#include <spdlog/spdlog.h>

#include <string>

namespace epochwall {

// An empty `level` means "info". Throws std::invalid_argument for an unknown one.
void InitializeLogging(const std::string& node_name, const std::string& level);

}  // namespace epochwall

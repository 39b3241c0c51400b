#include "common/logging.h"

#include <fmt/format.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <boost/json/serialize.hpp>
#include <stdexcept>

namespace epochwall {
namespace {

// Quoting keeps users' text from forging a log line or reaching a terminal as control characters.
class JsonFieldsFormatter : public spdlog::custom_flag_formatter {
 public:
  explicit JsonFieldsFormatter(std::string node_name) : node_name_(std::move(node_name)) {}

  void format(const spdlog::details::log_msg& message, const std::tm&, spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), R"("node":{},"message":{})",
                   boost::json::serialize(boost::json::string_view(node_name_)),
                   boost::json::serialize(boost::json::string_view(message.payload.data(), message.payload.size())));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonFieldsFormatter>(node_name_);
  }

 private:
  std::string node_name_;
};

}  // namespace

void InitializeLogging(const std::string& node_name, const std::string& level) {
  const auto parsed_level = spdlog::level::from_str(level.empty() ? "info" : level);
  if (parsed_level == spdlog::level::off && level != "off") {
    throw std::invalid_argument(fmt::format("log_level is '{}'; expected debug, info, warning, error or off", level));
  }
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonFieldsFormatter>('*', node_name)
      .set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l",%*})");
  auto logger = std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::move(formatter));
  logger->set_level(parsed_level);
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace epochwall

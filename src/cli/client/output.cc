#include "cli/client/output.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

namespace epochwall::client {

std::string EscapeText(std::string_view text) {
  std::string escaped;
  for (size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<uint8_t>(text[index]);
    // U+0080 to U+009F are control characters too.
    if (byte == 0xc2 && index + 1 < text.size() && (static_cast<uint8_t>(text[index + 1]) & 0xe0) == 0x80) {
      escaped += fmt::format("\\u{:04x}", static_cast<uint8_t>(text[++index]));
    } else if (byte < 0x20 || byte == 0x7f) {
      escaped += fmt::format("\\x{:02x}", byte);
    } else {
      escaped += text[index];
    }
  }
  return escaped;
}

std::string FormatCount(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : noun.ends_with('s') ? "es" : "s");
}

void PrintJson(const boost::json::value& value) { fmt::print("{}\n", boost::json::serialize(value)); }

void PrintWarning(std::string_view message) {
  fflush(stdout);
  fmt::print(stderr, "epochwall: warning: {}\n", EscapeText(message));
}

void Table::AddRow(std::vector<std::string> cells) {
  for (std::string& cell : cells) cell = cell.empty() ? "-" : EscapeText(cell);
  rows_.push_back(std::move(cells));
}

void Table::Print() const {
  std::vector<size_t> widths(rows_.front().size());
  for (const auto& row : rows_) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  for (const auto& row : rows_) {
    for (size_t column = 0; column + 1 < row.size(); ++column) fmt::print("{:<{}}  ", row[column], widths[column]);
    fmt::print("{}\n", row.back());
  }
}

}  // namespace epochwall::client

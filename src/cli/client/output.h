// Tables and JSON on the terminal.
#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace epochwall::client {

// Replaces control characters, so that a name cannot move the cursor or forge a line of output.
std::string EscapeText(std::string_view text);
// "1 host", "2 hosts".
std::string FormatCount(uint64_t count, std::string_view noun);
// One line.
void PrintJson(const boost::json::value& value);
void PrintWarning(std::string_view message);

class Table {
 public:
  explicit Table(std::vector<std::string> headings) : rows_{std::move(headings)} {}

  // Escapes the cells, and shows an empty one as "-".
  void AddRow(std::vector<std::string> cells);
  void Print() const;

 private:
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace epochwall::client

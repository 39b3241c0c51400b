// CLI11 reads an integer with a leading zero as octal, and an empty one as the default.
#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string>

namespace epochwall {

// Makes every integer option of `app` and its subcommands accept only decimal digits. Those options are recognized by
// their default type names.
inline void RequireDecimalIntegers(CLI::App& app) {
  const CLI::Validator decimal(
      [](std::string& text) -> std::string {
        if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos)
          return "'" + text + "' is not a non-negative decimal integer";
        text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
        return "";
      },
      "");
  for (CLI::Option* const option : app.get_options()) {
    const std::string type_name = option->get_type_name();
    if (option->get_expected_min() > 0 && (type_name.starts_with("INT") || type_name.starts_with("UINT")))
      option->transform(decimal);
  }
  for (CLI::App* const subcommand : app.get_subcommands({})) RequireDecimalIntegers(*subcommand);
}

}  // namespace epochwall

// Reads the fields of the API's responses.
#pragma once

#include <boost/json.hpp>
#include <string>
#include <string_view>

namespace epochwall::client {

namespace json = boost::json;

// The field as text: a string without quotes, or "" if it is null or absent.
inline std::string GetText(const json::value& object, std::string_view field) {
  const json::value* const value = object.is_object() ? object.get_object().if_contains(field) : nullptr;
  if (!value || value->is_null()) return "";
  return value->is_string() ? std::string(value->get_string()) : json::serialize(*value);
}

}  // namespace epochwall::client

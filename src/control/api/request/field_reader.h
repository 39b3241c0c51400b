// Typed access to the fields of a request's JSON object. Every failure is a 400 that names the field and the value.
#pragma once

#include <boost/json.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "absl/container/inlined_vector.h"
#include "common/ip_address.h"

namespace epochwall::api {

namespace json = boost::json;

inline constexpr size_t kMaxTextLength = 255;

// An empty body is an empty object.
json::value ParseBody(std::string_view body);

[[noreturn]] void ThrowInvalidValue(std::string_view field, const json::value& value, std::string_view problem);

// Returns a string of at most kMaxTextLength characters.
std::string_view ReadText(std::string_view field, const json::value& value);
// As in Neutron, numbers and Booleans may be written as strings.
int64_t ReadInteger(std::string_view field, const json::value& value, int64_t minimum, int64_t maximum);
bool ReadBoolean(std::string_view field, const json::value& value);
const json::array& ReadArray(std::string_view field, const json::value& value, size_t max_size);
// Returns the seconds since 1970 of an ISO 8601 time, which is in UTC unless it has an offset.
int64_t ReadTime(std::string_view field, const json::value& value);
IpAddress ReadAddress(std::string_view field, const json::value& value);
IpPrefix ReadPrefix(std::string_view field, const json::value& value);
Endpoint ReadEndpoint(std::string_view field, const json::value& value);

// These return the spelling that responses use, or nothing if `text` is invalid. A prefix keeps its host bits.
std::optional<std::string> CanonicalizePrefix(std::string_view text);
std::optional<std::string> CanonicalizeMacAddress(std::string text);

// Tracks which fields were taken, so that Finish() can refuse the others: no field is ever ignored.
class FieldReader {
 public:
  // `object` outlives the reader.
  FieldReader(std::string_view name, const json::value& object);

  const json::object& GetObject() const { return object_; }

  // These return null or nothing if the field is absent. The typed ones refuse a JSON null unless they say otherwise.
  const json::value* Peek(std::string_view field) const { return object_.if_contains(field); }
  const json::value* Take(std::string_view field);
  const json::value* TakeUnlessNull(std::string_view field);
  std::optional<std::string> TakeText(std::string_view field);
  // Null counts as "".
  std::optional<std::string> TakeNullableText(std::string_view field);
  // Null and "" count as absent.
  std::optional<std::string> TakeNonEmptyText(std::string_view field);
  std::optional<int64_t> TakeInteger(std::string_view field, int64_t minimum, int64_t maximum);
  // Null counts as absent.
  std::optional<int64_t> TakeNullableInteger(std::string_view field, int64_t minimum, int64_t maximum);
  std::optional<bool> TakeBoolean(std::string_view field);
  const json::array* TakeArray(std::string_view field, size_t max_size);
  // Null counts as an empty list.
  const json::array* TakeNullableArray(std::string_view field, size_t max_size);

  const json::value& TakeRequired(std::string_view field);
  // For a Neutron field of which only one value is implemented. Null stands for an empty list.
  void TakeConstant(std::string_view field, const json::value& supported);

  void Finish() const;

 private:
  std::string_view name_;
  const json::object& object_;
  absl::InlinedVector<const json::value*, 16> taken_;
};

}  // namespace epochwall::api

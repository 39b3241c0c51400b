#include "control/api/request/field_reader.h"

#include <fmt/format.h>
#include <netinet/ether.h>

#include <algorithm>
#include <charconv>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/time/time.h"
#include "control/api/request/api_error.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxNestingDepth = 16;

std::string FormatValue(const json::value& value) {
  return value.is_string() ? std::string(value.get_string()) : json::serialize(value);
}

const json::object& ReadObject(std::string_view field, const json::value& value) {
  if (!value.is_object()) ThrowInvalidValue(field, value, "is not an object");
  return value.get_object();
}

}  // namespace

json::value ParseBody(std::string_view body) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (body.starts_with(kByteOrderMark)) body.remove_prefix(kByteOrderMark.size());
  if (body.empty()) return json::object();
  json::parse_options options;
  options.max_depth = kMaxNestingDepth;
  json::error_code error;
  json::value value = json::parse(body, error, {}, options);
  if (error) {
    throw ApiError(400, "MalformedRequestBody",
                   fmt::format("The body is not JSON of at most {} levels: {}.", kMaxNestingDepth, error.message()));
  }
  return value;
}

void ThrowInvalidValue(std::string_view field, const json::value& value, std::string_view problem) {
  ThrowInvalidInput(field, FormatValue(value), problem);
}

std::string_view ReadText(std::string_view field, const json::value& value) {
  if (!value.is_string()) ThrowInvalidValue(field, value, "is not a string");
  const std::string_view text = value.get_string();
  const size_t character_count = std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
  if (character_count > kMaxTextLength) {
    ThrowInvalidInput(field, text, fmt::format("exceeds the maximum length of {}", kMaxTextLength));
  }
  if (text.find('\0') != std::string_view::npos) ThrowInvalidInput(field, text, "contains a NUL character");
  return text;
}

int64_t ReadInteger(std::string_view field, const json::value& value, int64_t minimum, int64_t maximum) {
  int64_t number = 0;
  bool is_valid = value.is_int64();
  if (is_valid) {
    number = value.get_int64();
  } else if (const json::string* text = value.if_string()) {
    const auto [end, error] = std::from_chars(text->begin(), text->end(), number);
    is_valid = error == std::errc() && end == text->end();
  }
  if (!is_valid || number < minimum || number > maximum) {
    ThrowInvalidValue(field, value, fmt::format("is not an integer from {} to {}", minimum, maximum));
  }
  return number;
}

bool ReadBoolean(std::string_view field, const json::value& value) {
  const std::string text = absl::AsciiStrToLower(FormatValue(value));
  if (bool result = false; absl::SimpleAtob(text, &result)) return result;
  if (text == "on" || text == "off") return text == "on";
  ThrowInvalidValue(field, value, "is not a Boolean");
}

const json::array& ReadArray(std::string_view field, const json::value& value, size_t max_size) {
  if (!value.is_array()) ThrowInvalidValue(field, value, "is not a list");
  if (value.get_array().size() > max_size) {
    ThrowBadRequest(fmt::format("Invalid input for {}. Reason: {} items exceed the limit of {}.", field,
                                value.get_array().size(), max_size));
  }
  return value.get_array();
}

int64_t ReadTime(std::string_view field, const json::value& value) {
  const std::string text(ReadText(field, value));
  absl::Time time;
  for (const char* format : {absl::RFC3339_full, "%Y-%m-%dT%H:%M:%E*S", "%Y-%m-%d"}) {
    if (absl::ParseTime(format, text, &time, nullptr)) return std::max<int64_t>(absl::ToUnixSeconds(time), 0);
  }
  ThrowInvalidInput(field, text, "is not an ISO 8601 time");
}

IpAddress ReadAddress(std::string_view field, const json::value& value) {
  const auto address = IpAddress::Parse(ReadText(field, value));
  if (!address) ThrowInvalidValue(field, value, "is not a valid IP address");
  return *address;
}

IpPrefix ReadPrefix(std::string_view field, const json::value& value) {
  const auto prefix = IpPrefix::Parse(ReadText(field, value));
  if (!prefix) ThrowInvalidValue(field, value, "is not a valid CIDR");
  return *prefix;
}

Endpoint ReadEndpoint(std::string_view field, const json::value& value) {
  const auto endpoint = Endpoint::Parse(ReadText(field, value));
  if (!endpoint || endpoint->port == 0) ThrowInvalidValue(field, value, "is not IP:PORT with an IPv4 address");
  return *endpoint;
}

std::optional<std::string> CanonicalizePrefix(std::string_view text) {
  const auto prefix = IpPrefix::Parse(text);
  if (!prefix) return std::nullopt;
  return fmt::format("{}/{}", IpAddress::Parse(text.substr(0, text.find('/'))).value().ToString(), prefix->length);
}

std::optional<std::string> CanonicalizeMacAddress(std::string text) {
  constexpr size_t kTextLength = 17;
  std::ranges::replace(text, '-', ':');
  ether_addr address{};
  if (text.size() != kTextLength || ether_aton_r(text.c_str(), &address) == nullptr) return std::nullopt;
  return fmt::format("{:02x}", fmt::join(address.ether_addr_octet, ":"));
}

FieldReader::FieldReader(std::string_view name, const json::value& object)
    : name_(name), object_(ReadObject(name, object)) {}

const json::value* FieldReader::Take(std::string_view field) {
  const json::value* value = Peek(field);
  if (value != nullptr) taken_.push_back(value);
  return value;
}

const json::value* FieldReader::TakeUnlessNull(std::string_view field) {
  const json::value* value = Take(field);
  return value != nullptr && !value->is_null() ? value : nullptr;
}

std::optional<std::string> FieldReader::TakeText(std::string_view field) {
  const json::value* value = Take(field);
  if (value == nullptr) return std::nullopt;
  return std::string(ReadText(field, *value));
}

std::optional<std::string> FieldReader::TakeNullableText(std::string_view field) {
  const json::value* value = Take(field);
  if (value == nullptr) return std::nullopt;
  return std::string(value->is_null() ? "" : ReadText(field, *value));
}

std::optional<std::string> FieldReader::TakeNonEmptyText(std::string_view field) {
  std::optional<std::string> text = TakeNullableText(field);
  if (text && text->empty()) text.reset();
  return text;
}

std::optional<int64_t> FieldReader::TakeInteger(std::string_view field, int64_t minimum, int64_t maximum) {
  const json::value* value = Take(field);
  if (value == nullptr) return std::nullopt;
  return ReadInteger(field, *value, minimum, maximum);
}

std::optional<int64_t> FieldReader::TakeNullableInteger(std::string_view field, int64_t minimum, int64_t maximum) {
  return TakeUnlessNull(field) == nullptr ? std::nullopt : TakeInteger(field, minimum, maximum);
}

std::optional<bool> FieldReader::TakeBoolean(std::string_view field) {
  const json::value* value = Take(field);
  if (value == nullptr) return std::nullopt;
  return ReadBoolean(field, *value);
}

const json::array* FieldReader::TakeArray(std::string_view field, size_t max_size) {
  const json::value* value = Take(field);
  return value == nullptr ? nullptr : &ReadArray(field, *value, max_size);
}

const json::array* FieldReader::TakeNullableArray(std::string_view field, size_t max_size) {
  static const json::array kEmpty;
  const json::value* value = Take(field);
  if (value == nullptr) return nullptr;
  return value->is_null() ? &kEmpty : &ReadArray(field, *value, max_size);
}

const json::value& FieldReader::TakeRequired(std::string_view field) {
  const json::value* value = Take(field);
  if (value == nullptr) ThrowBadRequest(fmt::format("Required attribute '{}' not specified in {}.", field, name_));
  return *value;
}

void FieldReader::TakeConstant(std::string_view field, const json::value& supported) {
  const json::value* value = Take(field);
  if (value == nullptr || (value->is_null() && supported.is_array())) return;
  if (supported.is_bool() ? ReadBoolean(field, *value) == supported.get_bool() : *value == supported) return;
  ThrowInvalidValue(field, *value, fmt::format("is not supported; the only value is {}", json::serialize(supported)));
}

void FieldReader::Finish() const {
  for (const auto& entry : object_) {
    if (std::ranges::find(taken_, &entry.value()) != taken_.end()) continue;
    ThrowBadRequest(fmt::format("Unrecognized attribute(s) {} with value {} in {}: unknown, read-only or unsupported.",
                                Quote(entry.key()), Quote(FormatValue(entry.value())), name_));
  }
}

}  // namespace epochwall::api

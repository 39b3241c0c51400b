#include "control/api/request/call.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "control/api/request/api_error.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxTargetBytes = 16 << 10;
constexpr size_t kMaxParameterCount = 256;

// Percent-decoding can produce any bytes, but stored and returned text must be UTF-8. The JSON parser checks that.
std::string CheckUtf8(std::string text) {
  if (std::ranges::all_of(text, [](char byte) { return (byte & 0x80) == 0; })) return text;
  json::error_code error;
  json::parse(json::serialize(json::string_view(text)), error);
  if (error) ThrowInvalidInput("path", text, "is not UTF-8");
  return text;
}

}  // namespace

std::string EncodeUrlComponent(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

Call Call::Parse(std::string_view method, std::string_view target) {
  if (target.size() > kMaxTargetBytes)
    ThrowInvalidInput("path", target, fmt::format("exceeds {} bytes", kMaxTargetBytes));
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) ThrowInvalidInput("path", target, "is not a valid URL path and query");
  Call call;
  call.method = method;
  call.path = target.substr(0, target.find('?'));
  for (std::string segment : url->segments()) call.segments.push_back(CheckUtf8(std::move(segment)));
  if (!call.segments.empty() && call.segments.back().empty()) call.segments.pop_back();
  // These extensions put their collections under a prefix. Joined with it, each is one segment like any other.
  if (std::vector<std::string>& segments = call.segments;
      segments.size() > 2 && segments[0] == "v2.0" && (segments[1] == "qos" || segments[1] == "log")) {
    segments[1] += "/" + segments[2];
    segments.erase(segments.begin() + 2);
  }
  // Neutron routes the tags of a QoS policy without the prefix too.
  if (call.segments.size() > 3 && call.segments[0] == "v2.0" && call.segments[1] == "policies" &&
      call.segments[3] == "tags") {
    call.segments[1] = "qos/policies";
  }
  // Neutron accepts a format suffix on a collection or an ID. In a tag or a host ID it is part of the name.
  constexpr std::string_view kSuffix = ".json";
  if ((call.HasPath({"v2.0", "*"}) || call.HasPath({"v2.0", "*", "*"})) && call.segments.back().ends_with(kSuffix)) {
    call.segments.back().resize(call.segments.back().size() - kSuffix.size());
  }
  if (url->encoded_params().size() > kMaxParameterCount) {
    ThrowBadRequest(fmt::format("The query has more than {} parameters.", kMaxParameterCount));
  }
  boost::urls::encoding_opts form_encoding;
  form_encoding.space_as_plus = true;
  for (const auto& parameter : url->encoded_params()) {
    // As in Neutron, an empty `fields`, `sort_key` or `sort_dir` counts as absent.
    const bool is_list = parameter.key == "fields" || parameter.key == "sort_key" || parameter.key == "sort_dir";
    if (parameter.key.empty() || (is_list && parameter.value.empty())) continue;
    call.parameters.emplace_back(CheckUtf8(parameter.key.decode(form_encoding)),
                                 CheckUtf8(parameter.value.decode(form_encoding)));
  }
  return call;
}

bool Call::HasPath(std::initializer_list<std::string_view> pattern) const {
  return std::ranges::equal(pattern, segments, [](std::string_view expected, std::string_view segment) {
    return expected == "*" || expected == segment;
  });
}

std::vector<std::string> Call::ListParameters(std::string_view name) const {
  std::vector<std::string> values;
  for (const auto& [key, value] : parameters) {
    if (key == name) values.push_back(value);
  }
  return values;
}

std::optional<std::string> Call::FindParameter(std::string_view name) const {
  std::vector<std::string> values = ListParameters(name);
  if (values.empty()) return std::nullopt;
  if (std::ranges::count(values, values.back()) != std::ssize(values)) {
    ThrowBadRequest(fmt::format("The query parameter {} has {} values; expected one.", Quote(name), values.size()));
  }
  return std::move(values.back());
}

std::optional<int64_t> Call::FindIntegerParameter(std::string_view name, int64_t maximum) const {
  const auto text = FindParameter(name);
  if (!text) return std::nullopt;
  return ReadInteger(name, json::value(*text), 0, maximum);
}

void Call::RefuseParametersExcept(std::initializer_list<std::string_view> names) const {
  for (const auto& [key, value] : parameters) {
    if (std::ranges::find(names, key) != names.end()) continue;
    ThrowBadRequest(fmt::format("Unsupported query parameter {} with value {}.", Quote(key), Quote(value)));
  }
}

const json::value& Call::GetBodyField(std::string_view name) const {
  FieldReader envelope("the request body", *body);
  const json::value& value = envelope.TakeRequired(name);
  envelope.Finish();
  return value;
}

void Call::ThrowUnknownPath() const {
  throw ApiError(404, "HTTPNotFound", fmt::format("The resource {} could not be found.", Quote(path)));
}

void Call::ThrowUnsupportedMethod() const {
  throw ApiError(405, "HTTPMethodNotAllowed", fmt::format("{} does not support {}.", Quote(path), Quote(method)));
}

}  // namespace epochwall::api

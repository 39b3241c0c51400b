#include "control/api/store/resource_ids.h"

#include <algorithm>
#include <boost/uuid/string_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "common/crypto.h"

namespace epochwall::api {

bool IsUuid(std::string_view text) {
  const std::string id(text);
  try {
    return absl::EqualsIgnoreCase(to_string(boost::uuids::string_generator()(id)), id);
  } catch (const std::runtime_error&) {
    return false;
  }
}

bool IsProjectId(std::string_view text) {
  constexpr size_t kDigitCount = 32;
  return text.size() == kDigitCount && std::ranges::all_of(text, absl::ascii_isxdigit);
}

uint64_t ComputePortFingerprint(const std::string& project_id, const std::string& port_id) {
  return ComputeFingerprint(project_id + "/" + port_id);
}

uint64_t ComputeProjectFingerprint(const std::string& project_id) { return ComputeFingerprint(project_id); }

}  // namespace epochwall::api

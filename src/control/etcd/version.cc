#include "control/etcd/version.h"

#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

namespace epochwall::etcd {

int ParseMinorVersion(std::string_view version_output) {
  constexpr std::string_view kPrefix = "etcd Version: 3.";
  constexpr int kFirstVersionWithLearners = 4;
  int minor_version = 0;
  if (const size_t offset = version_output.find(kPrefix); offset != std::string_view::npos) {
    std::from_chars(version_output.begin() + offset + kPrefix.size(), version_output.end(), minor_version);
  }
  if (minor_version >= kFirstVersionWithLearners) return minor_version;
  throw std::runtime_error(fmt::format("`etcd --version` prints '{}'; expected version 3.{} or a later 3.x",
                                       version_output.substr(0, version_output.find('\n')), kFirstVersionWithLearners));
}

}  // namespace epochwall::etcd

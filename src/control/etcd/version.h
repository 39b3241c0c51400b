// The releases of etcd that a member can run.
#pragma once

#include <string_view>

namespace epochwall::etcd {

// Returns N for etcd 3.N, from the output of `etcd --version`. Throws std::runtime_error unless N is at least 4.
int ParseMinorVersion(std::string_view version_output);

}  // namespace epochwall::etcd

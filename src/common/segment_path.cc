#include "common/segment_path.h"

#include <fmt/format.h>
#include <unistd.h>

#include "absl/strings/escaping.h"
#include "common/crypto.h"

namespace epochwall {

std::filesystem::path GetSegmentPath(std::string_view cluster_id, std::string_view host_id) {
  constexpr size_t kHashByteCount = 16;
  const std::string hash = ComputeSha256(fmt::format("{}\n{}", cluster_id, host_id)).substr(0, kHashByteCount);
  return fmt::format("/dev/shm/epochwall-{}/{}.segment", geteuid(), absl::BytesToHexString(hash));
}

}  // namespace epochwall

// Where switches keep their connection tables. See src/switch/daemon/shared_segment.h.
#pragma once

#include <filesystem>
#include <string_view>

namespace epochwall {

inline constexpr char kSegmentExtension[] = ".segment";

// This user's directory in /dev/shm.
std::filesystem::path GetSegmentDirectory();
std::filesystem::path GetSegmentPath(std::string_view cluster_id, std::string_view host_id);

}  // namespace epochwall

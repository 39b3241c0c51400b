// Reads Keystone credentials in the two forms that OpenStack's clients use. Every function throws CommandError.
#pragma once

#include <filesystem>
#include <optional>

#include "proto/keystone.pb.h"

namespace epochwall::cluster {

// If `cloud_name` is empty, the file must have one cloud, or one that is named "epochwall".
proto::KeystoneCredentials ReadCloudsFile(const std::filesystem::path& path, std::string cloud_name = {});
// The cloud OS_CLOUD of the user's clouds.yaml, or else OS_AUTH_URL, OS_USERNAME and so on. Nothing if neither is set.
std::optional<proto::KeystoneCredentials> FindEnvironmentCredentials();

}  // namespace epochwall::cluster

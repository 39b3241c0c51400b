#include "cli/cluster/keystone_credentials.h"

#include <fmt/format.h>

#include "absl/functional/function_ref.h"
#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"
#include "cli/cluster/yaml_document.h"
#include "common/command_error.h"
#include "common/files.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;
using Auth = proto::KeystoneCredentials::Auth;
// Returns an empty string for an absent field.
using FieldSource = absl::FunctionRef<std::string(const std::string& field)>;

std::string GetEnvironment(const std::string& name) {
  const char* const value = getenv(name.c_str());
  return value != nullptr ? value : "";
}

std::string_view FindMissingField(const Auth& auth) {
  if (!auth.auth_url().starts_with("https://") && !auth.auth_url().starts_with("http://"))
    return "an auth_url that starts with https:// or http://";
  if (!auth.application_credential_id().empty())
    return auth.application_credential_secret().empty() ? "application_credential_secret" : "";
  if (auth.password().empty()) return "password or application_credential_id";
  if (auth.username().empty() && auth.user_id().empty()) return "username or user_id";
  if (auth.project_name().empty() && auth.project_id().empty() && auth.system_scope().empty())
    return "project_name, project_id or system_scope";
  return "";
}

proto::KeystoneCredentials BuildCredentials(const std::string& origin, FieldSource read_auth_field,
                                            FieldSource read_cloud_field) {
  proto::KeystoneCredentials credentials;
  for (int index = 0; index < Auth::descriptor()->field_count(); ++index) {
    const auto* const field = Auth::descriptor()->field(index);
    Auth::GetReflection()->SetString(credentials.mutable_auth(), field, read_auth_field(field->name()));
  }
  if (const std::string_view field = FindMissingField(credentials.auth()); !field.empty())
    throw CommandError(ExitCode::kUsage, fmt::format("{}: the Keystone credentials lack {}", origin, field));
  credentials.set_region_name(read_cloud_field("region_name"));
  credentials.set_interface(std::string(absl::StripSuffix(read_cloud_field("interface"), "URL")));
  credentials.set_cacert(read_cloud_field("cacert"));
  if (!credentials.cacert().empty()) credentials.set_ca_certificates(ReadTextFile(credentials.cacert()));
  return credentials;
}

}  // namespace

proto::KeystoneCredentials ReadCloudsFile(const fs::path& path, std::string cloud_name) {
  try {
    const YAML::Node root = ParseYamlDocument(ReadTextFile(path));
    if (!root.IsMap() || !root["clouds"] || !root["clouds"].IsMap())
      throw CommandError(ExitCode::kUsage, fmt::format("{} has no mapping named clouds", path.string()));
    const YAML::Node clouds = root["clouds"];
    if (cloud_name.empty()) cloud_name = clouds.size() == 1 ? clouds.begin()->first.Scalar() : "epochwall";
    const YAML::Node cloud = clouds[cloud_name];
    if (!cloud || !cloud.IsMap() || !cloud["auth"])
      throw CommandError(ExitCode::kUsage, fmt::format("{} has no clouds.{}.auth", path.string(), cloud_name));
    const auto read_field = [](const YAML::Node& parent, const std::string& field) {
      return parent[field] && !parent[field].IsNull() ? parent[field].as<std::string>() : "";
    };
    return BuildCredentials(path.string(), std::bind_front(read_field, cloud["auth"]),
                            std::bind_front(read_field, cloud));
  } catch (const YAML::Exception& error) {
    throw CommandError(ExitCode::kUsage, fmt::format("{}: line {}: {}", path.string(), error.mark.line + 1, error.msg));
  }
}

std::optional<proto::KeystoneCredentials> FindEnvironmentCredentials() {
  if (const std::string cloud_name = GetEnvironment("OS_CLOUD"); !cloud_name.empty()) {
    for (const std::string& path : std::initializer_list<std::string>{
             GetEnvironment("OS_CLIENT_CONFIG_FILE"), "clouds.yaml",
             GetEnvironment("HOME") + "/.config/openstack/clouds.yaml", "/etc/openstack/clouds.yaml"}) {
      if (fs::exists(path)) return ReadCloudsFile(path, cloud_name);
    }
    throw CommandError(ExitCode::kUsage, "OS_CLOUD is set, but there is no clouds.yaml; set OS_CLIENT_CONFIG_FILE");
  }
  if (GetEnvironment("OS_AUTH_URL").empty()) return std::nullopt;
  const auto read_variable = [](const std::string& field) {
    return GetEnvironment("OS_" + absl::AsciiStrToUpper(field));
  };
  return BuildCredentials("the OS_ variables", read_variable, read_variable);
}

}  // namespace epochwall::cluster

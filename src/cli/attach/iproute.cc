#include "cli/attach/iproute.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "absl/strings/str_split.h"
#include "cli/client/json_fields.h"
#include "common/command_error.h"
#include "common/files.h"

namespace epochwall::attach {
namespace {

namespace json = boost::json;
using client::GetText;

constexpr std::string_view kAliasPrefix = "epochwall:";

}  // namespace

std::string RunNetworkCommand(const char* program, const std::string& namespace_name, const std::string& command,
                              const std::string& last_argument) {
  std::vector<std::string> words = absl::StrSplit(command, ' ');
  if (!last_argument.empty()) words.push_back(last_argument);
  if (!namespace_name.empty()) words.insert(words.begin(), {"-netns", namespace_name});
  words.insert(words.begin(), program);
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const FileDescriptor output(memfd_create(program, MFD_CLOEXEC));
  if (!output.is_open()) ThrowSystemError(fmt::format("create a file for the output of {}", program));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  pid_t process = 0;
  int error = posix_spawnp(&process, program, &actions, nullptr, arguments.data(), environ);
  if (error == ENOENT) {  // Even root's PATH may lack the directory of `tc`.
    error =
        posix_spawn(&process, fmt::format("/sbin/{}", program).c_str(), &actions, nullptr, arguments.data(), environ);
  }
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw CommandError(ExitCode::kFailure, fmt::format("cannot run {}, from the package {}: {}", program,
                                                       program == std::string_view("nft") ? "nftables" : "iproute2",
                                                       std::generic_category().message(error)));
  }
  int status = 0;
  if (waitpid(process, &status, 0) != process || status != 0) {
    throw CommandError(ExitCode::kFailure, fmt::format("'{} {}' failed", program, command));
  }
  return ReadFile(fmt::format("/proc/self/fd/{}", output.get()));
}

json::array ListNetworkObjects(const std::string& namespace_name, const std::string& command) {
  json::parse_options options;
  options.allow_invalid_utf8 = true;  // The VM chooses its devices' names.
  return json::parse(RunNetworkCommand("ip", namespace_name, "-json " + command), {}, options).as_array();
}

std::vector<TunLink> ListTunLinks(const std::string& namespace_name) {
  std::vector<TunLink> links;
  for (const json::value& item : ListNetworkObjects(namespace_name, "-details address show type tun")) {
    if (!item.as_object().contains("ifname")) continue;  // `ip` prints such an item for a link of another type.
    const std::string alias = GetText(item, "ifalias");
    TunLink link{.name = GetText(item, "ifname"),
                 .index = item.at("ifindex").to_number<uint32_t>(),
                 .has_carrier = std::ranges::count(item.at("flags").as_array(), json::value("LOWER_UP")) != 0,
                 .port_id = alias.starts_with(kAliasPrefix) ? alias.substr(kAliasPrefix.size()) : ""};
    for (const json::value& address : item.at("addr_info").as_array()) {
      if (GetText(address, "scope") != "link")
        link.addresses.push_back(IpAddress::Parse(GetText(address, "local")).value());
    }
    links.push_back(std::move(link));
  }
  return links;
}

std::string MakeLinkAlias(const std::string& port_id) { return fmt::format("{}{}", kAliasPrefix, port_id); }

}  // namespace epochwall::attach

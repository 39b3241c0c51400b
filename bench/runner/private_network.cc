#include "bench/runner/private_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "absl/cleanup/cleanup.h"
#include "common/command_error.h"

namespace epochwall::bench {
namespace {

// Debian keeps nft outside an ordinary user's PATH.
constexpr char kNftProgram[] = "/usr/sbin/nft";

void WriteProcessFile(const std::string& name, const std::string& contents) {
  WriteAll(OpenFile("/proc/self/" + name, O_WRONLY), contents);
}

void EnterUserNamespace() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWUSER) != 0) ThrowSystemError("create a user namespace for partitions");
  WriteProcessFile("setgroups", "deny");
  WriteProcessFile("uid_map", fmt::format("0 {} 1", user));
  WriteProcessFile("gid_map", fmt::format("0 {} 1", group));
}

void EnableLoopback() {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{.ifr_ifrn = {"lo"}};
  request.ifr_flags = IFF_UP;
  if (ioctl(control.get(), SIOCSIFFLAGS, &request) != 0) ThrowSystemError("bring up the loopback interface");
}

void RunScript(const char* program, const char* option, const std::string& script) {
  const FileDescriptor input(memfd_create("script", MFD_CLOEXEC));
  WriteAll(input, script);
  lseek(input.get(), 0, SEEK_SET);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const absl::Cleanup destroy_actions = [&] { posix_spawn_file_actions_destroy(&actions); };
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  const char* arguments[] = {program, option, "-", nullptr};
  pid_t process = 0;
  int status = 0;
  if (posix_spawn(&process, program, &actions, nullptr, const_cast<char**>(arguments), environ) != 0 ||
      waitpid(process, &status, 0) != process || status != 0) {
    throw CommandError(ExitCode::kFailure, fmt::format("{} failed with the wait status {}", program, status));
  }
}

void RunNft(const std::string& script) { RunScript(kNftProgram, "-f", script); }

// Dropping on input, not on output, keeps the sender from seeing an error, as in a real network.
void AddInputRules(const std::string& table, const std::string& rules) {
  RunNft(fmt::format("table ip {} {{\nchain input {{\ntype filter hook input priority 0;\n{}}}\n}}\n", table, rules));
}

std::string FormatAddressSet(const cluster::NodeList& nodes) {
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const cluster::Node* node : nodes) addresses.push_back(node->address());
  return fmt::format("{{ {} }}", fmt::join(addresses, ", "));
}

}  // namespace

void RunIp(const std::string& script) { RunScript("/usr/sbin/ip", "-batch", script); }

PrivateNetwork::PrivateNetwork() {
  if (access(kNftProgram, X_OK) != 0) {
    throw CommandError(ExitCode::kFailure, fmt::format("partitions need {}, from the package nftables", kNftProgram));
  }
  if (geteuid() != 0) EnterUserNamespace();
  if (unshare(CLONE_NEWNET) != 0) ThrowSystemError("create a network namespace for partitions");
  EnableLoopback();
}

void PrivateNetwork::Cut(const std::string& name, const cluster::NodeList& side, const cluster::NodeList& other_side,
                         bool is_one_way, const cluster::NodeList& etcd_members) const {
  const auto format_rule = [](const cluster::NodeList& sources, const cluster::NodeList& destinations) {
    return fmt::format("ip saddr {} ip daddr {} drop\n", FormatAddressSet(sources), FormatAddressSet(destinations));
  };
  std::string rules = format_rule(side, other_side) + (is_one_way ? "" : format_rule(other_side, side));
  for (const cluster::Node* member : etcd_members) {
    rules += fmt::format("ip saddr {} tcp sport {} drop\n", member->address(),
                         Endpoint::ParseField("peer_address", member->peer_address()).port);
  }
  AddInputRules(name, rules);
}

void PrivateNetwork::LosePackets(const std::string& name, const cluster::NodeList& switches, double share) const {
  constexpr int kModulus = 1'000'000;
  std::vector<std::string> tunnels;
  tunnels.reserve(switches.size());
  for (const cluster::Node* node : switches) {
    tunnels.push_back(
        fmt::format("{} . {}", node->address(), Endpoint::ParseField("tunnel_address", node->tunnel_address()).port));
  }
  AddInputRules(name, fmt::format("ip daddr . udp dport {{ {} }} numgen random mod {} <= {:.0f} drop\n",
                                  fmt::join(tunnels, ", "), kModulus, share * kModulus - 1));
}

void PrivateNetwork::Heal(const std::string& name) const { RunNft(fmt::format("delete table ip {}\n", name)); }

}  // namespace epochwall::bench

#include "switch/daemon/keeper_link.h"

#include <sys/wait.h>

#include "common/logging.h"
#include "switch/keeper/keeper_process.h"

namespace epochwall::vswitch {
namespace {

constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kRestartDelay = 1s;
constexpr Duration kRetryDelay = 60s;

}  // namespace

std::optional<LocalMessage> KeeperLink::FetchSockets(proto::KeptSockets& sockets) {
  connection_ = keeper::ConnectToKeeper(options_.tunnel_address);
  if (!connection_.is_open()) return std::nullopt;
  std::optional<LocalMessage> message = ReceiveLocalMessage(connection_, BootClock::now() + kAnswerTimeout);
  if (message && sockets.ParseFromString(message->bytes) && sockets.identity() == options_.identity) return message;
  StopKeeper();
  return std::nullopt;
}

void KeeperLink::Start() try {
  waitpid(-1, nullptr, WNOHANG);  // A keeper is this process's only child.
  if (!connection_.is_open()) connection_ = keeper::ConnectToKeeper(options_.tunnel_address);
  if (!connection_.is_open()) connection_ = keeper::StartKeeper(options_.tunnel_address, options_.state_directory);
  watcher_.emplace(loop_, connection_.get(), [this] {
    // After a reconnection the keeper sends what it has stored.
    if (!ReceiveLocalMessage(connection_, Instant())) ScheduleStart(kRestartDelay);
  });
  StoreSockets();
} catch (const std::system_error& error) {
  spdlog::warn("cannot start the socket keeper: {}", error.what());
  ScheduleStart(kRetryDelay);
}

void KeeperLink::StoreSockets() { SendSockets({}, Instant()); }

void KeeperLink::StoreBeforeExit(proto::KeptSockets kept) {
  SendSockets(std::move(kept), BootClock::now() + kAnswerTimeout);
}

void KeeperLink::SendSockets(proto::KeptSockets sockets, Instant deadline) {
  if (!watcher_) return;
  DescriptorList descriptors;
  sockets.set_identity(options_.identity);
  options_.export_sockets(sockets, descriptors);
  if (!SendLocalMessage(connection_, sockets.SerializeAsString(), descriptors, deadline)) ScheduleStart(kRestartDelay);
}

void KeeperLink::StopKeeper() {
  watcher_.reset();
  connection_ = FileDescriptor();
  keeper::StopKeeper(options_.tunnel_address);
  waitpid(-1, nullptr, WNOHANG);
}

void KeeperLink::ScheduleStart(Duration delay) {
  spdlog::warn("no socket keeper is connected, so a kill would lose packets; next attempt in {} s", delay / 1s);
  watcher_.reset();
  connection_ = FileDescriptor();
  retry_timer_.StartAfter(delay, [this] { Start(); });
}

}  // namespace epochwall::vswitch

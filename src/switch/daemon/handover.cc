#include "switch/daemon/handover.h"

#include <sys/eventfd.h>

#include <csignal>

#include "common/logging.h"
#include "common/process.h"

namespace epochwall::vswitch {
namespace {

// How long packets wait for a successor that is paused or slow.
constexpr Duration kClaimTimeout = 50ms;
constexpr Duration kClaimTimeoutPerChangedPage = 10us;
constexpr int kMaxClaimCount = 20;
// More pages would take milliseconds to index, so the first attempts do that while the predecessor forwards.
constexpr int64_t kMaxChangedPageCount = 500;
constexpr int kMaxDeclineCount = 5;
constexpr std::string_view kDeclineMessage = "decline";
constexpr Duration kOfferTimeout = 5s;
// The policy cache may have to be compacted first.
constexpr Duration kStateTimeout = 30s;
constexpr Duration kExitTimeout = 1s;
constexpr Duration kProgressTimeout = 5 * HandoverClient::kProgressInterval;
constexpr Duration kBacklogTimeout = 5s;
constexpr int kVersion = 3;  // See docs/formats.md, "Versions".

std::string FormatIdentity(int version, std::string_view identity) {
  return fmt::format("handover {}, {}", version, identity);
}

std::string GetSocketName(Endpoint tunnel_address) { return "epochwall/handover/" + tunnel_address.ToString(); }

int64_t CountChangedPages(const proto::HandoverState& state) {
  return std::ranges::count(state.core().unchanged_pages(), 0);
}

bool IsAtEndOfStream(const FileDescriptor& socket) {
  char byte = 0;
  const ssize_t size = recv(socket.get(), &byte, 1, MSG_PEEK | MSG_DONTWAIT);
  return size == 0 || (size < 0 && errno == ECONNRESET);
}

bool TakeToken(const FileDescriptor& token) {
  eventfd_t value = 0;
  return eventfd_read(token.get(), &value) == 0;
}

}  // namespace

FileDescriptor HandoverServer::Listen(Endpoint tunnel_address) { return ListenLocally(GetSocketName(tunnel_address)); }

HandoverServer::HandoverServer(EventLoop& loop, FileDescriptor listener, Owner& owner)
    : loop_(loop),
      owner_(owner),
      acceptor_(loop, std::move(listener), std::bind_front(&HandoverServer::AcceptSuccessor, this)) {}

void HandoverServer::AcceptSuccessor(FileDescriptor socket) {
  const std::optional<ucred> peer = GetPeerCredentials(socket);
  if (!peer || peer->uid != geteuid()) return;
  successor_.reset();  // The new offer restarts the tracking of changed pages.
  const FileDescriptor process = OpenProcess(getpid());
  proto::HandoverOffer offer;
  DescriptorList descriptors;
  offer.set_process_descriptor(descriptors.Add(process));
  owner_.MakeOffer(offer, descriptors);
  if (!SendLocalMessage(socket, offer.SerializeAsString(), descriptors, Instant())) return;
  successor_ = std::make_shared<Successor>();
  successor_->socket = std::move(socket);
  successor_->process = OpenProcess(peer->pid);
  successor_->watcher.emplace(loop_, successor_->socket.get(), [this] { ReceiveRequest(); });
}

void HandoverServer::ReceiveRequest() {
  const std::optional<LocalMessage> message = ReceiveLocalMessage(successor_->socket, Instant());
  if (!message) {
    spdlog::warn("a successor exited before it took over");
    return successor_.reset();
  }
  if (message->bytes == kDeclineMessage) return;
  owner_.FlushCache([this, successor = std::weak_ptr(successor_)] {
    if (!successor.expired()) SendState();
  });
}

void HandoverServer::SendState() {
  const FileDescriptor token(eventfd(1, EFD_NONBLOCK | EFD_CLOEXEC));
  proto::HandoverState state;
  DescriptorList descriptors;
  state.set_token_descriptor(descriptors.Add(token));
  state.set_listener_descriptor(descriptors.Add(acceptor_.socket()));
  if (!token.is_open() || !owner_.ExportState(state, descriptors)) return successor_.reset();
  const FileDescriptor& socket = successor_->socket;
  const std::string bytes = state.SerializeAsString();
  // Held packets can be many megabytes.
  const Instant deadline =
      BootClock::now() + kClaimTimeout + bytes.size() * 10ns + CountChangedPages(state) * kClaimTimeoutPerChangedPage;
  const bool is_sent = SendLocalMessage(socket, bytes, descriptors, deadline);
  const bool is_answered = is_sent && WaitUntilReadable(socket, deadline);
  if (!TakeToken(token)) {
    if (!state.backlog_tenants().empty())
      SendLocalMessage(socket, owner_.ExportBacklog(), {}, BootClock::now() + kBacklogTimeout);
    return WaitForDismissal();
  }
  if (!is_answered) spdlog::warn("a successor did not take over before the timeout; forwarding continues");
  if (!is_sent) successor_.reset();
}

// A service manager must find the successor in the pid file when this process exits.
void HandoverServer::WaitForDismissal() {
  proto::HandoverProgress progress;
  while (const auto message = ReceiveLocalMessage(successor_->socket, BootClock::now() + kProgressTimeout)) {
    if (progress.ParseFromString(message->bytes) && progress.is_complete())
      return owner_.ExitAfterHandover(successor_->process);
  }
  // A failing successor logs its error after it has closed the socket.
  if (IsAtEndOfStream(successor_->socket)) WaitUntilReadable(successor_->process, BootClock::now() + kProgressTimeout);
  SignalProcess(successor_->process, SIGKILL);
  WaitUntilReadable(successor_->process, BootClock::now() + kProgressTimeout);
  owner_.RestartAfterHandover(progress.pid_file());
}

std::string FormatOfferIdentity(std::string_view identity) { return FormatIdentity(kVersion, identity); }

HandoverClient::HandoverClient(Endpoint tunnel_address, std::string_view identity)
    : socket_(ConnectLocally(GetSocketName(tunnel_address))) {
  std::optional<LocalMessage> message;
  if (IsPeerOfSameUser(socket_)) message = ReceiveLocalMessage(socket_, BootClock::now() + kOfferTimeout);
  proto::HandoverOffer offer;
  if (!message || !offer.ParseFromString(message->bytes)) {
    throw HandoverUnavailable("no switch of this user answers at @" + GetSocketName(tunnel_address));
  }
  if (offer.identity() != FormatOfferIdentity(identity) && offer.identity() != FormatIdentity(kVersion - 1, identity)) {
    throw HandoverUnavailable(
        fmt::format("the running switch has '{}'; expected '{}'", offer.identity(), FormatOfferIdentity(identity)));
  }
  if (!offer.has_segment_descriptor()) throw HandoverUnavailable("the running switch's table is in private memory");
  predecessor_ = message->TakeDescriptor(offer.process_descriptor());
  segment_ = message->TakeDescriptor(offer.segment_descriptor());
  max_segment_size_ = offer.max_segment_size();
  link_round_trip_ = Duration(offer.link_round_trip_nanoseconds());
}

HandoverClient::State HandoverClient::ClaimState(const std::function<bool(const proto::HandoverState&)>& catch_up) {
  for (int count = 0; count < kMaxClaimCount; ++count) {
    State state{.request_time = BootClock::now()};
    const Instant deadline = state.request_time + kStateTimeout;
    std::optional<LocalMessage> message;
    if (SendLocalMessage(socket_, "", {}, deadline)) message = ReceiveLocalMessage(socket_, deadline);
    if (!message || !state.fields.ParseFromString(message->bytes)) {
      if (IsAtEndOfStream(socket_)) throw HandoverUnavailable("the running switch did not send its state");
      throw std::runtime_error(
          BootClock::now() < deadline
              ? "cannot receive the running switch's descriptors; check RLIMIT_NOFILE"
              : fmt::format("the running switch has not written its policy cache and stopped its workers within {} s",
                            kStateTimeout / 1s));
    }
    awaits_backlog_ = !state.fields.backlog_tenants().empty();
    state.message = *std::move(message);
    const bool declines = count < kMaxDeclineCount && CountChangedPages(state.fields) > kMaxChangedPageCount &&
                          SendLocalMessage(socket_, kDeclineMessage, {}, deadline);
    const bool has_same_policy = catch_up(state.fields);
    const FileDescriptor token = state.message.TakeDescriptor(state.fields.token_descriptor());
    // A predecessor that has taken the token back applies further edits, so its cache may be newer than `state`.
    if (declines || !WaitUntilReadable(token, Instant())) continue;
    if (!has_same_policy)
      throw HandoverUnavailable("the policy cache lacks changes that the running switch has applied");
    if (TakeToken(token)) return state;
  }
  throw std::runtime_error(
      fmt::format("{} attempts to take over each took more than {} ms", kMaxClaimCount, kClaimTimeout / 1ms));
}

std::string HandoverClient::ReceiveBacklog() const {
  return ReceiveLocalMessage(socket_, BootClock::now() + kBacklogTimeout).value_or(LocalMessage()).bytes;
}

void HandoverClient::ReportProgress(const std::string& pid_file) {
  proto::HandoverProgress progress;
  progress.set_pid_file(pid_file);
  SendLocalMessage(socket_, progress.SerializeAsString(), {}, Instant());
}

void HandoverClient::DismissPredecessor(EventLoop& loop) {
  proto::HandoverProgress progress;
  progress.set_is_complete(true);
  SendLocalMessage(socket_, progress.SerializeAsString(), {}, Instant());
  socket_ = FileDescriptor();
  bool has_exited = false;
  const ReadWatcher watcher(loop, predecessor_.get(), [&] { has_exited = true; });
  // A paused predecessor would keep the monitoring address.
  while (!loop.RunUntil([&] { return has_exited; }, kExitTimeout)) SignalProcess(predecessor_, SIGKILL);
}

}  // namespace epochwall::vswitch

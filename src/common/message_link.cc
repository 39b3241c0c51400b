#include "common/message_link.h"

#include <fmt/format.h>
#include <poll.h>

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <deque>
#include <list>

#include "common/crypto.h"
#include "common/logging.h"
#include "common/stream.h"

namespace epochwall {
namespace {

using boost::system::error_code;

constexpr size_t kLengthBytes = 4;
constexpr size_t kInputBufferBytes = 16384 + kLengthBytes;  // One TLS record.
constexpr size_t kMaxBytesPerTurn = size_t{256} << 10;
constexpr size_t kMaxRetainedOutputBytes = 65536;
// A larger write, such as part of a snapshot, shares the network equally with tenants' packets.
constexpr size_t kMaxHighPriorityWriteBytes = 16384;
constexpr Duration kHandshakeTimeout = 10s;
// Each link has a random phase, so that the links of a reloaded node do not all reconnect at once.
constexpr Duration kCredentialCheckInterval = 5s;
constexpr size_t kHandshakeSlotCount = 8;
// A handshake that waits longer for its client no longer holds up the others.
constexpr Duration kHandshakeSlotTimeout = 20ms;
constexpr size_t kMaxUnverifiedSocketCount = 8192;

bool IsClosedByPeer(const FileDescriptor& socket) {
  pollfd request{socket.get(), POLLRDHUP, 0};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

struct MessageLink::State : std::enable_shared_from_this<State> {
  State(EventLoop& loop, TlsContext& tls, HandshakePool* handshake_pool = nullptr)
      : stream(loop, &tls, handshake_pool) {}

  void MarkOpen() {
    is_open = true;
    peer = stream.GetPeerIdentity();
  }

  void Close() {
    is_closed = true;
    stream.Close();
  }

  void Fail(std::string_view reason) {
    if (is_closed) return;
    Close();
    if (handlers.on_close) handlers.on_close(reason);
  }

  void Read() {
    stream.ReadSome(&input[input_size], input.size() - input_size,
                    [self = shared_from_this()](error_code error, size_t byte_count) {
                      if (error) return self->Fail(error.message());
                      self->HandleInput(byte_count);
                      if (!self->is_closed) self->Read();
                    });
  }

  // A read returns one TLS record. At one a turn, a busy loop would fall ever further behind a peer of many small ones.
  void HandleInput(size_t byte_count) {
    for (size_t total_count = 0; byte_count > 0;) {
      input_size += byte_count;
      total_count += byte_count;
      DispatchMessages();
      if (is_closed || total_count >= kMaxBytesPerTurn) return;
      byte_count = stream.ReadBuffered(&input[input_size], input.size() - input_size);
    }
  }

  void DispatchMessages() {
    size_t offset = 0;
    size_t required_size = kInputBufferBytes;
    while (!is_closed && input_size - offset >= kLengthBytes) {
      const size_t length = boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&input[offset]));
      if (length > kMaxLinkMessageBytes) {
        return Fail(fmt::format("message of {} bytes exceeds the limit of {}", length, kMaxLinkMessageBytes));
      }
      if (input_size - offset < kLengthBytes + length) {
        // Grows with the bytes that arrive, not with the length that the peer claims.
        required_size = std::max(required_size, std::min(kLengthBytes + length, 2 * (input_size - offset)));
        break;
      }
      handlers.on_message({&input[offset + kLengthBytes], length});
      offset += kLengthBytes + length;
    }
    input_size -= offset;
    if (offset > 0) std::memmove(input.data(), &input[offset], input_size);
    if (required_size > input.size()) input.resize(required_size);
    if (offset > 0 && required_size < input.size()) {
      input.resize(required_size);
      input.shrink_to_fit();
    }
  }

  void Flush() {
    if (!is_open || is_closed || !writing.empty() || queued.empty()) return;
    writing.swap(queued);
    stream.SetPriority(writing.size() <= kMaxHighPriorityWriteBytes);
    stream.Write(writing, [self = shared_from_this()](error_code error) {
      if (error) return self->Fail(error.message());
      self->written_byte_count += self->writing.size();
      if (self->unacknowledged_writes)
        self->unacknowledged_writes->push_back({self->written_byte_count, self->stream.sent_byte_count()});
      self->writing.clear();
      if (self->writing.capacity() > kMaxRetainedOutputBytes) self->writing.shrink_to_fit();
      self->Flush();
    });
  }

  Stream stream;
  Handlers handlers;
  PeerIdentity peer;
  bool is_open = false;
  bool is_closed = false;
  std::string input = std::string(kInputBufferBytes, '\0');
  size_t input_size = 0;
  std::string queued;
  std::string writing;
  struct WriteEnd {
    uint64_t message_offset;
    int64_t tcp_offset;
  };
  std::optional<std::deque<WriteEnd>> unacknowledged_writes;
  uint64_t written_byte_count = 0;
  uint64_t acknowledged_byte_count = 0;
};

std::unique_ptr<MessageLink> MessageLink::Connect(EventLoop& loop, TlsContext& tls, uint32_t local_address,
                                                  Endpoint remote, Handlers handlers) {
  auto state = std::make_shared<State>(loop, tls);
  state->handlers = std::move(handlers);
  state->stream.Connect(local_address, remote, /*verify_address=*/false, [state](error_code error) {
    if (error || state->is_closed) return state->Fail(error.message());
    state->MarkOpen();
    // Before Flush, so that the owner can reject the peer's identity before it sees any message.
    if (state->handlers.on_open) state->handlers.on_open();
    state->Flush();
    if (!state->is_closed) state->Read();
  });
  return std::make_unique<MessageLink>(loop, state);
}

MessageLink::MessageLink(EventLoop& loop, std::shared_ptr<State> state)
    : state_(std::move(state)), credential_timer_(loop) {
  ScheduleCredentialCheck(Duration(GenerateRandomNumber() % kCredentialCheckInterval.count()));
}

MessageLink::~MessageLink() { state_->Close(); }

void MessageLink::ScheduleCredentialCheck(Duration delay) {
  credential_timer_.StartAfter(delay, [this] {
    const std::shared_ptr<State> state = state_;  // Fail may destroy this link.
    if (!state->is_open || !state->stream.AreCredentialsWithdrawn())
      return ScheduleCredentialCheck(kCredentialCheckInterval);
    state->Fail("a certificate or its authority has been replaced");
  });
}

void MessageLink::Start(Handlers handlers) {
  state_->handlers = std::move(handlers);
  state_->Read();
}

void MessageLink::Send(std::string_view message) {
  if (state_->is_closed) return;
  unsigned char length[kLengthBytes];
  boost::endian::store_big_u32(length, message.size());
  state_->queued.append(reinterpret_cast<const char*>(length), kLengthBytes).append(message);
  state_->Flush();
}

size_t MessageLink::GetQueuedByteCount() const { return state_->queued.size() + state_->writing.size(); }
const PeerIdentity& MessageLink::peer() const { return state_->peer; }
void MessageLink::TrackAcknowledgements() { state_->unacknowledged_writes.emplace(); }
Duration MessageLink::GetRoundTripTime() const { return state_->stream.GetRoundTripTime(); }
Endpoint MessageLink::GetPeerEndpoint() const { return state_->stream.GetPeerEndpoint(); }

uint64_t MessageLink::GetAcknowledgedByteCount() {
  const int64_t tcp_offset = state_->stream.sent_byte_count() - state_->stream.GetUnacknowledgedByteCount();
  for (auto& writes = *state_->unacknowledged_writes; !writes.empty() && writes.front().tcp_offset <= tcp_offset;
       writes.pop_front()) {
    state_->acknowledged_byte_count = writes.front().message_offset;
  }
  return state_->acknowledged_byte_count;
}

std::string MessageLink::ExportSecret(std::string_view label, size_t byte_count) const {
  return state_->stream.ExportSecret(label, byte_count);
}

// Hundreds of handshakes arrive together when a relay fails. Only a few start at a time: they then finish in order,
// before their clients give up.
struct MessageListener::State {
  struct Handshake {
    Handshake(EventLoop& loop, std::shared_ptr<MessageLink::State> state) : link(std::move(state)), timer(loop) {}

    std::shared_ptr<MessageLink::State> link;
    Timer timer;
    bool holds_slot = true;
  };

  State(EventLoop& event_loop, TlsContext& tls_context, Endpoint address,
        std::function<void(std::unique_ptr<MessageLink>)> handler)
      : loop(event_loop),
        tls(tls_context),
        on_accept(std::move(handler)),
        acceptor(loop, address, [this](FileDescriptor socket) {
          if (waiting_sockets.size() + handshakes.size() < kMaxUnverifiedSocketCount)
            waiting_sockets.push_back(std::move(socket));
          StartHandshakes();
        }) {
    tls.GetAsioContext();  // Reports invalid files now rather than at the first connection.
  }

  ~State() {
    for (const Handshake& handshake : handshakes) handshake.link->Close();
  }

  void StartHandshakes() {
    while (used_slot_count < kHandshakeSlotCount && !waiting_sockets.empty()) {
      FileDescriptor socket = std::move(waiting_sockets.front());
      waiting_sockets.pop_front();
      if (!IsClosedByPeer(socket)) StartHandshake(std::move(socket));
    }
  }

  void StartHandshake(FileDescriptor socket) {
    const auto handshake =
        handshakes.emplace(handshakes.end(), loop, std::make_shared<MessageLink::State>(loop, tls, &handshake_pool));
    ++used_slot_count;
    handshake->timer.StartAfter(kHandshakeSlotTimeout, [this, handshake] {
      handshake->timer.StartAfter(kHandshakeTimeout, [handshake] { handshake->link->Close(); });
      ReleaseSlot(*handshake);
      StartHandshakes();
    });
    handshake->link->stream.Accept(
        std::move(socket), /*requires_certificate=*/true,
        [this, handshake, link = handshake->link, is_alive = std::weak_ptr(lifetime)](error_code error) {
          if (!is_alive.expired()) FinishHandshake(handshake, error);
        });
  }

  void ReleaseSlot(Handshake& handshake) { used_slot_count -= std::exchange(handshake.holds_slot, false) ? 1 : 0; }

  void FinishHandshake(std::list<Handshake>::iterator handshake, error_code error) {
    const std::shared_ptr<MessageLink::State> link = handshake->link;
    ReleaseSlot(*handshake);
    handshakes.erase(handshake);
    StartHandshakes();
    if (error) return spdlog::debug("TLS handshake failed: {}", error.message());
    link->MarkOpen();
    on_accept(std::make_unique<MessageLink>(loop, link));
  }

  EventLoop& loop;
  TlsContext& tls;
  std::function<void(std::unique_ptr<MessageLink>)> on_accept;
  std::shared_ptr<bool> lifetime = std::make_shared<bool>();
  HandshakePool handshake_pool;
  std::deque<FileDescriptor> waiting_sockets;
  std::list<Handshake> handshakes;
  size_t used_slot_count = 0;
  Acceptor acceptor;
};

MessageListener::MessageListener(EventLoop& loop, TlsContext& tls, Endpoint address,
                                 std::function<void(std::unique_ptr<MessageLink>)> on_accept)
    : state_(std::make_unique<State>(loop, tls, address, std::move(on_accept))) {}
MessageListener::~MessageListener() = default;

Endpoint MessageListener::GetLocalEndpoint() const { return state_->acceptor.GetLocalEndpoint(); }

}  // namespace epochwall

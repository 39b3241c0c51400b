#include "common/message_link.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "absl/container/flat_hash_map.h"
#include "common/logging.h"
#include "common/stream.h"

namespace epochwall {
namespace {

using boost::system::error_code;

constexpr size_t kLengthBytes = 4;
constexpr size_t kInputBufferBytes = 16384 + kLengthBytes;  // One TLS record.
constexpr size_t kMaxRetainedOutputBytes = 65536;
constexpr Duration kHandshakeTimeout = 10s;

}  // namespace

struct MessageLink::State : std::enable_shared_from_this<State> {
  State(Stream::Socket socket, TlsContext& tls) : stream(std::move(socket), &tls) {}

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
                      self->input_size += byte_count;
                      self->DispatchMessages();
                      if (!self->is_closed) self->Read();
                    });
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
    stream.Write(writing, [self = shared_from_this()](error_code error) {
      if (error) return self->Fail(error.message());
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
};

std::unique_ptr<MessageLink> MessageLink::Connect(EventLoop& loop, TlsContext& tls, uint32_t local_address,
                                                  Endpoint remote, Handlers handlers) {
  auto state = std::make_shared<State>(Stream::Socket(loop.context()), tls);
  state->handlers = std::move(handlers);
  state->stream.Connect(local_address, remote, /*verify_address=*/false, [state](error_code error) {
    if (error || state->is_closed) return state->Fail(error.message());
    state->MarkOpen();
    // Before Flush, so that the owner can reject the peer's identity before it sees any message.
    if (state->handlers.on_open) state->handlers.on_open();
    state->Flush();
    if (!state->is_closed) state->Read();
  });
  return std::make_unique<MessageLink>(state);
}

MessageLink::MessageLink(std::shared_ptr<State> state) : state_(std::move(state)) {}
MessageLink::~MessageLink() { state_->Close(); }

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

struct MessageListener::State {
  struct Handshake {
    explicit Handshake(EventLoop& loop) : timer(loop) {}

    std::unique_ptr<MessageLink> link;
    Timer timer;
  };

  State(EventLoop& event_loop, TlsContext& tls_context, Endpoint address,
        std::function<void(std::unique_ptr<MessageLink>)> handler)
      : loop(event_loop),
        tls(tls_context),
        on_accept(std::move(handler)),
        acceptor(loop, address, [this](Stream::Socket socket) { StartHandshake(std::move(socket)); }) {
    tls.GetAsioContext();  // Reports invalid files now rather than at the first connection.
  }

  void StartHandshake(Stream::Socket socket) {
    auto state = std::make_shared<MessageLink::State>(std::move(socket), tls);
    auto& handshake = handshakes[state.get()] = std::make_unique<Handshake>(loop);
    handshake->link = std::make_unique<MessageLink>(state);
    handshake->timer.StartAfter(kHandshakeTimeout, [this, key = state.get()] { handshakes.erase(key); });
    state->stream.Accept(/*require_certificate=*/true, [this, state](error_code error) {
      if (state->is_closed) return;  // Timed out, or the listener is gone.
      auto link = std::move(handshakes.extract(state.get()).mapped()->link);
      if (error) return spdlog::debug("TLS handshake failed: {}", error.message());
      state->MarkOpen();
      on_accept(std::move(link));
    });
  }

  EventLoop& loop;
  TlsContext& tls;
  std::function<void(std::unique_ptr<MessageLink>)> on_accept;
  absl::flat_hash_map<const MessageLink::State*, std::unique_ptr<Handshake>> handshakes;
  Acceptor acceptor;
};

MessageListener::MessageListener(EventLoop& loop, TlsContext& tls, Endpoint address,
                                 std::function<void(std::unique_ptr<MessageLink>)> on_accept)
    : state_(std::make_unique<State>(loop, tls, address, std::move(on_accept))) {}
MessageListener::~MessageListener() = default;

Endpoint MessageListener::GetLocalEndpoint() const { return state_->acceptor.GetLocalEndpoint(); }

}  // namespace epochwall

#include "common/stream.h"

#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "common/logging.h"

namespace epochwall {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

tcp::endpoint ToAsio(Endpoint endpoint) { return {asio::ip::address_v4(endpoint.address), endpoint.port}; }

// TCP_RTO_MIN_US of Linux 6.15, which Debian 12's headers lack. An older kernel refuses it and keeps 200 ms.
constexpr int kMinRetransmissionTimeoutOption = 45;
// Messages are single segments, so only this timer recovers a lost one. The kernel also keeps its delayed
// acknowledgements below it. See journal/relay-network.md.
constexpr std::chrono::microseconds kMinRetransmissionTimeout = 12ms;

// Also sets close-on-exec, which Asio leaves off.
void ConfigureSocket(Stream::Socket& socket) {
  const int enabled = 1;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  const int timeout = kMinRetransmissionTimeout.count();
  setsockopt(socket.native_handle(), IPPROTO_TCP, kMinRetransmissionTimeoutOption, &timeout, sizeof timeout);
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
}

std::string GetSubjectField(const X509* certificate, int field_id) {
  char text[256];
  const int length = X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field_id, text, sizeof text);
  return length > 0 ? std::string(text, length) : std::string();
}

bool IsPeerTrusted(const SSL* connection, const SSL_CTX* context) {
  const std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)> verifier(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  if (!verifier ||
      X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), SSL_get0_peer_certificate(connection),
                          SSL_get_peer_cert_chain(connection)) != 1) {
    return false;
  }
  X509_STORE_CTX_set_flags(verifier.get(), X509_V_FLAG_NO_CHECK_TIME);
  return X509_verify_cert(verifier.get()) == 1;
}

}  // namespace

Stream::Stream(Socket socket, TlsContext* tls, HandshakePool* handshake_pool)
    : socket_(std::move(socket)),
      tls_(tls),
      handshake_pool_(handshake_pool),
      tls_context_(tls == nullptr ? nullptr : tls->GetAsioContext()) {}

void Stream::Connect(uint32_t local_address, Endpoint remote, bool verify_address, Handler handler) {
  error_code error;
  error = socket_.open(tcp::v4(), error);
  if (!error && local_address != 0) {
    // Defers the choice of port to connect(), which can reuse one across destinations.
    const int enabled = 1;
    setsockopt(socket_.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof enabled);
    error = socket_.bind(ToAsio({local_address, 0}), error);
  }
  if (error) return asio::post(socket_.get_executor(), [handler = std::move(handler), error] { handler(error); });
  ConfigureSocket(socket_);
  if (verify_address) expected_peer_address_ = IpAddress::FromV4(remote.address).ToString();
  socket_.async_connect(ToAsio(remote), [this, handler = std::move(handler)](error_code connect_error) {
    if (connect_error || !tls_context_) return handler(connect_error);
    StartHandshake(Side::client, handler);
  });
}

void Stream::Accept(bool requires_certificate, Handler handler) {
  requires_certificate_ = requires_certificate;
  ConfigureSocket(socket_);
  if (!tls_context_) return asio::post(socket_.get_executor(), [handler = std::move(handler)] { handler({}); });
  StartHandshake(Side::server, std::move(handler));
}

void Stream::CreateTlsStream() {
  tls_stream_.emplace(socket_, *tls_context_);
  if (requires_certificate_) {
    tls_stream_->set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  } else {
    // The handshake continues after a failed verification, whose result GetPeerIdentity checks.
    SSL_set_verify(tls_stream_->native_handle(), SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 1; });
  }
  if (expected_peer_address_.empty()) return;
  X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls_stream_->native_handle()), expected_peer_address_.c_str());
}

void Stream::StartHandshake(Side side, Handler handler) {
  if (handshake_pool_ == nullptr) {
    CreateTlsStream();
    return tls_stream_->async_handshake(side, std::move(handler));
  }
  // A server waits first, so a client that sends nothing gets no TLS buffers.
  side == Side::client ? ContinueHandshakeInPool(side, std::move(handler))
                       : WaitForHandshakeInput(side, std::move(handler));
}

void Stream::WaitForHandshakeInput(Side side, Handler handler) {
  socket_.async_wait(Socket::wait_read, [this, side, handler = std::move(handler)](error_code error) mutable {
    // Thousands of silent clients may close at once, and waking the pool for each would hold up the loop.
    if (char byte = 0; !error && !is_closed_ && recv(socket_.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) == 0)
      error = asio::error::eof;
    error ? handler(error) : ContinueHandshakeInPool(side, std::move(handler));
  });
}

// The output of a handshake fits into a new socket's buffer, so only a read can block.
void Stream::ContinueHandshakeInPool(Side side, Handler handler) {
  if (is_closed_) return handler(asio::error::operation_aborted);
  is_used_by_pool_ = true;
  asio::post(*handshake_pool_, [this, side, handler = std::move(handler)]() mutable {
    if (!tls_stream_) CreateTlsStream();
    error_code error;
    error = socket_.non_blocking(true, error);
    if (!error) error = tls_stream_->handshake(side, error);
    asio::post(socket_.get_executor(), [this, side, error, handler = std::move(handler)]() mutable {
      is_used_by_pool_ = false;
      if (is_closed_) return handler(asio::error::operation_aborted);
      error == asio::error::would_block ? WaitForHandshakeInput(side, std::move(handler)) : handler(error);
    });
  });
}

void Stream::ReadSome(char* data, size_t size, ReadHandler handler) {
  if (tls_stream_) return tls_stream_->async_read_some(asio::buffer(data, size), std::move(handler));
  socket_.async_read_some(asio::buffer(data, size), std::move(handler));
}

size_t Stream::ReadBuffered(char* data, size_t size) {
  SSL* const handle = tls_stream_->native_handle();
  if (SSL_pending(handle) == 0 && BIO_ctrl_pending(SSL_get_rbio(handle)) == 0) return 0;
  error_code error;
  if (!socket_.non_blocking()) error = socket_.non_blocking(true, error);
  return error ? 0 : tls_stream_->read_some(asio::buffer(data, size), error);
}

void Stream::Write(std::string_view data, Handler handler) {
  auto on_written = [handler = std::move(handler)](error_code error, size_t) { handler(error); };
  if (tls_stream_) return asio::async_write(*tls_stream_, asio::buffer(data), std::move(on_written));
  asio::async_write(socket_, asio::buffer(data), std::move(on_written));
}

void Stream::Close() {
  is_closed_ = true;
  if (is_used_by_pool_) {
    shutdown(socket_.native_handle(), SHUT_RDWR);  // The destructor releases the descriptor.
    return;
  }
  error_code ignored;
  ignored = socket_.close(ignored);
}

PeerIdentity Stream::GetPeerIdentity() {
  const X509* const certificate = tls_stream_ ? SSL_get0_peer_certificate(tls_stream_->native_handle()) : nullptr;
  if (certificate == nullptr || SSL_get_verify_result(tls_stream_->native_handle()) != X509_V_OK) return {};
  return {GetSubjectField(certificate, NID_commonName), GetSubjectField(certificate, NID_organizationalUnitName),
          GetExpiryTime(certificate)};
}

bool Stream::AreCredentialsWithdrawn() {
  std::shared_ptr<asio::ssl::context> context = tls_->GetAsioContext();
  if (context == tls_context_) return false;
  const SSL* const connection = tls_stream_->native_handle();
  const X509* const presented = SSL_get_certificate(connection);
  const bool is_replaced =
      presented != nullptr && X509_cmp(presented, SSL_CTX_get0_certificate(context->native_handle())) != 0;
  if (is_replaced || !IsPeerTrusted(connection, context->native_handle())) return true;
  tls_context_ = std::move(context);  // The connection keeps its own reference.
  return false;
}

bool Stream::IsReadable() {
  pollfd request{socket_.native_handle(), POLLIN, 0};
  return poll(&request, 1, 0) != 0;
}

Acceptor::Acceptor(EventLoop& loop, Endpoint address, std::function<void(Stream::Socket)> on_accept)
    : acceptor_(loop.context()), on_accept_(std::move(on_accept)), retry_timer_(loop) {
  try {
    acceptor_ = tcp::acceptor(loop.context(), ToAsio(address));
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on {}: {}", address.ToString(), error.code().message()));
  }
  fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
  AcceptNext();
}

Endpoint Acceptor::GetLocalEndpoint() const {
  const tcp::endpoint endpoint = acceptor_.local_endpoint();
  return {endpoint.address().to_v4().to_uint(), endpoint.port()};
}

void Acceptor::AcceptNext() {
  acceptor_.async_accept([this, lifetime = std::weak_ptr(lifetime_)](error_code error, Stream::Socket socket) {
    if (lifetime.expired()) return;
    if (error) {
      // Typically out of descriptors; retrying at once would spin.
      spdlog::warn("cannot accept on {}: {}", GetLocalEndpoint().ToString(), error.message());
      return retry_timer_.StartAfter(100ms, [this] { AcceptNext(); });
    }
    AcceptNext();
    on_accept_(std::move(socket));
  });
}

}  // namespace epochwall

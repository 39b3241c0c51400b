#include "common/stream.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/ssl/error.hpp>

#include "common/logging.h"
#include "common/priority.h"

namespace epochwall {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// A longer write continues in the loop's next turn.
constexpr size_t kMaxWriteBytesPerTurn = 64 << 10;

// TCP_RTO_MIN_US of Linux 6.15, which Debian 12's headers lack. An older kernel refuses it and keeps 200 ms.
constexpr int kMinRetransmissionTimeoutOption = 45;
// Messages are single segments, so only this timer recovers a lost one. The kernel also keeps its delayed
// acknowledgements below it. See journal/relay-network.md.
constexpr std::chrono::microseconds kMinRetransmissionTimeout = 12ms;

error_code GetSystemError(int number = errno) { return {number, boost::system::system_category()}; }

FileDescriptor OpenSocket() { return FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

void SetOption(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

bool TryBind(const FileDescriptor& socket, Endpoint endpoint) {
  const sockaddr_in address = endpoint.ToSocketAddress();
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

bool TryStartConnecting(const FileDescriptor& socket, uint32_t local_address, Endpoint remote) {
  if (local_address != 0) {
    // Defers the choice of port to connect(), which can reuse one across destinations.
    SetOption(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (!TryBind(socket, {local_address, 0})) return false;
  }
  const sockaddr_in address = remote.ToSocketAddress();
  return connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ||
         errno == EINPROGRESS;
}

FileDescriptor Listen(Endpoint address) {
  FileDescriptor socket = OpenSocket();
  if (socket.is_open()) {
    SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    if (TryBind(socket, address) && listen(socket.get(), SOMAXCONN) == 0) return socket;
  }
  const error_code error = GetSystemError();
  throw std::runtime_error(fmt::format("cannot listen on {}: {}", address.ToString(), error.message()));
}

void ConfigureSocket(const FileDescriptor& socket) {
  SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(socket, IPPROTO_TCP, kMinRetransmissionTimeoutOption, kMinRetransmissionTimeout.count());
}

// The result of a BIO's read or write.
int ReportTransfer(BIO* transport, size_t byte_count, error_code error, int direction_flag) {
  if (byte_count > 0) return 1;
  BIO_clear_retry_flags(transport);
  if (error == asio::error::would_block) BIO_set_flags(transport, BIO_FLAGS_SHOULD_RETRY | direction_flag);
  return 0;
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

Stream::Stream(EventLoop& loop, TlsContext* tls, HandshakePool* handshake_pool)
    : loop_(loop),
      connection_(nullptr, SSL_free),
      tls_(tls),
      handshake_pool_(handshake_pool),
      tls_context_(tls == nullptr ? nullptr : tls->GetAsioContext()) {}

void Stream::Connect(uint32_t local_address, Endpoint remote, bool verify_address, Handler handler) {
  socket_ = OpenSocket();
  if (socket_.is_open()) ConfigureSocket(socket_);
  if (!socket_.is_open() || !TryStartConnecting(socket_, local_address, remote)) {
    return loop_.Post([error = GetSystemError(), handler = std::move(handler)] { handler(error); });
  }
  if (verify_address) expected_peer_address_ = IpAddress::FromV4(remote.address).ToString();
  WatchSocket();
  output_step_ = [this, handler = std::move(handler)] {
    int error = ECANCELED;
    socklen_t size = sizeof error;
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    error != 0 || !tls_context_ ? handler(GetSystemError(error)) : ContinueHandshake(handler);
  };
}

void Stream::Accept(FileDescriptor socket, bool requires_certificate, Handler handler) {
  socket_ = std::move(socket);
  is_server_ = true;
  requires_certificate_ = requires_certificate;
  ConfigureSocket(socket_);
  WatchSocket();
  if (!tls_context_) return loop_.Post([handler = std::move(handler)] { handler({}); });
  // A server waits first, so a client that sends nothing gets no TLS buffers.
  FinishHandshakeStep(asio::error::would_block, std::move(handler));
}

// Edits reach a switch on the streams that it opens, and must not wait for its coalescing interval.
void Stream::WatchSocket() {
  watcher_.emplace(loop_, socket_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET | (is_server_ ? 0U : EPOLLPRI),
                   [this](uint32_t events) { HandleEvents(events); });
}

// The last step may destroy the stream.
void Stream::HandleEvents(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) has_hung_up_ = true;
  if (events != EPOLLOUT) may_have_input_ = true;
  const bool can_read = input_step_ && (may_have_input_ || HasBufferedInput());
  for (const Step& step :
       {std::exchange(output_step_, nullptr), can_read ? std::exchange(input_step_, nullptr) : nullptr}) {
    if (step) step();
  }
}

void Stream::WaitForInput(Step step) {
  if (may_have_input_ || is_closed_) return loop_.Post(std::move(step));
  input_step_ = std::move(step);
}

void Stream::ContinueHandshake(Handler handler) {
  if (is_closed_) return handler(asio::error::operation_aborted);
  if (handshake_pool_ == nullptr) return FinishHandshakeStep(AdvanceHandshake(), std::move(handler));
  // Thousands of silent clients may close at once, and waking the pool for each would hold up the loop.
  if (char byte = 0; has_hung_up_ && recv(socket_.get(), &byte, 1, MSG_PEEK) <= 0) return handler(asio::error::eof);
  is_used_by_pool_ = true;
  asio::post(*handshake_pool_, [this, handler = std::move(handler)]() mutable {
    ResetThreadPriority();
    loop_.Post([this, error = AdvanceHandshake(), handler = std::move(handler)]() mutable {
      is_used_by_pool_ = false;
      FinishHandshakeStep(is_closed_ ? asio::error::operation_aborted : error, std::move(handler));
    });
  });
}

error_code Stream::AdvanceHandshake() {
  ERR_clear_error();
  if (!connection_ && !TryCreateConnection()) return asio::error::no_memory;
  return SSL_do_handshake(connection_.get()) == 1 ? error_code() : TakeTlsError();
}

bool Stream::TryCreateConnection() {
  connection_.reset(SSL_new(tls_context_->native_handle()));
  SSL* const connection = connection_.get();
  BIO* const transport = connection != nullptr ? BIO_new(GetSocketMethod()) : nullptr;
  if (transport == nullptr) return false;
  BIO_set_data(transport, this);
  SSL_set_bio(connection, transport, transport);
  SSL_set_read_ahead(connection, 1);
  is_server_ ? SSL_set_accept_state(connection) : SSL_set_connect_state(connection);
  if (requires_certificate_) {
    SSL_set_verify(connection, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  } else {
    // The handshake continues after a failed verification, whose result GetPeerIdentity checks.
    SSL_set_verify(connection, SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 1; });
  }
  return expected_peer_address_.empty() ||
         X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(connection), expected_peer_address_.c_str()) == 1;
}

// The output of a handshake fits into a new socket's buffer, so only a read can block.
void Stream::FinishHandshakeStep(error_code error, Handler handler) {
  if (error != asio::error::would_block) return handler(error);
  WaitForInput([this, handler = std::move(handler)]() mutable { ContinueHandshake(std::move(handler)); });
}

// OpenSSL's own socket BIO would raise SIGPIPE, and would read an empty socket after every message.
const BIO_METHOD* Stream::GetSocketMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
    BIO_meth_set_read_ex(method, [](BIO* transport, char* data, size_t size, size_t* byte_count) {
      Stream& stream = *static_cast<Stream*>(BIO_get_data(transport));
      *byte_count = stream.Receive(data, size, stream.socket_error_);
      return ReportTransfer(transport, *byte_count, stream.socket_error_, BIO_FLAGS_READ);
    });
    BIO_meth_set_write_ex(method, [](BIO* transport, const char* data, size_t size, size_t* byte_count) {
      Stream& stream = *static_cast<Stream*>(BIO_get_data(transport));
      *byte_count = stream.Send({data, size}, stream.socket_error_);
      return ReportTransfer(transport, *byte_count, stream.socket_error_, BIO_FLAGS_WRITE);
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

// SSL_get_error would need the thread's error queue cleared before every read and write.
error_code Stream::TakeTlsError() {
  const error_code socket_error = std::exchange(socket_error_, {});
  if (socket_error == asio::error::would_block) return socket_error;
  const auto number = static_cast<int>(ERR_get_error());
  ERR_clear_error();
  if (number != 0) return {number, asio::error::get_ssl_category()};
  return socket_error ? socket_error : asio::error::eof;
}

size_t Stream::Receive(char* data, size_t size, error_code& error) {
  if (!may_have_input_.exchange(false)) {
    error = asio::error::would_block;
    return 0;
  }
  const ssize_t count = recv(socket_.get(), data, size, 0);
  if (std::cmp_equal(count, size) || has_hung_up_) may_have_input_ = true;
  if (count <= 0) error = count == 0 ? asio::error::eof : GetSystemError();
  return std::max<ssize_t>(count, 0);
}

size_t Stream::Send(std::string_view data, error_code& error) {
  const ssize_t count = send(socket_.get(), data.data(), data.size(), MSG_NOSIGNAL);
  if (count < 0) error = GetSystemError();
  if (count > 0) sent_byte_count_ += count;
  return std::max<ssize_t>(count, 0);
}

size_t Stream::ReadPlaintext(char* data, size_t size, error_code& error) {
  size_t count = 0;
  if (is_closed_ || read_error_) {
    error = is_closed_ ? asio::error::operation_aborted : read_error_;
  } else if (!connection_) {
    count = Receive(data, size, error);
  } else if (SSL_read_ex(connection_.get(), data, size, &count) != 1) {
    error = TakeTlsError();
    if (error != asio::error::would_block) read_error_ = error;
    return 0;
  }
  return count;
}

size_t Stream::WritePlaintext(std::string_view data, error_code& error) {
  size_t count = 0;
  if (is_closed_) {
    error = asio::error::operation_aborted;
  } else if (!connection_) {
    count = Send(data, error);
  } else if (SSL_write_ex(connection_.get(), data.data(), data.size(), &count) != 1) {
    error = TakeTlsError();
    return 0;
  }
  return count;
}

void Stream::ReadSome(char* data, size_t size, ReadHandler handler) {
  Step step = MakeReadStep(data, size, std::move(handler));
  HasBufferedInput() ? loop_.Post(std::move(step)) : WaitForInput(std::move(step));
}

Stream::Step Stream::MakeReadStep(char* data, size_t size, ReadHandler handler) {
  return [this, data, size, handler = std::move(handler)]() mutable {
    error_code error;
    const size_t count = ReadPlaintext(data, size, error);
    if (error != asio::error::would_block) return handler(error, count);
    input_step_ = MakeReadStep(data, size, std::move(handler));
  };
}

bool Stream::HasBufferedInput() const { return connection_ && SSL_has_pending(connection_.get()) == 1; }

size_t Stream::ReadBuffered(char* data, size_t size) {
  error_code error;
  return HasBufferedInput() ? ReadPlaintext(data, size, error) : 0;
}

void Stream::Write(std::string_view data, Handler handler) {
  error_code error;
  const size_t byte_count = WritePlaintext(data.substr(0, kMaxWriteBytesPerTurn), error);
  written_byte_count_ += static_cast<int64_t>(byte_count);
  data.remove_prefix(byte_count);
  const bool is_blocked = error == asio::error::would_block;
  if (!is_blocked && (error || data.empty())) {
    return loop_.Post([error, handler = std::move(handler)] { handler(error); });
  }
  Step step = [this, data, handler = std::move(handler)]() mutable { Write(data, std::move(handler)); };
  if (!is_blocked) return loop_.Post(std::move(step));
  output_step_ = std::move(step);
}

void Stream::SetPriority(bool is_high) {
  if (std::exchange(has_high_priority_, is_high) != is_high) SetSocketPriority(socket_, is_high);
}

void Stream::Close() {
  is_closed_ = true;
  watcher_.reset();
  for (Step* step : {&input_step_, &output_step_}) {
    if (*step) loop_.Post(std::exchange(*step, nullptr));
  }
  if (is_used_by_pool_) {
    shutdown(socket_.get(), SHUT_RDWR);  // The destructor releases the descriptor.
  } else {
    socket_ = FileDescriptor();
  }
}

PeerIdentity Stream::GetPeerIdentity() {
  const X509* const certificate = connection_ ? SSL_get0_peer_certificate(connection_.get()) : nullptr;
  if (certificate == nullptr || SSL_get_verify_result(connection_.get()) != X509_V_OK) return {};
  return {GetSubjectField(certificate, NID_commonName), GetSubjectField(certificate, NID_organizationalUnitName),
          GetExpiryTime(certificate), GetSubjectField(certificate, NID_serialNumber)};
}

bool Stream::AreCredentialsWithdrawn() {
  std::shared_ptr<asio::ssl::context> context = tls_->GetAsioContext();
  if (context == tls_context_) return false;
  const SSL* const connection = connection_.get();
  const X509* const presented = SSL_get_certificate(connection);
  const bool is_replaced =
      presented != nullptr && X509_cmp(presented, SSL_CTX_get0_certificate(context->native_handle())) != 0;
  // A peer whose certificate has expired could not open another connection.
  const bool can_reconnect = GetExpiryTime(SSL_get0_peer_certificate(connection)) > WallClock::now();
  if ((is_replaced && can_reconnect) || !IsPeerTrusted(connection, context->native_handle())) return true;
  tls_context_ = std::move(context);  // The connection keeps its own reference.
  return false;
}

bool Stream::IsReadable() {
  pollfd request{socket_.get(), POLLIN, 0};
  return poll(&request, 1, 0) != 0;
}

int64_t Stream::GetAcknowledgedByteCount() const { return written_byte_count_ - GetUnacknowledgedByteCount(); }

int Stream::GetUnacknowledgedByteCount() const {
  int unacknowledged_count = 0;
  ioctl(socket_.get(), SIOCOUTQ, &unacknowledged_count);
  return unacknowledged_count;
}

Duration Stream::GetRoundTripTime() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_rtt * 1us;
}

Endpoint Stream::GetPeerEndpoint() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getpeername(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return Endpoint::FromSocketAddress(address);
}

std::string Stream::ExportSecret(std::string_view label, size_t byte_count) const {
  std::string secret(byte_count, '\0');
  if (SSL_export_keying_material(connection_.get(), reinterpret_cast<unsigned char*>(secret.data()), byte_count,
                                 label.data(), label.size(), nullptr, 0, 0) != 1) {
    throw std::runtime_error("cannot export keying material from a TLS session");
  }
  return secret;
}

Acceptor::Acceptor(EventLoop& loop, Endpoint address, std::function<void(FileDescriptor)> on_accept)
    : Acceptor(loop, Listen(address), std::move(on_accept)) {}

Acceptor::Acceptor(EventLoop& loop, FileDescriptor socket, std::function<void(FileDescriptor)> on_accept)
    : socket_(std::move(socket)),
      on_accept_(std::move(on_accept)),
      retry_timer_(loop),
      watcher_(loop, socket_.get(), [this] { AcceptNext(); }) {}

Endpoint Acceptor::GetLocalEndpoint() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return Endpoint::FromSocketAddress(address);
}

bool Acceptor::AcceptNext() {
  FileDescriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.is_open()) {
    on_accept_(std::move(socket));
    return true;
  }
  const error_code error = GetSystemError();
  if (error == asio::error::would_block || error == asio::error::connection_aborted) return false;
  // Typically out of descriptors; retrying at once would spin.
  spdlog::warn("cannot accept a connection: {}", error.message());
  watcher_.Suspend();
  retry_timer_.StartAfter(100ms, [this] { watcher_.Resume(); });
  return false;
}

}  // namespace epochwall

// Internal to src/common: the TCP or TLS stream and the acceptor under control links and HTTP.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "common/event_loop.h"
#include "common/ip_address.h"
#include "common/tls_context.h"

namespace epochwall {

// A TLS handshake takes as long as twenty requests, and a burst opens hundreds of connections at once. These threads do
// that computation, and never wait for a peer. Close every stream that uses the pool before destroying it.
class HandshakePool : public boost::asio::thread_pool {
 public:
  HandshakePool() : thread_pool(4) {}
};

// The caller keeps the stream alive until each handler has run. One read and one write may be pending at a time.
class Stream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Handler = std::function<void(boost::system::error_code)>;
  using ReadHandler = std::function<void(boost::system::error_code, size_t byte_count)>;

  // A null `tls` means plain TCP. With a null `handshake_pool`, Connect and Accept compute on the loop's thread.
  Stream(Socket socket, TlsContext* tls, HandshakePool* handshake_pool = nullptr);

  // With `verify_address`, the server's certificate must name the IP address of `remote`.
  void Connect(uint32_t local_address, Endpoint remote, bool verify_address, Handler handler);
  void Accept(bool requires_certificate, Handler handler);
  void ReadSome(char* data, size_t size, ReadHandler handler);
  // Reads on without blocking if TLS input is left over from the last read. Returns 0 if not, and after an error, which
  // the next ReadSome reports.
  size_t ReadBuffered(char* data, size_t size);
  void Write(std::string_view data, Handler handler);
  // Fails the pending operations.
  void Close();

  // Empty unless the peer presented a valid certificate.
  PeerIdentity GetPeerIdentity();
  // After a handshake with mutual TLS: whether a reload of the TlsContext has since replaced this end's certificate, or
  // withdrawn the peer's authority. Expiry does not count, so a wrong wall clock cannot end a working connection.
  bool AreCredentialsWithdrawn();
  // Whether the peer has closed the connection or sent data, checked without blocking.
  bool IsReadable();

 private:
  using Side = boost::asio::ssl::stream_base::handshake_type;

  void CreateTlsStream();
  void StartHandshake(Side side, Handler handler);
  void WaitForHandshakeInput(Side side, Handler handler);
  void ContinueHandshakeInPool(Side side, Handler handler);

  Socket socket_;
  TlsContext* tls_;
  HandshakePool* handshake_pool_;
  bool is_used_by_pool_ = false;
  bool is_closed_ = false;
  bool requires_certificate_ = true;
  std::string expected_peer_address_;                       // Empty: any.
  std::shared_ptr<boost::asio::ssl::context> tls_context_;  // The latest that the credentials were checked against.
  std::optional<boost::asio::ssl::stream<Socket&>> tls_stream_;  // Absent until the handshake starts.
};

class Acceptor {
 public:
  // Throws if `address` cannot be bound.
  Acceptor(EventLoop& loop, Endpoint address, std::function<void(Stream::Socket)> on_accept);

  Endpoint GetLocalEndpoint() const;

 private:
  void AcceptNext();

  boost::asio::ip::tcp::acceptor acceptor_;
  std::function<void(Stream::Socket)> on_accept_;
  Timer retry_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace epochwall

// Internal to src/common: the TCP or TLS stream and the acceptor under control links and HTTP.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "common/event_loop.h"
#include "common/ip_address.h"
#include "common/tls_context.h"

namespace epochwall {

// The caller keeps the stream alive until each handler has run. One read and one write may be pending at a time.
class Stream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Handler = std::function<void(boost::system::error_code)>;
  using ReadHandler = std::function<void(boost::system::error_code, size_t byte_count)>;

  // A null `tls` means plain TCP.
  Stream(Socket socket, TlsContext* tls);

  // With `verify_address`, the server's certificate must name the IP address of `remote`.
  void Connect(uint32_t local_address, Endpoint remote, bool verify_address, Handler handler);
  void Accept(Handler handler);
  // Accepts a client that has a valid certificate. May run on another thread, during which only Interrupt is called.
  boost::system::error_code AcceptBlocking();
  void Interrupt();
  void ReadSome(char* data, size_t size, ReadHandler handler);
  // Reads on without blocking if TLS input is left over from the last read. Returns 0 if not, and after an error, which
  // the next ReadSome reports.
  size_t ReadBuffered(char* data, size_t size);
  void Write(std::string_view data, Handler handler);
  // Fails the pending operations.
  void Close();

  PeerIdentity GetPeerIdentity();
  // Whether the peer has closed the connection or sent data, checked without blocking.
  bool IsReadable();

 private:
  Socket socket_;
  std::shared_ptr<boost::asio::ssl::context> tls_context_;
  std::optional<boost::asio::ssl::stream<Socket&>> tls_stream_;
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

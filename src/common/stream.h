// Internal to src/common: the TCP or TLS stream and the acceptor under control links and HTTP.
#pragma once

#include <openssl/bio.h>

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <boost/system/error_code.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "common/event_loop.h"
#include "common/files.h"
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
  using Handler = std::function<void(boost::system::error_code)>;
  using ReadHandler = std::function<void(boost::system::error_code, size_t byte_count)>;

  // A null `tls` means plain TCP. With a null `handshake_pool`, Connect and Accept compute on the loop's thread.
  Stream(EventLoop& loop, TlsContext* tls, HandshakePool* handshake_pool = nullptr);

  // With `verify_address`, the server's certificate must name the IP address of `remote`.
  void Connect(uint32_t local_address, Endpoint remote, bool verify_address, Handler handler);
  void Accept(FileDescriptor socket, bool requires_certificate, Handler handler);
  void ReadSome(char* data, size_t size, ReadHandler handler);
  // Reads on without blocking if TLS input is left over from the last read. Returns 0 if not, and after an error, which
  // the next ReadSome reports.
  size_t ReadBuffered(char* data, size_t size);
  // Another thread may call this while the loop's thread waits for it.
  void Write(std::string_view data, Handler handler);
  // As SetSocketPriority, for the segments that the kernel sends from now on.
  void SetPriority(bool is_high);
  // Fails the pending operations.
  void Close();

  // Empty unless the peer presented a valid certificate.
  PeerIdentity GetPeerIdentity();
  // After a handshake with mutual TLS: whether a reload of the TlsContext has since replaced this end's certificate, or
  // withdrawn the peer's authority. Expiry does not count, so a wrong wall clock cannot end a working connection.
  bool AreCredentialsWithdrawn();
  // Whether the peer has closed the connection or sent data, checked without blocking.
  bool IsReadable();
  // About how many written bytes the peer's kernel has acknowledged. It changes whenever it acknowledges more.
  int64_t GetAcknowledgedByteCount() const;
  // These two count the bytes of the TCP connection, which include the overhead of TLS.
  int64_t sent_byte_count() const { return sent_byte_count_; }
  int GetUnacknowledgedByteCount() const;
  // The kernel's estimate. Zero before the peer's first segment.
  Duration GetRoundTripTime() const;
  Endpoint GetPeerEndpoint() const;
  // After the TLS handshake: bytes that only the two ends know (RFC 5705).
  std::string ExportSecret(std::string_view label, size_t byte_count) const;

 private:
  using Step = std::function<void()>;

  static const BIO_METHOD* GetSocketMethod();

  void WatchSocket();
  void HandleEvents(uint32_t events);
  void ContinueHandshake(Handler handler);
  boost::system::error_code AdvanceHandshake();
  bool TryCreateConnection();
  void FinishHandshakeStep(boost::system::error_code error, Handler handler);
  void WaitForInput(Step step);
  Step MakeReadStep(char* data, size_t size, ReadHandler handler);
  bool HasBufferedInput() const;
  // These four never block. They return 0 if they set `error`.
  size_t Receive(char* data, size_t size, boost::system::error_code& error);
  size_t Send(std::string_view data, boost::system::error_code& error);
  size_t ReadPlaintext(char* data, size_t size, boost::system::error_code& error);
  size_t WritePlaintext(std::string_view data, boost::system::error_code& error);
  boost::system::error_code TakeTlsError();

  EventLoop& loop_;
  FileDescriptor socket_;
  std::optional<DescriptorWatcher> watcher_;
  std::unique_ptr<SSL, void (*)(SSL*)> connection_;  // Null until the handshake starts.
  // False from a read that emptied the socket until its next event. The pool's threads use these two as well.
  std::atomic<bool> may_have_input_ = false;
  std::atomic<bool> has_hung_up_ = false;
  int64_t written_byte_count_ = 0;
  int64_t sent_byte_count_ = 0;
  boost::system::error_code socket_error_;  // Of the last system call that failed for `connection_`.
  boost::system::error_code read_error_;
  // These wait for the socket's next event.
  Step input_step_;
  Step output_step_;
  TlsContext* tls_;
  HandshakePool* handshake_pool_;
  bool is_used_by_pool_ = false;
  bool is_closed_ = false;
  bool has_high_priority_ = false;
  bool is_server_ = false;
  bool requires_certificate_ = true;
  std::string expected_peer_address_;                       // Empty: any.
  std::shared_ptr<boost::asio::ssl::context> tls_context_;  // The latest that the credentials were checked against.
};

class Acceptor {
 public:
  // Throws if `address` cannot be bound.
  Acceptor(EventLoop& loop, Endpoint address, std::function<void(FileDescriptor)> on_accept);
  // `socket` is listening and non-blocking.
  Acceptor(EventLoop& loop, FileDescriptor socket, std::function<void(FileDescriptor)> on_accept);

  // Returns false if it has accepted no connection.
  bool AcceptNext();
  Endpoint GetLocalEndpoint() const;
  const FileDescriptor& socket() const { return socket_; }

 private:
  FileDescriptor socket_;
  std::function<void(FileDescriptor)> on_accept_;
  Timer retry_timer_;
  ReadWatcher watcher_;
};

}  // namespace epochwall

// Unary gRPC calls on one HTTP/2 connection with mutual TLS. nghttp2 does the framing and the flow control.
//
// gRPC's own library cannot bind a source address through a public interface: journal/etcd-commit-path.md.
#pragma once

#include <array>
#include <map>

#include "common/stream.h"

struct nghttp2_session;

namespace epochwall::etcd {

class GrpcConnection : public std::enable_shared_from_this<GrpcConnection> {
 public:
  // `error` is empty on success. It must not call the connection.
  using Callback = std::function<void(const std::string& error, std::string_view response)>;

  GrpcConnection(EventLoop& loop, std::shared_ptr<TlsContext> tls);

  // Binds to the IPv4 address `local_address` unless it is 0. Calls may start at once.
  void Connect(uint32_t local_address, Endpoint server);
  // Calls `callback` once. The connection must be usable.
  void StartCall(const char* path, const google::protobuf::MessageLite& request, Instant deadline, Callback callback);
  // Closes the connection once its calls have ended.
  void Retire();
  // Fails its calls.
  void Close(const std::string& reason);
  bool IsUsable() const;

 private:
  struct Call {
    explicit Call(EventLoop& loop) : timer(loop) {}

    Timer timer;
    Callback callback;
    std::string request;
    size_t sent_byte_count = 0;
    std::string response;
    std::string status;
    std::string status_message;
  };
  struct SessionCallbacks;

  Call* FindCall(int32_t stream_id);
  void FinishCall(int32_t stream_id, const std::string& error);
  void Read();
  void Flush();
  void CheckSilence();

  EventLoop& loop_;
  std::shared_ptr<TlsContext> tls_;
  Stream stream_;
  Timer silence_timer_;
  std::string authority_;
  std::map<int32_t, Call> calls_;  // By stream ID.
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
  std::array<char, 65536> input_;
  std::string output_;  // Not empty while a write is pending.
  int silent_interval_count_ = 0;
  bool awaits_input_ = true;
  bool is_connected_ = false;
  bool is_retired_ = false;
  bool is_closed_ = false;
};

}  // namespace epochwall::etcd

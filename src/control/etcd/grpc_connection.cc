#include "control/etcd/grpc_connection.h"

#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include <boost/endian/conversion.hpp>

namespace epochwall::etcd {
namespace {

using boost::system::error_code;

constexpr size_t kPrefixBytes = 5;  // Of a message: a compression flag, and the length in big-endian order.
constexpr int32_t kWindowBytes = 8 << 20;
constexpr size_t kMaxWriteBytes = 256 << 10;
// A server that owes an answer is pinged after one whole interval, and disconnected after four. After a partition, a
// new connection is ready long before TCP retransmits on the old one. Counting intervals, not time, keeps a pause of
// this process from looking like the server's silence.
constexpr Duration kSilenceInterval = 1s;
constexpr int kPingIntervalCount = 2;
constexpr int kMaxSilentIntervalCount = 4;
constexpr int kMaxConnectIntervalCount = 2;

// nghttp2 copies the text.
nghttp2_nv MakeHeader(std::string_view name, std::string_view value) {
  const auto to_bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {to_bytes(name), to_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::string_view ToText(const uint8_t* data, size_t size) { return {reinterpret_cast<const char*>(data), size}; }

bool IsOneMessage(const std::string& bytes) {
  return bytes.size() >= kPrefixBytes && bytes[0] == 0 &&
         boost::endian::load_big_u32(reinterpret_cast<const uint8_t*>(&bytes[1])) == bytes.size() - kPrefixBytes;
}

}  // namespace

struct GrpcConnection::SessionCallbacks {
  static Call* FindCall(void* connection, int32_t stream_id) {
    return static_cast<GrpcConnection*>(connection)->FindCall(stream_id);
  }

  static ssize_t ReadRequest(nghttp2_session*, int32_t stream_id, uint8_t* buffer, size_t capacity, uint32_t* flags,
                             nghttp2_data_source*, void* connection) {
    Call* const call = FindCall(connection, stream_id);
    if (call == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    const size_t size = call->request.copy(reinterpret_cast<char*>(buffer), capacity, call->sent_byte_count);
    call->sent_byte_count += size;
    if (call->sent_byte_count == call->request.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static int HandleHeader(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
                          const uint8_t* value, size_t value_size, uint8_t, void* connection) {
    if (Call* const call = FindCall(connection, frame->hd.stream_id)) {
      if (ToText(name, name_size) == "grpc-status") call->status = ToText(value, value_size);
      if (ToText(name, name_size) == "grpc-message") call->status_message = ToText(value, value_size);
    }
    return 0;
  }

  static int HandleData(nghttp2_session*, uint8_t, int32_t stream_id, const uint8_t* data, size_t size,
                        void* connection) {
    Call* const call = FindCall(connection, stream_id);
    if (call == nullptr) return 0;
    call->response += ToText(data, size);
    // etcd sends a message only if the call has succeeded, and sends the status 0.1 ms later.
    if (IsOneMessage(call->response)) static_cast<GrpcConnection*>(connection)->FinishCall(stream_id, "");
    return 0;
  }

  static int HandleStreamClose(nghttp2_session*, int32_t stream_id, uint32_t code, void* connection) {
    const Call* const call = FindCall(connection, stream_id);
    if (call == nullptr) return 0;
    std::string error;
    if (call->status.empty()) {
      error = fmt::format("the HTTP/2 stream ended with {} and no gRPC status", nghttp2_http2_strerror(code));
    } else if (call->status != "0") {
      error = fmt::format("gRPC status {}: {}", call->status, call->status_message);
    } else {
      error = "the gRPC response is not one uncompressed message";
    }
    static_cast<GrpcConnection*>(connection)->FinishCall(stream_id, error);
    return 0;
  }

  static nghttp2_session* CreateSession(GrpcConnection* connection) {
    nghttp2_session_callbacks* callbacks = nullptr;
    if (nghttp2_session_callbacks_new(&callbacks) != 0) throw std::bad_alloc();
    nghttp2_session_callbacks_set_on_header_callback(callbacks, HandleHeader);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, HandleData);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, HandleStreamClose);
    nghttp2_session* session = nullptr;
    const int result = nghttp2_session_client_new(&session, callbacks, connection);
    nghttp2_session_callbacks_del(callbacks);
    if (result != 0) throw std::bad_alloc();
    return session;
  }
};

GrpcConnection::GrpcConnection(EventLoop& loop, std::shared_ptr<TlsContext> tls)
    : loop_(loop),
      tls_(std::move(tls)),
      stream_(loop, tls_.get()),
      silence_timer_(loop),
      session_(SessionCallbacks::CreateSession(this), nghttp2_session_del) {
  const nghttp2_settings_entry settings[] = {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
                                             {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes}};
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings, std::size(settings));
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, /*stream_id=*/0, kWindowBytes);
}

void GrpcConnection::Connect(uint32_t local_address, Endpoint server) {
  authority_ = server.ToString();
  silence_timer_.StartPeriodic(kSilenceInterval, [this] { CheckSilence(); });
  stream_.Connect(local_address, server, /*verify_address=*/true, [self = shared_from_this()](error_code error) {
    if (error || self->is_closed_) return self->Close(error.message());
    self->is_connected_ = true;
    self->Read();
    self->Flush();
  });
}

void GrpcConnection::StartCall(const char* path, const google::protobuf::MessageLite& request, Instant deadline,
                               Callback callback) {
  const std::string timeout = fmt::format("{}m", std::max<int64_t>((deadline - BootClock::now()) / 1ms, 1));
  const nghttp2_nv headers[] = {MakeHeader(":method", "POST"),
                                MakeHeader(":scheme", "https"),
                                MakeHeader(":path", path),
                                MakeHeader(":authority", authority_),
                                MakeHeader("content-type", "application/grpc"),
                                MakeHeader("te", "trailers"),
                                MakeHeader("grpc-timeout", timeout)};
  const nghttp2_data_provider body{.read_callback = SessionCallbacks::ReadRequest};
  const int32_t stream_id =
      nghttp2_submit_request(session_.get(), nullptr, headers, std::size(headers), &body, nullptr);
  if (stream_id < 0) return callback(nghttp2_strerror(stream_id), {});
  Call& call = calls_.try_emplace(stream_id, loop_).first->second;
  call.callback = std::move(callback);
  call.request.resize(kPrefixBytes);
  request.AppendToString(&call.request);
  boost::endian::store_big_u32(reinterpret_cast<uint8_t*>(&call.request[1]), call.request.size() - kPrefixBytes);
  call.timer.StartAt(deadline, [this, stream_id] {
    nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, stream_id, NGHTTP2_CANCEL);
    FinishCall(stream_id, "the call to " + authority_ + " timed out");
    Flush();
  });
  awaits_input_ = true;
  Flush();
}

void GrpcConnection::Retire() {
  is_retired_ = true;
  Flush();
}

bool GrpcConnection::IsUsable() const {
  return !is_closed_ && nghttp2_session_check_request_allowed(session_.get()) != 0;
}

GrpcConnection::Call* GrpcConnection::FindCall(int32_t stream_id) {
  const auto found = calls_.find(stream_id);
  return found == calls_.end() ? nullptr : &found->second;
}

void GrpcConnection::FinishCall(int32_t stream_id, const std::string& error) {
  const auto node = calls_.extract(stream_id);
  const Call& call = node.mapped();
  call.callback(error, error.empty() ? std::string_view(call.response).substr(kPrefixBytes) : "");
}

void GrpcConnection::Read() {
  stream_.ReadSome(input_.data(), input_.size(), [self = shared_from_this()](error_code error, size_t size) {
    if (error || self->is_closed_) return self->Close(error.message());
    const ssize_t result =
        nghttp2_session_mem_recv(self->session_.get(), reinterpret_cast<const uint8_t*>(self->input_.data()), size);
    if (result < 0) return self->Close(nghttp2_strerror(static_cast<int>(result)));
    self->silent_interval_count_ = 0;
    self->awaits_input_ = !self->calls_.empty();
    self->Read();
    self->Flush();
  });
}

void GrpcConnection::Flush() {
  if (calls_.empty() && (is_retired_ || !IsUsable())) return Close("retired");
  if (!is_connected_ || is_closed_ || !output_.empty()) return;
  while (output_.size() < kMaxWriteBytes) {
    const uint8_t* data = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_.get(), &data);
    if (size < 0) return Close(nghttp2_strerror(static_cast<int>(size)));
    if (size == 0) break;
    output_ += ToText(data, size);
  }
  if (output_.empty()) return;
  stream_.Write(output_, [self = shared_from_this()](error_code error) {
    self->output_.clear();
    error ? self->Close(error.message()) : self->Flush();
  });
}

void GrpcConnection::CheckSilence() {
  if (!awaits_input_) return;
  if (++silent_interval_count_ >= (is_connected_ ? kMaxSilentIntervalCount : kMaxConnectIntervalCount))
    return Close("no answer");
  if (silent_interval_count_ != kPingIntervalCount) return;
  nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, nullptr);
  Flush();
}

void GrpcConnection::Close(const std::string& reason) {
  if (std::exchange(is_closed_, true)) return;
  silence_timer_.Cancel();
  stream_.Close();
  while (!calls_.empty())
    FinishCall(calls_.begin()->first, fmt::format("the connection to {} failed: {}", authority_, reason));
}

}  // namespace epochwall::etcd

#include "common/http_server.h"

#include <fmt/format.h>

#include <list>
#include <optional>

#include "common/http_codec.h"
#include "common/stream.h"

namespace epochwall {
namespace {

using boost::system::error_code;

constexpr size_t kMaxCopiedBodyBytes = 64 << 10;
// A connection that has been idle for less is in use, so its next request may be on its way.
constexpr Duration kMinIdleTimeForDrain = 1s;
constexpr Duration kPauseCheckInterval = 5s;

class Connection;
using ConnectionList = std::list<std::shared_ptr<Connection>>;

}  // namespace

struct HttpServer::State {
  State(EventLoop& event_loop, const Options& server_options, Handler request_handler);
  ~State();

  void EvictOverLimits();
  bool IsDraining() const { return !acceptor; }
  void ReportIfDrained();

  EventLoop& loop;
  Options options;
  Handler handler;
  ConnectionList waiting;  // For their clients, longest first.
  ConnectionList handling;
  size_t buffered_bytes = 0;
  std::unique_ptr<HandshakePool> handshake_pool;  // Null without TLS.
  std::optional<Acceptor> acceptor;
  std::function<void()> drain_callback;
};

namespace {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(HttpServer::State& server)
      : server_(&server), stream_(server.loop, server.options.tls, server.handshake_pool.get()), timer_(server.loop) {}

  void Start(FileDescriptor socket) {
    list_ = &server_->waiting;
    position_ = list_->insert(list_->end(), shared_from_this());
    WaitForClient();
    sockaddr_in peer{};
    socklen_t peer_size = sizeof peer;
    getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &peer_size);
    client_address_ = Endpoint::FromSocketAddress(peer).address;
    stream_.Accept(std::move(socket), /*requires_certificate=*/false, [self = shared_from_this()](error_code error) {
      if (error || self->server_ == nullptr) return self->Close();
      self->StartRequest();
    });
  }

  void Close() {
    if (server_ == nullptr) return;
    const auto self = shared_from_this();
    SetBufferedBytes(0);
    HttpServer::State* const server = std::exchange(server_, nullptr);
    timer_.Cancel();
    stream_.Close();
    list_->erase(position_);
    server->ReportIfDrained();
  }

  // A client expects only a connection that is between two requests to close.
  void CloseOnceIdle() {
    if (!is_idle_) return;
    timer_.StartAfter(idle_time_ + kMinIdleTimeForDrain - BootClock::now(),
                      [this] { is_idle_ ? Close() : WaitForClient(); });
  }

  void CloseIfIdle(Instant now) {
    if (is_idle_ && now >= idle_time_ + kMinIdleTimeForDrain) Close();
  }

  size_t buffered_bytes() const { return buffered_bytes_; }

 private:
  void MoveTo(ConnectionList& list) {
    list.splice(list.end(), *list_, position_);
    list_ = &list;
  }

  void WaitForClient() {
    MoveTo(server_->waiting);
    const Instant now = BootClock::now();
    deadline_ = now + server_->options.io_timeout;
    paused_duration_ = {};
    StartTimer(now);
  }

  // A late timer shows a pause of this process, for which a request may have waited in the socket.
  void StartTimer(Instant now) {
    timer_expiry_ = std::min(deadline_, now + kPauseCheckInterval);
    timer_.StartAfter(timer_expiry_ - now, [this] {
      const Instant time = BootClock::now();
      paused_duration_ = awaits_request_ && !stream_.IsReadable() ? Duration() : GetPausedDuration(time);
      time >= deadline_ ? Close() : StartTimer(time);
    });
  }

  Duration GetPausedDuration(Instant now) const { return paused_duration_ + std::max(now - timer_expiry_, Duration()); }

  void SetBufferedBytes(size_t byte_count) {
    server_->buffered_bytes += byte_count - std::exchange(buffered_bytes_, byte_count);
  }

  void StartRequest() {
    WaitForClient();
    SetBufferedBytes(0);
    sent_continue_ = false;
    reader_.StartMessage(server_->options.max_body_bytes);
    awaits_request_ = true;
    is_idle_ = keep_alive_;
    idle_time_ = BootClock::now();
    if (server_->IsDraining()) CloseOnceIdle();
    Parse({});
  }

  void Read(void (Connection::*consume)(std::string_view)) {
    stream_.ReadSome(input_.data(), input_.size(), [self = shared_from_this(), consume](error_code error, size_t size) {
      if (error || self->server_ == nullptr) return self->Close();
      ((*self).*consume)({self->input_.data(), size});
    });
  }

  void Write(std::string output, void (Connection::*next)()) {
    output_ = std::move(output);
    stream_.Write(output_, [self = shared_from_this(), next](error_code error) {
      self->output_ = std::string();
      if (error || self->server_ == nullptr) return self->Close();
      ((*self).*next)();
    });
  }

  void ReadRequest() { Read(&Connection::Parse); }
  // Closing with unread input would reset the connection before the client has read the refusal.
  void DrainInput() { Read(&Connection::DiscardInput); }
  void DiscardInput(std::string_view) { DrainInput(); }

  void Parse(std::string_view data) {
    if (!data.empty()) awaits_request_ = is_idle_ = false;
    if (const error_code error = reader_.Feed(data)) return Refuse(error);
    auto& parser = reader_.parser();
    if (parser.is_done()) return Dispatch();
    SetBufferedBytes(buffered_bytes_ + data.size());
    server_->EvictOverLimits();
    if (server_ == nullptr) return;
    if (parser.is_header_done() && !sent_continue_ && boost::beast::iequals(parser.get()["Expect"], "100-continue")) {
      sent_continue_ = true;
      return Write("HTTP/1.1 100 Continue\r\n\r\n", &Connection::ReadRequest);
    }
    ReadRequest();
  }

  void Refuse(error_code error) {
    int status = 400;
    std::string message = "invalid HTTP: " + error.message();
    if (error == boost::beast::http::error::body_limit) {
      status = 413;
      message = fmt::format("request body exceeds the limit of {} bytes", server_->options.max_body_bytes);
    } else if (error == boost::beast::http::error::header_limit) {
      status = 431;
      message = fmt::format("request headers exceed the limit of {} bytes", HttpReader<true>::kMaxHeaderBytes);
    }
    const HttpResponse response = server_->options.make_refusal
                                      ? server_->options.make_refusal(status, message)
                                      : HttpResponse{status, {{"Content-Type", "text/plain"}}, message + "\n"};
    Write(SerializeResponse(response, /*keep_alive=*/false, /*include_body=*/true), &Connection::DrainInput);
  }

  void Dispatch() {
    // After a pause of this process, input is handled before the timer. Its client has long repeated it elsewhere.
    const Instant now = BootClock::now();
    if (now >= deadline_) return Close();
    awaits_request_ = is_idle_ = false;
    MoveTo(server_->handling);
    timer_.Cancel();
    auto& message = reader_.parser().get();
    keep_alive_ = message.keep_alive() && message.version() == 11;  // HTTP/1.0 would need a header that confirms it.
    is_head_ = message.method() == boost::beast::http::verb::head;
    HttpRequest request{std::string(message.method_string()), std::string(message.target()), reader_.GetHeaders(),
                        std::move(message.body())};
    request.arrival_time = now - GetPausedDuration(now);
    request.client_address = client_address_;
    if (PeerIdentity peer = stream_.GetPeerIdentity(); !peer.role.empty() && !stream_.AreCredentialsWithdrawn()) {
      request.peer_name = std::move(peer.name);
      request.peer_role = std::move(peer.role);
      request.peer_instance_id = std::move(peer.instance_id);
    }
    // A weak reference, because a responder may be destroyed on another thread.
    server_->handler(std::move(request), [weak = weak_from_this(), &loop = server_->loop](HttpResponse response) {
      loop.Dispatch([weak, response = std::move(response)]() mutable {
        if (const auto self = weak.lock()) self->Respond(std::move(response));
      });
    });
  }

  void Respond(HttpResponse response) {
    if (server_ == nullptr) return;
    // After a 503, a load balancer may have a better server for the client's next connection.
    if (server_->IsDraining() || response.status == 503) keep_alive_ = false;
    WaitForClient();
    SetBufferedBytes(response.body.size());
    // Copying a large body would delay the other connections.
    if (!is_head_ && response.body.size() > kMaxCopiedBodyBytes) {
      std::string header = SerializeResponse(response, keep_alive_, /*include_body=*/false);
      body_ = std::move(response.body);
      Write(std::move(header), &Connection::WriteBody);
    } else {
      FinishResponse(SerializeResponse(response, keep_alive_, !is_head_));
    }
    server_->EvictOverLimits();
  }

  void WriteBody() { FinishResponse(std::move(body_)); }
  void FinishResponse(std::string output) {
    Write(std::move(output), keep_alive_ ? &Connection::StartRequest : &Connection::Close);
  }

  HttpServer::State* server_;  // Null once closed.
  ConnectionList* list_ = nullptr;
  ConnectionList::iterator position_;
  Stream stream_;
  uint32_t client_address_ = 0;
  Timer timer_;
  Instant deadline_;
  Instant timer_expiry_;
  Duration paused_duration_{};  // Since WaitForClient(), until `timer_` was last started.
  Instant idle_time_;           // When `is_idle_` was last set.
  HttpReader<true> reader_;
  std::array<char, 16384> input_;
  std::string output_;
  std::string body_;  // Follows `output_`.
  size_t buffered_bytes_ = 0;
  bool sent_continue_ = false;
  bool keep_alive_ = false;
  bool is_head_ = false;
  bool is_idle_ = false;
  bool awaits_request_ = false;  // Like `is_idle_`, but also before the first request.
};

}  // namespace

HttpServer::State::State(EventLoop& event_loop, const Options& server_options, Handler request_handler)
    : loop(event_loop),
      options(server_options),
      handler(std::move(request_handler)),
      handshake_pool(options.tls == nullptr ? nullptr : std::make_unique<HandshakePool>()),
      acceptor(std::in_place, loop, options.address, [this](FileDescriptor socket) {
        std::make_shared<Connection>(*this)->Start(std::move(socket));
        EvictOverLimits();
      }) {
  if (options.tls != nullptr) options.tls->GetAsioContext();  // Reports invalid files now.
}

HttpServer::State::~State() {
  drain_callback = nullptr;
  while (!waiting.empty()) waiting.front()->Close();
  while (!handling.empty()) handling.front()->Close();
}

void HttpServer::State::ReportIfDrained() {
  if (drain_callback && waiting.empty() && handling.empty()) std::exchange(drain_callback, nullptr)();
}

void HttpServer::State::EvictOverLimits() {
  while (!waiting.empty() && waiting.size() + handling.size() > options.max_connection_count) waiting.front()->Close();
  for (auto next = waiting.begin(); next != waiting.end() && buffered_bytes > options.max_buffered_bytes;) {
    Connection& connection = **next++;
    if (connection.buffered_bytes() > 0) connection.Close();
  }
}

HttpServer::HttpServer(EventLoop& loop, const Options& options, Handler handler)
    : state_(std::make_shared<State>(loop, options, std::move(handler))) {}
HttpServer::~HttpServer() = default;

Endpoint HttpServer::GetLocalEndpoint() const { return state_->acceptor.value().GetLocalEndpoint(); }

void HttpServer::CloseIdleConnections() {
  const Instant now = BootClock::now();
  for (auto next = state_->waiting.begin(); next != state_->waiting.end();) (*next++)->CloseIfIdle(now);
}

void HttpServer::Drain(std::function<void()> callback) {
  state_->acceptor.reset();
  for (const auto& connection : state_->waiting) connection->CloseOnceIdle();
  state_->drain_callback = std::move(callback);
  state_->ReportIfDrained();
}

}  // namespace epochwall

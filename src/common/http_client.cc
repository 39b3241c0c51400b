#include "common/http_client.h"

#include <fmt/format.h>

#include <list>

#include "common/http_codec.h"
#include "common/stream.h"

namespace epochwall {
namespace {

using boost::system::error_code;

constexpr size_t kMaxResponseBodyBytes = size_t{2} << 30;
// Below the server's io_timeout, so that a request is never sent on a connection that the server is closing.
constexpr Duration kMaxIdleTime = 30s;
constexpr int kChecksPerStallTimeout = 16;

struct Connection {
  Connection(EventLoop& loop, TlsContext* tls, HandshakePool* pool) : stream(loop, tls, pool) {}

  Stream stream;
  HttpReader<false> reader;
  std::array<char, 16384> input;
  Instant idle_since;
};

struct Exchange {
  explicit Exchange(EventLoop& loop) : timer(loop) {}

  int64_t GetProgress() const {
    return connection ? connection->stream.GetAcknowledgedByteCount() + read_byte_count : 0;
  }

  std::string request;
  bool is_head = false;
  HttpClient::Callback callback;  // Empty once finished or dropped.
  Timer timer;
  Instant start_time = BootClock::now();
  int64_t read_byte_count = 0;
  int64_t checked_progress = 0;
  Instant progress_time = start_time;
  std::shared_ptr<Connection> connection;  // Null while queued.
  std::list<std::shared_ptr<Exchange>>::iterator position;
};

}  // namespace

// A handler checks `exchange->callback` first: it is empty after a timeout and after the client's destruction.
struct HttpClient::State {
  using ExchangePointer = std::shared_ptr<Exchange>;

  ~State() {
    for (auto* list : {&queued, &active}) {
      for (const auto& exchange : *list) {
        exchange->callback = nullptr;
        exchange->timer.Cancel();
        if (exchange->connection) exchange->connection->stream.Close();
      }
    }
  }

  std::shared_ptr<Connection> TakeIdleConnection() {
    while (!idle.empty()) {
      auto connection = std::move(idle.back());
      idle.pop_back();
      if (BootClock::now() - connection->idle_since < kMaxIdleTime && !connection->stream.IsReadable()) {
        return connection;
      }
    }
    return nullptr;
  }

  void StartQueued() {
    while (!queued.empty() && active.size() < options.max_connection_count) {
      const ExchangePointer exchange = queued.front();
      exchange->connection = TakeIdleConnection();
      const bool is_connected = exchange->connection != nullptr;
      if (!is_connected) exchange->connection = std::make_shared<Connection>(loop, options.tls, handshake_pool.get());
      active.splice(active.end(), queued, exchange->position);
      if (is_connected) {
        Write(exchange);
      } else {
        exchange->connection->stream.Connect(options.local_address, options.server, /*verify_address=*/true,
                                             ContinueWith(exchange, &State::Write));
      }
    }
  }

  Stream::Handler ContinueWith(const ExchangePointer& exchange, void (State::*next)(const ExchangePointer&)) {
    return [this, exchange, next](error_code error) {
      if (!exchange->callback) return;
      if (error) return Fail(exchange, error.message());
      (this->*next)(exchange);
    };
  }

  void Write(const ExchangePointer& exchange) {
    Connection& connection = *exchange->connection;
    connection.reader.StartMessage(kMaxResponseBodyBytes);
    connection.reader.parser().skip(exchange->is_head);
    connection.stream.Write(exchange->request, ContinueWith(exchange, &State::Read));
  }

  void Read(const ExchangePointer& exchange) {
    Connection& connection = *exchange->connection;
    connection.stream.ReadSome(
        connection.input.data(), connection.input.size(), [this, exchange, &connection](error_code error, size_t size) {
          if (!exchange->callback) return;
          exchange->read_byte_count += static_cast<int64_t>(size);
          if (!error) error = connection.reader.Feed({connection.input.data(), size});
          if (error) return Fail(exchange, error.message());
          if (!connection.reader.parser().is_done()) return Read(exchange);
          auto& message = connection.reader.parser().get();
          connection.idle_since = BootClock::now();
          if (message.keep_alive()) idle.push_back(exchange->connection);
          Finish(exchange,
                 {static_cast<int>(message.result_int()), connection.reader.GetHeaders(), std::move(message.body())});
        });
  }

  void StartTimer(const ExchangePointer& exchange, Duration timeout) {
    const Duration remaining = timeout - (BootClock::now() - exchange->start_time);
    exchange->timer.StartAfter(
        std::min(remaining, options.stall_timeout / kChecksPerStallTimeout),
        [this, weak = std::weak_ptr(exchange), timeout] { CheckTimeouts(weak.lock(), timeout); });
  }

  void CheckTimeouts(const ExchangePointer& exchange, Duration timeout) {
    const Instant now = BootClock::now();
    const int64_t progress = exchange->GetProgress();
    if (std::exchange(exchange->checked_progress, progress) != progress) exchange->progress_time = now;
    const bool has_stalled = now - exchange->progress_time >= options.stall_timeout;
    if (!has_stalled && now - exchange->start_time < timeout) return StartTimer(exchange, timeout);
    Fail(exchange, fmt::format("no response within {:g} s", ToSeconds(has_stalled ? options.stall_timeout : timeout)));
  }

  void Fail(const ExchangePointer& exchange, std::string_view reason) {
    if (exchange->connection) exchange->connection->stream.Close();
    Finish(exchange, {0, {}, fmt::format("{}: {}", options.server.ToString(), reason)});
  }

  void Finish(const ExchangePointer& exchange, HttpResponse response) {
    const Callback callback = std::exchange(exchange->callback, nullptr);
    exchange->timer.Cancel();
    (exchange->connection ? active : queued).erase(exchange->position);
    StartQueued();
    callback(std::move(response));  // Last, because it may destroy the client.
  }

  EventLoop& loop;
  Options options;
  std::list<ExchangePointer> queued;
  std::list<ExchangePointer> active;
  std::vector<std::shared_ptr<Connection>> idle;
  std::unique_ptr<HandshakePool> handshake_pool;
};

HttpClient::HttpClient(EventLoop& loop, const Options& options) : state_(new State{loop, options}) {
  if (options.tls != nullptr) options.tls->GetAsioContext();  // Reports invalid files now.
  if (options.offloads_handshakes) state_->handshake_pool = std::make_unique<HandshakePool>();
}

HttpClient::~HttpClient() = default;

// NOLINTNEXTLINE(performance-unnecessary-value-param): callers hand over temporaries.
HttpClient::ProgressReader HttpClient::Send(HttpRequest request, Duration timeout, Callback callback) {
  const auto exchange = std::make_shared<Exchange>(state_->loop);
  exchange->request = SerializeRequest(request, state_->options.server.ToString());
  exchange->is_head = request.method == "HEAD";
  exchange->callback = std::move(callback);
  exchange->position = state_->queued.insert(state_->queued.end(), exchange);
  state_->StartTimer(exchange, timeout);
  state_->StartQueued();
  return [weak = std::weak_ptr(exchange)] { return weak.expired() ? 0 : weak.lock()->GetProgress(); };
}

HttpResponse HttpClient::SendAndWait(HttpRequest request, Duration timeout) {
  const auto result = std::make_shared<std::optional<HttpResponse>>();
  Send(std::move(request), timeout, [result](HttpResponse response) { *result = std::move(response); });
  state_->loop.RunUntil([&] { return result->has_value(); }, timeout + 1s);
  return std::move(*result).value_or(HttpResponse{0, {}, "interrupted"});
}

}  // namespace epochwall

#include "control/controller/api_server.h"

#include "control/api/identity/identity.h"
#include "control/api/request/api_error.h"
#include "control/controller/health_endpoint.h"

namespace epochwall::controller {
namespace {

HttpResponse MakeRefusal(int status, const std::string& message) {
  return api::MakeErrorResponse(status, status == 400 ? "HTTPBadRequest" : "RequestTooLarge", message);
}

}  // namespace

ApiServer::ApiServer(Daemon& daemon, EventLoop& http_loop, Endpoint address, OpenStackServices* openstack,
                     ForwardingServer::Handler handler)
    : daemon_loop_(daemon.loop()),
      http_loop_(http_loop),
      openstack_(openstack),
      handler_(std::move(handler)),
      server_(http_loop,
              {.address = address,
               .tls = &daemon.tls(),
               .max_body_bytes = api::kMaxRequestBodyBytes,
               .make_refusal = MakeRefusal},
              std::bind_front(&ApiServer::HandleRequest, this)) {}

void ApiServer::Drain(std::function<void()> callback) {
  http_loop_.Post(
      [this, callback = std::move(callback)] { server_.Drain([this, callback] { daemon_loop_.Post(callback); }); });
}

void ApiServer::CloseIdleConnections() {
  http_loop_.Post([this] { server_.CloseIdleConnections(); });
}

void ApiServer::HandleRequest(HttpRequest request, HttpServer::Responder respond) {
  // A ping passes through the sequencer's thread, which every request needs.
  if (IsPingRequest(request)) {
    return daemon_loop_.Post([this, ping = std::make_shared<api::ParsedRequest>(std::move(request)),
                              respond = std::move(respond)] { handler_(ping, respond); });
  }
  const auto exchange = std::make_shared<Exchange>(
      Exchange{api::ParsedRequest(std::move(request)), std::move(respond), BootClock::now()});
  exchange->request.Preparse();
  if (openstack_ == nullptr) return PassToHandler(exchange);
  openstack_->Authenticate(exchange->request, [this, exchange](std::optional<HttpResponse> refusal) {
    refusal ? FinishExchange(*exchange, std::move(*refusal)) : PassToHandler(exchange);
  });
}

void ApiServer::PassToHandler(const std::shared_ptr<Exchange>& exchange) {
  HttpServer::Responder finish = [this, exchange](HttpResponse response) {
    http_loop_.Post(
        [this, exchange, response = std::move(response)]() mutable { FinishExchange(*exchange, std::move(response)); });
  };
  daemon_loop_.Post([this, shared_request = SharedRequest(exchange, &exchange->request),
                     finish = std::move(finish)]() mutable { handler_(std::move(shared_request), std::move(finish)); });
}

void ApiServer::FinishExchange(const Exchange& exchange, HttpResponse response) {
  api::ConvertIdentityError(exchange.request, response);
  if (!IsHealthRequest(exchange.request)) {
    const std::lock_guard lock(metrics_mutex_);
    ++response_counts_[response.status];
    if (response.headers.contains("X-Epochwall-Epoch")) edit_latency_.Observe(BootClock::now() - exchange.start_time);
  }
  exchange.respond(std::move(response));
}

void ApiServer::WriteMetrics(MetricsWriter& writer) const {
  const std::lock_guard lock(metrics_mutex_);
  for (const auto& [status, count] : response_counts_) {
    writer.AddCounter("controller_responses_total", "Responses to this controller's clients", count,
                      {{"status", std::to_string(status)}});
  }
  writer.AddHistogram("controller_edit_seconds", "From receiving an edit to acknowledging it", edit_latency_);
}

}  // namespace epochwall::controller

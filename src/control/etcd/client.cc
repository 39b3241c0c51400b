#include "control/etcd/client.h"

#include <boost/asio/ssl/context.hpp>
#include <list>

#include "common/logging.h"
#include "common/loop_thread.h"
#include "control/etcd/grpc_connection.h"

namespace epochwall::etcd {

// Serializing, encrypting and sending took a tenth of a busy sequencer's time, so the connections have their own
// thread. Only that thread uses `tls` and `connections`.
struct Client::State {
  // An open connection is owned by its own pending read.
  ~State() {
    thread.reset();
    for (const auto& connection : connections) {
      if (connection) connection->Close("the client was destroyed");
    }
  }

  EventLoop loop;
  std::vector<Endpoint> servers;
  std::shared_ptr<TlsContext> tls;
  std::vector<std::shared_ptr<GrpcConnection>> connections;  // By member. Null until the first call.
  // These stay on the caller's thread, which must also be the one that destroys them.
  std::shared_ptr<std::list<std::function<void(const CallStatus&)>>> callbacks =
      std::make_shared<decltype(callbacks)::element_type>();
  std::optional<LoopThread> thread{std::in_place, loop};
};

Client::Client(EventLoop& loop, Members members, proto::TlsFiles tls, uint32_t local_address)
    : loop_(loop),
      members_(std::move(members)),
      tls_(std::move(tls)),
      local_address_(local_address),
      state_(std::make_unique<State>()) {
  if (members_.empty()) throw std::invalid_argument("the configuration lists no etcd members");
  for (const proto::EtcdMember& member : members_) {
    state_->servers.push_back(Endpoint::ParseField("client_address", member.client_address()));
  }
  Reconnect();
}

Client::~Client() = default;

void Client::Reconnect() {
  constexpr unsigned char kProtocols[] = {2, 'h', '2'};
  const auto tls = std::make_shared<TlsContext>(tls_);
  SSL_CTX_set_alpn_protos(tls->GetAsioContext()->native_handle(), kProtocols, sizeof kProtocols);
  fingerprints_ = tls->GetFingerprints();
  state_->loop.Post([&state = *state_, tls] {
    state.tls = tls;
    for (const auto& connection : state.connections) {
      if (connection) connection->Retire();
    }
    state.connections.assign(state.servers.size(), nullptr);
  });
}

bool Client::ReconnectAfterRotation() try {
  const TlsFingerprints current = TlsFingerprints::Compute(tls_);
  if (current.authorities == fingerprints_.authorities && current.certificate == fingerprints_.certificate)
    return false;
  Reconnect();
  return true;
} catch (const std::exception& error) {
  spdlog::warn("cannot load the changed TLS files: {}", error.what());
  return false;
}

void Client::Post(std::function<void()> task) { state_->loop.Post(std::move(task)); }

void Client::StartCall(int member_index, const char* path, std::shared_ptr<const google::protobuf::Message> request,
                       std::function<CallStatus(std::string_view)> parse, Duration timeout,
                       std::function<void(const CallStatus&)> callback) {
  const auto position = state_->callbacks->insert(state_->callbacks->end(), std::move(callback));
  auto finish = [&loop = loop_, weak_callbacks = std::weak_ptr(state_->callbacks), position, parse = std::move(parse)](
                    const std::string& error, std::string_view bytes) {
    CallStatus status = error.empty() ? parse(bytes) : CallStatus{error};
    loop.Post([weak_callbacks, position, status = std::move(status)] {
      const auto callbacks = weak_callbacks.lock();
      if (!callbacks) return;
      const auto finished_callback = std::move(*position);
      callbacks->erase(position);
      finished_callback(status);
    });
  };
  state_->loop.Post([&state = *state_, member_index, path, local_address = local_address_, request = std::move(request),
                     deadline = BootClock::now() + timeout, finish = std::move(finish)] {
    std::shared_ptr<GrpcConnection>& connection = state.connections[member_index];
    if (!connection || !connection->IsUsable()) {
      connection = std::make_shared<GrpcConnection>(state.loop, state.tls);
      connection->Connect(local_address, state.servers[member_index]);
    }
    connection->StartCall(path, *request, deadline, finish);
  });
}

}  // namespace epochwall::etcd

#include "control/etcd/client.h"

#include <fmt/format.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include <thread>

#include "absl/container/flat_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "common/files.h"
#include "common/ip_address.h"
#include "common/loop_thread.h"
#include "control/etcd/socket_binding.h"

namespace epochwall::etcd {
namespace {

using Message = google::protobuf::Message;
using Stub = grpc::TemplatedGenericStub<Message, Message>;

struct PendingCall {
  // Outlives `context`, so that the channel's last reference is released where ThreadSanitizer can see it.
  std::shared_ptr<Stub> stub;
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncResponseReader<Message>> reader;
  grpc::Status status;
  std::shared_ptr<Message> response;
  std::function<void(const CallStatus&)> callback;
};

grpc::ChannelArguments MakeChannelArguments(uint32_t local_address) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  // Fixed flow-control windows, in place of a ping after most responses to estimate them.
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 8 << 20);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 200);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 2000);  // In effect the connection timeout.
  // After a partition, a new connection is ready long before TCP retransmits on the old one.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 1000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 3000);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  if (local_address != 0) BindOutgoingSockets(arguments, local_address);
  return arguments;
}

}  // namespace

// `calls` belongs to the loop's thread. The completion thread only passes tags on. gRPC serializes, encrypts and sends
// a request on the thread that starts the call, which took a tenth of a busy sequencer's time, so a sender thread does.
struct Client::State {
  void FinishCall(void* tag) {
    const std::shared_ptr<PendingCall> call = finished_calls.emplace_back(std::move(calls.extract(tag).mapped()));
    CallStatus status;
    if (!call->status.ok()) {
      status.error =
          fmt::format("gRPC status {}: {}", static_cast<int>(call->status.error_code()), call->status.error_message());
    }
    // The sender thread may hold the call a moment longer, and must not be the one that destroys the callback.
    call->response.reset();
    std::exchange(call->callback, nullptr)(status);
  }

  grpc::CompletionQueue completions;
  std::thread completion_thread;
  EventLoop sender_loop;
  std::optional<LoopThread> sender_thread;
  std::vector<std::shared_ptr<Stub>> stubs;
  absl::flat_hash_map<void*, std::shared_ptr<PendingCall>> calls;
  // Freeing a call takes about 0.1 ms, so the sender thread does that after it has started the next one.
  std::vector<std::shared_ptr<PendingCall>> finished_calls;
};

Client::Client(EventLoop& loop, Members members, proto::TlsFiles tls, uint32_t local_address)
    : loop_(loop),
      members_(std::move(members)),
      tls_(std::move(tls)),
      local_address_(local_address),
      state_(std::make_shared<State>()) {
  if (members_.empty()) throw std::invalid_argument("the configuration lists no etcd members");
  // Debian builds Abseil with this check on, and gRPC takes dozens of locks in a call.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  Reconnect();
  state_->sender_thread.emplace(state_->sender_loop);
  state_->completion_thread = std::thread([this, weak_state = std::weak_ptr(state_)] {
    void* tag = nullptr;
    bool is_ok = false;
    while (state_->completions.Next(&tag, &is_ok)) {
      loop_.Post([weak_state, tag] {
        if (const auto state = weak_state.lock()) state->FinishCall(tag);
      });
    }
  });
}

Client::~Client() {
  state_->sender_thread.reset();
  for (auto& [tag, call] : state_->calls) call->context.TryCancel();
  state_->completions.Shutdown();
  state_->completion_thread.join();
}

void Client::Reconnect() {
  const auto credentials = grpc::SslCredentials({.pem_root_certs = ReadFile(tls_.ca_file()),
                                                 .pem_private_key = ReadFile(tls_.key_file()),
                                                 .pem_cert_chain = ReadFile(tls_.certificate_file())});
  std::vector<std::shared_ptr<Stub>> stubs;
  for (const proto::EtcdMember& member : members_) {
    const Endpoint address = Endpoint::ParseField("client_address", member.client_address());
    stubs.push_back(std::make_shared<Stub>(
        grpc::CreateCustomChannel("ipv4:" + address.ToString(), credentials, MakeChannelArguments(local_address_))));
  }
  state_->stubs = std::move(stubs);
}

void Client::StartCall(int member_index, const char* path, std::shared_ptr<const Message> request,
                       std::shared_ptr<Message> response, Duration timeout,
                       std::function<void(const CallStatus&)> callback) {
  const auto call = std::make_shared<PendingCall>();
  state_->calls.emplace(call.get(), call);
  call->stub = state_->stubs[member_index];
  call->response = std::move(response);
  call->callback = std::move(callback);
  call->context.set_deadline(
      gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN)));
  state_->sender_loop.Post([this, call, path, request = std::move(request), response = call->response.get(),
                            finished_calls = std::exchange(state_->finished_calls, {})] {
    call->reader = call->stub->PrepareUnaryCall(&call->context, path, *request, &state_->completions);
    call->reader->StartCall();
    call->reader->Finish(response, &call->status, call.get());
  });
}

}  // namespace epochwall::etcd

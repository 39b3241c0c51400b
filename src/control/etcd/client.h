// Unary gRPC calls to the members of an etcd cluster, with mutual TLS.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/event_loop.h"
#include "common/tls_context.h"
#include "proto/config.pb.h"
#include "proto/etcd.pb.h"

namespace epochwall::etcd {

namespace rpc = proto::etcd;

template <typename Request, typename Response>
struct Method {
  const char* path;
};

inline constexpr Method<rpc::RangeRequest, rpc::RangeResponse> kRange{"/etcdserverpb.KV/Range"};
inline constexpr Method<rpc::PutRequest, rpc::BasicResponse> kPut{"/etcdserverpb.KV/Put"};
inline constexpr Method<rpc::DeleteRangeRequest, rpc::BasicResponse> kDeleteRange{"/etcdserverpb.KV/DeleteRange"};
inline constexpr Method<rpc::TxnRequest, rpc::TxnResponse> kTxn{"/etcdserverpb.KV/Txn"};
inline constexpr Method<rpc::EmptyRequest, rpc::MemberListResponse> kMemberList{"/etcdserverpb.Cluster/MemberList"};
inline constexpr Method<rpc::MemberAddRequest, rpc::MemberAddResponse> kMemberAdd{"/etcdserverpb.Cluster/MemberAdd"};
inline constexpr Method<rpc::MemberRequest, rpc::BasicResponse> kMemberRemove{"/etcdserverpb.Cluster/MemberRemove"};
inline constexpr Method<rpc::MemberRequest, rpc::BasicResponse> kMemberPromote{"/etcdserverpb.Cluster/MemberPromote"};
inline constexpr Method<rpc::EmptyRequest, rpc::StatusResponse> kStatus{"/etcdserverpb.Maintenance/Status"};
inline constexpr Method<rpc::MemberRequest, rpc::BasicResponse> kMoveLeader{"/etcdserverpb.Maintenance/MoveLeader"};
inline constexpr Method<rpc::AlarmRequest, rpc::AlarmResponse> kAlarm{"/etcdserverpb.Maintenance/Alarm"};
inline constexpr Method<rpc::EmptyRequest, rpc::BasicResponse> kDefragment{"/etcdserverpb.Maintenance/Defragment"};

// Changes nothing, but passes through Raft, even with no space left. Success proves a quorum and a current member.
inline rpc::DeleteRangeRequest MakeBarrierRequest() {
  rpc::DeleteRangeRequest request;
  request.set_key("barrier");
  return request;
}

inline bool IsLeader(const rpc::StatusResponse& status) { return status.leader() == status.header().member_id(); }

// Propose no put during the alarm. etcd 3.4 stores the alarm's end without its Raft index, so a member that is killed
// just then would apply the refused puts when it replays its log.
inline bool HasSpaceAlarm(const rpc::StatusResponse& status) {
  return std::ranges::any_of(status.errors(),
                             [](const std::string& error) { return error.find("NOSPACE") != std::string::npos; });
}

struct CallStatus {
  std::string error;  // Empty on success. After an error, a write may or may not take effect.

  bool IsOk() const { return error.empty(); }
  bool IsOutOfSpace() const { return error.find("database space exceeded") != std::string::npos; }
  // From etcd's limit on a proposal, or gRPC's on a message. The request has no effect.
  bool IsTooLarge() const {
    return error.find("request is too large") != std::string::npos ||
           error.find("received message larger than max") != std::string::npos;
  }
};

class Client {
 public:
  using Members = google::protobuf::RepeatedPtrField<proto::EtcdMember>;

  // Outgoing sockets are bound to the IPv4 address `local_address`, unless it is 0.
  Client(EventLoop& loop, Members members, proto::TlsFiles tls, uint32_t local_address);
  // Cancels outstanding calls without calling their callbacks.
  ~Client();

  // Calls `callback(CallStatus, Response&)` once, on the loop and never inside this call.
  template <typename Request, typename Response, typename Callback>
  void Call(int member_index, Method<Request, Response> method, const Request& request, Duration timeout,
            Callback callback) {
    CallShared(member_index, method, std::make_shared<const Request>(request), timeout, std::move(callback));
  }

  // The same without a copy of the request. `decode` may change a successful response, on the connections' thread.
  template <typename Request, typename Response, typename Callback>
  void CallShared(int member_index, Method<Request, Response> method, std::shared_ptr<const Request> request,
                  Duration timeout, Callback callback, std::type_identity_t<void (*)(Response&)> decode = nullptr) {
    auto response = std::make_shared<Response>();
    const auto parse = [response, decode](std::string_view bytes) -> CallStatus {
      if (!response->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
        return {"the response is not a " + response->GetTypeName()};
      }
      if (decode != nullptr) decode(*response);
      return {};
    };
    StartCall(member_index, method.path, std::move(request), parse, timeout,
              [response, callback = std::move(callback)](const CallStatus& status) { callback(status, *response); });
  }

  // Runs the loop until the call ends, and returns nothing on failure. Not for use inside a handler.
  template <typename Request, typename Response>
  std::optional<Response> CallAndWait(int member_index, Method<Request, Response> method, const Request& request,
                                      Duration timeout) {
    std::optional<Response> result;
    bool is_done = false;
    Call(member_index, method, request, timeout, [&](const CallStatus& status, Response& response) {
      if (status.IsOk()) result = std::move(response);
      is_done = true;
    });
    while (!loop_.RunUntil([&] { return is_done; }, timeout)) {
    }
    return result;
  }

  // Runs `task` on the connections' thread, before any later call is sent.
  void Post(std::function<void()> task);
  // Rereads the TLS files and opens new connections for later calls.
  void Reconnect();
  // For a process that gets no reload signal. Reconnects if the TLS files have changed and are valid; returns whether.
  bool ReconnectAfterRotation();

  const Members& members() const { return members_; }

 private:
  struct State;

  void StartCall(int member_index, const char* path, std::shared_ptr<const google::protobuf::Message> request,
                 std::function<CallStatus(std::string_view)> parse, Duration timeout,
                 std::function<void(const CallStatus&)> callback);

  EventLoop& loop_;
  Members members_;
  proto::TlsFiles tls_;
  TlsFingerprints fingerprints_;  // Of the files that the connections use.
  uint32_t local_address_;
  std::unique_ptr<State> state_;
};

}  // namespace epochwall::etcd

#include "control/etcd/socket_binding.h"

#include <grpc/support/sync.h>
#include <grpcpp/support/channel_arguments.h>
#include <sys/socket.h>

#include "common/ip_address.h"

// gRPC has no option for the source address. ChannelArguments::SetSocketMutator is public, but the header that defines
// its argument (src/core/lib/iomgr/socket_mutator.h) is not installed, so its layout is declared here.
// CMakeLists.txt therefore pins the version. See journal/etcd-commit-path.md.
// NOLINTBEGIN(readability-identifier-naming)
struct grpc_socket_mutator_vtable {
  bool (*mutate_fd)(int descriptor, grpc_socket_mutator* mutator);
  int (*compare)(grpc_socket_mutator* left, grpc_socket_mutator* right);
  void (*destroy)(grpc_socket_mutator* mutator);
  void* mutate_fd_2;
};

struct grpc_socket_mutator {
  const grpc_socket_mutator_vtable* vtable;
  gpr_refcount refcount;
};
// NOLINTEND(readability-identifier-naming)

void grpc_socket_mutator_init(grpc_socket_mutator* mutator, const grpc_socket_mutator_vtable* vtable);

namespace epochwall::etcd {
namespace {

struct SocketBinder : grpc_socket_mutator {
  uint32_t local_address;
};

uint32_t GetLocalAddress(grpc_socket_mutator* mutator) { return static_cast<SocketBinder*>(mutator)->local_address; }

bool BindSocket(int descriptor, grpc_socket_mutator* mutator) {
  const sockaddr_in address = Endpoint{GetLocalAddress(mutator), 0}.ToSocketAddress();
  int family = 0;
  socklen_t family_size = sizeof family;
  if (getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &family, &family_size) != 0) return false;
  if (family == AF_INET) return bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;

  // gRPC prefers dual-stack sockets, which take IPv4-mapped addresses.
  sockaddr_in6 mapped{.sin6_family = AF_INET6};
  mapped.sin6_addr.s6_addr16[5] = 0xffff;
  mapped.sin6_addr.s6_addr32[3] = address.sin_addr.s_addr;
  return bind(descriptor, reinterpret_cast<const sockaddr*>(&mapped), sizeof mapped) == 0;
}

int CompareBinders(grpc_socket_mutator* left, grpc_socket_mutator* right) {
  return (GetLocalAddress(left) > GetLocalAddress(right)) - (GetLocalAddress(left) < GetLocalAddress(right));
}

void DestroyBinder(grpc_socket_mutator* mutator) { delete static_cast<SocketBinder*>(mutator); }

constexpr grpc_socket_mutator_vtable kBinderMethods{BindSocket, CompareBinders, DestroyBinder, nullptr};

}  // namespace

void BindOutgoingSockets(grpc::ChannelArguments& arguments, uint32_t local_address) {
  auto* binder = new SocketBinder{{}, local_address};
  grpc_socket_mutator_init(binder, &kBinderMethods);
  arguments.SetSocketMutator(binder);  // Takes the reference.
}

}  // namespace epochwall::etcd

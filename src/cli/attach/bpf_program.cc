#include "cli/attach/bpf_program.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

namespace epochwall::attach {
namespace {

constexpr uint32_t kTcxIngress = 46;  // BPF_TCX_INGRESS, which Linux 6.1's headers lack.

// The kernel checks the unused bytes too.
bpf_attr MakeEmptyRequest() {
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  return request;
}

FileDescriptor CreateObject(bpf_cmd command, const bpf_attr& request) {
  return FileDescriptor(static_cast<int>(syscall(SYS_bpf, command, &request, sizeof request)));
}

}  // namespace

FileDescriptor LoadBpfProgram(bpf_prog_type type, std::span<const bpf_insn> instructions) {
  bpf_attr request = MakeEmptyRequest();
  request.prog_type = type;
  request.insn_cnt = instructions.size();
  request.insns = reinterpret_cast<uintptr_t>(instructions.data());
  request.license = reinterpret_cast<uintptr_t>("");
  return CreateObject(BPF_PROG_LOAD, request);
}

FileDescriptor AttachTcxProgram(const FileDescriptor& program, uint32_t device_index) {
  bpf_attr request = MakeEmptyRequest();
  request.link_create.prog_fd = program.get();
  request.link_create.target_ifindex = device_index;
  request.link_create.attach_type = kTcxIngress;
  return CreateObject(BPF_LINK_CREATE, request);
}

}  // namespace epochwall::attach

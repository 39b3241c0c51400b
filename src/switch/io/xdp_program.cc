#include "switch/io/xdp_program.h"

#include <bpf/bpf.h>
#include <linux/if_ether.h>

#include <vector>

#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

constexpr int kIpOffset = ETH_HLEN;
constexpr int kUdpOffset = kIpOffset + 20;
constexpr int kFlagsOffset = kUdpOffset + 8 + packet::kGeneveFlagsOffset;

std::vector<bpf_insn> BuildProgram(Endpoint address, int socket_map) {
  std::vector<bpf_insn> program;
  std::vector<size_t> jump_indexes;
  const auto pass_if = [&](uint8_t code, uint8_t source, uint32_t value) {
    jump_indexes.push_back(program.size());
    program.push_back({code, BPF_REG_4, source, 0, static_cast<int32_t>(value)});
  };
  const auto pass_if_field = [&](uint8_t size, int16_t offset, uint8_t comparison, uint32_t value) {
    program.push_back({static_cast<uint8_t>(BPF_LDX | BPF_MEM | size), BPF_REG_4, BPF_REG_2, offset});
    pass_if(BPF_JMP32 | comparison, 0, value);
  };
  program.push_back({BPF_LDX | BPF_MEM, BPF_REG_2, BPF_REG_1, offsetof(xdp_md, data)});
  program.push_back({BPF_LDX | BPF_MEM, BPF_REG_3, BPF_REG_1, offsetof(xdp_md, data_end)});
  program.push_back({BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_4, BPF_REG_2});
  program.push_back({BPF_ALU64 | BPF_ADD, BPF_REG_4, 0, 0, kFlagsOffset + 1});
  pass_if(BPF_JMP | BPF_JGT | BPF_X, BPF_REG_3, 0);
  pass_if_field(BPF_H, 12, BPF_JNE, htons(ETH_P_IP));
  pass_if_field(BPF_B, kIpOffset, BPF_JNE, 0x45);
  pass_if_field(BPF_H, kIpOffset + 6, BPF_JSET, htons(0x3fff));  // A fragment.
  pass_if_field(BPF_B, kIpOffset + 9, BPF_JNE, IPPROTO_UDP);
  pass_if_field(BPF_W, kIpOffset + 16, BPF_JNE, htonl(address.address));
  pass_if_field(BPF_H, kUdpOffset + 2, BPF_JNE, htons(address.port));
  pass_if_field(BPF_B, kFlagsOffset, BPF_JSET, packet::kGeneveControl);
  program.push_back({BPF_LDX | BPF_MEM, BPF_REG_2, BPF_REG_1, offsetof(xdp_md, rx_queue_index)});
  program.push_back({BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, socket_map});
  program.emplace_back();
  program.push_back({BPF_ALU64 | BPF_MOV, BPF_REG_3, 0, 0, XDP_PASS});
  program.push_back({BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect_map});
  program.push_back({BPF_JMP | BPF_EXIT});
  for (const size_t index : jump_indexes) program[index].off = static_cast<int16_t>(program.size() - index - 1);
  program.push_back({BPF_ALU64 | BPF_MOV, BPF_REG_0, 0, 0, XDP_PASS});
  program.push_back({BPF_JMP | BPF_EXIT});
  return program;
}

int CheckResult(int result, const char* operation) {
  if (result < 0) ThrowSystemError(operation);
  return result;
}

}  // namespace

FileDescriptor AttachXdpProgram(int interface_index, Endpoint tunnel_address, int xdp_socket) {
  const uint32_t queue_index = 0;
  const FileDescriptor map(
      CheckResult(bpf_map_create(BPF_MAP_TYPE_XSKMAP, "epochwall", sizeof queue_index, sizeof xdp_socket, 1, nullptr),
                  "create an XDP socket map"));
  CheckResult(bpf_map_update_elem(map.get(), &queue_index, &xdp_socket, 0), "fill the XDP socket map");
  const std::vector<bpf_insn> code = BuildProgram(tunnel_address, map.get());
  const FileDescriptor program(CheckResult(
      bpf_prog_load(BPF_PROG_TYPE_XDP, "epochwall", "", code.data(), code.size(), nullptr), "load the XDP program"));
  return FileDescriptor(
      CheckResult(bpf_link_create(program.get(), interface_index, BPF_XDP, nullptr), "attach the XDP program"));
}

}  // namespace epochwall::vswitch

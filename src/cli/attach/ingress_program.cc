#include "cli/attach/ingress_program.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/pkt_cls.h>
#include <netinet/in.h>
#include <netinet/ip.h>

#include <vector>

#include "cli/attach/bpf_program.h"

namespace epochwall::attach {
namespace {

constexpr uint8_t kFrame = BPF_REG_6;  // As a packet load requires.
constexpr bpf_insn kPassFrame{.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = BPF_REG_1, .src_reg = kFrame};
constexpr bpf_insn kExit{.code = BPF_JMP | BPF_EXIT};
constexpr int kNotSupportedError = 524;  // The kernel's ENOTSUPP.

bpf_insn SetRegister(uint8_t destination, int value) {
  return {.code = BPF_ALU64 | BPF_MOV | BPF_K, .dst_reg = destination, .imm = value};
}

bpf_insn LoadMetadata(uint8_t destination, int16_t offset) {
  return {.code = BPF_LDX | BPF_MEM | BPF_W, .dst_reg = destination, .src_reg = kFrame, .off = offset};
}

bpf_insn CallHelper(bpf_func_id helper) { return {.code = BPF_JMP | BPF_CALL, .imm = helper}; }

std::vector<bpf_insn> BuildProgram() {
  std::vector<bpf_insn> program;
  // Runs `steps`, and passes the frame on unless `comparison` holds between their result and `operand`.
  const auto require_result = [&](std::initializer_list<bpf_insn> steps, uint8_t comparison, int operand) {
    program.insert(program.end(), steps);
    program.insert(program.end(),
                   {{.code = static_cast<uint8_t>(BPF_JMP | comparison | BPF_K), .off = 2, .imm = operand},
                    SetRegister(BPF_REG_0, TC_ACT_UNSPEC),
                    kExit});
  };
  program.insert(program.end(), {{.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = kFrame, .src_reg = BPF_REG_1},
                                 SetRegister(BPF_REG_2, PACKET_OTHERHOST),
                                 CallHelper(BPF_FUNC_skb_change_type)});
  require_result({LoadMetadata(BPF_REG_0, offsetof(__sk_buff, gso_size))}, BPF_JNE, 0);
  require_result({LoadMetadata(BPF_REG_0, offsetof(__sk_buff, protocol))}, BPF_JEQ, htons(ETH_P_IP));
  require_result({{.code = BPF_LD | BPF_ABS | BPF_B, .imm = ETH_HLEN + offsetof(iphdr, protocol)}}, BPF_JEQ,
                 IPPROTO_UDP);
  // No field shows the kind of offload, but this helper refuses only that kind, even for a change of 0 bytes.
  require_result({kPassFrame, SetRegister(BPF_REG_2, 0), SetRegister(BPF_REG_3, BPF_ADJ_ROOM_NET),
                  SetRegister(BPF_REG_4, BPF_F_ADJ_ROOM_FIXED_GSO), CallHelper(BPF_FUNC_skb_adjust_room)},
                 BPF_JEQ, -kNotSupportedError);
  // Setting the frame's size clears its offload.
  require_result({kPassFrame, LoadMetadata(BPF_REG_2, offsetof(__sk_buff, len)), SetRegister(BPF_REG_3, 0),
                  CallHelper(BPF_FUNC_skb_change_tail)},
                 BPF_JEQ, 0);
  program.insert(program.end(), {LoadMetadata(BPF_REG_1, offsetof(__sk_buff, ifindex)),
                                 SetRegister(BPF_REG_2, BPF_F_INGRESS), CallHelper(BPF_FUNC_redirect), kExit});
  return program;
}

}  // namespace

FileDescriptor AttachIngressProgram(uint32_t device_index) {
  return AttachTcxProgram(LoadBpfProgram(BPF_PROG_TYPE_SCHED_CLS, BuildProgram()), device_index);
}

}  // namespace epochwall::attach

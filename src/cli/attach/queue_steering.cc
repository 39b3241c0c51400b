#include "cli/attach/queue_steering.h"

#include <linux/bpf.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <vector>

#include "switch/packet/ip_packet.h"

namespace epochwall::attach {
namespace {

using Program = std::vector<bpf_insn>;

// The kernel fixes the registers of a packet load: its result, and the packet.
constexpr uint8_t kValue = BPF_REG_0;
constexpr uint8_t kPacket = BPF_REG_6;
constexpr uint8_t kHash = BPF_REG_7;

Program ConcatenatePrograms(std::initializer_list<Program> parts) {
  Program result;
  for (const Program& part : parts) result.insert(result.end(), part.begin(), part.end());
  return result;
}

// A load beyond the packet's end selects queue 0.
bpf_insn LoadField(uint8_t size_code, int offset) {
  return {.code = static_cast<uint8_t>(BPF_LD | BPF_ABS | size_code), .imm = offset};
}

Program HashWord(int offset) {
  return {LoadField(BPF_W, offset),
          {.code = BPF_ALU | BPF_XOR | BPF_X, .dst_reg = kHash, .src_reg = kValue},
          {.code = BPF_ALU | BPF_MUL | BPF_K, .dst_reg = kHash, .imm = static_cast<int32_t>(0x9e3779b1)}};
}

// Runs `body` if the 16 bits at `offset` equal `expected` under `mask`.
Program MatchField(int offset, int mask, int expected, const Program& body) {
  const Program condition = {LoadField(BPF_H, offset),
                             {.code = BPF_ALU | BPF_AND | BPF_K, .dst_reg = kValue, .imm = mask},
                             {.code = BPF_JMP | BPF_JNE | BPF_K,
                              .dst_reg = kValue,
                              .off = static_cast<int16_t>(body.size()),
                              .imm = expected}};
  return ConcatenatePrograms({condition, body});
}

Program BuildProgram() {
  const Program ipv4_ports =  // Without IP options, TCP, and not a fragment.
      MatchField(0, 0x0f00, 0x0500,
                 MatchField(8, 0x00ff, IPPROTO_TCP, MatchField(6, 0x3fff, 0, HashWord(packet::kIpv4HeaderSize))));
  const Program ipv6_ports = MatchField(6, 0xff00, IPPROTO_TCP << 8, HashWord(packet::kIpv6HeaderSize));
  // The destination address ends both IP headers.
  const Program ipv4 = ConcatenatePrograms({HashWord(packet::kIpv4HeaderSize - 4), ipv4_ports});
  const Program ipv6 = ConcatenatePrograms({HashWord(packet::kIpv6HeaderSize - 4), ipv6_ports});
  const Program prologue = {{.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = kPacket, .src_reg = BPF_REG_1},
                            {.code = BPF_ALU | BPF_MOV | BPF_K, .dst_reg = kHash}};
  // The kernel takes the result's low 16 bits, modulo the queue count. Linux's ephemeral ports are all even, so the
  // bits are mixed once more.
  const Program epilogue = {{.code = BPF_ALU | BPF_MOV | BPF_X, .dst_reg = kValue, .src_reg = kHash},
                            {.code = BPF_ALU | BPF_RSH | BPF_K, .dst_reg = kValue, .imm = 16},
                            {.code = BPF_ALU | BPF_MUL | BPF_K, .dst_reg = kValue, .imm = 0x2c1b3c6d},
                            {.code = BPF_ALU | BPF_RSH | BPF_K, .dst_reg = kValue, .imm = 16},
                            {.code = BPF_JMP | BPF_EXIT}};
  return ConcatenatePrograms(
      {prologue, MatchField(0, 0xf000, 0x4000, ipv4), MatchField(0, 0xf000, 0x6000, ipv6), epilogue});
}

}  // namespace

FileDescriptor LoadQueueSteeringProgram() {
  const Program program = BuildProgram();
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  request.prog_type = BPF_PROG_TYPE_SOCKET_FILTER;
  request.insn_cnt = program.size();
  request.insns = reinterpret_cast<uintptr_t>(program.data());
  request.license = reinterpret_cast<uintptr_t>("");
  return FileDescriptor(static_cast<int>(syscall(SYS_bpf, BPF_PROG_LOAD, &request, sizeof request)));
}

}  // namespace epochwall::attach

#include "cli/attach/queue_steering.h"

#include <netinet/in.h>

#include <vector>

#include "cli/attach/bpf_program.h"
#include "switch/io/attach_socket.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::attach {
namespace {

using Program = std::vector<bpf_insn>;

// The kernel fixes the registers of a packet load: its result, and the packet.
constexpr uint8_t kValue = BPF_REG_0;
constexpr uint8_t kPacket = BPF_REG_6;
constexpr uint8_t kHash = BPF_REG_7;
constexpr bpf_insn kCopyHashToValue{.code = BPF_ALU | BPF_MOV | BPF_X, .dst_reg = kValue, .src_reg = kHash};
constexpr bpf_insn kExit{.code = BPF_JMP | BPF_EXIT};
constexpr auto kMultiplier = static_cast<int32_t>(0x9e3779b1);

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
          {.code = BPF_ALU | BPF_MUL | BPF_K, .dst_reg = kHash, .imm = kMultiplier}};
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

// Runs `address` with the offset of the destination address's last word, and then `tcp` with that of a TCP header.
Program VisitHeaders(Program (*address)(int offset), Program (*tcp)(int offset)) {
  const Program ipv4_tcp =  // Without IP options, and not a fragment.
      MatchField(0, 0x0f00, 0x0500,
                 MatchField(8, 0x00ff, IPPROTO_TCP, MatchField(6, 0x3fff, 0, tcp(packet::kIpv4HeaderSize))));
  const Program ipv6_tcp = MatchField(6, 0xff00, IPPROTO_TCP << 8, tcp(packet::kIpv6HeaderSize));
  const Program prologue = {{.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = kPacket, .src_reg = BPF_REG_1},
                            {.code = BPF_ALU | BPF_MOV | BPF_K, .dst_reg = kHash}};
  return ConcatenatePrograms(
      {prologue, MatchField(0, 0xf000, 0x4000, ConcatenatePrograms({address(packet::kIpv4HeaderSize - 4), ipv4_tcp})),
       MatchField(0, 0xf000, 0x6000, ConcatenatePrograms({address(packet::kIpv6HeaderSize - 4), ipv6_tcp}))});
}

bpf_insn Compute(uint8_t operation, uint8_t destination, int operand) {
  return {.code = static_cast<uint8_t>(BPF_ALU | operation | BPF_K), .dst_reg = destination, .imm = operand};
}

// The kernel takes the result's low 16 bits, modulo the queue count. Linux's ephemeral ports are all even, so the bits
// are mixed once more.
Program BuildVmProgram() {
  return ConcatenatePrograms({VisitHeaders(HashWord, HashWord),
                              {kCopyHashToValue, Compute(BPF_RSH, kValue, 16), Compute(BPF_MUL, kValue, 0x2c1b3c6d),
                               Compute(BPF_RSH, kValue, 16), kExit}});
}

Program BuildExternalProgram() {
  static constexpr int kHalfBitCount = 5;
  static_assert(vswitch::kExternalQueueCount == 2 << kHalfBitCount);
  const auto select_by_address = [](int offset) {
    return ConcatenatePrograms({HashWord(offset), {Compute(BPF_RSH, kHash, 32 - kHalfBitCount)}});
  };
  // Consecutive queues have different readers.
  const auto select_by_flow = [](int offset) {
    constexpr int kFlagsOffset = 12;
    return MatchField(offset + kFlagsOffset, packet::kTcpAck, packet::kTcpAck,
                      {LoadField(BPF_W, offset),
                       Compute(BPF_MUL, kValue, kMultiplier),
                       Compute(BPF_RSH, kValue, 30),
                       {.code = BPF_ALU | BPF_ADD | BPF_X, .dst_reg = kHash, .src_reg = kValue},
                       Compute(BPF_OR, kHash, 1 << kHalfBitCount)});
  };
  return ConcatenatePrograms({VisitHeaders(select_by_address, select_by_flow), {kCopyHashToValue, kExit}});
}

}  // namespace

FileDescriptor LoadQueueSteeringProgram(bool is_external) {
  return LoadBpfProgram(BPF_PROG_TYPE_SOCKET_FILTER, is_external ? BuildExternalProgram() : BuildVmProgram());
}

}  // namespace epochwall::attach

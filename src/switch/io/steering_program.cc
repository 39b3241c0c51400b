#include "switch/io/steering_program.h"

#include "absl/functional/function_ref.h"
#include "switch/io/flow_class.h"

namespace epochwall::vswitch {
namespace {

// A load beyond the end of a datagram makes a program return 0.
static_assert(kDefaultQueueIndex == 0);

constexpr auto kIpHeaderOffset = static_cast<uint32_t>(SKF_NET_OFF);
constexpr uint32_t kSourceAddressOffset = kIpHeaderOffset + 12;

// The offsets count the instructions that a jump skips.
void AddInstruction(SteeringProgram& program, uint16_t code, uint32_t operand = 0, uint8_t true_offset = 0,
                    uint8_t false_offset = 0) {
  program.push_back({code, true_offset, false_offset, operand});
}

// Skips the instructions that `add_block` adds, unless A equals `value`. They must end in a return.
void AddConditionalBlock(SteeringProgram& program, uint32_t value, absl::FunctionRef<void()> add_block) {
  AddInstruction(program, BPF_JMP | BPF_JEQ, value, 1);
  const size_t jump_index = program.size();
  AddInstruction(program, BPF_JMP | BPF_JA);  // A conditional jump skips only 255 instructions.
  add_block();
  program[jump_index].k = program.size() - jump_index - 1;
}

void AddPortRules(SteeringProgram& program, const SteeringRules& rules, uint32_t default_index) {
  AddInstruction(program, BPF_LD | BPF_ABS, 0);
  for (auto rule = rules.begin(); rule != rules.end();) {
    const uint32_t high_word = rule->first >> 32;
    AddConditionalBlock(program, high_word, [&] {
      AddInstruction(program, BPF_LD | BPF_ABS, sizeof high_word);
      while (rule != rules.end() && rule->first >> 32 == high_word) {
        const auto [first_port, queue_index] = *rule;
        uint64_t end_port = first_port;
        for (; rule != rules.end() && rule->first == end_port && end_port >> 32 == high_word &&
               rule->second == queue_index;
             ++rule)
          ++end_port;
        AddInstruction(program, BPF_JMP | BPF_JGE, first_port, 0, 2);
        AddInstruction(program, BPF_JMP | BPF_JGT, end_port - 1, 1, 0);
        AddInstruction(program, BPF_RET, queue_index);
      }
      AddInstruction(program, BPF_RET, default_index);
    });
  }
  AddInstruction(program, BPF_RET, default_index);
}

}  // namespace

SteeringProgram BuildVmLinkProgram(const SteeringRules& rules, const std::map<uint64_t, SteeringRules>& port_rules) {
  SteeringProgram program;
  // X becomes the source port, and A the source address.
  AddInstruction(program, BPF_LDX | BPF_B | BPF_MSH, kIpHeaderOffset);
  AddInstruction(program, BPF_LD | BPF_H | BPF_IND, kIpHeaderOffset);
  AddInstruction(program, BPF_MISC | BPF_TAX);
  AddInstruction(program, BPF_LD | BPF_ABS, kSourceAddressOffset);
  for (auto rule = rules.begin(); rule != rules.end();) {
    const uint32_t address = rule->first >> 16;
    AddConditionalBlock(program, address, [&] {
      AddInstruction(program, BPF_MISC | BPF_TXA);
      for (; rule != rules.end() && rule->first >> 16 == address; ++rule) {
        const uint16_t udp_port = rule->first & UINT16_MAX;
        if (const auto found = port_rules.find(rule->first); found != port_rules.end()) {
          AddConditionalBlock(program, udp_port, [&] { AddPortRules(program, found->second, rule->second); });
        } else {
          AddInstruction(program, BPF_JMP | BPF_JEQ, udp_port, 0, 1);
          AddInstruction(program, BPF_RET, rule->second);
        }
      }
      AddInstruction(program, BPF_RET, kDefaultQueueIndex);
    });
  }
  AddInstruction(program, BPF_RET, kDefaultQueueIndex);
  return program;
}

SteeringProgram BuildTunnelProgram(const SteeringRules& rules, bool adds_flow_class) {
  SteeringProgram program;
  AddInstruction(program, BPF_LD | BPF_B | BPF_ABS, packet::kGeneveFlagsOffset);
  AddInstruction(program, BPF_JMP | BPF_JSET, packet::kGeneveControl, 0, 1);
  AddInstruction(program, BPF_RET, kPeerMessageQueueIndex);
  if (adds_flow_class) {  // X starts as 0, and becomes GetTunnelFlowClass.
    AddInstruction(program, BPF_LD | BPF_B | BPF_ABS, packet::kOptionTypeOffset);
    AddInstruction(program, BPF_JMP | BPF_JGE, static_cast<uint32_t>(packet::OptionType::kMessages), 0, 3);
    AddInstruction(program, BPF_LD | BPF_B | BPF_ABS, packet::kFlowHashOffset);
    AddInstruction(program, BPF_ALU | BPF_RSH, kFlowClassShift);
    AddInstruction(program, BPF_MISC | BPF_TAX);
  }
  AddInstruction(program, BPF_LD | BPF_ABS, packet::kVniOffset);
  AddInstruction(program, BPF_ALU | BPF_RSH, 8);
  for (const auto& [vni, queue_index] : rules) {
    if (vni != kAnyVni) AddInstruction(program, BPF_JMP | BPF_JEQ, vni, 0, adds_flow_class ? 3 : 1);
    if (adds_flow_class) {
      AddInstruction(program, BPF_MISC | BPF_TXA);
      AddInstruction(program, BPF_ALU | BPF_ADD, queue_index);
      AddInstruction(program, BPF_RET | BPF_A);
    } else {
      AddInstruction(program, BPF_RET, queue_index);
    }
  }
  AddInstruction(program, BPF_RET, kDefaultQueueIndex);
  return program;
}

}  // namespace epochwall::vswitch

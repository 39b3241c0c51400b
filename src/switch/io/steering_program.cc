#include "switch/io/steering_program.h"

#include <algorithm>

#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

// A conditional jump skips at most 255 instructions.
constexpr size_t kRangesPerBlock = 32;

struct Range {
  uint32_t last_key;
  uint32_t queue_index;
};

uint32_t GetHighWord(const SteeringRule& rule) { return rule.key >> 32; }

// `rules` have the same high word. The result covers every low word.
std::vector<Range> MergeIntoRanges(std::span<const SteeringRule> rules, std::optional<uint32_t> default_index) {
  std::vector<Range> ranges;
  const auto extend_to = [&](uint32_t last_key, uint32_t queue_index) {
    if (!ranges.empty() && ranges.back().last_key == last_key) return;
    if (!ranges.empty() && ranges.back().queue_index == queue_index) ranges.pop_back();
    ranges.push_back({last_key, queue_index});
  };
  for (const SteeringRule& rule : rules) {
    const auto low_word = static_cast<uint32_t>(rule.key);
    if (default_index && low_word > 0) extend_to(low_word - 1, *default_index);
    extend_to(low_word, rule.queue_index);
  }
  extend_to(UINT32_MAX, default_index.value_or(kSharedQueueIndex));
  return ranges;
}

}  // namespace

std::vector<sock_filter> BuildSteeringProgram(LinkLayout layout, std::span<const SteeringRule> rules,
                                              std::optional<uint32_t> default_index) {
  std::vector<sock_filter> program;
  const auto add = [&](uint16_t code, uint32_t operand, uint8_t true_offset = 0, uint8_t false_offset = 0) {
    program.push_back({code, true_offset, false_offset, operand});
  };
  const auto require_size = [&](uint32_t size) {
    add(BPF_LD | BPF_LEN, 0);
    add(BPF_JMP | BPF_JGE, size, 1);
    add(BPF_RET, default_index.value_or(kSharedQueueIndex));
  };
  if (layout.has_peer_messages) {
    require_size(packet::kGeneveFlagsOffset + 1);
    add(BPF_LD | BPF_B | BPF_ABS, packet::kGeneveFlagsOffset);
    add(BPF_JMP | BPF_JSET, packet::kGeneveControl, 0, 1);
    add(BPF_RET, kPeerMessageQueueIndex);
  }
  require_size(layout.key_offset + kSteeringKeySize);
  add(BPF_LD | BPF_ABS, layout.key_offset);
  add(BPF_ALU | BPF_RSH, 8 * (sizeof(uint64_t) - kSteeringKeySize));
  while (!rules.empty()) {
    const uint32_t high_word = GetHighWord(rules.front());
    const size_t rule_count = std::ranges::upper_bound(rules, high_word, {}, GetHighWord) - rules.begin();
    const std::vector<Range> ranges = MergeIntoRanges(rules.first(rule_count), default_index);
    rules = rules.subspan(rule_count);
    add(BPF_JMP | BPF_JEQ, high_word, 1);
    const size_t jump_index = program.size();
    add(BPF_JMP | BPF_JA, 0);
    add(BPF_LD | BPF_ABS, layout.key_offset + kSteeringKeySize - sizeof(uint32_t));
    for (size_t first = 0; first < ranges.size(); first += kRangesPerBlock) {
      const std::span block = std::span(ranges).subspan(first, std::min(kRangesPerBlock, ranges.size() - first));
      add(BPF_JMP | BPF_JGT, block.back().last_key, 2 * block.size());
      for (const Range& range : block) {
        add(BPF_JMP | BPF_JGT, range.last_key, 1);
        add(BPF_RET, range.queue_index);
      }
    }
    program[jump_index].k = program.size() - jump_index - 1;
  }
  add(BPF_RET, default_index.value_or(kSharedQueueIndex));
  return program;
}

}  // namespace epochwall::vswitch

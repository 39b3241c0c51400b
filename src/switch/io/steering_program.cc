#include "switch/io/steering_program.h"

#include <algorithm>
#include <bit>
#include <map>

#include "absl/functional/function_ref.h"
#include "common/chunks.h"
#include "switch/packet/tunnel_layout.h"

namespace epochwall::vswitch {
namespace {

// In ranges or bitmaps. A conditional jump skips at most 255 instructions.
constexpr size_t kBlockSize = 32;
constexpr uint32_t kBitIndexMask = 31;
constexpr int kBitmapInstructionCount = 3;

struct Bitmap {
  uint32_t first_key;  // A multiple of 32.
  uint32_t bits;
};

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

using Program = std::vector<sock_filter>;

void AddInstruction(Program& program, uint16_t code, uint32_t operand, uint8_t true_offset = 0,
                    uint8_t false_offset = 0) {
  program.push_back({code, true_offset, false_offset, operand});
}

void AddRangeSearch(Program& program, std::span<const Range> ranges) {
  ForEachChunk(ranges, kBlockSize, [&](std::span<const Range> block) {
    AddInstruction(program, BPF_JMP | BPF_JGT, block.back().last_key, 2 * block.size());
    for (const Range& range : block) {
      AddInstruction(program, BPF_JMP | BPF_JGT, range.last_key, 1);
      AddInstruction(program, BPF_RET, range.queue_index);
    }
  });
}

// Expects the key in M[0], and its bit in X. Falls through if no bitmap has it.
void AddBitmapBlock(Program& program, std::span<const Bitmap> bitmaps, uint32_t queue_index) {
  // It is built backwards, because most jumps lead to its end.
  Program block;
  AddInstruction(block, BPF_RET, queue_index);
  AddInstruction(block, BPF_JMP | BPF_JA, 1);
  std::vector<uint32_t> single_keys;
  for (const auto& [first_key, bits] : bitmaps) {
    if (std::popcount(bits) <= kBitmapInstructionCount) {
      for (uint32_t rest = bits; rest != 0; rest &= rest - 1) single_keys.push_back(first_key + std::countr_zero(rest));
      continue;
    }
    AddInstruction(block, BPF_JMP | BPF_JSET | BPF_X, 0, block.size() - 1, block.size());
    AddInstruction(block, BPF_LD | BPF_IMM, bits);
    AddInstruction(block, BPF_JMP | BPF_JEQ, first_key, 0, 2);
  }
  AddInstruction(block, BPF_ALU | BPF_AND, ~kBitIndexMask);
  for (const uint32_t key : single_keys) AddInstruction(block, BPF_JMP | BPF_JEQ, key, block.size() - 1);
  AddInstruction(block, BPF_JMP | BPF_JGT, bitmaps.back().first_key | kBitIndexMask, block.size());
  AddInstruction(block, BPF_LD | BPF_MEM, 0);
  program.insert(program.end(), block.rbegin(), block.rend());
}

void AddBitmapSearch(Program& program, std::span<const SteeringRule> rules, uint32_t default_index) {
  AddInstruction(program, BPF_ST, 0);
  AddInstruction(program, BPF_ALU | BPF_AND, kBitIndexMask);
  AddInstruction(program, BPF_MISC | BPF_TAX, 0);
  AddInstruction(program, BPF_LD | BPF_IMM, 1);
  AddInstruction(program, BPF_ALU | BPF_LSH | BPF_X, 0);
  AddInstruction(program, BPF_MISC | BPF_TAX, 0);
  std::map<uint32_t, std::vector<Bitmap>> bitmaps_by_queue;
  for (const SteeringRule& rule : rules) {
    if (rule.queue_index == default_index) continue;
    std::vector<Bitmap>& bitmaps = bitmaps_by_queue[rule.queue_index];
    const uint32_t first_key = static_cast<uint32_t>(rule.key) & ~kBitIndexMask;
    if (bitmaps.empty() || bitmaps.back().first_key != first_key) bitmaps.push_back({first_key, 0});
    bitmaps.back().bits |= 1U << (rule.key & kBitIndexMask);
  }
  for (const auto& queue : bitmaps_by_queue)
    ForEachChunk(std::span(queue.second), kBlockSize, [&](auto block) { AddBitmapBlock(program, block, queue.first); });
  AddInstruction(program, BPF_RET, default_index);
}

// `add_search` gets the rules of each high word. Its code starts with the key's low word in A, and must return.
Program BuildProgram(LinkLayout layout, std::span<const SteeringRule> rules, uint32_t default_index,
                     absl::FunctionRef<void(Program&, std::span<const SteeringRule>)> add_search) {
  Program program;
  const auto require_size = [&](uint32_t size) {
    AddInstruction(program, BPF_LD | BPF_LEN, 0);
    AddInstruction(program, BPF_JMP | BPF_JGE, size, 1);
    AddInstruction(program, BPF_RET, default_index);
  };
  if (layout.has_peer_messages) {
    require_size(packet::kGeneveFlagsOffset + 1);
    AddInstruction(program, BPF_LD | BPF_B | BPF_ABS, packet::kGeneveFlagsOffset);
    AddInstruction(program, BPF_JMP | BPF_JSET, packet::kGeneveControl, 0, 1);
    AddInstruction(program, BPF_RET, kPeerMessageQueueIndex);
  }
  require_size(layout.key_offset + layout.key_size);
  AddInstruction(program, BPF_LD | BPF_ABS, layout.key_offset);
  AddInstruction(program, BPF_ALU | BPF_RSH, 8);
  if (layout.key_size == kVniKeySize) {
    add_search(program, rules);
    AddInstruction(program, BPF_RET, default_index);
    return program;
  }
  while (!rules.empty()) {
    const uint32_t high_word = GetHighWord(rules.front());
    const size_t rule_count = std::ranges::upper_bound(rules, high_word, {}, GetHighWord) - rules.begin();
    AddInstruction(program, BPF_JMP | BPF_JEQ, high_word, 1);
    const size_t jump_index = program.size();
    AddInstruction(program, BPF_JMP | BPF_JA, 0);
    AddInstruction(program, BPF_LD | BPF_ABS, layout.key_offset + layout.key_size - sizeof(uint32_t));
    add_search(program, rules.first(rule_count));
    rules = rules.subspan(rule_count);
    program[jump_index].k = program.size() - jump_index - 1;
  }
  AddInstruction(program, BPF_RET, default_index);
  return program;
}

}  // namespace

std::vector<sock_filter> BuildSteeringProgram(LinkLayout layout, std::span<const SteeringRule> rules,
                                              std::optional<uint32_t> default_index) {
  return BuildProgram(layout, rules, default_index.value_or(kSharedQueueIndex), [&](Program& program, auto word_rules) {
    AddRangeSearch(program, MergeIntoRanges(word_rules, default_index));
  });
}

std::vector<sock_filter> BuildBitmapSteeringProgram(LinkLayout layout, std::span<const SteeringRule> rules,
                                                    uint32_t default_index) {
  return BuildProgram(layout, rules, default_index,
                      [&](Program& program, auto word_rules) { AddBitmapSearch(program, word_rules, default_index); });
}

}  // namespace epochwall::vswitch

#include "protocol/replication/record_prefix.h"

#include <algorithm>

namespace epochwall::replication {

void RecordPrefix::AddPart(std::string bytes) {
  hash.Update(bytes);
  parts.push_back(std::make_shared<std::string>(std::move(bytes)));
}

std::optional<std::shared_ptr<const RecordPrefix>> PrefixCollector::TakePrefix(const proto::RecordParts& message,
                                                                               size_t record_index) {
  const auto use = std::ranges::find(message.uses(), record_index, &proto::RecordParts::Use::record_index);
  if (use == message.uses().end()) return nullptr;
  CopyWrittenParts();
  const auto entry = prefixes_.extract(use->prefix_id());
  if (!entry || entry.mapped()->parts.size() != use->part_count()) return std::nullopt;
  return entry.mapped();
}

std::vector<PartReference> PrefixCollector::AddParts(proto::RecordParts& message) {
  std::vector<PartReference> added;
  if (message.parts().empty()) return added;
  RemoveDeadPrefixes(message);
  CopyWrittenParts();
  for (proto::RecordParts::Part& part : *message.mutable_parts()) {
    std::shared_ptr<RecordPrefix>& prefix = prefixes_[part.prefix_id()];
    if (prefix == nullptr) prefix = std::make_shared<RecordPrefix>();
    if (part.index() != prefix->parts.size()) continue;
    prefix->AddPart(std::move(*part.mutable_fields()));
    added.push_back({prefix, part.index()});
  }
  return added;
}

void PrefixCollector::RemovePrefix(uint64_t prefix_id) { last_written_parts_.erase(prefix_id); }

void PrefixCollector::AddWrittenParts(const PartBatch& batch) {
  if (batch.parts.empty()) return;
  RemoveDeadPrefixes(batch.message);
  for (const PartReference& part : batch.parts) last_written_parts_[part.prefix->id] = part;
}

void PrefixCollector::RemoveDeadPrefixes(const proto::RecordParts& message) {
  const auto is_dead = [&](const auto& entry) {
    return std::ranges::count(message.live_prefix_ids(), entry.first) == 0;
  };
  std::erase_if(prefixes_, is_dead);
  std::erase_if(last_written_parts_, is_dead);
}

// The writer's prefix also has the parts that are not in the log yet. The Replica has staged exactly the written ones.
void PrefixCollector::CopyWrittenParts() {
  for (const auto& [prefix_id, last_part] : std::exchange(last_written_parts_, {})) {
    RecordPrefix& prefix = *(prefixes_[prefix_id] = std::make_shared<RecordPrefix>());
    prefix.staged_deltas = last_part.prefix->staged_deltas;
    for (size_t index = 0; index <= last_part.index; ++index) prefix.AddPart(*last_part.prefix->parts[index]);
  }
}

}  // namespace epochwall::replication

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
  const auto entry = prefixes_.extract(use->prefix_id());
  if (!entry || entry.mapped()->parts.size() != use->part_count()) return std::nullopt;
  return entry.mapped();
}

std::vector<PartReference> PrefixCollector::AddParts(proto::RecordParts& message) {
  std::vector<PartReference> added;
  if (message.parts().empty()) return added;
  std::erase_if(prefixes_,
                [&](const auto& entry) { return std::ranges::count(message.live_prefix_ids(), entry.first) == 0; });
  for (proto::RecordParts::Part& part : *message.mutable_parts()) {
    std::shared_ptr<RecordPrefix>& prefix = prefixes_[part.prefix_id()];
    if (prefix == nullptr) prefix = std::make_shared<RecordPrefix>();
    if (part.index() != prefix->parts.size()) continue;
    prefix->AddPart(std::move(*part.mutable_fields()));
    added.push_back({prefix, part.index()});
  }
  return added;
}

}  // namespace epochwall::replication

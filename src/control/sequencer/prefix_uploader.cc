#include "control/sequencer/prefix_uploader.h"

#include <algorithm>

namespace epochwall::sequencer {
namespace {

// More would finish a large write sooner, and delay each other edit longer.
constexpr size_t kPartsPerWrite = 2;
// While nobody else edits, as during a bulk load.
constexpr size_t kPartsPerIdleWrite = 16;
constexpr Duration kIdleTimeout = 1s;

}  // namespace

void PrefixUploader::AddPrefix(std::shared_ptr<replication::RecordPrefix> prefix) {
  if (prefix->parts.size() > 1) uploads_.push_back({std::move(prefix)});
}

void PrefixUploader::RemovePrefix(const replication::RecordPrefix& prefix) {
  uploads_.remove_if([&](const Upload& upload) { return upload.prefix.get() == &prefix; });
}

void PrefixUploader::Clear() {
  for (const Upload& upload : std::exchange(uploads_, {})) upload.prefix->is_uploaded = false;
}

bool PrefixUploader::IsUploading(const replication::RecordPrefix& prefix) const {
  return !prefix.is_uploaded &&
         std::ranges::any_of(uploads_, [&](const Upload& upload) { return upload.prefix.get() == &prefix; });
}

bool PrefixUploader::HasParts(bool may_begin) const {
  return std::ranges::any_of(uploads_, [&](const Upload& upload) { return upload.HasPart(may_begin); });
}

bool PrefixUploader::HasBegunUpload() const { return std::ranges::any_of(uploads_, &Upload::next_index); }

replication::PartBatch PrefixUploader::TakeParts(Instant now, bool may_begin) {
  replication::PartBatch batch;
  auto& [message, parts] = batch;
  while (parts.size() < (now < small_edit_time_ + kIdleTimeout ? kPartsPerWrite : kPartsPerIdleWrite)) {
    const auto upload = std::ranges::find_if(uploads_, [&](const Upload& other) { return other.HasPart(may_begin); });
    if (upload == uploads_.end()) break;
    replication::RecordPrefix& prefix = *upload->prefix;
    proto::RecordParts::Part& part = *message.add_parts();
    part.set_prefix_id(prefix.id);
    part.set_index(upload->next_index);
    part.set_fields(*prefix.parts[upload->next_index]);
    parts.push_back({upload->prefix, upload->next_index});
    prefix.is_uploaded = ++upload->next_index == prefix.parts.size();
    uploads_.splice(uploads_.end(), uploads_, upload);
  }
  if (parts.empty()) return batch;
  for (const Upload& upload : uploads_) message.add_live_prefix_ids(upload.prefix->id);
  return batch;
}

}  // namespace epochwall::sequencer

// Spreads the parts of large records over the active controller's writes. etcd and the relays handle the log in order,
// so one write of several megabytes would hold up every later edit for a tenth of a second.
#pragma once

#include <list>

#include "common/clock.h"
#include "protocol/replication/record_prefix.h"

namespace epochwall::sequencer {

class PrefixUploader {
 public:
  // Sets `prefix->is_uploaded` once writes hold all of its parts. A prefix of one part is left to go with its record.
  void AddPrefix(std::shared_ptr<replication::RecordPrefix> prefix);
  // Its record was appended, or never will be.
  void RemovePrefix(const replication::RecordPrefix& prefix);
  // Some write may have been lost, so no record may rely on the parts so far.
  void Clear();
  bool IsUploading(const replication::RecordPrefix& prefix) const;

  // An edit without parts was executed. For a while after one, writes stay small.
  void NoteSmallEdit(Instant now) { small_edit_time_ = now; }
  // In these two, `may_begin` allows the first part of a prefix.
  bool HasParts(bool may_begin) const;
  // Returns the parts for one write, taking them from each prefix in turn.
  replication::PartBatch TakeParts(Instant now, bool may_begin);
  // Whether a future record may need parts that are in the log already.
  bool HasBegunUpload() const;

 private:
  struct Upload {
    bool HasPart(bool may_begin) const { return !prefix->is_uploaded && (may_begin || next_index > 0); }

    std::shared_ptr<replication::RecordPrefix> prefix;
    size_t next_index = 0;
  };

  std::list<Upload> uploads_;
  Instant small_edit_time_ = Instant::min();
};

}  // namespace epochwall::sequencer

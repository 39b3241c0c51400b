// Applies durable records to a catalog, a part at a time, so that a standby goes on forwarding requests meanwhile.
#pragma once

#include <deque>

#include "control/api/catalog.h"
#include "control/api/record_parts.h"
#include "protocol/replication/record.h"

namespace epochwall::sequencer {

class RecordApplier {
 public:
  // Moves the rows out of `sealed`.
  void AddRecord(replication::SealedRecord& sealed) {
    PendingRecord& pending = records_.emplace_back(api::RowResolver(sealed.record), sealed.prefix);
    pending.record.set_epoch(sealed.record.epoch());
    pending.record.mutable_rows()->Swap(sealed.record.mutable_rows());
    pending.record.mutable_value_parts()->Swap(sealed.record.mutable_value_parts());
  }

  bool empty() const { return records_.empty(); }

  // Returns the next rows, with their final values. The epoch is 0 unless they complete a record.
  proto::LogRecord TakeRows() {
    PendingRecord& pending = records_.front();
    if (pending.prefix != nullptr && pending.next_part_index < pending.prefix->parts.size()) {
      return pending.resolver.ResolvePart(*pending.prefix->parts[pending.next_part_index++]);
    }
    proto::LogRecord record = std::move(pending.record);
    pending.resolver.ResolveRows(record);
    records_.pop_front();
    return record;
  }

  // Returns the number of rows. Until empty(), the catalog may hold part of an epoch.
  size_t ApplyPart(api::Catalog& catalog) {
    proto::LogRecord rows = TakeRows();
    if (rows.epoch() == 0) rows.set_epoch(catalog.GetHeadEpoch());
    catalog.Apply(rows);
    return rows.rows_size();
  }

 private:
  struct PendingRecord {
    api::RowResolver resolver;
    std::shared_ptr<const replication::RecordPrefix> prefix;
    size_t next_part_index = 0;
    proto::LogRecord record;
  };

  std::deque<PendingRecord> records_;
};

}  // namespace epochwall::sequencer

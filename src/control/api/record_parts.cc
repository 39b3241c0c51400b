#include "control/api/record_parts.h"

#include <array>
#include <numeric>

#include "protocol/policy/partial_parse.h"

namespace epochwall::api {
namespace {

constexpr size_t kFieldBytes = 4 << 10;
constexpr int kMembersPerChange = 512;

using Fields = std::vector<std::string>;  // Each is a serialized LogRecord with one field.

void AddField(int number, std::string_view value, Fields& fields) {
  policy::AppendFieldHeader(number, value.size(), fields.emplace_back());
  fields.back() += value;
}

// Several deltas of one scope, and several updates of one group, have the effect of their concatenation.
class DeltaSplitter {
 public:
  explicit DeltaSplitter(Fields& fields) : fields_(fields) {}

  void AddDelta(const proto::ScopeDelta& delta) {
    slice_.set_scope(delta.scope());
    slice_.set_kind(delta.kind());  // INCREMENTAL, or a REMOVAL, which has no changes.
    for (const proto::Change& change : delta.changes()) {
      change.has_update_address_group() ? AddGroupUpdate(change.update_address_group()) : AddChange(change);
    }
    FinishSlice();
  }

 private:
  void AddGroupUpdate(const proto::AddressGroupUpdate& update) {
    const int member_count = update.added_size() + update.removed_size();
    for (int first = 0; first == 0 || first < member_count; first += kMembersPerChange) {
      proto::Change change;
      proto::AddressGroupUpdate& slice = *change.mutable_update_address_group();
      slice.set_number(update.number());
      for (int index = first; index < std::min(first + kMembersPerChange, member_count); ++index) {
        index < update.added_size() ? slice.add_added(update.added(index))
                                    : slice.add_removed(update.removed(index - update.added_size()));
      }
      AddChange(std::move(change));
    }
  }

  void AddChange(proto::Change change) {
    if (byte_count_ >= kFieldBytes) FinishSlice();
    byte_count_ += change.ByteSizeLong();
    *slice_.add_changes() = std::move(change);
  }

  void FinishSlice() {
    AddField(proto::LogRecord::kDeltasFieldNumber, slice_.SerializeAsString(), fields_);
    slice_.clear_changes();
    byte_count_ = 0;
  }

  Fields& fields_;
  proto::ScopeDelta slice_;
  size_t byte_count_ = 0;
};

size_t CountBytes(const Fields& fields) {
  return std::transform_reduce(fields.begin(), fields.end(), size_t{0}, std::plus(), std::ranges::size);
}

}  // namespace

std::vector<std::string> SplitIntoParts(const proto::LogRecord& fields, const std::vector<std::string_view>& values,
                                        size_t part_bytes) {
  std::array<Fields, 2> kinds;
  auto& [deltas, rows] = kinds;
  for (const proto::ScopeDelta& delta : fields.deltas()) DeltaSplitter(deltas).AddDelta(delta);
  for (const proto::RowChange& row : fields.rows()) {
    AddField(proto::LogRecord::kRowsFieldNumber, row.SerializeAsString(), rows);
  }
  for (const std::string_view value : values) {
    for (size_t offset = 0; offset < value.size(); offset += kFieldBytes) {
      AddField(proto::LogRecord::kValuePartsFieldNumber, value.substr(offset, kFieldBytes), rows);
    }
  }
  std::vector<std::string> parts(1 + (CountBytes(deltas) + CountBytes(rows)) / part_bytes);
  for (const Fields& kind : kinds) {
    const size_t byte_count = CountBytes(kind);
    size_t offset = 0;
    for (const std::string& field : kind) {
      parts[offset * parts.size() / byte_count] += field;
      offset += field.size();
    }
  }
  return parts;
}

RowResolver::RowResolver(const proto::LogRecord& record)
    : epoch_(record.epoch()), placeholder_(record.epoch_placeholder()) {}

void RowResolver::ResolveRows(proto::LogRecord& fields) {
  if (placeholder_.value() == 0) return;
  for (const std::string& value : fields.value_parts()) values_ += value;
  for (proto::RowChange& row : *fields.mutable_rows()) {
    if (const size_t size = row.separate_value_size(); size != 0) {
      if (size > values_.size() - value_offset_) throw std::runtime_error("a log record has too few value_parts");
      row.set_value(values_.substr(std::exchange(value_offset_, value_offset_ + size), size));
    }
    if (!row.has_value()) continue;
    row.set_value(placeholder_.MakeMessageTemplate(std::move(*row.mutable_value())).FillMessage(epoch_));
  }
}

proto::LogRecord RowResolver::ResolvePart(std::string_view bytes) {
  proto::LogRecord fields;
  std::vector<std::string_view> deltas;
  if (!policy::MergeOtherFields(bytes, proto::LogRecord::kDeltasFieldNumber, fields, deltas)) {
    throw std::runtime_error("a part of a log record is malformed");
  }
  ResolveRows(fields);
  return fields;
}

}  // namespace epochwall::api

#include "control/api/history/record_projects.h"

#include "control/api/store/retained_rows.h"
#include "control/api/store/row_keys.h"
#include "proto/log.pb.h"
#include "protocol/policy/partial_parse.h"

namespace epochwall::api {

std::vector<TenantId> ListProjectsOfRecord(std::string_view record, Epoch epoch) {
  const std::string key_prefix = MakeKey(RowType::kHistory);
  std::vector<TenantId> projects;
  policy::VisitFields(record, [&](const policy::EncodedField& row) {
    if (!row.IsLengthDelimited(proto::LogRecord::kRowsFieldNumber)) return;
    policy::VisitFields(row.value, [&](const policy::EncodedField& field) {
      if (!field.IsLengthDelimited(proto::RowChange::kKeyFieldNumber) || !field.value.starts_with(key_prefix)) return;
      const RetainedKey key = RetainedKey::Decode(field.value);
      if (key.epoch == epoch) projects.push_back(TenantId{key.project});  // The other entries expire at `epoch`.
    });
  });
  return projects;
}

}  // namespace epochwall::api

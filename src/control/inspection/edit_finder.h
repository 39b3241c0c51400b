// Finds the edit behind a flow record. A switch may apply several epochs at once, so it can only give their range. Most
// of those are other projects', which the history shows.
#pragma once

#include <map>

#include "control/inspection/inspection.h"

namespace epochwall::inspection {

struct EditRange {
  Epoch first_epoch = 0;
  Epoch last_epoch = 0;
  json::value edit;  // Null unless the range has one edit, and the history has that.
  // By number: the rules and ports that these edits have deleted.
  std::map<uint64_t, proto::Resource> deleted_resources;
};

class EditFinder {
 public:
  explicit EditFinder(const Inspection& inspection) : inspection_(inspection) {}

  // The part of the range from the first to the last edit that can have changed a verdict of `project` to `is_allowed`.
  const EditRange& FindEdits(uint64_t project, bool is_allowed, Epoch first_epoch, Epoch last_epoch);

 private:
  EditRange ReadHistory(uint64_t project, bool is_allowed, Epoch first_epoch, Epoch last_epoch) const;

  const Inspection& inspection_;
  std::map<std::tuple<uint64_t, bool, Epoch, Epoch>, EditRange> ranges_;
};

}  // namespace epochwall::inspection

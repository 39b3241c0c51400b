// Collects the lines that match a flow query from the switches' files.
#pragma once

#include "control/inspection/filters.h"

namespace epochwall::inspection {

struct FlowSearchResult {
  Answers answers;  // Without lines. Each has the counts of all its host's rounds.
  Cursors cursors;
  std::vector<std::string> lines;
  bool has_more = false;
};

// `query` has the limit of the whole response, and `body` the cursors. A backward search gives the newest lines of all
// hosts together.
void SearchFlows(Inspection& inspection, proto::SwitchQuery query, std::string body,
                 std::function<void(FlowSearchResult)> handle);

}  // namespace epochwall::inspection

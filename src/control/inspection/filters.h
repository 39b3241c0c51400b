// The parameters and cursors that several endpoints take.
#pragma once

#include "control/inspection/deleted_resources.h"

namespace epochwall::inspection {

// Also sets the tenant of `query`.
proto::ConnectionFilter ReadConnectionFilter(const Inspection& inspection, proto::SwitchQuery& query,
                                             const DeletedResources& deleted = {});

using Cursors = google::protobuf::Map<std::string, uint64_t>;

json::object RenderCursors(const Cursors& cursors);
// Reads the cursors of `body` into `query`, off the sequencer's thread if it is large, and then calls `handle`.
void AddCursors(Inspection& inspection, std::string body, const HostIds& hosts, proto::SwitchQuery query,
                std::function<void(const proto::SwitchQuery&)> handle);

}  // namespace epochwall::inspection

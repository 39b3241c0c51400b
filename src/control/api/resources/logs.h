// /v2.0/log/logs and /v2.0/log/loggable-resources: Neutron's extension `logging`.
#pragma once

#include <optional>

#include "control/api/request/call.h"
#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kLogType;

inline bool IsLoggableResourcesPath(const Call& call) { return call.segments[1] == "log/loggable-resources"; }
std::string ReadLoggableResources(const Call& call);
// The project of the port or the security group that a new log names.
std::optional<proto::Reference> FindLoggedProject(const View& view, const FieldReader& fields);
// Deletes the logs that name `resource`: a port or a security group, or else all of a project's. Returns false if some
// are left for a later step.
bool DeleteLogs(Edit& edit, const Resource& resource);
// False for a log whose port is gone or has become a router's interface, which a rollback cannot undo.
bool CanRestoreLog(const View& view, const Resource& log);
// Its number is 0 unless `resource` is an enabled log.
proto::FlowLog CompileLog(const Resource& resource);

}  // namespace epochwall::api

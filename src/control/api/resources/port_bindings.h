// A port's `binding:` fields, and Neutron's extension binding-extended, with which Nova prepares a live migration.
//
// A port has at most one inactive binding. Its host, or else the one in `binding:profile.migrating_to`, holds the
// tenant's policy but passes none of the port's packets. Activating the binding is an ordinary change of host.
#pragma once

#include "control/api/request/call.h"
#include "control/api/resources/rendering.h"

namespace epochwall::api {

void ReadBindingFields(const Edit& edit, FieldReader& fields, proto::PortResource& port);
void RenderBindingFields(const Resource& resource, FieldWriter& fields);
void ClearMigration(proto::PortResource& port);

// /v2.0/ports/ID/bindings and below.
bool IsBindingPath(const Call& call);
std::string ReadBindings(const View& view, const Call& call);
proto::OperationResult WriteBindings(Edit& edit, const Call& call, Resource resource);

}  // namespace epochwall::api

// The operator's resources in the cluster scope: /v1/hosts and /v1/relays.
#pragma once

#include <optional>
#include <string>

#include "control/api/request/call.h"
#include "control/api/resources/resource_type.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

extern const ResourceType kHostType;

struct ConfiguredLabels {
  std::string zone;
  std::string rack;
};

// The labels that a cluster directory last gave `host`. Releases before 0.5.0 stored none.
std::optional<ConfiguredLabels> FindConfiguredLabels(const Resource& host);

proto::OperationResult WriteHosts(Edit& edit, const Call& call);

// Returns nothing until the first PUT /v1/relays.
std::optional<proto::RelaySet> FindRelays(const RowStore& store);
json::object RenderRelays(const proto::RelaySet& relays);
json::object RenderRemovedNodes(const proto::RelaySet& relays);
proto::OperationResult AddRemovedNodes(Edit& edit, proto::RelaySet relays, const Call& call);
proto::OperationResult WriteRelays(Edit& edit, const proto::RelaySet& current, const Call& call);

}  // namespace epochwall::api

#include "control/api/store/instance_ports.h"

#include "control/api/store/cluster_version_row.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::api {
namespace {

std::string MakeDigestKey(const std::string& host_id) { return MakeKey(RowType::kEventDigest) + host_id; }

}  // namespace

bool IsInstancePort(const Resource& resource) {
  return resource.port().device_owner().starts_with("compute:") && IsUuid(resource.port().device_id());
}

std::vector<Resource> ListInstancePorts(const RowStore& store, const std::string& host_id) {
  std::vector<Resource> ports;
  const std::optional<Resource> host = store.FindResource(Resource::kHost, host_id);
  if (!host) return ports;
  for (const uint64_t number : store.GetIndex().List(Index::kReference, host->number(), Resource::kPort)) {
    Resource port = store.GetResource(number);
    if (IsInstancePort(port) && port.port().host().id() == host_id) ports.push_back(std::move(port));
  }
  return ports;
}

// Only the operator binds ports, so no project can add these rows at will.
void RecordPortDeletion(Edit& edit, const Resource& resource) {
  if (!edit.GetStore().UsesKeystone() || !resource.port().has_host() || !IsInstancePort(resource)) return;
  Resource deleted;
  deleted.set_number(resource.number());
  deleted.set_id(resource.id());
  deleted.mutable_port()->set_device_id(resource.port().device_id());
  edit.SetRow(MakeKey(RowType::kDeletedInstancePort, resource.number()), deleted.SerializeAsString());
}

// A controller of 0.4.0 would report the port as deleted.
void RecordPortUnbinding(Edit& edit, const Resource& resource) {
  const RowStore& store = edit.GetStore();
  if (!store.UsesKeystone() || resource.port().has_host() || !IsInstancePort(resource) ||
      !store.GetResource(resource.number()).port().has_host() || ReadClusterVersion(store) < policy::kClusterVersion)
    return;
  Resource record;
  record.set_number(edit.AllocateNumber());
  record.set_id(resource.id());
  *record.mutable_port()->mutable_previous_hosts() = resource.port().previous_hosts();
  edit.SetRow(MakeKey(RowType::kDeletedInstancePort, record.number()), record.SerializeAsString());
}

std::vector<Resource> ListDeletedInstancePorts(const RowStore& store, const std::set<uint64_t>& excluded_ports,
                                               size_t max_count) {
  std::vector<std::string> keys;
  store.VisitRowsFrom(MakeKey(RowType::kDeletedInstancePort), [&](std::string_view key, std::string_view /*value*/) {
    if (GetRowType(key) != RowType::kDeletedInstancePort) return false;
    if (!excluded_ports.contains(ReadNumber(key, 1))) keys.emplace_back(key);
    return keys.size() < max_count;
  });
  std::vector<Resource> ports;
  for (const std::string& key : keys) {
    if (const RowValue value = store.Find(key)) ports.push_back(ParseRow<Resource>(*value));
  }
  return ports;
}

uint64_t ReadEventDigest(const RowStore& store, const std::string& host_id) {
  const RowValue value = store.Find(MakeDigestKey(host_id));
  return value ? ReadNumber(*value) : 0;
}

void WriteDeliveredEvents(Edit& edit, const DeliveredEvents& events) {
  for (const auto& [host_id, digest] : events.host_digests) {
    RowValue value;
    if (digest != 0) AppendNumber(value.emplace(), digest);
    edit.SetRow(MakeDigestKey(host_id), std::move(value));
  }
  for (const uint64_t number : events.deleted_ports)
    edit.SetRow(MakeKey(RowType::kDeletedInstancePort, number), std::nullopt);
}

}  // namespace epochwall::api

// The ports of Nova's instances, and the rows that say which events Nova is still owed: see
// control/sequencer/port_notifier.h.
#pragma once

#include <map>
#include <set>

#include "control/api/store/edit.h"

namespace epochwall::api {

// Since the last epoch that recorded them.
struct DeliveredEvents {
  size_t GetRowCount() const { return host_digests.size() + deleted_ports.size(); }

  std::map<std::string, uint64_t> host_digests;  // By host_id. 0 for a host without instances' ports.
  std::set<uint64_t> deleted_ports;
};

// Neutron's condition for notifying Nova.
bool IsInstancePort(const Resource& resource);
// Ascending by number.
std::vector<Resource> ListInstancePorts(const RowStore& store, const std::string& host_id);
void RecordPortDeletion(Edit& edit, const Resource& resource);
// Call before the new `resource` is stored. Its row is among those of the deleted ports, under a number of its own.
void RecordPortUnbinding(Edit& edit, const Resource& resource);
inline bool IsUnbindingRecord(const Resource& record) { return !record.port().previous_hosts().empty(); }
// Each has only `number`, `id`, and `port.device_id` or, for an unbinding, `port.previous_hosts`.
std::vector<Resource> ListDeletedInstancePorts(const RowStore& store, const std::set<uint64_t>& excluded_ports,
                                               size_t max_count);
uint64_t ReadEventDigest(const RowStore& store, const std::string& host_id);
void WriteDeliveredEvents(Edit& edit, const DeliveredEvents& events);

}  // namespace epochwall::api

#include "control/api/router_upgrade.h"

#include "control/api/resources/public_addresses.h"
#include "control/api/resources/quarantine.h"

namespace epochwall::api {
namespace {

constexpr uint64_t kMaxBytesPerSlice = 2 << 20;

}  // namespace

bool RouterUpgrade::ReadNextRouters(const RowStore& store, DeltaBuilder& builder) {
  const uint64_t max_accessed_bytes = store.GetAccessedBytes() + kMaxBytesPerSlice;
  std::vector<uint64_t> numbers = store.GetIndex().List(Index::kProject, Resource::kRouter, std::nullopt);
  std::erase_if(numbers, [&](uint64_t number) { return number < next_number_; });
  std::ranges::sort(numbers);
  for (const uint64_t number : numbers) {
    if (store.GetAccessedBytes() > max_accessed_bytes) return false;
    next_number_ = number + 1;
    proto::ResourceChange creation;
    const Resource& resource = *creation.mutable_after() = store.GetResource(number);
    const proto::RouterResource& router = resource.router();
    if (!router.snat_addresses().empty() ||
        !std::ranges::all_of(router.interfaces(), std::bind_front(IsInterfaceUp, std::cref(resource))))
      builder.Add(creation);
    const uint64_t project = resource.project().number();
    if (router.has_external_network() &&
        ((router.enable_snat() && router.snat_addresses().empty()) ||
         store.GetIndex().FindFirst(Index::kReference, project, Resource::kRouter) != number))
      outdated_projects_.insert(project);
  }
  return true;
}

void RouterUpgrade::ScheduleAssignments(Edit& edit) const {
  for (const uint64_t project : outdated_projects_) {
    if (edit.GetStore().Contains(MakeKey(RowType::kResource, project))) SetPendingAssignments(edit, {project});
  }
}

}  // namespace epochwall::api

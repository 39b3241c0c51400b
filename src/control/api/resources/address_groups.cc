#include "control/api/resources/address_groups.h"

#include <algorithm>

#include "control/api/request/api_error.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/rendering.h"
#include "control/api/store/members.h"

namespace epochwall::api {
namespace {

// As in Neutron, spellings of one prefix within a request count once.
std::vector<IpPrefix> ReadPrefixes(Edit& edit, const json::value& addresses) {
  const json::array& values = ReadArray("addresses", addresses, SIZE_MAX);
  edit.CountMembers(values.size());
  std::vector<IpPrefix> prefixes;
  prefixes.reserve(values.size());
  for (const json::value& value : values) prefixes.push_back(ReadPrefix("addresses", value));
  std::ranges::sort(prefixes);
  prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
  return prefixes;
}

void CreateAddressGroup(Edit& edit, FieldReader& fields, Resource& resource) {
  const bool is_shared = fields.TakeBoolean("shared").value_or(false);
  resource.mutable_address_group()->set_shared(is_shared);
  if (is_shared) {
    edit.RequireOperator("set shared to true");
    if (resource.project().number() != ToNumber(kOperatorTenant)) {
      ThrowInvalidInput("project_id", resource.project().id(), "cannot own a shared address group");
    }
  }
  if (const json::value* addresses = fields.TakeUnlessNull("addresses")) {
    ChangeAddresses(edit, *addresses, true, resource);
  }
}

void UpdateAddressGroup(Edit&, FieldReader& fields, Resource& resource) {
  fields.TakeConstant("shared", resource.address_group().shared());
}

void PrepareAddressGroupDelete(Edit& edit, const Resource& group) {
  RefuseIfUsed(edit, group, edit.GetIndex().FindFirst(Index::kRemote, group.number(), 0));
  const std::vector<IpPrefix> members = edit.GetStore().ListMembers(group.number());
  size_t deleted_count = 0;
  while (deleted_count < members.size() && edit.ReserveDeletion(sizeof(IpPrefix))) ++deleted_count;
  ChangeMembers(edit, group, std::span(members).first(deleted_count), false);
  if (deleted_count == members.size()) return;
  Resource remainder = group;
  remainder.mutable_address_group()->set_member_count(members.size() - deleted_count);
  edit.Put(remainder);
}

void RenderAddressGroup(const Resource& resource, FieldWriter& fields) {
  fields.Set("shared", resource.address_group().shared());
  fields.Set("address_count", resource.address_group().member_count());
}

}  // namespace

void ChangeAddresses(Edit& edit, const json::value& addresses, bool are_added, Resource& group) {
  const std::vector<IpPrefix> prefixes = ReadPrefixes(edit, addresses);
  const auto change = static_cast<int64_t>(prefixes.size()) * (are_added ? 1 : -1);
  const int64_t member_count = static_cast<int64_t>(group.address_group().member_count()) + change;
  if (are_added) {
    const uint64_t project = group.project().number();
    CheckQuota(edit, project, kAddressesPerGroupQuota, member_count);
    CheckQuota(edit, project, kAddressesQuota, edit.GetIndex().CountMembers(project) + change);
  }
  ChangeMembers(edit, group, prefixes, are_added);
  group.mutable_address_group()->set_member_count(member_count);
}

constinit const ResourceType kAddressGroupType = {
    .names = GetNames(Resource::kAddressGroup),
    .create = CreateAddressGroup,
    .update = UpdateAddressGroup,
    .prepare_delete = PrepareAddressGroupDelete,
    .render = RenderAddressGroup,
};

}  // namespace epochwall::api

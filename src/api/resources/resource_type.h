// What differs between the kinds of resources. Routing, standard attributes, tags, listing and history are shared.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "api/request/field_reader.h"
#include "api/store/edit.h"

namespace epochwall::api {

class FieldWriter;

struct ResourceType {
  ResourceKind kind;
  std::string_view singular;  // In bodies and quotas.
  std::string_view plural;
  std::string_view path;  // Under /v2.0. Empty for the resources of /v1, which have only `render`.
  // The operator's creates inherit the project of the resource that this field names.
  std::string_view parent_field;
  ResourceKind parent_kind = Resource::KIND_NOT_SET;

  // These take the type's own fields and fill in `resource`, which the caller then stores.
  void (*create)(Edit& edit, FieldReader& fields, Resource& resource) = nullptr;
  void (*update)(Edit& edit, FieldReader& fields, Resource& resource) = nullptr;  // Null: immutable.
  // Refuses if `resource` is in use, and otherwise deletes what depends on it.
  void (*prepare_delete)(Edit& edit, const Resource& resource) = nullptr;
  void (*render)(const Resource& resource, FieldWriter& fields) = nullptr;
};

extern const ResourceType kProjectType;
extern const ResourceType kHostType;
extern const ResourceType kNetworkType;
extern const ResourceType kSubnetType;
extern const ResourceType kPortType;
extern const ResourceType kSecurityGroupType;
extern const ResourceType kRuleType;
extern const ResourceType kAddressGroupType;

std::span<const ResourceType* const> ListNeutronTypes();
const ResourceType& GetResourceType(ResourceKind kind);
// Returns null if `path` is not a collection under /v2.0.
const ResourceType* FindNeutronType(std::string_view path);

// Throws the 409 "CLASSInUse" if `user`, a resource's number, is not 0.
void RefuseIfUsed(const View& view, const Resource& resource, uint64_t user);

}  // namespace epochwall::api

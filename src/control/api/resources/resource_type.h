// What differs between the kinds of resources. Routing, standard attributes, tags, listing and history are shared.
#pragma once

#include <string>
#include <string_view>

#include "control/api/request/field_reader.h"
#include "control/api/store/edit.h"
#include "control/api/store/resource_names.h"

namespace epochwall::api {

class FieldWriter;

struct ResourceType {
  const ResourceNames& names;
  // The operator's creates inherit the project of the resource that this field names.
  std::string_view parent_field;
  ResourceKind parent_kind = Resource::KIND_NOT_SET;

  // The resources of /v1 have only `render`.
  // These take the type's own fields and fill in `resource`, which the caller then stores.
  void (*create)(Edit& edit, FieldReader& fields, Resource& resource) = nullptr;
  void (*update)(Edit& edit, FieldReader& fields, Resource& resource) = nullptr;  // Null: immutable.
  // Refuses if `resource` is in use, and otherwise deletes what depends on it, as far as Edit::ReserveDeletion allows.
  void (*prepare_delete)(Edit& edit, const Resource& resource) = nullptr;
  void (*render)(const Resource& resource, FieldWriter& fields) = nullptr;
};

// Returns false if `resource` remains, because `edit` is a step that could not delete all that depends on it.
bool DeleteWithDependents(Edit& edit, const ResourceType& type, const Resource& resource);

// Ends a step of a deletion that the resource with `number` outlives. From then on it can only be deleted or rolled
// back: a group without some of its deny rules or members would allow what the whole group denied.
void MarkPartlyDeleted(Edit& edit, uint64_t number);

// Throws the 409 "CLASSInUse" if `user`, a resource's number, is not 0.
void RefuseIfUsed(const View& view, const Resource& resource, uint64_t user);

}  // namespace epochwall::api

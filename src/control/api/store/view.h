// The catalog as one caller may see it. Another project's resource is indistinguishable from a missing one.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "control/api/store/caller.h"
#include "control/api/store/row_store.h"

namespace epochwall::api {

proto::Reference MakeReference(const Resource& resource);
// Throws a 409 if `resource` is what remains between two steps of its deletion.
void RefuseIfPartlyDeleted(const Resource& resource);

class View {
 public:
  View(const RowStore& store, const Caller& caller) : store_(store), caller_(caller) {}

  const RowStore& GetStore() const { return store_; }
  IndexReader GetIndex() const { return store_.GetIndex(); }
  const Caller& GetCaller() const { return caller_; }

  bool IsVisible(const Resource& resource) const;
  std::optional<Resource> Find(ResourceKind kind, std::string_view id) const;
  // These throw a 404. `field` is the request's field that holds `id`, or empty if it came from the path.
  Resource Get(ResourceKind kind, std::string_view id, std::string_view field = {}) const;
  // Returns what a resource of `project` may refer to. That holds for the operator too. Refuses a partly deleted one.
  Resource GetReferenced(uint64_t project, ResourceKind kind, std::string_view id, std::string_view field) const;
  // Returns the project that a `project_id` field or parameter selects; by default the caller's.
  proto::Reference SelectProject(const std::optional<std::string>& project_id) const;

  // These return the numbers of visible resources.
  std::vector<uint64_t> List(ResourceKind kind) const;
  // Reads no more than `max_count` matches, and only those of `project` unless that is empty.
  std::vector<uint64_t> ListByName(ResourceKind kind, std::string_view name, std::optional<uint64_t> project = {},
                                   size_t max_count = SIZE_MAX) const;
  std::vector<uint64_t> ListExternalNetworks() const;

  void RequireOperator(std::string_view action) const;

 private:
  const RowStore& store_;
  const Caller& caller_;
};

}  // namespace epochwall::api

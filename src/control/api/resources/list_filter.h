// The filters of a list request. Different fields must all match; repeats of one field are alternatives.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/api/request/call.h"
#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// Returns the fields of `type`, with empty values.
json::object RenderEmptyResource(const View& view, const ResourceType& type);
// Whether `field` is an object or a list of objects that no filter matches. An empty value does not show that.
bool HoldsObjects(std::string_view field);

class ListFilter {
 public:
  // Throws a 400 for a parameter that is not a field of `type`.
  ListFilter(const View& view, const ResourceType& type, const Call& call);

  // Returns a superset of the matches, from the most selective index, in a stable order. It includes `marker`, a
  // visible resource, so that a page can follow one that no longer matches.
  std::vector<uint64_t> ListCandidates(std::optional<uint64_t> marker) const;
  bool Matches(const Resource& resource) const;

 private:
  using Values = std::vector<std::string>;

  const Values* FindValues(const std::string& field) const;
  std::optional<std::vector<uint64_t>> ListByIndexedField() const;

  const View& view_;
  const ResourceType& type_;
  std::map<std::string, Values> conditions_;
  std::vector<std::string> rendered_fields_;
};

}  // namespace epochwall::api

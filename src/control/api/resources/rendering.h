// Resources as JSON.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "control/api/request/field_reader.h"
#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// The `fields` query parameters. Empty selects all.
using FieldSelection = std::span<const std::string>;

// Collects the selected fields of one resource.
class FieldWriter {
 public:
  // Without `store`, fields that list other rows (subnets, rules, addresses) are left out.
  FieldWriter(const RowStore* store, FieldSelection selection, json::storage_ptr storage = {},
              proto::ClientLibrary client = proto::OTHER_CLIENT)
      : store_(store), selection_(selection), client_(client), object_(std::move(storage)) {}

  proto::ClientLibrary GetClient() const { return client_; }

  bool IsSelected(std::string_view field) const {
    return selection_.empty() || std::ranges::find(selection_, field) != selection_.end();
  }
  // Returns the store if `field`, which lists other rows, is to be written.
  const RowStore* GetStoreFor(std::string_view field) const { return IsSelected(field) ? store_ : nullptr; }

  template <typename Value>
  void Set(std::string_view field, Value&& value) {
    if (IsSelected(field)) object_.emplace(field, std::forward<Value>(value));
  }
  void SetTextOrNull(std::string_view field, std::string_view text) {
    text.empty() ? Set(field, nullptr) : Set(field, text);
  }

  // For nested values, which Set() otherwise copies.
  const json::storage_ptr& GetStorage() const { return object_.storage(); }
  json::object TakeObject() { return std::move(object_); }

 private:
  const RowStore* store_;
  FieldSelection selection_;
  proto::ClientLibrary client_;
  json::object object_;
};

// "2027-01-07T14:00:00Z"
std::string FormatTime(int64_t seconds);
// Leaves out the `addresses` of an address group.
json::object RenderResource(const ResourceType& type, const RowStore* store, const Resource& resource,
                            FieldSelection selection = {}, json::storage_ptr storage = {},
                            proto::ClientLibrary client = proto::OTHER_CLIENT);
void AppendResource(const ResourceType& type, const RowStore& store, const Resource& resource, FieldSelection selection,
                    proto::ClientLibrary client, std::string& output);

template <typename Strings>
json::array RenderStrings(const Strings& strings) {
  return json::array(strings.begin(), strings.end());
}

}  // namespace epochwall::api

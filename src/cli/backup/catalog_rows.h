// Reads a catalog's rows by type.
#pragma once

#include "control/api/catalog.h"

namespace epochwall::backup {

// Calls `visit(key, value)`.
void VisitRows(const api::Catalog& catalog, api::RowType type, const auto& visit) {
  catalog.VisitRowsFrom(api::MakeKey(type), [&](std::string_view key, std::string_view value) {
    if (api::GetRowType(key) != type) return false;
    visit(key, value);
    return true;
  });
}

// For a type with at most one row. Returns an empty message if there is none.
template <typename Message>
Message ReadSingleRow(const api::Catalog& catalog, api::RowType type) {
  Message message;
  VisitRows(catalog, type, [&](std::string_view, std::string_view value) { message = api::ParseRow<Message>(value); });
  return message;
}

}  // namespace epochwall::backup

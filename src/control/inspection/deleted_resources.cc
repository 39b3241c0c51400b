#include "control/inspection/deleted_resources.h"

#include "control/api/request/api_error.h"
#include "control/api/store/resource_ids.h"
#include "control/api/store/row_store.h"

namespace epochwall::inspection {
namespace {

constexpr size_t kBytesPerSlice = 256 << 10;
constexpr size_t kBytesPerLookup = 1 << 10;  // What a lookup costs, compared with searching a row.

// Reads each project's history from its newest entry on, in slices.
class HistorySearch : public std::enable_shared_from_this<HistorySearch> {
 public:
  HistorySearch(Inspection& inspection, std::map<api::ResourceKind, std::string> ids,
                std::function<void(const DeletedResources&)> handle)
      : inspection_(inspection), ids_(std::move(ids)), handle_(std::move(handle)) {
    const TenantId tenant = inspection.SelectTenant();
    projects_ = tenant != TenantId{} ? std::vector{tenant} : inspection.replicator().store().ListScopes();
  }

  void RunSlice() {
    const api::RowStore& store = inspection_.catalog().GetRows();
    if (!store.IsHistoryLoaded())
      throw api::ApiError(503, "ServiceUnavailable", "The history is still being loaded; try again.");
    for (size_t byte_count = 0; !ids_.empty() && !projects_.empty(); byte_count += kBytesPerLookup) {
      if (byte_count > kBytesPerSlice) return inspection_.Schedule([self = shared_from_this()] { self->RunSlice(); });
      const auto row = store.FindHistoryRow(ToNumber(projects_.back()), 0, end_epoch_, /*is_newest=*/true);
      if (!row) {
        projects_.pop_back();
        end_epoch_ = UINT64_MAX;
        continue;
      }
      end_epoch_ = row->key.epoch;
      byte_count += row->value.size();
      SearchEntry(row->value);
    }
    handle_(resources_);
  }

 private:
  void SearchEntry(std::string_view value) {
    if (std::ranges::all_of(ids_, [&](const auto& id) { return value.find(id.second) == std::string_view::npos; }))
      return;
    const auto entry = api::ParseRow<proto::HistoryEntry>(value);
    for (const proto::ResourceChange& change : entry.changes()) {
      // After a restore, the history may lack the deletion.
      const proto::Resource& resource = change.has_before() ? change.before() : change.after();
      const auto id = ids_.find(resource.kind_case());
      if (id == ids_.end() || id->second != resource.id() || TenantId{resource.project().number()} != projects_.back())
        continue;
      resources_[id->first] = resource;
      ids_.erase(id);
    }
  }

  Inspection& inspection_;
  std::map<api::ResourceKind, std::string> ids_;  // Not found yet.
  const std::function<void(const DeletedResources&)> handle_;
  std::vector<TenantId> projects_;
  Epoch end_epoch_ = UINT64_MAX;  // In the last of `projects_`.
  DeletedResources resources_;
};

}  // namespace

void ResolveDeletedIds(Inspection& inspection, const std::map<std::string, api::ResourceKind>& parameters,
                       std::function<void(const DeletedResources&)> handle) {
  std::map<api::ResourceKind, std::string> ids;
  for (const auto& [parameter, kind] : parameters) {
    const std::optional<std::string> text = inspection.call().FindParameter(parameter);
    if (text && api::IsUuid(*text) && !inspection.FindExistingResource(parameter, kind)) ids[kind] = *text;
  }
  if (ids.empty()) return handle({});
  std::make_shared<HistorySearch>(inspection, std::move(ids), std::move(handle))->RunSlice();
}

}  // namespace epochwall::inspection

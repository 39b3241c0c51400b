#include "control/api/history/rollback.h"

#include <fmt/format.h>

#include "control/api/history/changes.h"
#include "control/api/history/history.h"
#include "control/api/history/qos_rollback.h"
#include "control/api/history/rollback_quotas.h"
#include "control/api/history/router_rollback.h"
#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/logs.h"
#include "control/api/store/member_page.h"
#include "control/api/store/members.h"
#include "control/api/store/reserved_ids.h"
#include "control/api/store/resource_names.h"

namespace epochwall::api {
namespace {

void RestoreMemberships(Edit& edit, const proto::PortResource& old_port, Resource port) {
  if (old_port.port_security_disabled() && !port.port().allowed_address_pairs().empty()) {
    ThrowRollbackConflict(port, "had port_security_enabled false then, and has allowed_address_pairs now");
  }
  *port.mutable_port()->mutable_security_groups() = old_port.security_groups();
  port.mutable_port()->set_port_security_disabled(old_port.port_security_disabled());
  edit.Put(port);
}

bool HaveSameMemberships(const proto::PortResource& left, const proto::PortResource& right) {
  return left.port_security_disabled() == right.port_security_disabled() &&
         std::ranges::equal(left.security_groups(), right.security_groups(), {}, &proto::Reference::number,
                            &proto::Reference::number);
}

void RestoreResource(Edit& edit, const NetChange& net) {
  const proto::ResourceChange& change = net.change;
  const uint64_t number = GetSubject(change).number();
  const auto current = edit.GetStore().FindResource(number);
  // A restore by version 0.2.0 could give a host the number of a deleted resource.
  if (current && current->kind_case() != GetSubject(change).kind_case()) {
    ThrowRollbackConflict(GetSubject(change),
                          fmt::format("cannot be restored, because a restore gave its number to {} {}",
                                      GetNames(current->kind_case()).singular, Quote(current->id())));
  }
  ChangeMembers(edit, GetSubject(change), DecodePage(change.added_members()), false);
  ChangeMembers(edit, GetSubject(change), DecodePage(change.removed_members()), true);
  if (!change.has_before()) {
    edit.Delete(number);
    return;
  }
  Resource restored = change.before();
  // A revision never repeats, even after a deletion: an old If-Match would hold for other contents.
  restored.set_revision_number(current ? current->revision_number() : net.highest_revision);
  edit.Put(restored);
}

// Returns false if the change is of a kind that a rollback leaves alone.
bool RevertChange(Edit& edit, const NetChange& net) {
  const proto::ResourceChange& change = net.change;
  if (change.before().has_log() && !CanRestoreLog(edit, change.before())) return false;
  if (IsRestorable(GetSubject(change).kind_case()) ||
      (GetSubject(change).has_qos_policy() && edit.GetCaller().IsOperator())) {
    RestoreResource(edit, net);
    return true;
  }
  const bool has_reverted_qos = RevertQosBinding(edit, change);
  if (!change.before().has_port() || !change.after().has_port() ||
      HaveSameMemberships(change.before().port(), change.after().port()))
    return has_reverted_qos;
  RestoreMemberships(edit, change.before().port(), edit.GetStore().GetResource(change.after().number()));
  return true;
}

// The restored state was consistent in itself. It can conflict only with newer ports and with other projects.
void CheckConsistency(const View& view, const proto::ResourceChange& change) {
  const RowStore& store = view.GetStore();
  const Resource& subject = GetSubject(change);
  if (!change.has_before() || change.before().deletion_revision() != 0) {
    uint64_t user = view.GetIndex().FindFirst(Index::kReference, subject.number(), Resource::kPort);
    // The rules that name a partly deleted security group belong to its remainder.
    if (user == 0 && !change.before().has_security_group()) {
      user = view.GetIndex().FindFirst(Index::kRemote, subject.number(), 0);
    }
    if (user != 0) {
      const Resource dependent = store.GetResource(user);
      ThrowRollbackConflict(subject, fmt::format("{} then, and is in use by {} {}",
                                                 change.has_before() ? "was partly deleted" : "did not exist",
                                                 GetNames(dependent.kind_case()).singular, Quote(dependent.id())));
    }
  }
  if (change.has_after()) return;
  for (const uint64_t number : view.GetIndex().List(Index::kId, subject.kind_case(), HashText(subject.id()))) {
    if (number == subject.number() || store.GetResource(number).id() != subject.id()) continue;
    ThrowRollbackConflict(subject, "cannot be restored, because its id is no longer available");
  }
  const uint64_t remote = GetRemoteNumber(subject.rule().rule());
  if (remote == 0) return;
  const std::optional<Resource> remote_group = store.FindResource(remote);
  if (!remote_group) {
    ThrowRollbackConflict(subject,
                          fmt::format("refers to the deleted shared address group {}", subject.rule().remote_id()));
  }
  if (remote_group->has_address_group()) RefuseIfPartlyDeleted(*remote_group);
}

proto::ResourceChange InvertSummary(const proto::ResourceChange& change) {
  proto::ResourceChange inverse;
  if (change.has_after()) *inverse.mutable_before() = change.after();
  if (change.has_before()) *inverse.mutable_after() = change.before();
  return inverse;
}

}  // namespace

void ThrowRollbackConflict(const Resource& resource, const std::string& problem) {
  throw ApiError(409, "RollbackConflict",
                 fmt::format("{} {} {}.", GetNames(resource.kind_case()).singular, Quote(resource.id()), problem));
}

proto::OperationResult ExecuteRollback(Edit& edit, const Call& call) {
  if (call.method != "POST") call.ThrowUnsupportedMethod();
  FieldReader fields("the request body", *call.body);
  const Epoch target = ReadInteger("epoch", fields.TakeRequired("epoch"), 0, INT64_MAX);
  const uint64_t project = edit.SelectProject(fields.TakeNonEmptyText("project_id")).number();
  fields.Finish();
  CheckEpochExists(edit.GetStore(), project, "epoch", target, edit.GetHeadEpoch());

  edit.RemoveAccessLimit();  // The project's history bounds the work.
  // The project may have changed between the start of the edit and its lock.
  const NetChanges changes = MergeHistory(edit.GetStore(), project, target, INT64_MAX, "epoch");
  if (const auto own = changes.find({project, ""}); own != changes.end() && !own->second.change.has_before()) {
    ThrowInvalidInput("epoch", std::to_string(target), "is before the project was created");
  }
  std::vector<const proto::ResourceChange*> reverted;
  for (const auto& [key, net] : changes) {
    if (!net.change.before().has_log() && RevertChange(edit, net)) reverted.push_back(&net.change);
  }
  for (const proto::ResourceChange* change : RevertRouterChanges(edit, changes)) {
    if (std::ranges::find(reverted, change) == reverted.end()) reverted.push_back(change);
  }
  // After the routers, because only a port that is no interface can have a log.
  for (const auto& [key, net] : changes) {
    if (net.change.before().has_log() && RevertChange(edit, net)) reverted.push_back(&net.change);
  }
  json::array summaries;
  for (const proto::ResourceChange* change : reverted) {
    CheckQosConsistency(edit, *change);
    CheckConsistency(edit, *change);
    if (GetSubject(*change).has_rule()) edit.MarkModified(GetSubject(*change).rule().rule().security_group());
    summaries.push_back(SummarizeChange(InvertSummary(*change)));
  }
  CheckRollbackQuotas(edit, project, reverted);
  return MakeResult(200, json::object{{"epoch", edit.GetEpoch()}, {"changes", std::move(summaries)}});
}

}  // namespace epochwall::api

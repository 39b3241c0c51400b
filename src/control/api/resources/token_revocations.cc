#include "control/api/resources/token_revocations.h"

#include <algorithm>

#include "common/crypto.h"

namespace epochwall::api {
namespace {

using Revocation = proto::ProjectResource::Revocation;
using Token = proto::ProjectResource::Token;

// Every change of the project logs the whole list.
constexpr int kMaxRevocationCount = 256;

bool HasRevocation(const proto::ProjectResource& settings, uint64_t fingerprint) {
  return std::ranges::count(settings.revocations(), fingerprint, &Revocation::id_fingerprint) > 0;
}

void RaiseRevocationFloor(uint64_t epoch, proto::ProjectResource& settings) {
  settings.set_revocation_floor(std::max(settings.revocation_floor(), epoch));
}

void AddRevocation(const Revocation& revocation, proto::ProjectResource& settings) {
  if (HasRevocation(settings, revocation.id_fingerprint())) return;
  auto& revocations = *settings.mutable_revocations();
  *revocations.Add() = revocation;
  if (revocations.size() <= kMaxRevocationCount) return;
  const auto oldest = std::ranges::min_element(revocations, {}, &Revocation::creation_epoch);
  RaiseRevocationFloor(oldest->creation_epoch() + 1, settings);
  revocations.erase(oldest);
}

// 0.3.0 stored only the epoch and time of a project's last revocation. Earlier versions stored neither those nor a
// token's epoch, so for their tokens any later edit counts as a revocation.
bool MayPrecedeUnrecordedRevocation(const proto::Resource& project, const Token& token) {
  const proto::ProjectResource& settings = project.project_settings();
  const int64_t time = token.creation_epoch() == 0 ? project.updated_at() : settings.unrecorded_revocation_time();
  return !token.is_revocation_recorded() && token.created_at() <= time &&
         token.creation_epoch() <= settings.unrecorded_revocation_epoch();
}

}  // namespace

void RecordRevocation(const Token& token, proto::ProjectResource& settings) {
  Revocation revocation;
  revocation.set_id_fingerprint(ComputeFingerprint(token.id()));
  revocation.set_creation_epoch(token.creation_epoch());
  AddRevocation(revocation, settings);
}

void MergeRevocations(const proto::ProjectResource& other, proto::ProjectResource& settings) {
  for (const Revocation& revocation : other.revocations()) AddRevocation(revocation, settings);
  RaiseRevocationFloor(other.revocation_floor(), settings);
  settings.set_rotation_epoch(std::max(other.rotation_epoch(), settings.rotation_epoch()));
  settings.set_unrecorded_revocation_epoch(
      std::max(other.unrecorded_revocation_epoch(), settings.unrecorded_revocation_epoch()));
  settings.set_unrecorded_revocation_time(
      std::max(other.unrecorded_revocation_time(), settings.unrecorded_revocation_time()));
}

bool HasToken(const proto::Resource& project, const std::string& id) {
  const proto::ProjectResource& settings = project.project_settings();
  return std::ranges::count(settings.tokens(), id, &Token::id) > 0 ||
         std::ranges::count(settings.suspended_tokens(), id, &Token::id) > 0;
}

bool IsRevocationKnown(const proto::Resource& project, const Token& token) {
  const proto::ProjectResource& settings = project.project_settings();
  return HasRevocation(settings, ComputeFingerprint(token.id())) ||
         (token.creation_epoch() < settings.revocation_floor() && !HasToken(project, token.id()));
}

bool HasRevoked(const proto::Resource& project, const Token& token) {
  return IsRevocationKnown(project, token) ||
         (!HasToken(project, token.id()) && MayPrecedeUnrecordedRevocation(project, token));
}

}  // namespace epochwall::api

#include "control/api/resources/address_claims.h"

#include <fmt/format.h>

#include <set>

#include "control/api/request/api_error.h"
#include "control/api/resources/compiled_port.h"
#include "control/api/store/cluster_version_row.h"
#include "protocol/policy/claim_request.h"
#include "protocol/policy/store.h"

namespace epochwall::api {
namespace {

IpAddress GetAddress(const proto::AddressClaim& claim) { return IpAddress::Decode(claim.address()).value(); }

void RemoveClaimsIf(proto::PortResource& port, absl::FunctionRef<bool(const proto::AddressClaim&)> predicate) {
  auto& claims = *port.mutable_claims();
  claims.erase(std::remove_if(claims.begin(), claims.end(), predicate), claims.end());
}

// The ports of `network` that own any of `addresses`, as a switch holds them.
std::shared_ptr<const policy::Scope> LoadOwners(const View& view, uint64_t network,
                                                const std::set<IpAddress>& addresses) {
  std::set<IpPrefix> prefixes;
  std::set<uint64_t> numbers;
  for (const IpAddress& address : addresses) {
    for (int length = GetBitCount(address.family); length >= 0; --length) {
      const IpPrefix prefix = IpPrefix::FromAddress(address, length);
      if (!prefixes.insert(prefix).second) break;
      std::ranges::copy(view.GetIndex().List(Index::kPrefix, network, HashText(prefix.Encode())),
                        std::inserter(numbers, numbers.end()));
    }
  }
  policy::Deltas deltas;
  proto::ScopeDelta& snapshot = *deltas.Add();
  snapshot.set_scope(network);  // Any number but the cluster scope's.
  snapshot.set_kind(proto::ScopeDelta::SNAPSHOT);
  for (const uint64_t number : numbers) {
    *snapshot.add_changes()->mutable_put_port() = CompilePort(view.GetStore().GetResource(number));
  }
  return policy::Store::LoadScope(deltas);
}

// A claim that could not make `resource` the active owner is refused.
void CheckClaim(const policy::Scope& owners, const Resource& resource, const IpAddress& address) {
  const policy::Port* const port = owners.FindPort(PortId{resource.number()});
  if (port == nullptr || !port->OwnsAddress(address)) {
    ThrowInvalidInput("addresses", address.ToString(), "is not in the port's fixed_ips or allowed_address_pairs");
  }
  if (!policy::IsActive(*port)) {
    throw ApiError(
        409, "PortCannotReceive",
        fmt::format("Port {} is unbound or disabled, so it cannot claim {}.", resource.id(), address.ToString()));
  }
  if (!owners.HasLongestPrefix(*port, address)) {
    throw ApiError(409, "AddressHasLongerPrefix",
                   fmt::format("Another port has a longer prefix for {}; add that address to the allowed_address_pairs "
                               "of port {}.",
                               address.ToString(), resource.id()));
  }
}

void CheckUnchanged(Epoch epoch, Epoch last_change, std::string_view subject) {
  if (last_change <= epoch) return;
  throw ApiError(412, "PreconditionFailed",
                 fmt::format("if_unchanged_since is {}, but {} is of epoch {}.", epoch, subject, last_change));
}

void AddClaim(Edit& edit, const IpAddress& address, policy::AddressIndex::LatestClaim latest, Resource& port) {
  const auto has_address = [&](const proto::AddressClaim& claim) { return GetAddress(claim) == address; };
  // Of two claims in one transaction, the later operation's wins.
  if (latest.epoch == edit.GetEpoch() && ToNumber(latest.port) != port.number()) {
    Resource rival = edit.GetStore().GetResource(ToNumber(latest.port));
    RemoveClaimsIf(*rival.mutable_port(), has_address);
    edit.Put(rival);
  }
  RemoveClaimsIf(*port.mutable_port(), has_address);
  proto::AddressClaim& claim = *port.mutable_port()->add_claims();
  claim.set_address(address.Encode());
  claim.set_epoch(edit.GetEpoch());
}

std::set<IpAddress> ListClaimedAddresses(const proto::PortResource& port) {
  std::set<IpAddress> addresses;
  for (const proto::AddressClaim& claim : port.claims()) addresses.insert(GetAddress(claim));
  return addresses;
}

// Above the limit, a port loses the claims that other ports have superseded.
void EnforceClaimLimit(const Edit& edit, proto::PortResource& port) {
  if (std::cmp_less_equal(port.claims_size(), policy::kMaxClaimsPerPort)) return;
  const uint64_t network = port.network().number();
  const auto owners = LoadOwners(edit, network, ListClaimedAddresses(port));
  RemoveClaimsIf(port, [&](const proto::AddressClaim& claim) {
    return claim.epoch() < owners->FindLatestClaim(NetworkId{network}, GetAddress(claim)).epoch;
  });
  if (std::cmp_less_equal(port.claims_size(), policy::kMaxClaimsPerPort)) return;
  throw ApiError(409, "TooManyAddressClaims",
                 fmt::format("The port would have {} address_claims; the limit is {}.", port.claims_size(),
                             policy::kMaxClaimsPerPort));
}

}  // namespace

void ClaimAddresses(Edit& edit, const Call& call, Resource& port) {
  FieldReader fields("the request body", *call.body);
  const json::array& values = ReadArray("addresses", fields.TakeRequired("addresses"), policy::kMaxClaimsPerPort);
  if (values.empty()) ThrowInvalidValue("addresses", values, "is empty");
  std::set<IpAddress> addresses;
  for (const json::value& value : values) addresses.insert(ReadAddress("addresses", value));
  const json::value* const precondition = fields.TakeUnlessNull("if_unchanged_since");
  const Epoch known_epoch = precondition ? ReadInteger("if_unchanged_since", *precondition, 0, INT64_MAX) : UINT64_MAX;
  fields.Finish();
  RequireFinishedUpgrade(edit, "Claiming an address");
  edit.CountMembers(addresses.size());

  CheckUnchanged(known_epoch, port.port().binding(), "the port's binding");
  const uint64_t network = port.port().network().number();
  const auto owners = LoadOwners(edit, network, addresses);
  for (const IpAddress& address : addresses) {
    CheckClaim(*owners, port, address);
    const auto latest = owners->FindLatestClaim(NetworkId{network}, address);
    CheckUnchanged(known_epoch, latest.epoch, fmt::format("the latest claim of {}", address.ToString()));
    AddClaim(edit, address, latest, port);
  }
  EnforceClaimLimit(edit, *port.mutable_port());
}

std::string ListSharedAddresses(const View& view, const Call& call) {
  call.RefuseParametersExcept({});
  const Resource resource = view.Get(Resource::kPort, call.segments[2]);
  const uint64_t network = resource.port().network().number();
  std::set<IpAddress> addresses = ListClaimedAddresses(resource.port());
  for (const IpPrefix& prefix : ListPortPrefixes(resource.port())) {
    if (prefix.length == GetBitCount(prefix.address.family)) addresses.insert(prefix.address);
  }
  const auto owners = LoadOwners(view, network, addresses);
  json::array entries;
  for (const IpAddress& address : addresses) {
    const bool is_exclusive = owners->ports().VisitFrom(PortId{}, [&](const auto& owner) {
      return ToNumber(owner.first) == resource.number() || !owner.second->OwnsAddress(address);
    });
    if (is_exclusive) continue;
    const policy::Port* const owner = owners->FindPortByAddress(NetworkId{network}, address);
    json::value owner_id;
    if (policy::CanReceive(owner, address)) owner_id = view.GetStore().GetResource(ToNumber(owner->id)).id();
    entries.push_back({{"ip_address", address.ToString()},
                       {"active", owner_id == json::string(resource.id())},
                       {"active_port_id", owner_id}});
  }
  return json::serialize(json::object{{"shared_addresses", std::move(entries)}});
}

void RemoveOrphanedClaims(proto::PortResource& port) {
  if (port.claims().empty()) return;
  const std::vector<IpPrefix> prefixes = ListPortPrefixes(port);
  RemoveClaimsIf(port, [&](const proto::AddressClaim& claim) {
    return std::ranges::none_of(prefixes, [&](const IpPrefix& prefix) { return prefix.Contains(GetAddress(claim)); });
  });
}

json::array RenderClaims(const proto::PortResource& port) {
  json::array claims;
  for (const proto::AddressClaim& claim : port.claims()) {
    claims.push_back({{"ip_address", GetAddress(claim).ToString()}, {"epoch", claim.epoch()}});
  }
  return claims;
}

}  // namespace epochwall::api

// The HTTP API as a deterministic state machine with no I/O. docs/api.md describes the calls.
//
// All durable state is a set of rows (key, value). A write changes rows in memory and returns them as the log record
// of epoch head + 1, together with the policy deltas that follow from them. Everything else (indexes, counts, free
// addresses) is derived from the rows as they change, so executing, replaying, undoing and loading share one path.
//
// Memory runs ahead of the log. The owner must hold every response, errors and reads included, until the epoch that
// it was computed at has committed, and must either Confirm() or RollBack() each executed epoch.
//
// One thread makes every call. A Job (job.h) executes a large request on another; no call here sees it until it ends.
//
// The subdirectories depend only on earlier ones: request/ (parsing and errors), store/ (rows, indexes and one edit),
// placement/ (holders of replicas), resources/ (each kind's fields and calls), identity/ (the Identity API) and
// history/ (past epochs and retries).
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/clock.h"
#include "common/http_message.h"
#include "common/ids.h"
#include "common/ip_address.h"
#include "control/api/parsed_request.h"
#include "control/api/placement/placement_writes.h"
#include "control/api/resources/operator_tokens.h"
#include "control/api/store/caller.h"
#include "proto/catalog.pb.h"
#include "proto/log.pb.h"
#include "protocol/policy/cluster_version.h"
#include "protocol/replication/worker.h"

namespace epochwall::api {

// A write whose serialized record would be larger is refused with 413. Usual records are under 1 KiB. Placements and
// the keys of the rows that expire with it do not count; they add at most 4 MiB.
inline constexpr size_t kMaxChangeBytes = 8 << 20;
// Of the resources and addresses that one epoch removes from a project.
inline constexpr size_t kMaxRemovedBytes = 4 << 20;
// Of the resources and addresses that a rollback changes, before plus after. That sum is the same for its inverse, and
// smaller for any other write, so every epoch can be undone.
inline constexpr size_t kMaxRollbackBytes = kMaxChangeBytes;
// A rollback logs what it restores in the history, the rows, the deltas and its stored response.
inline constexpr size_t kMaxRollbackRecordBytes = 4 * kMaxRollbackBytes;

using ResourceKind = proto::Resource::KindCase;

struct CatalogOptions {
  OperatorTokens admin_token;
  // Source of IDs and tokens: 32 secret random bytes, different in every process.
  std::string random_seed;
  // The relays of the configuration file, in force until the first PUT /v1/relays.
  proto::RelaySet initial_relays;
  uint32_t max_network_mtu = kDefaultNetworkMtu;
  size_t record_part_bytes = 32 << 10;  // See Job::TakeRecordParts().
  bool uses_keystone = false;           // Keystone defines the projects, and Nova gets events about ports.
};

struct RequestTime {
  Instant monotonic;  // For rate limits and retention.
  WallTime wall;      // For timestamps and token expiry.
};

struct ExecutionOptions {
  bool is_dry_run = false;               // Runs a write, such as POST /v1/transactions, and undoes it.
  bool is_background = false;            // Only for a Job.
  uint64_t work_limit = UINT64_MAX;      // See RowStore::SetWorkLimit().
  std::vector<uint64_t> locks;           // What a write locks before it starts, besides its project.
  std::optional<Epoch> committed_epoch;  // Without it, no write ends with kNeedsPreparation.
  std::optional<Epoch> fenced_epoch;     // As in PlacementBatch. Without it, no write ends with kNeedsFence.
};

using Deltas = google::protobuf::RepeatedPtrField<proto::ScopeDelta>;

struct Execution {
  // Any but kDone means that the attempt had no effect, and has no response.
  enum class Outcome {
    kDone,
    kTooLarge,          // For the work limit.
    kLocked,            // A background write holds `lock`.
    kNeedsHistory,      // Repeat it once IsHistoryLoaded().
    kNeedsPreparation,  // Repeat it once a PlacementBatch with `migrations` has committed.
    kNeedsFence,        // Repeat it once `reboot_epoch` is fenced.
    kCancelled,         // The catalog was undone or reloaded meanwhile.
  };

  Outcome outcome = Outcome::kDone;
  uint64_t lock = 0;
  Epoch reboot_epoch = 0;
  std::vector<Migration> migrations;
  HttpResponse response;
  Epoch epoch = 0;  // Hold `response` until this epoch has committed.
  // Present for a write or a stored refusal, and already applied. The owner sets format_version and previous_hash.
  // For a background write it holds only what follows Job::TakeRecordParts().
  std::optional<proto::LogRecord> record;
  Deltas deltas;                    // Of a dry run.
  bool needs_another_step = false;  // See DeletionPhase.
};

struct CatalogState;
struct DeliveredEvents;
struct NetworkTransition;
struct Quarantine;

class Catalog {
 public:
  explicit Catalog(CatalogOptions options);
  Catalog(Catalog&&) noexcept;
  Catalog& operator=(Catalog&&) noexcept;
  ~Catalog();

  // Serves every path but those of the controller and src/control/inspection; an unknown one gets 404. A request that
  // fails changes nothing. Links in responses use the Host header.
  Execution Execute(ParsedRequest& request, const RequestTime& time, const ExecutionOptions& options = {});
  Execution Execute(HttpRequest request, const RequestTime& time, const ExecutionOptions& options = {});
  // Also continues pending delistings and the upgrade from format version 1. Returns the record, already applied as
  // Execution::record is, or nothing if nothing changed.
  std::optional<proto::LogRecord> ExecutePlacementBatch(const PlacementBatch& batch, Instant now);
  // Executes an epoch that sets the cluster version to this release's. With thousands of routers, earlier calls only
  // send those again, so repeat it until GetClusterVersion() has changed.
  proto::LogRecord RaiseClusterVersion(uint32_t version = policy::kClusterVersion);
  // Executes an epoch without deltas. See store/instance_ports.h.
  proto::LogRecord RecordDeliveredEvents(const DeliveredEvents& events);
  // The same, for resources/quarantine.h. Returns nothing if none has ended; a background write may be renewing one.
  std::optional<proto::LogRecord> EndQuarantines(const std::vector<Quarantine>& quarantines);
  // Undoes the background writes in progress, as Apply() and RollBack() also do.
  void CancelWrites();

  // The newest epoch in memory; 0 when empty.
  Epoch GetHeadEpoch() const;
  // Replays a durable record that follows the head, after RowResolver. It cannot be rolled back, and confirms all
  // earlier epochs.
  void Apply(const proto::LogRecord& record);
  // Discards the undo data of the epochs up to and including `epoch`.
  void Confirm(Epoch epoch);
  // Undoes the unconfirmed epochs after `epoch`.
  void RollBack(Epoch epoch);
  // Executes the first epoch of `generation`, which exceeds the head's: epoch `generation << kGenerationShift`. All
  // later numbers are in that generation too. The record has no deltas.
  proto::LogRecord RaiseGeneration(uint64_t generation);
  // The last step of a restore, as part of the head epoch. `live` is the catalog that it replaces, or null if
  // unreadable. See placement/placement_restore.h.
  void RestorePlacements(const Catalog* live, bool keeps_saved_bindings);

  // Loading a checkpoint into a new catalog: LoadRow() in any order, then FinishLoading(). Values may be empty.
  // Rows are independent, so a checkpoint may mix epochs if the records after the oldest of them are then applied.
  void LoadRow(std::string_view key, std::string_view value);
  void FinishLoading(Epoch head_epoch);
  // As LoadRow(), but only FinishLoading() and ExportSnapshots() may follow until BuildIndexes().
  void LoadRowWithoutIndexes(std::string_view key, std::string value);
  // Does nothing but call `meanwhile` if they are built. With a `worker`, the two run in parallel.
  void BuildIndexes(replication::Worker* worker = nullptr, absl::FunctionRef<void()> meanwhile = [] {});
  // Visits the rows as of the head, confirmed or not, in key order, until `visit` returns false.
  void VisitRowsFrom(std::string_view first_key,
                     absl::FunctionRef<bool(std::string_view key, std::string_view value)> visit) const;
  size_t GetRowCount() const;

  // The same for a policy checkpoint, which has the tags of the idempotency rows in place of those and the history
  // rows.
  void VisitPolicyRowsFrom(std::string_view first_key, RowVisitor visit) const;
  // Call this before loading a policy checkpoint of `last_epoch`. The catalog may then be used while LoadHistoryRow()
  // adds the omitted rows, which is fastest with each project's newest first. See store/deferred_history.h.
  void DeferHistory(Epoch last_epoch);
  void LoadHistoryRow(std::string_view key, std::string value);
  void FinishLoadingHistory();
  bool IsHistoryLoaded() const;

  // The policy at the head, as one SNAPSHOT delta for each scope: the cluster, shared groups, tenants, then placements.
  std::vector<proto::ScopeDelta> ExportSnapshots() const;
  proto::RelaySet GetRelays() const;
  uint32_t GetClusterVersion() const;
  std::vector<proto::Host> ListHosts() const;
  const PlacementRows& GetPlacements() const;
  std::vector<NetworkTransition> ListNetworkTransitions() const;
  const RowStore& GetRows() const;

  const PortStatuses& GetPortStatuses() const;
  void SetPortStatuses(const PortStatuses& statuses);
  // See Database.
  std::set<std::string> TakeHostsWithChangedPorts();

  // Checks X-Auth-Token. On failure, answer with MakeUnauthorizedResponse() of api/request/api_error.h.
  std::optional<Caller> Authenticate(const ParsedRequest& request, WallTime now) const;
  // True for the operator, and for a project that made or was changed by `epoch`, or if nothing says any more.
  // Throws a 503 if that part of the history is not loaded yet, and a 410 if a restore has discarded `epoch`.
  // `record` is the end of the epoch's encoded LogRecord, while the log has it.
  bool IsEpochVisible(const Caller& caller, Epoch epoch, std::optional<std::string_view> record = {}) const;
  // Their numbers, which are also the scopes of the shared ones.
  std::vector<ScopeId> ListOperatorAddressGroups() const;
  // The hosts that a port of `tenant` has left.
  std::vector<uint64_t> ListFormerHosts(TenantId tenant) const;
  // These find only what `caller` may see. The ID of a host is its host_id.
  std::optional<proto::Resource> FindResource(const Caller& caller, uint64_t number) const;
  std::optional<proto::Resource> FindResource(const Caller& caller, ResourceKind kind, std::string_view id) const;
  // Tenant 0 means any.
  std::vector<proto::Resource> FindResourcesByName(const Caller& caller, ResourceKind kind, std::string_view name,
                                                   TenantId tenant, size_t max_count) const;

 private:
  friend class Job;

  std::shared_ptr<CatalogState> state_;
};

}  // namespace epochwall::api

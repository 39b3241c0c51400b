# Design review

A review of the whole tree (about 66,000 lines) for duplicated logic, oversized files, dependency direction, dead code,
hand-written plumbing and names. It searched with tools and read what they found; it was not a line-by-line reading.

## Checks

| Check | Method | Result |
| --- | --- | --- |
| duplicated text | a clone detector, runs of 6 or more lines | 98 pairs, 2 of them identical text; the rest match by shape only |
| duplicated logic | free functions with one name in several files | `HasPorts`, `ReportError`, `SetOption`, `ComputeChecksum` |
| dead code | names declared in headers with no other use, or with uses only in tests | 4 functions and 1 index |
| dependencies | each component's includes, against the table in `docs/architecture.md` | no cycle; the table misplaced 2 components |
| file size | line counts | the longest file that is not a test or benchmark has 314 lines; the longest test file has 376 |
| plumbing | functions whose names mention parsing, escaping, hex, UUIDs or splitting | no general-purpose parser or encoder is hand-written |
| names | one-word function names, and a list of non-technical words | 7 renamed |

The search by function name found more than the clone detector, because the costly duplicates were three lines long.

## Changed

- **The list of protocols that have ports** stood in the API, the policy model and the packet parser. Had they diverged, the
  API could have accepted a port range that the switch never matches. It is now in `common/ip_protocol.h`.
- **The mapping from exceptions to exit codes** stood in both command-line programs. It is now `ReportCommandError`.
- **Dead code:** `Catalog::FindPortByFixedIp`, `Store::IsSubscribed`, `Fleet::GetHostCount` and `Catalog::ListTenantHosts`.
  The last had only a test as its caller, and was the only reader of an index that held an entry for every bound port.
- **Names:** `NonceBook` became `NonceTable`, `kBookkeepingFields` became `kMetadataFields`, and five one-word functions got a
  noun.
- **The source table** put `backup` before `controller` and `cluster`, and `bench` before `cluster`, on which they depend.
- **The resource types and their table referred to each other,** because the table also held the names and rendering looked the type
  up. The names are now plain data in `store/resource_names.h`, rendering takes the type, and only callers above the types use the table.
- **The default rule priority** stood in the API and twice in the CLI.
- **A dry run had its own copy of a write's steps,** which ended before the record was built and so missed its size limit and the
  response's. It now executes the write and rolls it back.

## Left as it is

| Finding | Reason |
| --- | --- |
| `host` and `workload` have their own packet parser, checksum, socket options and rule evaluator | A checker that shared code with the switch would share its faults. |
| two token buckets, in `api` and `relay` | One charges a variable cost afterwards and may go negative; the other returns the time of its next token. |
| three API clients with retries, in `client`, `cluster` and `bench` | They share the HTTP client but not the retry policy. Those of `client` and `cluster` could be merged if the CLI's client moved below `cluster`. |
| the tunnel key file is parsed in `cluster` and in `switch` | A real duplicate of a small format. The rotation test runs both against one file. |
| `attach` links the switch's library for one socket protocol, and `backup` the controller's for its etcd store | The direction is right, and two more libraries would hold one file each. |
| most of `packet/builder.h` serves only tests | It sits beside the formats that it models. |

## The sequencer and the controller, line by line

- **`ReplicatedLog` had four jobs** in two files. Following the log is now `Standby`, holding responses `CommitWaiters`, and
  asking to be replaced `RelayMonitor`. The simulator's fingerprint over 200 seeds was the same before and after.
- **Two classes were named `Replica`.** The sequencer's is now `CatalogReplica`. `MemoryStore` moved to `testing/`.
- **The hash chain of a log entry** was checked in two places, and is now checked where the entry is parsed.
- **A wrong answer:** after an attempt of unknown outcome, the router could pass on a later attempt's 429 (full queue), 401 or
  "was not executed", each of which denies the write. It now answers 503. Writing the test for that sequence showed that
  the third case was still open: a queue timeout is itself a 503, and kept its text.
- **Left:** the endpoints and `inspection` reach the catalog and the replicator through `ReplicatedLog`'s accessors. They need
  most of both, so an interface would only repeat them.

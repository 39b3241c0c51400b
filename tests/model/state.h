// The model's data: one tuple between two ports, which are numbered 0 and 1.
#pragma once

#include <array>
#include <cstdint>

namespace epochwall::model {

// The type of every field, so that structs have no padding and can be hashed as bytes.
using Value = int16_t;

inline constexpr int kMaxHostCount = 5;
template <typename T>
using ByHost = std::array<T, kMaxHostCount>;
template <typename T>
using ByPort = std::array<T, 2>;

// Orientations are bit masks: bit N means that port N is the opener.
inline constexpr Value kBothOpeners = 3;
constexpr Value GetOpener(int port) { return 1 << port; }

// All fields but `host` and `deferred_by` are epochs, or 0.
struct Placement {
  bool operator==(const Placement&) const = default;

  Value host = 0;
  Value binding = 0;
  ByHost<Value> listed_since{};    // Of the effective holders.
  Value epoch = 0;                 // Of the last change.
  Value prepared_epoch = 0;        // Of the placement before `binding`, if that listed `host` without a deferral.
  ByHost<Value> deferred_by{};     // The Table::writer that asked for that holder's deferral.
  ByHost<Value> deferred_since{};  // An override from this epoch on invalidates that holder's TCP entry.
  ByHost<Value> udp_kept_since{};  // If nonzero, replaces `listed_since` for that holder's UDP entry.
};

struct Policy {
  Value allowed_openers = 0;
  ByPort<Placement> placements{};
};

enum EntryStatus : Value { kAbsent, kTentative, kConfirmed };

struct Entry {
  bool operator==(const Entry&) const = default;

  Value opener = 0;
  EntryStatus status = kAbsent;
  Value id = 0;
  Value opener_id = 0;  // Of the UDP opener's entry, which the responder echoes.
};

// A port's host has one for each holder.
struct Stream {
  Value listing = 0;
  Value is_read = false;
  Value nonce = 0;
  Value token = 0;
  Value sequence = 0;
  Value is_acknowledged = false;
  Value stored_openers = 0;  // What the holder may still store.
  Entry pushed;
  Value pushed_override_epoch = 0;
  Value stored_override_epoch = 0;
  // Always 0 for UDP.
  Value deferred_by = 0;
  Value deferred_since = 0;
};

// What a partition has only while its port is bound to the host.
struct Table {
  Value binding = 0;
  Value placement_epoch = 0;          // Of the committed placement whose holders the streams follow.
  Value writer = 0;                   // Unique to this table.
  Value deferral_epoch = 0;           // The latest Placement::deferred_since.
  Value overrides_since = INT16_MAX;  // The table has every override from this epoch on.
  // The host's own deferred replica, until the table can tell whether it is overridden. It is in private memory.
  Value own_deferred_since = 0;
  Entry own_deferred_entry;
  Value is_entry_unreplicated = false;
  // The notes of SYNs.
  Value sent_isn = 0;
  Value received_isn = 0;
  // The entry's orientation is allowed at this stamp, at which the other port has this binding.
  Value adopted_stamp = 0;
  Value adopted_binding = 0;
  ByHost<Stream> streams{};
};

// All that a host stores for a port. Its one entry is the table's or the replica's.
struct Partition {
  Entry entry;
  Value listing = 0;
  Value override_epoch = 0;  // The Table::deferral_epoch at the last TCP handshake. It outlives `entry`.
  Table table;
  // Of the stream that writes to the replica.
  Value token = 0;
  Value sequence = 0;
};

struct Host {
  Value applied_epoch = 0;
  Value start_epoch = 0;
  Value is_cut_off = false;
  ByPort<Entry> files{};  // Only for Variant::kImportFile.
  ByPort<Partition> partitions{};
};

enum SocketState : Value { kClosed, kSynSent, kSynReceived, kEstablished };

struct Vm {
  Value host = 0;
  SocketState state = kClosed;
  Value local_isn = 0;
  Value remote_isn = 0;
  Value opener = 0;
  Value received_count = 0;
};

enum Kind : Value {
  // From port to port.
  kSyn,
  kSynAck,
  kData,
  kEmptyAck,
  kReset,
  kRefusal,  // A RST that acknowledges a SYN.
  kConfirmation,
  // From a port's host to a holder.
  kOpen,
  kPush,
  // And back.
  kSnapshot,
  kPushAck,
  kRejection,
};

struct Message {
  bool operator==(const Message&) const = default;

  Kind kind{};
  Value port = 0;   // A packet's source.
  Value owner = 0;  // The host that acts for `port`.
  Value holder = 0;
  Value binding = 0;
  Value target_binding = 0;
  Value listing = 0;
  Value stamp = 0;
  Value stamped_openers = 0;  // Allowed at `stamp`.
  Value nonce = 0;
  Value token = 0;
  // A segment carries both initial sequence numbers, which identify its connection.
  Value sequence = 0;
  Value acknowledgement = 0;
  Entry entry;
  Value override_epoch = 0;
  Value start_epoch = 0;  // The holder's.
  // No switch reads the rest.
  Value true_openers = 0;
  Value recorded_openers = 0;  // The last that the sender's end recorded.
  Value flow_number = 0;
  Value sender_had_entry = false;
  Value is_sender_established = false;
};

inline constexpr Value kStrayAcknowledgement = -1;

// The entry that an end is required to retain.
struct Retention {
  Value id = 0;
  EntryStatus status = kAbsent;
  Value is_in_flow = false;
  Value has_seen_fault = false;
  Value must_survive_wipe = false;
};

struct Oracle {
  Value opener = 0;  // Of the UDP flow, while either end is in it.
  Value possible_openers = 0;
  Value flow_number = 0;
  Value is_ambiguous = false;  // A late duplicate was admitted.
  ByPort<Value> last_recorded_openers{};
  ByPort<Value> override_epochs{};  // Table::deferral_epoch when a handshake last began to replace the entry.
  ByPort<Retention> retentions{};
};

}  // namespace epochwall::model

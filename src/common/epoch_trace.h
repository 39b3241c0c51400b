// When each epoch passed each stage of this process, for bench/edit_phases.py. A record is three stores to a mapped
// file, because a log line would wake another thread and so change the times that it measures.
#pragma once

#include <cstdint>
#include <string>

#include "common/clock.h"

namespace epochwall {

enum class EpochStage : uint8_t {
  kSequencerRead = 1,
  kSealed,
  kStoreWriteStarted,
  kStoreWriteEnded,
  kRelayRead,
  kLeafRead,
  kSwitchRead,
  kSwitchApplied,
};

// Creates NODE_NAME.PROCESS_ID in $EPOCHWALL_TRACE_DIRECTORY, if that is set. It is off by default because the file
// grows to 96 MB; set it to find where an edit's time goes (journal/edit-phases.md). Call it before starting threads.
void OpenEpochTrace(const std::string& node_name);

// Does nothing without a trace, or once it is full. Without `time`, it reads the clock.
void TraceEpoch(EpochStage stage, uint64_t epoch, Instant time = Instant::min());

}  // namespace epochwall

// Conversions between the datapath's reports and proto/query.proto.
#pragma once

#include "proto/query.pb.h"
#include "switch/pipeline/reports.h"

namespace epochwall::vswitch {

// Throws std::invalid_argument, naming the field.
packet::Tuple DecodeTuple(const proto::FiveTuple& tuple);

proto::ConnectionVerdict EncodeVerdict(const policy::Verdict& verdict, Epoch epoch);
proto::ConnectionRecord EncodeConnection(const datapath::ConnectionView& connection);
proto::DropRecord EncodeDrop(const datapath::DropSample& sample);
proto::TraceAnswer EncodeTrace(const datapath::TraceResult& result, Epoch applied_epoch);

}  // namespace epochwall::vswitch

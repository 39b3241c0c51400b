// One function for each endpoint. Each responds through `inspection`, now or later, or throws api::ApiError.
#pragma once

#include "control/inspection/inspection.h"

namespace epochwall::inspection {

void TracePacket(Inspection& inspection);
void ListConnections(Inspection& inspection);
void DeleteConnections(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time);
void ListDrops(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time);
void ListFlows(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time);
void CountRuleHits(Inspection& inspection);
void ListUsage(Inspection& inspection);
void RunDryRun(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time);
void RemoveHost(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time);
void ListPeers(Inspection& inspection);
void DescribeStatus(Inspection& inspection);

}  // namespace epochwall::inspection

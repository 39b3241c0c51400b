// GET /v1/health: this controller's own view of the control plane. It is never forwarded and needs no quorum.
#pragma once

#include "common/daemon.h"
#include "control/controller/certificate_monitor.h"
#include "control/controller/etcd_store.h"
#include "control/controller/request_router.h"
#include "control/sequencer/replicated_log.h"

namespace epochwall::controller {

// HTTP's ping (RFC 9110, section 9.3.7). Its response tells a load balancer whether to use this controller.
bool IsPingRequest(const HttpRequest& request);
HttpResponse AnswerPing(const sequencer::ReplicatedLog& log);
void WriteHealthMetrics(sequencer::ReplicatedLog& log, MetricsWriter& writer);

bool IsHealthRequest(const HttpRequest& request);
// The same, but routed like any other request, because only the active controller knows the relays' state.
bool IsActiveHealthRequest(const HttpRequest& request);
HttpResponse DescribeHealth(Daemon& daemon, sequencer::ReplicatedLog& log, const EtcdStore::MemberStatuses& statuses,
                            const CertificateMonitor& certificates, uint64_t token_fingerprint,
                            const RequestRouter& router);

}  // namespace epochwall::controller

// GET /v1/health: this controller's own view of the control plane. It is never forwarded and needs no quorum.
#pragma once

#include "common/daemon.h"
#include "controller/certificate_monitor.h"
#include "controller/etcd_store.h"
#include "sequencer/replicated_log.h"

namespace epochwall::controller {

bool IsHealthRequest(const HttpRequest& request);
HttpResponse DescribeHealth(const HttpRequest& request, Daemon& daemon, sequencer::ReplicatedLog& log,
                            const EtcdStore& store, const CertificateMonitor& certificates);

}  // namespace epochwall::controller

// Packs the numbers of a connection's admitting rules into the 40 bits that Provenance has for each.
//
// A number is a generation and an offset (common/ids.h). A rule's generation is at most that of the admission epoch, so
// it takes only as many bits as that one has, and none in a cluster that was never restored. After a restore the
// highest bit is set, because release 0.4.0 stored the offset alone.
#pragma once

#include "switch/conntrack/entry.h"

namespace epochwall::conntrack {

Provenance MakeProvenance(Epoch admission_epoch, RuleId egress_rule, RuleId ingress_rule);

// Both return 0 if the rule is unknown. `current_rule` decides the connection now; it completes an offset of 0.4.0.
RuleId GetAdmittingEgressRule(const Provenance& provenance, RuleId current_rule = {});
RuleId GetAdmittingIngressRule(const Provenance& provenance, RuleId current_rule = {});

}  // namespace epochwall::conntrack

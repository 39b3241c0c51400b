// Finds the ports whose entries a scan may have missed although every switch answered.
#pragma once

#include "control/inspection/inspection.h"

namespace epochwall::inspection {

// Adds a failure for each port of `tenant` (0: all) that has migrated after `epoch`. Its previous host may have scanned
// after the migration, and its new host before.
void ReportMigrations(const policy::Store& store, TenantId tenant, Epoch epoch, Answers& answers);

// Adds a failure for the unbound ports that can have entries which match `filter`. Only their holders store those, and
// a holder lacks the policy that a filter needs.
void ReportUnboundPorts(const Inspection& inspection, TenantId tenant, const proto::ConnectionFilter& filter,
                        Answers& answers);
// The same for a listing or a dry run of `tenant` (0: all), which miss only the connections that have no bound end.
void ReportUnlistedPorts(const Inspection& inspection, TenantId tenant, const proto::ConnectionFilter& filter,
                         Answers& answers);

}  // namespace epochwall::inspection

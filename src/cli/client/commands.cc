#include "cli/client/commands.h"

namespace epochwall::client {

void RegisterCommands(CLI::App& app) {
  RegisterPolicyCommands(app);
  RegisterRuleCommands(app);
  RegisterHistoryCommands(app);
  RegisterInspectionCommands(app);
  RegisterFlowCommand(app);
  RegisterUsageCommand(app);
  RegisterStatusCommand(app);
  RegisterProjectCommands(app);
  RegisterFleetCommands(app);
  RegisterClaimCommands(app);
  RegisterUpgradeCommands(app);
}

}  // namespace epochwall::client

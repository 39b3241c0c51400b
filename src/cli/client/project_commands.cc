// project and token.
#include <fmt/format.h>

#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/execution.h"
#include "cli/client/output.h"
#include "control/api/request/field_reader.h"

namespace epochwall::client {
namespace {

struct NameOptions : CommandOptions {
  std::string name;
};

struct TokenOptions : CommandOptions {
  std::optional<uint32_t> lifetime_seconds;
};

// Only the secret goes to standard output, so that a shell can capture it.
void PrintSecret(const CommandOptions& options, const json::value& resource, const std::string& message) {
  if (GetText(resource, "token").empty()) {
    throw CommandError(
        ExitCode::kUnavailable,
        message + " The operator's token was rotated meanwhile, so the secret cannot be shown; create another token.");
  }
  if (options.prints_json) return PrintJson(resource);
  fmt::print(stderr, "{} The token is shown only now.\n", message);
  fmt::print("{}\n", GetText(resource, "token"));
}

void CreateProject(ApiClient& client, const NameOptions& options) {
  const json::value project =
      client.Send("POST", std::string(kProjects.path), {{"project", {{"name", options.name}}}}).body.at("project");
  PrintSecret(options, project,
              fmt::format("Created project {} ({}).", EscapeText(options.name), GetText(project, "id")));
}

void ListProjects(ApiClient& client, const CommandOptions& options) {
  const json::array projects = client.List(kProjects);
  if (options.prints_json) return PrintJson({{kProjects.plural, projects}});
  Table table({"ID", "NAME"});
  for (const json::value& project : projects) table.AddRow({GetText(project, "id"), GetText(project, "name")});
  table.Print();
}

void DeleteProject(ApiClient& client, const NameOptions& options) {
  const std::string id = GetText(client.Resolve(kProjects, options.name), "id");
  FinishWrite(client, options, client.Send("DELETE", JoinPath(kProjects.path, id)).epoch, {});
}

std::string GetTokensPath(ApiClient& client) { return JoinPath(kProjects.path, client.GetProjectId()) + "/tokens"; }

json::value IssueToken(ApiClient& client, const TokenOptions& options) {
  json::object fields;
  if (options.lifetime_seconds) fields["expires_in"] = *options.lifetime_seconds;
  return client.Send("POST", GetTokensPath(client), {{"token", fields}}).body.at("token");
}

void PrintToken(const TokenOptions& options, const json::value& token) {
  const std::string expiry =
      token.at("expires_at").is_null() ? "" : ", which expires at " + GetText(token, "expires_at");
  PrintSecret(options, token, fmt::format("Created token {}{}.", GetText(token, "id"), expiry));
}

void CreateToken(ApiClient& client, const TokenOptions& options) { PrintToken(options, IssueToken(client, options)); }

int64_t GetExpiry(const json::value& token) {
  return token.at("expires_at").is_null() ? INT64_MAX : api::ReadTime("expires_at", token.at("expires_at"));
}

// A token expires with its issuer at the latest, so revoking later ones could lock the project out early.
void RefuseShortenedAccess(ApiClient& client, const TokenOptions& options) {
  const std::string own_id = client.FetchOwnTokenId();
  const json::value body = client.Get(GetTokensPath(client));
  int64_t own_expiry = INT64_MAX;
  int64_t required_expiry = 0;
  for (const json::value& token : body.at("tokens").as_array()) {
    if (GetText(token, "id") == own_id) own_expiry = GetExpiry(token);
    required_expiry = std::max(required_expiry, GetExpiry(token));
  }
  if (options.lifetime_seconds) {
    // The margin lets the new token of an interrupted rotation repeat it.
    const int64_t min_lifetime = int64_t{*options.lifetime_seconds} * 9 / 10;
    required_expiry = std::min(required_expiry, WallClock::to_time_t(WallClock::now()) + min_lifetime);
  }
  if (own_expiry >= required_expiry) return;
  throw CommandError(ExitCode::kFailure,
                     "a new token cannot outlive the caller's, which expires before another token of the project. "
                     "Rotate with a token that lasts longer, or use `token revoke`");
}

void ListTokens(ApiClient& client, const CommandOptions& options) {
  const json::value body = client.Get(GetTokensPath(client));
  if (options.prints_json) return PrintJson(body);
  Table table({"ID", "CREATED", "EXPIRES"});
  for (const json::value& token : body.at("tokens").as_array()) {
    table.AddRow({GetText(token, "id"), GetText(token, "created_at"), GetText(token, "expires_at")});
  }
  table.Print();
}

void RevokeToken(ApiClient& client, const NameOptions& options) {
  FinishWrite(client, options, client.Send("DELETE", JoinPath(GetTokensPath(client), options.name)).epoch, {});
}

// The caller's token stays valid until the new one is printed, so a failure midway never locks the caller out.
void RotateTokens(ApiClient& client, const TokenOptions& options) {
  const bool revokes_own_token = client.GetProjectId() == client.FetchOwnProjectId();
  const std::string revocation_path = GetTokensPath(client) + "/revoke-others";
  if (revokes_own_token) RefuseShortenedAccess(client, options);
  json::value token;
  try {
    token = IssueToken(client, options);
  } catch (const RefusedRequest& refusal) {
    if (refusal.status() != 409) throw;
    client.Send("POST", revocation_path, json::object());  // The project is at its limit of tokens.
  }
  try {
    if (token.is_null()) token = IssueToken(client, options);
    PrintToken(options, token);
    if (fflush(stdout) != 0) throw std::runtime_error("writing the new token failed");
    if (revokes_own_token) client.UseToken(GetText(token, "token"));
    client.Send("POST", revocation_path, json::object{{"except", token.at("id")}});
  } catch (const std::runtime_error& error) {
    // kFailure would say that the command had no effect.
    throw CommandError(
        ExitCode::kUnavailable,
        fmt::format("the rotation is incomplete, and older tokens may still be valid: {}", error.what()));
  }
  if (!options.prints_json) fmt::print(stderr, "Revoked the project's other tokens.\n");
}

}  // namespace

void RegisterProjectCommands(CLI::App& app) {
  CLI::App& projects = *app.add_subcommand("project", "Create, list and delete projects")->require_subcommand(1);
  Command(projects, "create", "Create a project and print its token (operator)", CreateProject)
      .AddOption("NAME", &NameOptions::name, "A unique name")
      ->required();
  const Command list(projects, "list", "List projects", ListProjects);
  Command(projects, "delete", "Delete a project that owns nothing (operator)", DeleteProject)
      .AddOption("PROJECT", &NameOptions::name, "Its name or ID")
      ->required();

  CLI::App& tokens = *app.add_subcommand("token", "Manage a project's API tokens")->require_subcommand(1);
  const auto add_lifetime = [](Command<TokenOptions> command) {
    command.AddOption("--expires-in", &TokenOptions::lifetime_seconds, "In seconds (default: never)");
  };
  add_lifetime(Command(tokens, "create", "Create and print another token", CreateToken));
  add_lifetime(Command(tokens, "rotate", "Create and print a token, then revoke all the others", RotateTokens));
  const Command list_tokens(tokens, "list", "List tokens, without their secrets", ListTokens);
  Command(tokens, "revoke", "Revoke one token", RevokeToken)
      .AddOption("ID", &NameOptions::name, "As `token list` shows it")
      ->required();
}

}  // namespace epochwall::client

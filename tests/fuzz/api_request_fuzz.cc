// API requests. Each line is a caller ('a' for the operator, otherwise one of two projects), a mode ('u' to undo the
// request, 'k' to send an Idempotency-Key), and "METHOD TARGET BODY", where '@' is the first project's ID.
// CheckedCatalog holds the invariants.
#include <algorithm>
#include <array>

#include "protocol/policy/store.h"
#include "tests/fixtures/api/checked_catalog.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace epochwall::api;
  constexpr int kMaxRequestCount = 24;
  CheckedCatalog catalog;
  const epochwall::HttpResponse projects = catalog.Send(
      MakeTestRequest(kTestAdminToken, R"(POST /v1/projects {"projects": [{"name": "first"}, {"name": "second"}]})"));
  const std::array tokens = {ReadResponseText(projects, "/projects/0/token"),
                             ReadResponseText(projects, "/projects/1/token")};
  const std::string project_id = ReadResponseText(projects, "/projects/0/id");

  std::string_view input(reinterpret_cast<const char*>(data), size);
  for (int count = 0; count < kMaxRequestCount && !input.empty(); ++count) {
    std::string line(input.substr(0, input.find('\n')));
    input.remove_prefix(std::min(input.size(), line.size() + 1));
    if (line.size() < 2) continue;
    if (const size_t offset = line.find('@'); offset != std::string::npos) line.replace(offset, 1, project_id);
    epochwall::HttpRequest request =
        MakeTestRequest(line[0] == 'a' ? kTestAdminToken : tokens[line[0] & 1], line.substr(2));
    if (line[1] == 'k') request.headers["idempotency-key"] = std::to_string(line.size());
    if (line[1] == 'u') {
      catalog.SendAndUndo(request);
    } else {
      catalog.Send(request);
    }
  }
  catalog.CheckAgainstReloadedCatalog();
  return 0;
}

#include "control/api/resources/quarantine.h"

namespace epochwall::api {
namespace {

std::string MakeQuarantineKey(const IpAddress& address) { return MakeKey(RowType::kQuarantine) + address.Encode(); }

std::string EncodeValue(const Quarantine& quarantine) {
  std::string value;
  for (const uint64_t number : {quarantine.project, quarantine.release_number}) AppendNumber(value, number);
  return value;
}

}  // namespace

void StartQuarantine(Edit& edit, const Quarantine& quarantine) {
  edit.SetRow(MakeQuarantineKey(quarantine.address), EncodeValue(quarantine));
}

void EndQuarantine(Edit& edit, const Quarantine& quarantine) {
  const std::string key = MakeQuarantineKey(quarantine.address);
  if (edit.GetStore().Find(key) == EncodeValue(quarantine)) edit.SetRow(key, std::nullopt);
}

bool IsQuarantinedFor(const RowStore& store, const IpAddress& address, uint64_t project) {
  const RowValue value = store.Find(MakeQuarantineKey(address));
  return value && ReadNumber(*value) != project;
}

std::vector<Quarantine> ListQuarantines(const RowStore& store) {
  std::vector<Quarantine> quarantines;
  store.VisitRowsFrom(MakeKey(RowType::kQuarantine), [&](std::string_view key, std::string_view value) {
    if (GetRowType(key) != RowType::kQuarantine) return false;
    quarantines.push_back(
        {IpAddress::Decode(key.substr(1)).value(), ReadNumber(value), ReadNumber(value, sizeof(uint64_t))});
    return true;
  });
  return quarantines;
}

}  // namespace epochwall::api

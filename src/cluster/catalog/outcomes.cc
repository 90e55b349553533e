#include "cluster/catalog/outcomes.h"

#include <ctime>
#include <tuple>

namespace shellcube::cluster {
namespace {

constexpr std::string_view kPrefix = "cluster/outcomes/";

}  // namespace

void RecordOutcome(Catalog& catalog, std::string_view name, bool succeeded,
                   std::chrono::steady_clock::time_point began) {
  const std::string key = std::string(kPrefix).append(name);
  const auto earlier = catalog.Get(key);
  if (!earlier) return;
  pb::OutcomeRecord record;
  if (*earlier && !record.ParseFromString((*earlier)->value)) record.Clear();
  record.set_has_failed(!succeeded);
  if (succeeded) {
    record.set_succeeded_unix_s(std::time(nullptr));
    record.set_took_ms((std::chrono::steady_clock::now() - began) / std::chrono::milliseconds(1));
  } else {
    record.set_failures(record.failures() + 1);
  }
  std::ignore = catalog.Put(key, record.SerializeAsString());
}

Result<std::map<std::string, pb::OutcomeRecord, std::less<>>> ReadOutcomes(Catalog& catalog) {
  std::map<std::string, pb::OutcomeRecord, std::less<>> outcomes;
  for (const Entry& entry : SC_TRY(catalog.List(std::string(kPrefix)))) {
    if (pb::OutcomeRecord record; record.ParseFromString(entry.value)) {
      outcomes[entry.key.substr(kPrefix.size())] = record;
    }
  }
  return outcomes;
}

}  // namespace shellcube::cluster

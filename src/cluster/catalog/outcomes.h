// How loads and backups last ended. Their processes don't live to be scraped, so they leave that in
// the catalog, for the controllers' metrics. Nothing depends on it, and a reset catalog forgets it.
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <string_view>

#include "base/error.h"
#include "cluster/catalog/catalog.h"
#include "proto/control.pb.h"

namespace shellcube::cluster {

inline constexpr std::string_view kBackupOutcome = "backup";
inline std::string LoadOutcome(std::string_view table) { return "load/" + std::string(table); }

// It tries only briefly, and its own failure is ignored.
void RecordOutcome(Catalog& catalog, std::string_view name, bool succeeded,
                   std::chrono::steady_clock::time_point began);

Result<std::map<std::string, pb::OutcomeRecord, std::less<>>> ReadOutcomes(Catalog& catalog);

}  // namespace shellcube::cluster

// What the members' metrics say of them. Those answer even where the members refuse each other.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/error.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// By name, of the members that answer. Catalog servers aren't asked.
std::map<std::string, double> AskGauge(const cluster::Config& config, std::string_view gauge);

// Fails if any runs with other anchors than this cluster.toml's. The next change to those would cut
// it off, and it would then only seem to be down.
Status CheckMembersAnchors(const cluster::Config& config);

}  // namespace shellcube::cli

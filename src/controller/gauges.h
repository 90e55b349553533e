// A controller's metrics of the whole cluster. Thread-safety: each from one thread at a time.
#pragma once

#include "base/error.h"
#include "cluster/catalog/catalog.h"
#include "proto/control.pb.h"

namespace shellcube::controller {

void ExportHealth(const pb::Health& health, const pb::State& state);

// Of loads and backups. If it fails, the last figures stand.
Status ExportOutcomes(cluster::Catalog& catalog, const pb::State& state);

}  // namespace shellcube::controller

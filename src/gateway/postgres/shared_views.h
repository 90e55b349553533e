// Makes shared views: see postgres/session/shared_views.h.
#pragma once

#include <span>
#include <string>

#include "gateway/postgres/sql_transaction.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

// Gives the view the sources that its text is to be read with. `notes` are what MakeView gave for
// the views that are here.
void ResolveView(pb::Shared& view, const pb::State& state, std::span<const std::string> notes);

// If it differs, the view must be made again. Requires: it has been resolved.
std::string MeaningOf(const pb::Shared& view);

// Makes or replaces it, and gives a line to keep with it. Fails with 42P16 if the view that is
// there has other columns. Requires: it has been resolved, and any such view is locked.
Result<std::string> MakeView(SqlTransaction& transaction, const pb::Shared& view);

}  // namespace shellcube::gateway

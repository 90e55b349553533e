// Takes the withdrawn out of the texts of shared views. No I/O.
//
// It never reads the text. PostgreSQL has said at `share` which constants are ids, and where each
// list of them is: see postgres/session/typed_ids.h.
#pragma once

#include <cstdint>

#include "cluster/rights/shared_rows.h"

namespace shellcube::cluster {

enum class ViewFate : std::uint8_t {
  kUnchanged,
  kEdited,  // Its lists have lost ids that no row has any more, so its answers are the same.
  kMustGo,  // It names one of them in any other way, or has a list of nobody else.
};

// `gone` gives those who have left all of a column's tables.
Result<ViewFate> ForgetTypedIds(pb::Shared& view, KeysOfColumn gone);

// The same for all, and takes back those that must go. Says whether anything changed.
Result<bool> ForgetTypedIds(pb::Access& access, KeysOfColumn gone);

}  // namespace shellcube::cluster

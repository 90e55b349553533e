// A standby follows another cluster's backups, and takes no change of its own until it is promoted.
// It keeps its source's files as they are, so that a refresh need fetch only the new ones.
#pragma once

#include <string_view>

#include "base/error.h"
#include "proto/state.pb.h"

namespace shellcube::code {
inline constexpr std::string_view kReadOnly = "25006";
}  // namespace shellcube::code

namespace shellcube::cluster {

// An empty one if there has been none.
inline const pb::Restore& LastRestore(const pb::State& state) {
  return state.restores().empty() ? pb::Restore::default_instance() : *state.restores().rbegin();
}

inline bool IsStandby(const pb::State& state) {
  return LastRestore(state).has_standby() && !LastRestore(state).standby().is_promoted();
}

inline std::unexpected<Error> RefusedByStandby() {
  return Fail(code::kReadOnly, "the cluster is a standby, and takes no change of its own",
              "Make the change at its source or, if that is lost, run 'shellcube promote'.");
}

}  // namespace shellcube::cluster

// Finds the members that run a release with another protocol than this command's. To the rest of
// the cluster they only seem to be down, and the remedies for that would be the wrong ones.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// Their names. It asks every member at once, and takes at most a second or two.
std::vector<std::string> MembersOfOtherRelease(const cluster::Config& config);

// Names them and the remedy. Succeeds if there are none.
Status ReportOtherRelease(const std::vector<std::string>& names);

// Fails if the cluster as a whole runs another release: some controller does, and none has this
// one's protocol. It usually takes one handshake.
Status CheckClusterRelease(const cluster::Config& config);

}  // namespace shellcube::cli

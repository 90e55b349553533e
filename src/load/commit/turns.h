// Spreads the parts of a batch over time, so that they don't all want the same node at once.
#pragma once

#include <chrono>
#include <cstdint>

namespace shellcube::load {

// How long part `part` of `parts` waits before it first reads the cluster's state, which only three
// nodes hold. Part 1 never waits, and parts with close numbers are far apart.
std::chrono::milliseconds DelayToStart(std::uint32_t part, std::uint32_t parts);

// How long it waits to feed once part 1 is ready, if background work has `share` of its machine.
std::chrono::milliseconds DelayToFeed(std::uint32_t part, std::uint32_t parts, double share);

// Waits for that, by the process's own share. So it ends early if the queries do.
void AwaitTurnToFeed(std::uint32_t part, std::uint32_t parts);

}  // namespace shellcube::load

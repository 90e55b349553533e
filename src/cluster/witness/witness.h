// A node's memory of the highest version that it has heard of. Every node keeps one, and the root
// says whose count.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "cluster/runtime/config.h"
#include "cluster/witness/record.h"
#include "net/rpc.h"

namespace shellcube::cluster {

// The whole of a node's answer to /health, while that is all that it lacks.
inline constexpr std::string_view kYetToCatchUp = "it has yet to catch up with the other nodes";

// Keeps a WitnessRecord, and writes it again if it vanishes. After a start it catches up from other
// nodes, before its answers count. A disk that comes late is read then.
class Witness {
 public:
  // Registers its handler. Requires: `network` isn't listening yet, and stops before this goes.
  Witness(const Config& config, net::Network& network, const Member& self,
          WitnessRecord::IsUsable is_usable, WitnessRecord::MakeRoom make_room);
  ~Witness();

  // Whether it has caught up, and a disk has its root, which isn't an unfinished recovery's.
  [[nodiscard]] bool caught_up() const;
  // Whether it is of that incarnation, and knows of no other history that may need its files.
  [[nodiscard]] bool MayClean(std::uint64_t incarnation) const;
  // Its root, if it knows that to be published, and its history is in no doubt.
  [[nodiscard]] std::optional<pb::Root> Published() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace shellcube::cluster

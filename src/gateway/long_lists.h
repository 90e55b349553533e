// Cuts a request that lists more entities than a node can hold, as a policy's may. Requests that
// take different entities have partial answers that merge as different slices' do.
#pragma once

#include <cstddef>

#include "proto/cuboid.pb.h"

namespace shellcube::gateway {

// Thread-safety: const, from any thread.
class LongList {
 public:
  // Requires: `cuboid` outlives it.
  explicit LongList(const pb::Cuboid& cuboid);

  // Under 2 if it can't be cut.
  [[nodiscard]] std::size_t parts() const;
  // The request, for only the entities of those parts. Requires: begin < end <= parts().
  [[nodiscard]] pb::Cuboid Cut(std::size_t begin, std::size_t end) const;

 private:
  const pb::Cuboid& cuboid_;
  const pb::ValueSet* longest_ = &pb::ValueSet::default_instance();
};

}  // namespace shellcube::gateway

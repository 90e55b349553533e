// The runs of one slice, ready to be scanned together.
#pragma once

#include <memory>
#include <vector>

#include "base/error.h"
#include "fragment/run.h"

namespace shellcube::query {

// Opening numbers the entities across the runs, so keep it for as long as the runs stay the same.
// Thread-safety: any number of threads may scan one at once.
class Slice {
 public:
  static Result<std::shared_ptr<const Slice>> Open(
      std::vector<std::shared_ptr<const fragment::Run>> runs);

  [[nodiscard]] std::size_t rows() const;
};

}  // namespace shellcube::query

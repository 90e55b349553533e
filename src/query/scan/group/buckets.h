// Works out a BUCKET straight from the codes of its levels, without reading their labels by row.
#pragma once

#include <cstdint>
#include <vector>

#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

// It serves one source. The expression and the source must outlive it.
class BucketReader {
 public:
  BucketReader(const pb::Expr& bucket, Source& source);

  // One for each chosen row. Requires: `out` came from Take.
  Status Read(Selection& selection, std::uint32_t* out) const;

 private:
  struct Argument {
    const fragment::LevelView* level = nullptr;  // Null for any other kind of argument.
    std::vector<std::uint16_t> hashes;           // By the level's code.
  };

  const pb::Expr* bucket_;
  std::vector<Argument> arguments_;
};

// An IN_SET of a BUCKET.
class BucketFilter {
 public:
  static bool Handles(const pb::Expr& condition);

  // Requires: Handles(condition).
  BucketFilter(const pb::Expr& condition, Source& source);

  // Clears the rows of `mask` that fail.
  Status Apply(const Block& block, Word* mask) const;

 private:
  BucketReader reader_;
  std::vector<std::uint8_t> passes_;  // By bucket.
};

}  // namespace shellcube::query::scan

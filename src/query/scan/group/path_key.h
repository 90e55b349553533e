// A dimension's first levels, read as one key: see fragment/paths.h.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>

#include "fragment/paths.h"
#include "proto/cuboid.pb.h"
#include "query/scan/source.h"

namespace shellcube::query::scan {

class PathKey {
 public:
  // The longest path that has `key`, and whose levels are all among `keys`.
  static std::optional<PathKey> Among(std::span<const pb::Expr* const> keys, const pb::Expr& key,
                                      const Source& source);

  // Whether each of the source's parts that may be read has it. It throws as a Source does.
  [[nodiscard]] bool Suits(Source& source) const;

  // Its values are paths.
  [[nodiscard]] const pb::Expr& expr() const { return expr_; }
  // That level's label in each. Requires: `level` is one of its own.
  [[nodiscard]] Column LabelsOf(ColumnId level, const Column& paths) const;

 private:
  absl::InlinedVector<ColumnId, fragment::kMostPathLevels> levels_;
  std::shared_ptr<fragment::Codebook> codebook_;
  pb::Expr expr_;
};

}  // namespace shellcube::query::scan

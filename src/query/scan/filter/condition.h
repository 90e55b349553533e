// Conditions, sorted by how each part is best answered.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/scan/filter/level_filter.h"
#include "query/scan/filter/value_filter.h"
#include "query/scan/selection.h"
#include "query/scan/source.h"

namespace shellcube::query::scan {

// Immutable, and shared by all threads.
struct Condition {
  enum class Kind : std::uint8_t { kAnd, kOr, kNot, kColumnInSet, kOfEntity, kAny };

  // `expr` must outlive this. Null is always true.
  explicit Condition(const pb::Expr* expr);

  const pb::Expr* expr;
  Kind kind = Kind::kAnd;
  std::vector<Condition> parts;
  std::optional<ValueFilter> set;
};

// A condition bound to one source, which must outlive it.
class Filter {
 public:
  Filter(const Condition& condition, Source& source);

  // Whether the fragment's zones alone show that no row passes. A source of entities has one.
  [[nodiscard]] bool Skips(std::size_t fragment) const { return skipped_[fragment]; }

  // Tells the source's columns what it knows of the rows that pass.
  void Confine(Source& source) const;

  // Clears the bits of the rows that don't pass. Requires: `mask` came from Take.
  Status Apply(const Block& block, Word* mask) const;

 private:
  struct AsPart {};
  Filter(const Condition& condition, Source& source, AsPart /*tag*/);

  void JoinLevels();
  void JoinEntities();
  void JudgeLevels(std::size_t fragments);
  [[nodiscard]] Verdict On(std::size_t fragment) const;
  void Arrange(const Source& source, std::span<const std::uint32_t> scanned);
  void BindColumn(Source& source);
  void BindAny(const Source& source);
  void BindEntities(WorkVector<Word> passing);
  Status ApplyAll(const Block& block, Word* mask) const;
  Status ClearMatches(const Block& block, Word* mask) const;
  bool MatchMeasure(const Selection& selection, Word* passes) const;
  void ApplyMeasure(const Block& block, Word* mask) const;
  void ApplyEntities(const Block& block, Word* mask) const;
  Status ApplyAny(const Block& block, Word* mask) const;

  const Condition* condition_;
  std::vector<Filter> parts_;
  int cost_ = 0;  // Cheap parts go first, since they leave fewer rows for the others.
  Verdict verdict_ = Verdict::kSome;
  std::unique_ptr<LevelFilter> level_;
  const fragment::MeasureView* measure_ = nullptr;
  WorkVector<Word> entities_;  // Whether each passes.
  std::vector<bool> skipped_;  // For each fragment. Parts have none.
};

}  // namespace shellcube::query::scan

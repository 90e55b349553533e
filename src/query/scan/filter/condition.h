// Conditions, sorted by how each part is best answered.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/scan/filter/code_set.h"
#include "query/scan/filter/value_filter.h"
#include "query/scan/selection.h"
#include "query/scan/source.h"

namespace shellcube::query::scan {

// Shared by all threads.
struct Condition {
  enum class Kind : std::uint8_t { kAnd, kOr, kNot, kColumnInSet, kOfEntity, kAny };

  // `expr` must outlive this. Null is always true.
  explicit Condition(const pb::Expr* expr);

  // Of a kColumnInSet. They are found once for all the runs that share a codebook.
  [[nodiscard]] std::shared_ptr<const CodeSet> CodesOf(const fragment::LevelView& level) const;

  // Whether the bounds of its labels show that none of the run's rows passes. Most of an old
  // table's runs are so for recent dates, and this is far cheaper than judging their zones.
  [[nodiscard]] bool RulesOut(const fragment::Run& run) const;

  const pb::Expr* expr;
  Kind kind = Kind::kAnd;
  std::vector<Condition> parts;
  std::optional<ValueFilter> set;

 private:
  std::shared_ptr<std::atomic<std::shared_ptr<const CodeSet>>> codes_;
};

class RunFilter;

// A condition bound to one source, which must outlive it. It throws as the source does.
class Filter {
 public:
  Filter(const Condition& condition, Source& source);
  Filter(Filter&&) noexcept;
  Filter& operator=(Filter&&) noexcept;
  ~Filter();

  // Whether the piece's zones alone show that no row passes.
  [[nodiscard]] bool Skips(Piece piece) const;

  // Clears the bits of the rows that don't pass. Requires: `mask` came from Take.
  Status Apply(const Block& block, Word* mask) const;
  // The same for one piece's words, of which it drops those that have no row left. Returns how many
  // remain. Requires: the arrays have room for 64 more.
  Result<std::size_t> Narrow(std::uint32_t piece, std::span<std::uint32_t> numbers,
                             std::uint32_t* tiles, Word* masks) const;

 private:
  [[nodiscard]] const RunFilter& For(std::size_t part) const;

  const Condition* condition_;
  Source* source_;
  std::vector<bool> is_ruled_out_;                         // Of each part.
  mutable std::vector<std::unique_ptr<RunFilter>> parts_;  // Each is made when it is first needed.
};

}  // namespace shellcube::query::scan

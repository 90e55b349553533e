#include "query/scan/pass.h"

#include <algorithm>
#include <format>

#include "base/work.h"
#include "query/scan/read_ahead.h"
#include "query/scan/stretches.h"

namespace shellcube::query::scan {
namespace {

constexpr std::size_t kLineRows = 512;  // A cache line of a plane.

void FindColumns(const pb::Expr& expr, std::vector<ColumnId>& columns) {
  const auto id = static_cast<ColumnId>(expr.value());
  if (expr.op() == pb::Expr::COLUMN && id != kEntityColumn && !std::ranges::contains(columns, id)) {
    columns.push_back(id);
  }
  for (const pb::Expr& arg : expr.args()) FindColumns(arg, columns);
}

void FindAggregated(const pb::Cuboid& cuboid, std::vector<ColumnId>& columns) {
  for (const pb::Aggregate& aggregate : cuboid.aggregates()) {
    FindColumns(aggregate.filter(), columns);
    for (const pb::Expr& arg : aggregate.args()) FindColumns(arg, columns);
  }
}

std::vector<ColumnId> Filtered(const pb::Cuboid& cuboid) {
  std::vector<ColumnId> columns;
  FindColumns(cuboid.filter(), columns);
  return columns;
}

std::vector<ColumnId> WithConsumed(const pb::Cuboid& cuboid, std::vector<ColumnId> columns) {
  for (const pb::Expr& key : cuboid.keys()) FindColumns(key, columns);
  for (const pb::Screen::Key& key : cuboid.screen().keys()) FindColumns(key.expr(), columns);
  FindAggregated(cuboid, columns);
  return columns;
}

std::vector<ColumnId> OnlyKeys(const pb::Cuboid& cuboid, std::vector<ColumnId> columns) {
  std::vector<ColumnId> others = Filtered(cuboid);
  FindAggregated(cuboid, others);
  std::erase_if(columns, [&](ColumnId id) { return std::ranges::contains(others, id); });
  return columns;
}

// The block's bits from row `begin` to row `end`.
Word* MaskOf(const Block& block, std::size_t begin, std::size_t end) {
  Word* mask = Take<Word>(block.words);
  const std::size_t first = begin / 64 - block.first_word;
  std::fill_n(mask, first, 0);
  std::fill(mask + first, mask + block.words, ~Word{0});
  mask[first] <<= begin % 64;
  mask[block.words - 1] &= ~Word{0} >> (-end % 64);
  return mask;
}

class SourceScan {
 public:
  SourceScan(const PassPlan& plan, Source& source, const std::atomic<bool>& cancelled,
             const Consumer& consumer)
      : plan_(plan),
        source_(source),
        filter_(plan.filter, source),
        cancelled_(cancelled),
        consumer_(consumer) {}

  // Returns whether the consumer wants more.
  Result<bool> Scan(std::span<const std::uint32_t> ends, Stretches stretches) {
    const std::vector<Piece> pieces = CutSurvivors(ends);
    for (std::size_t i = 0; i < pieces.size(); ++i) {
      if (cancelled_.load(std::memory_order_relaxed)) {
        return Fail(code::kCancelled, "the query was cancelled");
      }
      const Piece& piece = pieces[i];
      const Piece next = i + 1 < pieces.size() ? pieces[i + 1] : Piece();
      const Block block{.source = source_,
                        .first_word = FirstRow(piece.begin) / 64,
                        .words = fragment::WordsFor(piece.end - FirstRow(piece.begin)),
                        .first_fragment = piece.first_fragment,
                        .end_fragment = piece.end_fragment,
                        .next_begin = next.begin,
                        .next_end = next.end};
      SC_TRY(stretches.Cover(block));
      if (!SC_TRY(ScanBlock(block, piece.begin, piece.end))) return false;
    }
    return true;
  }

 private:
  // Neighbouring rows that fit one block.
  struct Piece {
    std::size_t begin = 0;
    std::size_t end = 0;
    std::size_t first_fragment = 0;
    std::size_t end_fragment = 0;
  };

  static std::size_t FirstRow(std::size_t begin) { return begin / kLineRows * kLineRows; }

  std::vector<Piece> CutSurvivors(std::span<const std::uint32_t> ends) {
    std::vector<Piece> pieces;
    for (std::size_t fragment = 0; fragment < ends.size(); ++fragment) {
      if (filter_.Skips(fragment)) {
        ++source_.stats.fragments_skipped;
        continue;
      }
      ++source_.stats.fragments_read;
      for (std::size_t row = fragment == 0 ? 0 : ends[fragment - 1]; row < ends[fragment];) {
        if (pieces.empty() || pieces.back().end != row ||
            row == FirstRow(pieces.back().begin) + kBlockRows) {
          pieces.push_back({.begin = row, .first_fragment = fragment});
        }
        Piece& piece = pieces.back();
        row = piece.end = std::min<std::size_t>(FirstRow(piece.begin) + kBlockRows, ends[fragment]);
        piece.end_fragment = fragment + 1;
      }
    }
    return pieces;
  }

  Result<bool> ScanBlock(const Block& block, std::size_t begin, std::size_t end) {
    Checkpoint();
    BeginBlock(block);
    const ScratchFrame frame;
    Word* mask = MaskOf(block, begin, end);
    if (source_.part != nullptr && source_.part->removed) {
      const Word* removed = source_.part->removed->data() + block.first_word;
      std::transform(mask, mask + block.words, removed, mask,
                     [](Word a, Word b) { return a & ~b; });
      if (!fragment::HasBits(mask, block.words)) return true;
    }
    SC_TRY(filter_.Apply(block, mask));
    Selection selection(block, mask);
    source_.stats.rows_scanned += end - begin;
    source_.stats.rows_selected += selection.size();
    if (selection.size() == 0) return true;
    if (!std::exchange(is_bound_, true)) SC_TRY(Bind());
    return consumer_.take(selection);
  }

  // A run in which no row passes never has these columns read.
  Status Bind() {
    for (const ColumnId id : plan_.consumed) SC_TRY(source_.Load(*SC_TRY(source_.Describe(id))));
    filter_.Confine(source_);
    consumer_.bind(source_);
    return {};
  }

  const PassPlan& plan_;
  Source& source_;
  Filter filter_;
  const std::atomic<bool>& cancelled_;
  const Consumer& consumer_;
  bool is_bound_ = false;
};

}  // namespace

PassPlan::PassPlan(pb::Cuboid request)
    : cuboid(std::move(request)),
      columns(ColumnsOf(cuboid)),
      filtered(Filtered(cuboid)),
      consumed(WithConsumed(cuboid, {})),
      only_keys(OnlyKeys(cuboid, columns)),
      filter(cuboid.has_filter() ? &cuboid.filter() : nullptr),
      aggregates(cuboid) {}

std::vector<ColumnId> ColumnsOf(const pb::Cuboid& cuboid) {
  return WithConsumed(cuboid, Filtered(cuboid));
}

std::unexpected<Error> OutOfMemory(std::size_t limit_bytes) {
  return Fail(
      code::kOutOfMemory,
      std::format("the query needs more than its {} MiB of memory on a node", limit_bytes >> 20),
      "Filter more, or group by fewer or coarser levels.");
}

Status RunPass(const PassPlan& plan, const Entities& entities, const std::atomic<bool>& cancelled,
               const Consumer& consumer, ScanStats& stats) {
  if (plan.cuboid.grain() == pb::Cuboid::ENTITIES) {
    ScanStats of_entities;
    Source source{.entities = entities, .stats = of_entities};
    const auto end = static_cast<std::uint32_t>(entities.size());
    SC_TRY(SourceScan(plan, source, cancelled, consumer).Scan({&end, 1}, Stretches(source)));
    return {};
  }
  for (const Slice::Part& part : entities.slice.parts()) {
    if (!SC_TRY(RunPart(plan, entities, part, cancelled, consumer, stats))) break;
  }
  return {};
}

Result<bool> RunPart(const PassPlan& plan, const Entities& entities, const Slice::Part& part,
                     const std::atomic<bool>& cancelled, const Consumer& consumer,
                     ScanStats& stats) {
  Source source{.entities = entities, .stats = stats, .part = &part};
  Stretches stretches(source);
  stretches.Plan(plan.columns, plan.only_keys);
  for (const ColumnId id : plan.filtered) SC_TRY(source.Describe(id));
  return SourceScan(plan, source, cancelled, consumer)
      .Scan(entities.slice.FragmentEnds(part), std::move(stretches));
}

}  // namespace shellcube::query::scan

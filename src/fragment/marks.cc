#include "fragment/marks.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "fragment/run_columns.h"

namespace shellcube::fragment {
namespace {

bool Passes(const pb::Mark::Test& test, Value value) {
  if (!value) return test.passes_null();
  const auto& ends = test.ranges();
  const auto next = std::ranges::lower_bound(ends, *value);
  return next != ends.end() && (*next == *value || (next - ends.begin()) % 2 == 1);
}

Result<Column> KeyColumnOf(const Run& run, const pb::Mark::Keys& keys, std::uint32_t id,
                           const RowNumbers& rows) {
  Column column = SC_TRY(ColumnOf(run, ColumnId{id}, rows));
  if (std::ranges::contains(keys.doubles(), id))
    std::ranges::replace(column.values, EncodeDouble(-0.0), 0);
  return column;
}

// `values` has one for each of `rows`.
void KeepWhere(RowNumbers& rows, const auto& values, auto passes) {
  std::size_t kept = 0;
  for (std::size_t at = 0; at < rows.size(); ++at) {
    if (passes(values[at])) rows[kept++] = rows[at];
  }
  rows.resize(kept);
}

// One run, of which it reads the batches only once.
class Matcher {
 public:
  explicit Matcher(const Run& run) : run_(run) {}

  Result<RowNumbers> RowsOfBatches(std::int64_t first, std::int64_t last) {
    RowNumbers rows;
    const Verdict verdict = JudgeBatches(first, last);
    if (verdict == Verdict::kNone) return rows;
    rows.resize(run_.rows());
    std::ranges::iota(rows, 0U);
    if (verdict == Verdict::kAll) return rows;
    if (batches_.size() == 0) batches_ = SC_TRY(BatchesOf(rows));
    std::erase_if(rows, [&](std::uint32_t row) {
      return batches_.values[row] < first || batches_.values[row] > last;
    });
    return rows;
  }

  // It reads only their tiles.
  Result<RowNumbers> RowsOfEntities(absl::FunctionRef<bool(Value)> is_wanted) {
    const RunEntities listed = SC_TRY(run_.Entities());
    RowNumbers rows;
    if (std::ranges::none_of(listed.ids, is_wanted)) return rows;
    if (run_.is_old()) {
      rows.resize(run_.rows());
      std::ranges::iota(rows, 0U);
      KeepWhere(rows, SC_TRY(run_.DecodeEntities()), is_wanted);
      return rows;
    }
    const std::size_t tiles = run_.fragments()[0].tile_ends.size();
    std::vector<std::uint8_t> wanted_numbers(tiles * kTileEntities);
    std::set<std::size_t> wanted_tiles;
    for (const auto [id, number] : std::views::zip(listed.ids, listed.numbers)) {
      if (!is_wanted(id)) continue;
      wanted_numbers[number] = 1;
      wanted_tiles.insert(number / kTileEntities);
    }
    for (const Fragment& fragment : run_.fragments()) {
      for (const std::size_t tile : wanted_tiles) {
        const std::uint32_t begin = tile == 0 ? 0 : fragment.tile_ends[tile - 1];
        const std::uint32_t count = fragment.tile_ends[tile] - begin;
        rows.resize(rows.size() + count);
        std::ranges::iota(std::span(rows).last(count), fragment.first_row + begin);
      }
    }
    KeepWhere(rows, SC_TRY(run_.DecodeNumbers(rows)),
              [&](std::uint32_t number) { return wanted_numbers[number] != 0; });
    return rows;
  }

  Result<RowNumbers> RowsOf(const pb::Mark& mark, const KeySet& keys) {
    if (mark.has_keys() && keys.empty()) return RowNumbers();
    std::vector<const pb::Mark::Test*> undecided;
    for (const pb::Mark::Test& test : mark.tests()) {
      const Verdict verdict =
          SC_TRY(Judge(ColumnId{test.column()}, [&](Value value) { return Passes(test, value); }));
      if (verdict == Verdict::kNone) return RowNumbers();
      if (verdict == Verdict::kSome) undecided.push_back(&test);
    }
    for (const auto [place, id] : std::views::enumerate(mark.keys().columns())) {
      const auto is_of_a_key = [&](Value value) { return keys.Has(place, value); };
      if (SC_TRY(Judge(ColumnId{id}, is_of_a_key)) == Verdict::kNone) return RowNumbers();
    }

    RowNumbers rows = SC_TRY(Candidates(mark, keys));
    for (const pb::Mark::Test* test : undecided) {
      if (rows.empty()) break;
      KeepWhere(rows, SC_TRY(ColumnOf(run_, ColumnId{test->column()}, rows)),
                [&](Value value) { return Passes(*test, value); });
    }
    std::vector<std::uint32_t> prefixes(mark.has_keys() ? rows.size() : 0);
    for (const auto [place, id] : std::views::enumerate(mark.keys().columns())) {
      if (rows.empty()) break;
      keys.Narrow(place, SC_TRY(KeyColumnOf(run_, mark.keys(), id, rows)), rows, prefixes);
    }
    return rows;
  }

 private:
  enum class Verdict : std::uint8_t { kNone, kSome, kAll };

  [[nodiscard]] Verdict JudgeBatches(std::int64_t first, std::int64_t last) const {
    const pb::RunMeasure* stored = run_.MeasureOf(kBatchColumn);
    if (run_.is_old() || stored == nullptr || stored->has_nulls()) return Verdict::kSome;
    if (first > stored->high() || last < stored->low()) return Verdict::kNone;
    return first <= stored->low() && stored->high() <= last ? Verdict::kAll : Verdict::kSome;
  }

  [[nodiscard]] Result<Column> BatchesOf(const RowNumbers& rows) const {
    Column batches = SC_TRY(ColumnOf(run_, kBatchColumn, rows));
    if (std::ranges::contains(batches.nulls, 1))
      return Fail(code::kCorrupt, "a run's row has no batch");
    return batches;
  }

  // The rows of the mark's batches, less those of entities that none of its keys names.
  Result<RowNumbers> Candidates(const pb::Mark& mark, const KeySet& keys) {
    const auto& columns = mark.keys().columns();
    if (columns.empty() || ColumnId{columns[0]} != kEntityColumn) {
      return RowsOfBatches(mark.first_batch(), mark.last_batch());
    }
    RowNumbers rows = SC_TRY(RowsOfEntities([&](Value id) { return keys.Has(0, id); }));
    if (rows.empty()) return rows;
    KeepWhere(rows, SC_TRY(BatchesOf(rows)).values, [&](std::int64_t batch) {
      return batch >= mark.first_batch() && batch <= mark.last_batch();
    });
    return rows;
  }

  Result<Verdict> Judge(ColumnId id, absl::FunctionRef<bool(Value)> passes) {
    const std::optional<Column> values = SC_TRY(ValuesOf(run_, id));
    if (!values) return Verdict::kSome;
    std::size_t passing = 0;
    for (std::size_t at = 0; at < values->size(); ++at) passing += passes((*values)[at]) ? 1 : 0;
    if (passing == 0) return Verdict::kNone;
    return passing == values->size() ? Verdict::kAll : Verdict::kSome;
  }

  const Run& run_;
  Column batches_;
};

}  // namespace

Result<Keys> KeysOf(const Run& run, const pb::Mark::Keys& keys, const RowNumbers& rows) {
  Keys values(keys.columns_size());
  if (rows.empty()) return values;
  for (auto [id, taken] : std::views::zip(keys.columns(), values)) {
    taken = SC_TRY(KeyColumnOf(run, keys, id, rows));
  }
  return values;
}

RowNumbers KeySet::Add(const Keys& keys) {
  RowNumbers news;
  if (keys.empty() || keys.front().size() == 0) return news;
  prefixes_.resize(keys.size());
  values_.resize(keys.size());
  for (std::uint32_t row = 0; row < keys.front().size(); ++row) {
    std::uint32_t prefix = 0;
    bool is_new = false;
    for (auto [column, prefixes, values] : std::views::zip(keys, prefixes_, values_)) {
      const auto added = prefixes.try_emplace({prefix, column[row]}, prefixes.size());
      prefix = added.first->second;
      is_new = added.second;
      if (is_new) values.insert(column[row]);
    }
    if (is_new) news.push_back(row);
  }
  return news;
}

void KeySet::Narrow(std::size_t column, const Column& values, RowNumbers& rows,
                    std::vector<std::uint32_t>& prefixes) const {
  const auto& longer = prefixes_[column];
  std::size_t kept = 0;
  std::optional<std::pair<std::uint32_t, Value>> last;
  auto found = longer.end();
  for (std::size_t at = 0; at < rows.size(); ++at) {
    // Neighbours often have the same entity, or the same date.
    if (const std::pair key(prefixes[at], values[at]); key != last) {
      found = longer.find(key);
      last = key;
    }
    if (found == longer.end()) continue;
    rows[kept] = rows[at];
    prefixes[kept++] = found->second;
  }
  rows.resize(kept);
  prefixes.resize(kept);
}

Marks::Marks(pb::RowDrop marks)
    : marks_(std::move(marks)), entities_(marks_.entities().begin(), marks_.entities().end()) {
  for (const std::uint32_t batch : marks_.batches()) {
    pb::Mark& whole = *marks_.add_marks();
    whole.set_first_batch(static_cast<std::int32_t>(batch));
    whole.set_last_batch(whole.first_batch());
  }
  marks_.clear_entities();
  marks_.clear_batches();
  keys_.resize(marks_.marks_size());
}

bool Marks::has_keys() const { return std::ranges::any_of(marks_.marks(), &pb::Mark::has_keys); }

Result<std::vector<Keys>> Marks::KeysIn(const Run& run) const {
  Matcher matcher(run);
  std::vector<Keys> all(marks_.marks_size());
  for (auto [mark, found] : std::views::zip(marks_.marks(), all)) {
    if (!mark.has_keys()) continue;
    const RowNumbers rows = SC_TRY(matcher.RowsOfBatches(mark.keys().batch(), mark.keys().batch()));
    found = SC_TRY(KeysOf(run, mark.keys(), rows));
  }
  return all;
}

void Marks::AddKeys(std::span<const Keys> of_each_mark) {
  for (auto [known, more] : std::views::zip(keys_, of_each_mark)) known.Add(more);
}

Result<RowNumbers> Marks::In(const Run& run) const {
  Matcher matcher(run);
  const auto is_marked = [&](Value id) { return id && entities_.contains(*id); };
  RowNumbers rows;
  if (!entities_.empty()) rows = SC_TRY(matcher.RowsOfEntities(is_marked));
  for (const auto& [mark, keys] : std::views::zip(marks_.marks(), keys_)) {
    if (rows.size() == run.rows()) break;
    const RowNumbers more = SC_TRY(matcher.RowsOf(mark, keys));
    if (more.empty()) continue;
    RowNumbers both;
    std::ranges::set_union(rows, more, std::back_inserter(both));
    rows = std::move(both);
  }
  return rows;
}

}  // namespace shellcube::fragment

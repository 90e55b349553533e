#include "fragment/marks.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "fragment/members.h"
#include "fragment/run_columns.h"

namespace shellcube::fragment {
namespace {

bool Passes(const pb::Mark::Test& test, Value value) {
  if (!value) return test.passes_null();
  const auto& ends = test.ranges();
  const auto next = std::ranges::lower_bound(ends, *value);
  return next != ends.end() && (*next == *value || (next - ends.begin()) % 2 == 1);
}

Result<Column> KeyColumnOf(const Run& run, const pb::Mark::Keys& keys, std::uint32_t id) {
  Column column = SC_TRY(ColumnOf(run, ColumnId{id}));
  if (std::ranges::contains(keys.doubles(), id))
    std::ranges::replace(column.values, EncodeDouble(-0.0), 0);
  return column;
}

// One run, of which it reads the batches only once.
class Matcher {
 public:
  explicit Matcher(const Run& run) : run_(run) {}

  Result<RowNumbers> RowsOfBatches(std::int64_t first, std::int64_t last) {
    if (batches_.size() == 0) {
      batches_ = SC_TRY(ColumnOf(run_, kBatchColumn));
      if (std::ranges::contains(batches_.nulls, 1))
        return Fail(code::kCorrupt, "a run's row has no batch");
      span_ = std::ranges::minmax(batches_.values);
    }
    RowNumbers rows;
    if (first > span_.max || last < span_.min) return rows;
    for (std::uint32_t row = 0; row < batches_.size(); ++row) {
      if (batches_.values[row] >= first && batches_.values[row] <= last) rows.push_back(row);
    }
    return rows;
  }

  Result<RowNumbers> RowsOf(const absl::flat_hash_set<std::int64_t>& entities) {
    const auto is_marked = [&](Value id) { return id && entities.contains(*id); };
    RowNumbers rows;
    if (entities.empty() || SC_TRY(Judge(kEntityColumn, is_marked)) == Verdict::kNone) return rows;
    const Column ids = SC_TRY(ColumnOf(run_, kEntityColumn));
    bool is_in = false;
    for (std::uint32_t row = 0; row < ids.size(); ++row) {
      if (row == 0 || ids.values[row] != ids.values[row - 1]) is_in = is_marked(ids[row]);
      if (is_in) rows.push_back(row);
    }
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

    RowNumbers rows = SC_TRY(RowsOfBatches(mark.first_batch(), mark.last_batch()));
    for (const pb::Mark::Test* test : undecided) {
      if (rows.empty()) break;
      const Column values = SC_TRY(ColumnOf(run_, ColumnId{test->column()}));
      std::erase_if(rows, [&](std::uint32_t row) { return !Passes(*test, values[row]); });
    }
    std::vector<std::uint32_t> prefixes(mark.has_keys() ? rows.size() : 0);
    for (const auto [place, id] : std::views::enumerate(mark.keys().columns())) {
      if (rows.empty()) break;
      keys.Narrow(place, SC_TRY(KeyColumnOf(run_, mark.keys(), id)), rows, prefixes);
    }
    return rows;
  }

 private:
  enum class Verdict : std::uint8_t { kNone, kSome, kAll };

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
  std::ranges::minmax_result<std::int64_t> span_{};
};

}  // namespace

Result<Keys> KeysOf(const Run& run, const pb::Mark::Keys& keys, const RowNumbers& rows) {
  Keys values(keys.columns_size());
  if (rows.empty()) return values;
  for (auto [id, taken] : std::views::zip(keys.columns(), values)) {
    TakeRows(SC_TRY(KeyColumnOf(run, keys, id)), rows, taken);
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
    if (const std::pair key(prefixes[at], values[rows[at]]); key != last) {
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
  RowNumbers rows = SC_TRY(matcher.RowsOf(entities_));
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

// Turns a run back into facts, for compaction, splits and withdrawals.
#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <span>

#include "base/parallel.h"
#include "fragment/members.h"
#include "fragment/numbers.h"
#include "fragment/old_run.h"
#include "fragment/run.h"
#include "fragment/run_columns.h"
#include "fragment/run_format.h"
#include "fragment/stored_column.h"

namespace shellcube::fragment {
namespace {

template <class T>
Status ReadAll(const StoredColumn& column, T* out) {
  return Attempt([&] {
    column.ReadAll(out);
    return Status();
  });
}

using Rows = std::span<const std::uint32_t>;

// Requires: the rows ascend.
template <class Element, class T>
void ReadAscending(const StoredColumn& column, std::span<const Fragment> fragments, Rows rows,
                   T* out) {
  for (const auto& [number, fragment] : std::views::enumerate(fragments)) {
    const std::uint32_t end = fragment.first_row + fragment.rows;
    if (rows.empty() || rows.front() >= end) continue;
    for (BlockReader reader = column.Open(number); !rows.empty() && rows.front() < end;) {
      const std::size_t block = (rows.front() - fragment.first_row) / kBlockRows;
      const std::size_t first = fragment.first_row + (block * kBlockRows);
      const std::size_t block_end = std::min<std::size_t>(first + kBlockRows, end);
      Word words = 0;
      std::size_t count = 0;
      for (; count < rows.size() && rows[count] < block_end; ++count)
        words |= Word{1} << ((rows[count] - first) / 64);
      const auto* elements = static_cast<const Element*>(reader.Read(block, words));
      for (const std::uint32_t row : rows.first(count))
        *out++ = static_cast<T>(elements[row - first]);
      rows = rows.subspan(count);
    }
  }
}

// All of them, if `rows` is empty. Requires: they ascend.
template <class T>
Status ReadRows(const StoredColumn& column, std::span<const Fragment> fragments, Rows rows,
                T* out) {
  if (rows.empty()) return ReadAll(column, out);
  constexpr std::array kByWidth = {ReadAscending<std::uint8_t, T>, ReadAscending<std::uint16_t, T>,
                                   ReadAscending<std::uint32_t, T>,
                                   ReadAscending<std::uint64_t, T>};
  return Attempt([&] {
    kByWidth.at(std::countr_zero(column.width()))(column, fragments, rows, out);
    return Status();
  });
}

Column Nulls(std::size_t rows) {
  return {.values = WorkVector<std::int64_t>(rows), .nulls = WorkVector<std::uint8_t>(rows, 1)};
}

}  // namespace

bool Run::NeedsAllRows(Rows some) const {
  return !some.empty() && (is_old() || !std::ranges::is_sorted(some));
}

Result<std::vector<std::uint32_t>> Run::DecodeNumbers(Rows some) const {
  std::vector<std::uint32_t> numbers(some.empty() ? rows() : some.size());
  SC_TRY(ReadRows(*Places().value().stored, fragments_, some, numbers.data()));
  std::size_t at = 0;
  for (const Fragment& fragment : fragments_) {
    for (std::uint32_t first = 0; const std::uint32_t tile_end : fragment.tile_ends) {
      const std::uint32_t row = fragment.first_row + tile_end;
      const std::size_t end =
          some.empty() ? row : std::ranges::lower_bound(some, row) - some.begin();
      for (; at < end; ++at) numbers[at] += first;
      first += kTileEntities;
    }
  }
  return numbers;
}

Result<std::vector<std::int64_t>> Run::DecodeEntities(Rows some) const {
  if (!directory().has_entities()) return std::vector<std::int64_t>();
  if (NeedsAllRows(some)) {
    const std::vector<std::int64_t> all = SC_TRY(DecodeEntities());
    return some | std::views::transform([&](std::uint32_t row) { return all[row]; }) |
           std::ranges::to<std::vector>();
  }
  if (is_old()) return old::DecodeEntities(file_);
  const RunEntities listed = SC_TRY(Entities());
  constexpr std::uint32_t kUnused = ~0U;
  std::vector<std::uint32_t> places(of_entities_.rows, kUnused);
  for (std::size_t i = 0; i < listed.ids.size(); ++i) places[listed.numbers[i]] = i;
  const std::vector<std::uint32_t> numbers = SC_TRY(DecodeNumbers(some));
  std::vector<std::int64_t> entities(numbers.size());
  for (std::size_t row = 0; row < entities.size(); ++row) {
    if (places[numbers[row]] == kUnused) return Damaged("a row has no entity");
    entities[row] = listed.ids[places[numbers[row]]];
  }
  return entities;
}

Result<DimensionFacts> Run::DecodeDimension(const pb::RunDimension& dimension, Rows some) const {
  if (NeedsAllRows(some)) return TakeRows(SC_TRY(DecodeDimension(dimension)), some);
  const pb::RunLevel& finest = *dimension.levels().rbegin();
  Members leaves = SC_TRY(file_.MembersOf(finest));
  std::vector<std::uint32_t> codes(leaves.labels.size());
  for (std::size_t code = leaves.of_prefix.size(); code-- > 0;)
    codes[leaves.of_prefix[code]] = code;

  DimensionFacts facts;
  for (const pb::RunLevel& level : dimension.levels()) {
    facts.levels.push_back(ColumnId{level.column()});
    Column& labels = facts.paths.emplace_back();
    if (&level == &finest) {
      labels = std::move(leaves.labels);
      break;
    }
    const Members members = SC_TRY(file_.MembersOf(level));
    labels.resize(codes.size());
    for (std::size_t leaf = 0; leaf < codes.size(); ++leaf) {
      const std::uint32_t member = members.of_prefix[codes[leaf] >> (finest.bits() - level.bits())];
      labels.values[leaf] = members.labels.values[member];
      labels.nulls[leaf] = members.labels.nulls[member];
    }
  }

  if (is_old()) {
    facts.members = SC_TRY(old::DecodeCodes(file_, dimension));
    LookUp(leaves.of_prefix.data(), facts.members, facts.members.data());
    return facts;
  }
  const StoredColumn column = SC_TRY(StoredColumn::OfLevel(
      file_, FragmentsOf(dimension), dimension, dimension.levels_size() - 1, leaves.of_prefix));
  if (dimension.is_by_entity()) {
    std::vector<std::uint32_t> by_number(of_entities_.rows);
    SC_TRY(ReadAll(column, by_number.data()));
    facts.members = SC_TRY(DecodeNumbers(some));
    LookUp(by_number.data(), facts.members, facts.members.data());
  } else {
    facts.members.resize(some.empty() ? rows() : some.size());
    SC_TRY(ReadRows(column, fragments_, some, facts.members.data()));
  }
  if (!some.empty()) DropUnusedMembers(facts);
  return facts;
}

Result<MeasureFacts> Run::DecodeMeasure(const pb::RunMeasure& measure, Rows some) const {
  if (NeedsAllRows(some)) {
    MeasureFacts all = SC_TRY(DecodeMeasure(measure));
    TakeRows(std::exchange(all.column, {}), some, all.column);
    return all;
  }
  MeasureFacts facts{.id = ColumnId{measure.column()}, .is_double = measure.is_double()};
  Column& column = facts.column;
  if (is_old()) {
    column = SC_TRY(old::DecodeValues(file_, measure));
  } else {
    column.resize(some.empty() ? rows() : some.size());
    SC_TRY(ReadRows(SC_TRY(StoredColumn::Plain(file_, fragments_, measure.stream(), measure.bits(),
                                               measure.common())),
                    fragments_, some, column.values.data()));
    const std::uint64_t base = measure.base();
    const std::uint64_t step = measure.step();
    const bool has_nulls = measure.has_nulls();
    std::int64_t* values = column.values.data();
    std::uint8_t* nulls = column.nulls.data();
    for (std::size_t row = 0, end = column.values.size(); row < end; ++row) {
      const bool is_null = has_nulls && values[row] == 0;
      values[row] = is_null ? 0 : static_cast<std::int64_t>(base + (step * values[row]));
      nulls[row] = is_null ? 1 : 0;
    }
  }
  if (!measure.has_decimals()) return facts;
  // A NULL row's 0 stays 0.
  const double divisor = kPowersOfTen[measure.decimals()];
  for (std::int64_t& value : column.values) {
    value = EncodeDouble(static_cast<double>(value) / divisor);
  }
  return facts;
}

Result<Column> ColumnOf(const Run& run, ColumnId id, Rows some) {
  if (some.size() == run.rows()) some = {};
  if (const pb::RunMeasure* measure = run.MeasureOf(id))
    return SC_TRY(run.DecodeMeasure(*measure, some)).column;
  Column column;
  if (const pb::RunDimension* dimension = run.DimensionOf(id)) {
    const DimensionFacts facts = SC_TRY(run.DecodeDimension(*dimension, some));
    TakeRows(facts.paths[std::ranges::find(facts.levels, id) - facts.levels.begin()], facts.members,
             column);
    return column;
  }
  if (id != kEntityColumn || !run.directory().has_entities())
    return Nulls(some.empty() ? run.rows() : some.size());
  const std::vector<std::int64_t> ids = SC_TRY(run.DecodeEntities(some));
  column.values.assign(ids.begin(), ids.end());
  column.nulls.resize(ids.size());
  return column;
}

Result<std::optional<Column>> ValuesOf(const Run& run, ColumnId id) {
  if (id == kEntityColumn && run.directory().has_entities()) {
    return SC_TRY(run.Unpack(run.directory().entities()));
  }
  if (run.MeasureOf(id) != nullptr) return std::nullopt;
  const pb::RunDimension* dimension = run.DimensionOf(id);
  if (dimension == nullptr) return Nulls(1);
  return SC_TRY(run.Unpack(
      std::ranges::find(dimension->levels(), std::to_underlying(id), &pb::RunLevel::column)
          ->labels()));
}

Result<Facts> Run::Decode(std::size_t threads, std::span<const std::uint32_t> some,
                          std::span<const ColumnId> columns) const {
  const auto is_wanted = [&](const auto& stored) {
    return columns.empty() || std::ranges::contains(columns, ColumnId{stored.column()});
  };
  std::vector<const pb::RunDimension*> wanted;
  for (const pb::RunDimension& dimension : directory().dimensions()) {
    if (std::ranges::any_of(dimension.levels(), is_wanted)) wanted.push_back(&dimension);
  }
  std::vector<DimensionFacts> dimensions(wanted.size());
  SC_TRY(ParallelFor(dimensions.size(), threads, [&](std::size_t index) -> Status {
    dimensions[index] = SC_TRY(DecodeDimension(*wanted[index], some));
    return {};
  }));
  Facts facts{.rows = some.empty() ? rows() : some.size()};
  facts.entities = SC_TRY(DecodeEntities(some));
  for (const pb::RunMeasure& measure : directory().measures()) {
    if (is_wanted(measure)) facts.measures.push_back(SC_TRY(DecodeMeasure(measure, some)));
  }
  facts.dimensions = std::move(dimensions);
  return facts;
}

}  // namespace shellcube::fragment

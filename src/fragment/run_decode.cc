// Turns a run back into facts, for compaction, splits and withdrawals.
#include <algorithm>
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

Column Nulls(std::size_t rows) {
  return {.values = WorkVector<std::int64_t>(rows), .nulls = WorkVector<std::uint8_t>(rows, 1)};
}

}  // namespace

Result<std::vector<std::uint32_t>> Run::DecodeNumbers() const {
  std::vector<std::uint32_t> numbers(rows());
  SC_TRY(ReadAll(*Places().value().stored, numbers.data()));
  for (const Fragment& fragment : fragments_) {
    std::uint32_t* own = numbers.data() + fragment.first_row;
    for (std::uint32_t row = 0, first = 0; const std::uint32_t end : fragment.tile_ends) {
      for (; row < end; ++row) own[row] += first;
      first += kTileEntities;
    }
  }
  return numbers;
}

Result<std::vector<std::int64_t>> Run::DecodeEntities() const {
  if (!directory().has_entities()) return std::vector<std::int64_t>();
  if (is_old()) return old::DecodeEntities(file_);
  const RunEntities listed = SC_TRY(Entities());
  constexpr std::uint32_t kUnused = ~0U;
  std::vector<std::uint32_t> places(of_entities_.rows, kUnused);
  for (std::size_t i = 0; i < listed.ids.size(); ++i) places[listed.numbers[i]] = i;
  const std::vector<std::uint32_t> numbers = SC_TRY(DecodeNumbers());
  std::vector<std::int64_t> entities(rows());
  for (std::size_t row = 0; row < entities.size(); ++row) {
    if (places[numbers[row]] == kUnused) return Damaged("a row has no entity");
    entities[row] = listed.ids[places[numbers[row]]];
  }
  return entities;
}

Result<DimensionFacts> Run::DecodeDimension(const pb::RunDimension& dimension) const {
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
  facts.members.resize(dimension.is_by_entity() ? of_entities_.rows : rows());
  SC_TRY(ReadAll(column, facts.members.data()));
  if (!dimension.is_by_entity()) return facts;
  const std::vector<std::uint32_t> by_number =
      std::exchange(facts.members, SC_TRY(DecodeNumbers()));
  LookUp(by_number.data(), facts.members, facts.members.data());
  return facts;
}

Result<MeasureFacts> Run::DecodeMeasure(const pb::RunMeasure& measure) const {
  MeasureFacts facts{.id = ColumnId{measure.column()}, .is_double = measure.is_double()};
  Column& column = facts.column;
  if (is_old()) {
    column = SC_TRY(old::DecodeValues(file_, measure));
  } else {
    column.resize(rows());
    SC_TRY(ReadAll(SC_TRY(StoredColumn::Plain(file_, fragments_, measure.stream(), measure.bits(),
                                              measure.common())),
                   column.values.data()));
    const std::uint64_t base = measure.base();
    const std::uint64_t step = measure.step();
    const bool has_nulls = measure.has_nulls();
    std::int64_t* values = column.values.data();
    std::uint8_t* nulls = column.nulls.data();
    for (std::size_t row = 0, end = rows(); row < end; ++row) {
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

Result<Column> ColumnOf(const Run& run, ColumnId id) {
  if (const pb::RunMeasure* measure = run.MeasureOf(id))
    return SC_TRY(run.DecodeMeasure(*measure)).column;
  Column column;
  if (const pb::RunDimension* dimension = run.DimensionOf(id)) {
    const DimensionFacts facts = SC_TRY(run.DecodeDimension(*dimension));
    TakeRows(facts.paths[std::ranges::find(facts.levels, id) - facts.levels.begin()], facts.members,
             column);
    return column;
  }
  if (id != kEntityColumn || !run.directory().has_entities()) return Nulls(run.rows());
  const std::vector<std::int64_t> ids = SC_TRY(run.DecodeEntities());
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
    Facts one{.rows = rows()};
    one.dimensions.push_back(SC_TRY(DecodeDimension(*wanted[index])));
    if (!some.empty()) one = Take(one, some);
    dimensions[index] = std::move(one.dimensions.front());
    return {};
  }));
  Facts facts{.rows = rows(), .entities = SC_TRY(DecodeEntities())};
  for (const pb::RunMeasure& measure : directory().measures()) {
    if (is_wanted(measure)) facts.measures.push_back(SC_TRY(DecodeMeasure(measure)));
  }
  if (!some.empty()) facts = Take(facts, some);
  facts.dimensions = std::move(dimensions);
  return facts;
}

}  // namespace shellcube::fragment

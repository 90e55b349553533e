#include "fragment/run_builder.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/bytes.h"
#include "fragment/hierarchy_codes.h"
#include "fragment/numbers.h"
#include "fragment/packed.h"
#include "fragment/planes.h"
#include "fragment/run_format.h"
#include "fragment/splitter.h"
#include "proto/run.pb.h"

namespace shellcube::fragment {
namespace {

constexpr std::size_t kFragmentRows = 4096;
// A measure with at most one NULL in this many rows keeps their places, which is quicker to sum.
constexpr std::size_t kNullsLeftInPlace = 8;

// Rows' entities as numbers from 0, in the order of their ids.
struct Entities {
  std::vector<std::int64_t> ids;
  std::vector<std::uint32_t> of_row;
};

Entities NumberEntities(std::span<const std::int64_t> rows) {
  Entities entities;
  absl::flat_hash_map<std::int64_t, std::uint32_t> numbers;
  entities.of_row.reserve(rows.size());
  for (const std::int64_t id : rows) {
    const auto [found, is_new] = numbers.try_emplace(id, entities.ids.size());
    if (is_new) entities.ids.push_back(id);
    entities.of_row.push_back(found->second);
  }
  std::ranges::sort(entities.ids);
  std::vector<std::uint32_t> ranks(entities.ids.size());
  for (std::uint32_t rank = 0; rank < ranks.size(); ++rank) {
    ranks[numbers[entities.ids[rank]]] = rank;
  }
  for (std::uint32_t& number : entities.of_row) number = ranks[number];
  return entities;
}

std::vector<std::uint32_t> OrderByEntity(const Entities& entities, std::size_t rows) {
  std::vector<std::uint32_t> order(rows);
  std::ranges::iota(order, 0U);
  std::vector<std::uint32_t> next(entities.ids.size() + 1);
  for (const std::uint32_t entity : entities.of_row) ++next[entity + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  for (std::uint32_t row = 0; row < entities.of_row.size(); ++row) {
    order[next[entities.of_row[row]]++] = row;
  }
  return order;
}

// Doubles that were typed as short decimals take far fewer bits as integers.
std::optional<std::uint32_t> ToDecimals(std::vector<std::int64_t>& values) {
  const auto scaled = [](std::int64_t value, std::uint32_t decimals) -> Value {
    const double whole = std::nearbyint(DecodeDouble(value) * kPowersOfTen[decimals]);
    if (!(std::abs(whole) < 0x1p51)) return {};
    const auto integer = static_cast<std::int64_t>(whole);
    if (EncodeDouble(static_cast<double>(integer) / kPowersOfTen[decimals]) != value) return {};
    return integer;
  };
  std::vector<std::int64_t> integers(values.size());
  for (std::uint32_t decimals = 0; decimals < kPowersOfTen.size(); ++decimals) {
    std::size_t done = 0;
    for (; done < values.size(); ++done) {
      const Value integer = scaled(values[done], decimals);
      if (!integer) break;
      integers[done] = *integer;
    }
    if (done == values.size()) {
      values = std::move(integers);
      return decimals;
    }
  }
  return {};
}

class RunWriter {
 public:
  RunWriter(const Facts& facts, std::span<const SplitDimension> split) {
    file_.reserve(facts.rows * (facts.dimensions.size() / 2 + 4 * facts.measures.size()));
    file_ = kRunMagic;
    const Entities entities = NumberEntities(facts.entities);
    order_ = OrderByEntity(entities, facts.rows);
    ends_ = SplitRows(split, kFragmentRows, order_);
    directory_.mutable_fragment_ends()->Add(ends_.begin(), ends_.end());
    if (!facts.entities.empty()) AddSegments(entities);
  }

  void AddDimension(const DimensionFacts& dimension, const HierarchyCodes& hierarchy) {
    pb::RunDimension& out = *directory_.add_dimensions();
    // Reading the members in their own order first brings them from memory at full speed.
    spare_.resize(order_.size() + kWriteAhead);
    LookUp(hierarchy.codes.data(), dimension.members, spare_.data());
    codes_.resize(order_.size());
    LookUp(spare_.data(), order_, codes_.data());
    AddZones(*out.mutable_zones());
    DropRepeats(hierarchy.bits(), out);
    out.set_stored(codes_.size());

    for (std::size_t level = 0; level < hierarchy.levels.size(); ++level) {
      const LevelCodes& codes = hierarchy.levels[level];
      pb::RunLevel& stored = *out.add_levels();
      stored.set_column(std::to_underlying(dimension.levels[level]));
      stored.set_bits(codes.bits);
      std::vector<Word> starts(WordsFor(std::size_t{1} << codes.bits));
      for (const std::uint32_t start : codes.starts) SetBit(starts.data(), start);
      stored.set_starts(AddWords(starts));
      AddPacked(codes.labels, *stored.mutable_labels());
    }
    // All of a dimension's planes are adjacent, though each level's are checked apart.
    const std::vector<Word> planes = ToPlanes(codes_, hierarchy.bits());
    const std::size_t stride = PlaneStride(codes_.size());
    std::uint32_t done = 0;
    if (stride % 8 == 0) Align(64);
    for (pb::RunLevel& level : *out.mutable_levels()) {
      level.set_planes(
          AddWords(std::span(planes).subspan(done * stride, (level.bits() - done) * stride)));
      done = level.bits();
    }
  }

  void AddMeasure(const MeasureFacts& measure) {
    pb::RunMeasure& out = *directory_.add_measures();
    out.set_column(std::to_underlying(measure.id));
    out.set_is_double(measure.is_double);
    std::vector<Word> present(WordsFor(order_.size()));
    std::vector<std::int64_t> values(order_.size());
    std::size_t count = 0;
    for (std::size_t row = 0; row < order_.size(); ++row) {
      const Word has_value = measure.column.nulls[order_[row]] == 0 ? 1 : 0;
      values[count] = measure.column.values[order_[row]];
      count += has_value;
      present[row / 64] |= has_value << (row % 64);
    }
    values.resize(count);
    if (measure.is_double) {
      if (const auto decimals = ToDecimals(values)) out.set_decimals(*decimals);
    }
    if (count < order_.size()) {
      out.set_present(AddWords(present));
      if (count >= order_.size() - order_.size() / kNullsLeftInPlace) FillGaps(present, values);
    }
    AddPacked(values, *out.mutable_values());
  }

  std::string Finish() && {
    file_.append(kReadAheadBytes, '\0');
    const std::string directory = directory_.SerializeAsString();
    const RunTrailer trailer{.directory_bytes = directory.size(),
                             .directory_checksum = Checksum(directory)};
    file_ += directory;
    file_.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
    return std::move(file_);
  }

 private:
  // Moves each value to its row. A NULL row repeats a neighbour, so the range stays the same.
  void FillGaps(const std::vector<Word>& present, std::vector<std::int64_t>& values) const {
    std::size_t before = values.size();
    values.resize(order_.size());
    for (std::size_t row = order_.size(); row-- > 0;) {
      before -= TestBit(present.data(), row) ? 1 : 0;
      values[row] = values[TestBit(present.data(), row) || before == 0 ? before : before - 1];
    }
  }

  void AddSegments(const Entities& entities) {
    std::vector<Word> starts(WordsFor(order_.size()));
    std::vector<std::uint32_t> owners;
    std::uint32_t row = 0;
    for (const std::uint32_t end : ends_) {
      for (const std::uint32_t begin = row; row < end; ++row) {
        const std::uint32_t entity = entities.of_row[order_[row]];
        if (row > begin && entity == owners.back()) continue;
        SetBit(starts.data(), row);
        owners.push_back(entity);
        segment_rows_.push_back(row);
      }
    }
    AddPacked(entities.ids, *directory_.mutable_entities());
    directory_.set_segment_starts(AddWords(starts));
    AddPacked(owners, *directory_.mutable_segment_entities());
    segment_starts_ = std::move(starts);
  }

  void AddZones(pb::PackedSection& out) {
    std::vector<std::uint32_t> zones;
    std::uint32_t row = 0;
    for (const std::uint32_t end : ends_) {
      const auto [low, high] = LowestAndHighest(std::span(codes_).subspan(row, end - row));
      row = end;
      zones.insert(zones.end(), {low, high});
    }
    AddPacked(zones, out);
  }

  [[nodiscard]] bool IsConstantInSegments() const {
    // Bit i says that row i + 1 differs from row i.
    std::vector<Word> changes(WordsFor(codes_.size()));
    MarkDifferent(std::span(codes_).subspan(1), codes_.data(), changes.data());
    for (std::size_t word = 0; word < changes.size(); ++word) {
      const Word carried = word == 0 ? 0 : changes[word - 1] >> 63;
      if (((changes[word] << 1 | carried) & ~segment_starts_[word]) != 0) return false;
    }
    return true;
  }

  // Chooses which rows to store, and leaves only their codes in `codes_`. Skipping rows costs
  // time to read, so it must save a third of the bits.
  void DropRepeats(std::uint32_t bits, pb::RunDimension& out) {
    const std::size_t rows = codes_.size();
    const std::uint32_t common = CommonNumber(codes_);
    std::vector<Word> stored(WordsFor(rows));
    MarkDifferent(codes_, common, stored.data());
    const std::size_t uncommon = CountBits(stored.data(), stored.size());
    const std::size_t worthwhile = rows * bits * 2 / 3;
    const std::size_t sparse_bits = rows + uncommon * bits;
    if (!segment_rows_.empty() && segment_rows_.size() * bits < std::min(worthwhile, sparse_bits) &&
        IsConstantInSegments()) {
      out.set_storage(pb::RunDimension::EVERY_SEGMENT);
      for (std::size_t i = 0; i < segment_rows_.size(); ++i) codes_[i] = codes_[segment_rows_[i]];
      codes_.resize(segment_rows_.size());
    } else if (sparse_bits < worthwhile) {
      out.set_storage(pb::RunDimension::UNCOMMON_ROWS);
      out.set_common_code(common);
      out.set_uncommon(AddWords(stored));
      codes_.resize(rows + kWriteAhead);
      codes_.resize(Keep(codes_.data(), rows, stored.data(), false, spare_.data()));
      std::copy_n(spare_.begin(), codes_.size(), codes_.begin());
    }
  }

  void Align(std::size_t bytes) { file_.resize((file_.size() + bytes - 1) / bytes * bytes); }

  std::uint32_t EndSection(std::size_t offset) {
    directory_.add_section_offsets(offset);
    directory_.add_section_bytes(file_.size() - offset);
    directory_.add_section_checksums(Checksum(std::string_view(file_).substr(offset)));
    return directory_.section_offsets_size() - 1;
  }

  std::uint32_t AddWords(std::span<const Word> words) {
    Align(sizeof(Word));
    const std::size_t offset = file_.size();
    file_.append(reinterpret_cast<const char*>(words.data()), words.size_bytes());
    return EndSection(offset);
  }

  template <class Values>
  void AddPacked(const Values& values, pb::PackedSection& out) {
    const std::size_t offset = file_.size();
    const Packing packing = Pack(values, file_);
    out.set_section(EndSection(offset));
    out.set_count(values.size());
    out.set_width(packing.width);
    out.set_base(packing.base);
    if (packing.null_value) out.set_null_value(*packing.null_value);
  }

  std::string file_;
  pb::RunDirectory directory_;
  std::vector<std::uint32_t> order_;  // The facts' rows, in the order stored.
  std::vector<std::uint32_t> ends_;
  std::vector<std::uint32_t> segment_rows_;
  std::vector<Word> segment_starts_;
  std::vector<std::uint32_t> codes_;  // Of the dimension being written.
  std::vector<std::uint32_t> spare_;
};

}  // namespace

std::string BuildRun(const pb::TableSchema& schema, const pb::Layout& layout, const Facts& facts) {
  SC_CHECK(facts.rows > 0 && facts.rows <= kMaxRunRows);
  SC_CHECK(std::cmp_equal(facts.dimensions.size(), schema.dimensions_size()));
  std::vector<HierarchyCodes> hierarchies;
  hierarchies.reserve(facts.dimensions.size());
  for (const DimensionFacts& dimension : facts.dimensions) {
    hierarchies.push_back(AssignCodes(dimension.paths));
  }
  std::vector<SplitDimension> split;
  for (const std::string& name : layout.fragment_by()) {
    const auto found = std::ranges::find(schema.dimensions(), name, &pb::DimensionSchema::name);
    if (found == schema.dimensions().end()) continue;
    const std::size_t index = found - schema.dimensions().begin();
    split.push_back({.codes = &hierarchies[index], .members = facts.dimensions[index].members});
  }

  RunWriter writer(facts, split);
  for (const MeasureFacts& measure : facts.measures) writer.AddMeasure(measure);
  for (std::size_t i = 0; i < hierarchies.size(); ++i) {
    writer.AddDimension(facts.dimensions[i], hierarchies[i]);
  }
  return std::move(writer).Finish();
}

}  // namespace shellcube::fragment

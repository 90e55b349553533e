#include "fragment/run_writer.h"

#include <algorithm>
#include <bit>
#include <memory>
#include <numeric>
#include <ranges>

#include "base/bytes.h"
#include "fragment/decimals.h"
#include "fragment/numbers.h"
#include "fragment/packed.h"
#include "fragment/run_format.h"
#include "fragment/unpacked.h"

namespace shellcube::fragment {
namespace {

// So many numbers, with the room after them that WriteStreams needs.
template <class T>
class Numbers {
 public:
  explicit Numbers(std::size_t count)
      : buffer_(std::make_unique_for_overwrite<T[]>(count + kWriteAhead)),  // NOLINT(*-c-arrays)
        count_(count) {}
  [[nodiscard]] std::span<T> span() const { return {buffer_.get(), count_}; }

 private:
  std::unique_ptr<T[]> buffer_;  // NOLINT(*-avoid-c-arrays)
  std::size_t count_;
};

// Sets what its numbers stand for, and their bits.
void ChooseScale(std::span<const std::int64_t> values, const Column& column, pb::RunMeasure& out) {
  const std::uint8_t* nulls = column.nulls.data();
  std::int64_t low = INT64_MAX;
  std::int64_t high = INT64_MIN;
  for (std::size_t row = 0; row < values.size(); ++row) {
    const std::int64_t if_null = -std::int64_t{nulls[row]};  // Such a row holds 0.
    low = std::min(low, values[row] | (if_null & INT64_MAX));
    high = std::max(high, values[row] | (if_null & INT64_MIN));
  }
  out.set_low(low);
  out.set_high(high);
  out.set_has_nulls(std::ranges::contains(column.nulls, 1));
  out.set_step(1);
  if (low > high) return;

  const std::uint64_t span = static_cast<std::uint64_t>(high) - low;
  std::uint64_t step = span;
  for (std::size_t row = 0; row < values.size() && step > 1; ++row) {
    const std::uint64_t distance = static_cast<std::uint64_t>(values[row]) - low;
    if (nulls[row] == 0 && distance % step != 0) step = std::gcd(step, distance);
  }
  const std::uint64_t first = out.has_nulls() ? 1 : 0;
  // Elements of 8 bytes are the values themselves.
  if (step == 0 || step > INT64_MAX || span / step > UINT32_MAX - first) step = 1;
  out.set_step(step);
  if (span == UINT64_MAX && out.has_nulls()) {
    out.set_step(1);
    out.set_base(UnusedValue(column));
    out.set_bits(64);
  } else {
    out.set_base(static_cast<std::int64_t>(low - (first * step)));
    out.set_bits(std::bit_width((span / step) + first));
  }
}

template <class T>
WrittenStream WriteMeasure(std::span<const std::int64_t> values, const std::uint8_t* nulls,
                           const Arrangement& rows, pb::RunMeasure& entry) {
  const Numbers<T> buffer(values.size());
  const std::span<T> numbers = buffer.span();
  const std::uint64_t step = entry.step();
  const std::uint64_t first = entry.has_nulls() ? 1 : 0;
  const std::uint64_t low = entry.base() + (first * step);
  const auto convert = [&](auto divide) {
    for (std::size_t row = 0; row < values.size(); ++row) {
      numbers[row] = (divide(values[row] - low) + first) & (std::uint64_t{nulls[row]} - 1);
    }
  };
  if (step == 1) {
    convert(std::identity());
  } else {
    convert([step](std::uint64_t distance) { return distance / step; });
  }
  if constexpr (sizeof(T) == sizeof(std::uint32_t)) entry.set_common(CommonNumber(numbers));
  const std::uint32_t bits = entry.bits();
  return std::move(WriteStreams<T>(numbers, rows.fragment_ends, {&bits, 1}, entry.common())[0]);
}

// A code for each number, if each entity has just one.
std::optional<Numbers<std::uint32_t>> ByEntity(std::span<const std::uint32_t> codes,
                                               std::uint32_t common, const Arrangement& rows) {
  const std::size_t count = rows.tiles * kTileEntities;
  // Fewer rows than that are as quick to read by themselves.
  if (rows.numbers.size() < 2 * count) return {};
  constexpr std::uint32_t kUnseen = ~0U;
  Numbers<std::uint32_t> buffer(count);
  const std::span<std::uint32_t> by_number = buffer.span();
  std::ranges::fill(by_number, kUnseen);
  for (std::size_t row = 0; row < codes.size(); ++row) {
    std::uint32_t& known = by_number[rows.numbers[row]];
    if (known == codes[row]) continue;
    if (known != kUnseen) return {};
    known = codes[row];
  }
  std::ranges::replace(by_number, kUnseen, common);
  return buffer;
}

}  // namespace

EncodedMeasure EncodeMeasure(const MeasureFacts& measure, const Arrangement& rows) {
  EncodedMeasure encoded;
  pb::RunMeasure& entry = encoded.entry;
  entry.set_column(std::to_underlying(measure.id));
  entry.set_is_double(measure.is_double);
  std::span<const std::int64_t> values = measure.column.values;
  const Numbers<std::int64_t> integers(measure.is_double ? values.size() : 0);
  if (const auto decimals =
          measure.is_double ? ToDecimals(values, integers.span()) : std::nullopt) {
    entry.set_decimals(*decimals);
    values = integers.span();
  }
  ChooseScale(values, measure.column, entry);
  const auto write = entry.bits() > 32 ? WriteMeasure<std::uint64_t> : WriteMeasure<std::uint32_t>;
  encoded.stream = write(values, measure.column.nulls.data(), rows, entry);
  return encoded;
}

EncodedDimension EncodeDimension(const DimensionFacts& dimension, HierarchyCodes hierarchy,
                                 const Arrangement& rows) {
  const Numbers<std::uint32_t> buffer(dimension.members.size());
  std::span<std::uint32_t> codes = buffer.span();
  LookUp(hierarchy.codes.data(), dimension.members, codes.data());
  hierarchy.codes = {};

  EncodedDimension encoded;
  for (std::uint32_t row = 0; const std::uint32_t end : rows.fragment_ends) {
    const auto [low, high] = LowestAndHighest(codes.subspan(row, end - row));
    row = end;
    encoded.zones.insert(encoded.zones.end(), {low, high});
  }
  std::vector<std::uint32_t> lengths;
  for (const auto& [column, level] : std::views::zip(dimension.levels, hierarchy.levels)) {
    pb::RunLevel& entry = *encoded.entry.add_levels();
    entry.set_column(std::to_underlying(column));
    entry.set_bits(lengths.emplace_back(level.bits));
  }
  const std::uint32_t common = CommonNumber(codes);
  encoded.entry.set_common_code(common);
  std::vector<std::uint32_t> ends = rows.fragment_ends;
  const auto by_entity = ByEntity(codes, common, rows);
  if (by_entity) {
    encoded.entry.set_is_by_entity(true);
    codes = by_entity->span();
    ends.assign(1, codes.size());
  }
  encoded.streams = WriteStreams<std::uint32_t>(codes, ends, lengths, common);
  encoded.hierarchy = std::move(hierarchy);
  return encoded;
}

RunWriter::RunWriter(const Arrangement& rows, std::size_t expected_bytes) {
  file_.reserve(expected_bytes);
  file_ = kRunMagic;
  directory_.mutable_fragment_ends()->Add(rows.fragment_ends.begin(), rows.fragment_ends.end());
  directory_.mutable_tile_ends()->Add(rows.tile_ends.begin(), rows.tile_ends.end());
  if (rows.numbers.empty()) return;
  AddPacked(rows.entities.ids, *directory_.mutable_entities());
  AddPacked(rows.entities.numbers, *directory_.mutable_entity_numbers());
  const Numbers<std::uint32_t> places(rows.numbers.size());
  std::ranges::transform(rows.numbers, places.span().begin(),
                         [](std::uint32_t number) { return number % kTileEntities; });
  const std::uint32_t bits = 8;
  AddStream(
      std::move(WriteStreams<std::uint32_t>(places.span(), rows.fragment_ends, {&bits, 1}, 0)[0]),
      *directory_.mutable_places());
}

void RunWriter::Add(EncodedMeasure measure) {
  pb::RunMeasure& out = *directory_.add_measures() = std::move(measure.entry);
  AddStream(std::move(measure.stream), *out.mutable_stream());
}

// What a query of the first levels needs lies together, in two places.
void RunWriter::Add(EncodedDimension dimension) {
  pb::RunDimension& out = *directory_.add_dimensions() = std::move(dimension.entry);
  AddPacked(dimension.zones, *out.mutable_zones());
  for (auto&& [level, codes] : std::views::zip(*out.mutable_levels(), dimension.hierarchy.levels)) {
    std::vector<Word> starts(WordsFor(std::size_t{1} << codes.bits));
    for (const std::uint32_t start : codes.starts) SetBit(starts.data(), start);
    const std::size_t offset = file_.size();
    file_.append(reinterpret_cast<const char*>(starts.data()), sizeof(Word) * starts.size());
    level.set_starts(EndSection(offset));
    AddPacked(codes.labels, *level.mutable_labels());
  }
  for (auto&& [level, stream] : std::views::zip(*out.mutable_levels(), dimension.streams)) {
    if (!stream.bytes.empty()) AddStream(std::move(stream), *level.mutable_stream());
  }
}

std::string RunWriter::Finish() && {
  const std::string directory = directory_.SerializeAsString();
  const RunTrailer trailer{.directory_bytes = directory.size(),
                           .directory_checksum = Checksum(directory)};
  file_ += directory;
  file_.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
  return std::move(file_);
}

std::uint32_t RunWriter::EndSection(std::size_t offset) {
  directory_.add_section_offsets(offset);
  directory_.add_section_bytes(file_.size() - offset);
  directory_.add_section_checksums(Checksum(std::string_view(file_).substr(offset)));
  return directory_.section_offsets_size() - 1;
}

template <class Values>
void RunWriter::AddPacked(const Values& values, pb::PackedSection& out) {
  const std::size_t offset = file_.size();
  const Packing packing = Pack(values, file_);
  out.set_section(EndSection(offset));
  out.set_count(values.size());
  out.set_width(packing.width);
  out.set_base(packing.base);
  if (packing.null_value) out.set_null_value(*packing.null_value);
}

void RunWriter::AddStream(WrittenStream stream, pb::RunStream& out) {
  out = std::move(stream.entry);
  out.set_offset(file_.size());
  file_ += stream.bytes;
}

}  // namespace shellcube::fragment

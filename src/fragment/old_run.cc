#include "fragment/old_run.h"

#include <array>
#include <bit>

namespace shellcube::fragment::old {
namespace {

// A bit for each row, of which `set` must be.
Result<WorkVector<Word>> RowBits(const RunFile& file, std::uint32_t section, std::size_t set) {
  WorkVector<Word> bits = SC_TRY(file.Words(section, WordsFor(file.rows())));
  if (CountBits(bits.data(), bits.size()) != set) {
    return Damaged("a bitmap has the wrong number of bits set");
  }
  return bits;
}

Result<WorkVector<Word>> SegmentStarts(const RunFile& file, std::size_t segments) {
  auto starts = SC_TRY(RowBits(file, file.directory().old_segment_starts(), segments));
  if (!TestBit(starts.data(), 0)) return Damaged("a row is in no segment");
  return starts;
}

// Byte i of an entry is bit i of its index.
constexpr auto kBitsAsBytes = [] {
  std::array<std::uint64_t, 256> all{};
  for (std::uint64_t byte = 0; byte < 256; ++byte) {
    for (unsigned bit = 0; bit < 8; ++bit) all[byte] |= ((byte >> bit) & 1) << (8 * bit);
  }
  return all;
}();

// Appends the bits of up to 8 planes, most significant first, to the codes.
void AddPlanes(const Word* planes, std::size_t count, std::size_t stride, std::uint32_t* codes) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(planes);
  for (std::size_t at = 0; at < 8 * stride; ++at) {
    std::uint64_t eight = 0;
    for (std::size_t plane = 0; plane < count; ++plane) {
      eight = (2 * eight) + kBitsAsBytes[bytes[(8 * stride * plane) + at]];
    }
    const auto added = std::bit_cast<std::array<std::uint8_t, 8>>(eight);
    for (std::size_t i = 0; i < 8; ++i) {
      codes[(8 * at) + i] = (codes[(8 * at) + i] << count) | added[i];
    }
  }
}

}  // namespace

Result<std::vector<std::int64_t>> DecodeEntities(const RunFile& file) {
  const Column ids = SC_TRY(file.Unpack(file.directory().entities()));
  const Column places = SC_TRY(file.Unpack(file.directory().old_segment_entities()));
  const WorkVector<Word> starts = SC_TRY(SegmentStarts(file, places.size()));
  std::vector<std::int64_t> entities(file.rows());
  for (std::size_t row = 0, segments = 0; row < entities.size(); ++row) {
    segments += TestBit(starts.data(), row) ? 1 : 0;
    const auto place = static_cast<std::size_t>(places.values[segments - 1]);
    if (place >= ids.size()) return Damaged("a segment has no entity");
    entities[row] = ids.values[place];
  }
  return entities;
}

Result<std::vector<std::uint32_t>> DecodeCodes(const RunFile& file,
                                               const pb::RunDimension& dimension) {
  const std::size_t count = dimension.old_stored();
  const bool is_whole = dimension.old_storage() == pb::RunDimension::EVERY_ROW;
  if (is_whole ? count != file.rows() : count > file.rows()) {
    return Damaged("a dimension has the wrong number of rows");
  }
  const std::size_t stride = count < 4096 ? WordsFor(count) : (count + 511) / 512 * 8;
  std::vector<std::uint32_t> stored((64 * stride) + kWriteAhead);
  for (std::size_t done = 0; const pb::RunLevel& level : dimension.levels()) {
    const std::size_t bits = level.bits() - std::exchange(done, level.bits());
    const WorkVector<Word> planes = SC_TRY(file.Words(level.old_planes(), stride * bits));
    for (std::size_t first = 0; first < bits; first += 8) {
      AddPlanes(planes.data() + (first * stride), std::min(bits - first, 8UZ), stride,
                stored.data());
    }
  }
  if (is_whole) {
    stored.resize(count);
    return stored;
  }
  const bool is_sparse = dimension.old_storage() == pb::RunDimension::UNCOMMON_ROWS;
  const WorkVector<Word> marks = SC_TRY(is_sparse ? RowBits(file, dimension.old_uncommon(), count)
                                                  : SegmentStarts(file, count));
  std::vector<std::uint32_t> codes(file.rows());
  if (!is_sparse) {
    for (std::size_t row = 0, segments = 0; row < codes.size(); ++row) {
      segments += TestBit(marks.data(), row) ? 1 : 0;
      codes[row] = stored[segments - 1];
    }
    return codes;
  }
  codes.assign(64 * marks.size(), dimension.common_code());
  for (std::size_t word = 0, next = 0; word < marks.size(); ++word) {
    for (Word left = marks[word]; left != 0; left &= left - 1) {
      codes[(64 * word) + std::countr_zero(left)] = stored[next++];
    }
  }
  codes.resize(file.rows());
  return codes;
}

Result<Column> DecodeValues(const RunFile& file, const pb::RunMeasure& measure) {
  Column stored = SC_TRY(file.Unpack(measure.old_values()));
  const bool skips_nulls = stored.size() != file.rows();
  if (!measure.has_old_present()) {
    if (skips_nulls) return Damaged("a measure has the wrong number of rows");
    return stored;
  }
  const WorkVector<Word> present =
      SC_TRY(skips_nulls ? RowBits(file, measure.old_present(), stored.size())
                         : file.Words(measure.old_present(), WordsFor(file.rows())));
  Column column;
  column.resize(file.rows());
  for (std::size_t row = 0, next = 0; row < file.rows(); ++row) {
    const bool is_present = TestBit(present.data(), row);
    column.values[row] = is_present ? stored.values[skips_nulls ? next++ : row] : 0;
    column.nulls[row] = is_present ? 0 : 1;
  }
  return column;
}

}  // namespace shellcube::fragment::old

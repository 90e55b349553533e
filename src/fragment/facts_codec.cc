// docs/internals/building.md has the format.
#include <algorithm>
#include <array>
#include <numeric>

#include "base/bytes.h"
#include "base/packing.h"
#include "base/parallel.h"
#include "fragment/facts.h"
#include "fragment/members.h"
#include "fragment/numbers.h"
#include "fragment/packed.h"
#include "fragment/recode.h"

namespace shellcube::fragment {
namespace {

using RowLists = std::span<const std::vector<std::uint32_t>>;
using Shape =
    std::array<std::size_t, 3>;  // Of a chunk: its entities (0 or 1), dimensions and measures.

constexpr std::string_view kMagic = "SCFACT03";
constexpr std::size_t kChecksumBytes = 8;
constexpr std::size_t kMaxRows = 1 << 24;
constexpr std::size_t kMaxColumns = 1 << 12;

constexpr std::size_t BitmapBytes(std::size_t rows) { return (rows + 7) / 8; }

// Goes a column at a time through all the lists, so that each column comes from memory only once.
class Encoder {
 public:
  // More of the same rows' columns may be added.
  Encoder(const Facts& facts, RowLists lists) : lists_(lists) {
    std::size_t listed = 0;
    std::size_t longest = 0;
    for (const auto& rows : lists) {
      listed += rows.size();
      longest = std::max(longest, rows.size());
    }
    SC_CHECK(longest <= kMaxRows);
    places_.assign(facts.rows, listed);
    for (std::uint32_t next = 0; const auto& rows : lists) {
      for (const std::uint32_t row : rows) {
        SC_CHECK(places_[row] == listed);
        places_[row] = next++;
      }
    }
    placed_.resize(listed + kWriteAhead);
    uncommon_.resize(longest + kWriteAhead);
    bitmap_.resize(WordsFor(longest));

    Add(facts);
  }

  // Requires: over all the calls, entities come before dimensions, and those before measures.
  void Add(const Facts& facts) {
    shape_[0] += facts.entities.empty() ? 0 : 1;
    shape_[1] += facts.dimensions.size();
    shape_[2] += facts.measures.size();
    if (!facts.entities.empty()) AddEntities(facts.entities);
    for (const DimensionFacts& dimension : facts.dimensions) AddDimension(dimension);
    for (const MeasureFacts& measure : facts.measures) AddMeasure(measure);
  }

  [[nodiscard]] std::string Chunk(std::size_t list) const {
    Packer body;
    body.Number(lists_[list].size());
    for (const std::size_t count : shape_) body.Number(count);
    for (const auto& [bytes, offsets] : columns_) {
      body.Text(std::string_view(bytes).substr(offsets[list], offsets[list + 1] - offsets[list]));
    }
    std::string chunk;
    chunk.reserve(kMagic.size() + body.size() + kChecksumBytes);
    chunk.append(kMagic).append(std::move(body).Finish());
    const std::uint64_t checksum = Checksum(chunk);
    chunk.append(reinterpret_cast<const char*>(&checksum), kChecksumBytes);
    return chunk;
  }

 private:
  struct EncodedColumn {
    std::string bytes;  // Of every list, end to end.
    std::vector<std::size_t> offsets = {0};
  };

  void AddColumn(const auto& put_rows) {
    EncodedColumn& column = columns_.emplace_back();
    Packer out;
    for (const std::span<const std::uint32_t> rows : lists_) {
      put_rows(rows, out);
      column.offsets.push_back(out.size());
    }
    column.bytes = std::move(out).Finish();
  }

  void PutPacked(const auto& values, Packer& out) {
    packed_.clear();
    const Packing packing = Pack(values, packed_);
    out.Number((packing.width * 2) + (packing.null_value ? 1 : 0));
    out.Signed(packing.base);
    if (packing.null_value) out.Signed(*packing.null_value);
    out.Text(packed_);
  }

  void AddEntities(std::span<const std::int64_t> entities) {
    AddColumn([&](std::span<const std::uint32_t> rows, Packer& out) {
      taken_.values.clear();
      for (const std::uint32_t row : rows) taken_.values.push_back(entities[row]);
      PutPacked(taken_.values, out);
    });
  }

  // Most dimensions have one member, often NULL, in most rows. Those rows cost a bit each, and
  // only the others are renumbered and packed.
  void AddDimension(const DimensionFacts& dimension) {
    Scatter(dimension.members, places_.data(), placed_.data());
    const std::uint32_t common = CommonNumber(dimension.members);
    Renumberer renumberer(dimension);
    const std::uint32_t* next = placed_.data();
    AddColumn([&](std::span<const std::uint32_t> rows, Packer& out) {
      const std::span members(std::exchange(next, next + rows.size()), rows.size());
      MarkDifferent(members, common, bitmap_.data());
      const std::span uncommon(uncommon_.data(), Keep(members.data(), members.size(),
                                                      bitmap_.data(), false, uncommon_.data()));
      renumberer.Renumber(uncommon, used_);
      if (uncommon.size() < members.size()) used_.push_back(common);

      out.Number(dimension.levels.size());
      for (const ColumnId level : dimension.levels) out.Number(std::to_underlying(level));
      out.Number(used_.size());
      for (const Column& level : dimension.paths) {
        TakeRows(level, used_, taken_);
        PutPacked(taken_, out);
      }
      out.Text({reinterpret_cast<const char*>(bitmap_.data()), BitmapBytes(rows.size())});
      PutPacked(uncommon, out);
    });
  }

  void AddMeasure(const MeasureFacts& measure) {
    AddColumn([&](std::span<const std::uint32_t> rows, Packer& out) {
      out.Number(std::to_underlying(measure.id));
      out.Number(measure.is_double ? 1 : 0);
      TakeRows(measure.column, rows, taken_);
      PutPacked(taken_, out);
    });
  }

  const RowLists lists_;
  Shape shape_{};
  std::vector<std::uint32_t> places_;  // Of each row among all the lists' rows, or just past them.
  std::vector<EncodedColumn> columns_;

  std::vector<std::uint32_t> placed_;
  std::vector<std::uint32_t> uncommon_;
  std::vector<std::uint32_t> used_;
  std::vector<Word> bitmap_;
  Column taken_;
  std::string packed_;
};

std::unexpected<Error> Damaged() { return Fail(code::kCorrupt, "staged facts are damaged"); }

std::uint64_t NumberUpTo(std::uint64_t most, Unpacker& in) {
  const std::uint64_t number = in.Number();
  return in.Require(number <= most) ? number : 0;
}

// Empty after a failure.
PackedInts NextPacked(std::size_t count, Unpacker& in) {
  const std::uint64_t head = NumberUpTo(129, in);
  Packing packing{.base = in.Signed(), .width = static_cast<std::uint32_t>(head / 2)};
  if (head % 2 != 0) packing.null_value = in.Signed();
  const std::string_view bytes = in.Text();
  if (!in.Require(packing.IsValid() && bytes.size() == packing.BytesFor(count))) return {};
  return {.data = bytes.data(), .count = count, .packing = packing};
}

// Writes over `column`'s rows from `first` on.
void UnpackInto(const PackedInts& packed, Column& column, std::size_t first = 0) {
  column.resize(first + packed.count);
  std::int64_t* values = column.values.data() + first;
  std::uint8_t* nulls = column.nulls.data() + first;
  packed.Unpack(0, packed.count, values);
  const std::size_t count = packed.count;
  if (!packed.packing.null_value) return static_cast<void>(std::fill_n(nulls, count, 0));
  const std::int64_t null_value = *packed.packing.null_value;
  for (std::size_t row = 0; row < count; ++row) {
    const std::int64_t is_null = values[row] == null_value ? 1 : 0;
    nulls[row] = is_null;
    values[row] &= is_null - 1;
  }
}

// A chunk whose checksum is right, cut into its columns.
struct OpenChunk {
  std::size_t rows = 0;
  Shape shape{};
  std::vector<std::string_view> columns;
};

Result<OpenChunk> Open(std::string_view bytes) {
  if (bytes.size() < kMagic.size() + kChecksumBytes || !bytes.starts_with(kMagic)) return Damaged();
  // The checksum is also what a packed column's last load reads into.
  bytes.remove_suffix(kChecksumBytes);
  if (Checksum(bytes) != LoadWord(bytes.data() + bytes.size())) return Damaged();
  Unpacker in(bytes.substr(kMagic.size()));
  OpenChunk chunk{
      .rows = NumberUpTo(kMaxRows, in),
      .shape = {NumberUpTo(1, in), NumberUpTo(kMaxColumns, in), NumberUpTo(kMaxColumns, in)}};
  chunk.columns.resize(std::reduce(chunk.shape.begin(), chunk.shape.end()));
  for (std::string_view& column : chunk.columns) column = in.Text();
  if (!in.finished()) return Damaged();
  return chunk;
}

// Reads one column of all the chunks, so that one table of paths is in use at once.
class ColumnDecoder {
 public:
  ColumnDecoder(std::span<const OpenChunk> chunks, std::size_t column, std::size_t rows)
      : chunks_(chunks), column_(column), rows_(rows) {}

  Status ReadEntities(std::vector<std::int64_t>& entities) {
    Column column;
    SC_TRY(ForEachChunk([&](std::size_t rows, Unpacker& in) { Append(rows, in, column); }));
    entities.assign(column.values.begin(), column.values.end());
    return {};
  }

  Status ReadMeasure(MeasureFacts& measure) {
    return ForEachChunk([&](std::size_t rows, Unpacker& in) {
      Agree(measure.id, ~0U, in);
      Agree(measure.is_double, 1, in);
      Append(rows, in, measure.column);
    });
  }

  Status ReadDimension(DimensionFacts& dimension) {
    Unpacker first(chunks_.front().columns[column_]);
    std::vector<Column> labels(NumberUpTo(PathSet::kMaxLevels, first));
    if (labels.empty()) return Damaged();
    std::vector<const Column*> levels;
    for (const Column& level : labels) levels.push_back(&level);
    PathSet paths(levels.size());
    dimension.levels.resize(levels.size());
    dimension.members.reserve(rows_);
    SC_TRY(ForEachChunk([&](std::size_t rows, Unpacker& in) {
      in.Require(in.Number() == levels.size());
      for (ColumnId& level : dimension.levels) Agree(level, ~0U, in);
      const std::size_t members = NumberUpTo(rows, in);
      for (Column& level : labels) UnpackInto(NextPacked(members, in), level);
      if (in.Require(members > 0 || rows == 0)) {
        AppendMembers(rows, paths.Add(levels, members), in, dimension.members);
      }
    }));
    dimension.paths = paths.Paths();
    return {};
  }

 private:
  static constexpr std::size_t kStepRows = 1024;

  Status ForEachChunk(const auto& read) {
    for (const OpenChunk& chunk : chunks_) {
      is_first_ = &chunk == chunks_.data();
      if (&chunk != &chunks_.back()) __builtin_prefetch((&chunk)[1].columns[column_].data());
      Unpacker in(chunk.columns[column_]);
      read(chunk.rows, in);
      if (!in.finished()) return Damaged();
    }
    return {};
  }

  // Reads a number that must be the same in every chunk.
  template <class T>
  void Agree(T& agreed, std::uint64_t most, Unpacker& in) const {
    const auto number = static_cast<T>(NumberUpTo(most, in));
    in.Require(is_first_ || number == agreed);
    agreed = number;
  }

  void Append(std::size_t rows, Unpacker& in, Column& column) const {
    column.values.reserve(rows_);
    column.nulls.reserve(rows_);
    UnpackInto(NextPacked(rows, in), column, column.size());
  }

  // `numbers` are the joined numbers of the chunk's members.
  void AppendMembers(std::size_t rows, std::span<const std::uint32_t> numbers, Unpacker& in,
                     std::vector<std::uint32_t>& members) {
    const std::string_view bits = in.Text();
    if (!in.Require(bits.size() == BitmapBytes(rows))) return;
    bitmap_.assign(WordsFor(rows) + 1, 0);
    std::ranges::copy(bits, reinterpret_cast<char*>(bitmap_.data()));
    const PackedInts packed = NextPacked(CountBits(bitmap_.data(), bitmap_.size()), in);
    if (!in.ok()) return;

    uncommon_.resize(std::max(uncommon_.size(), packed.count + kWriteAhead));
    for (std::size_t first = 0; first < packed.count; first += kStepRows) {
      const std::span step(&uncommon_[first], std::min(kStepRows, packed.count - first));
      packed.Unpack(first, step.size(), wide_.data());
      std::copy_n(wide_.begin(), step.size(), step.begin());
      if (!in.Require(LowestAndHighest(step).second < numbers.size())) return;
      LookUp(numbers.data(), step, step.data());
    }
    const std::uint32_t* next = uncommon_.data();
    for (std::size_t first = 0; first < rows; first += kStepRows) {
      const std::size_t count = std::min(kStepRows, rows - first);
      Expand(next, &bitmap_[first / 64], count, numbers.back(), expanded_.data());
      members.insert(members.end(), expanded_.begin(), expanded_.begin() + count);
      next += CountBits(&bitmap_[first / 64], WordsFor(count));
    }
  }

  const std::span<const OpenChunk> chunks_;
  const std::size_t column_;
  const std::size_t rows_;
  bool is_first_ = true;
  std::vector<Word> bitmap_;
  std::vector<std::uint32_t> uncommon_;
  std::array<std::int64_t, kStepRows> wide_{};
  std::array<std::uint32_t, kStepRows> expanded_{};
};

struct OpenChunks {
  std::vector<OpenChunk> chunks;
  std::size_t rows = 0;
};

Result<OpenChunks> OpenAll(std::span<const std::string_view> parts, std::size_t threads = 1) {
  OpenChunks all{.chunks = std::vector<OpenChunk>(parts.size())};
  SC_TRY(ParallelFor(parts.size(), threads, [&](std::size_t part) -> Status {
    all.chunks[part] = SC_TRY(Open(parts[part]));
    return {};
  }));
  for (const OpenChunk& chunk : all.chunks) {
    all.rows += chunk.rows;
    if (chunk.shape != all.chunks.front().shape || all.rows > kMaxRows) return Damaged();
  }
  return all;
}

// Facts with only that column.
Result<Facts> DecodeColumn(const OpenChunks& all, std::size_t column) {
  const auto [entities, dimensions, measures] = all.chunks.front().shape;
  Facts facts{.rows = all.rows};
  ColumnDecoder decoder(all.chunks, column, all.rows);
  SC_TRY(column < entities                ? decoder.ReadEntities(facts.entities)
         : column < entities + dimensions ? decoder.ReadDimension(facts.dimensions.emplace_back())
                                          : decoder.ReadMeasure(facts.measures.emplace_back()));
  return facts;
}

}  // namespace

std::vector<std::string> EncodeEach(const Facts& facts, RowLists row_lists) {
  const Encoder encoder(facts, row_lists);
  std::vector<std::string> chunks;
  while (chunks.size() < row_lists.size()) chunks.push_back(encoder.Chunk(chunks.size()));
  return chunks;
}

std::string Encode(const Facts& facts) {
  std::vector<std::uint32_t> rows(facts.rows);
  std::ranges::iota(rows, 0U);
  return Encoder(facts, {&rows, 1}).Chunk(0);
}

Result<Facts> DecodeFacts(std::span<const std::string_view> parts, std::size_t threads) {
  if (parts.empty()) return Facts();
  const auto [chunks, rows] = SC_TRY(OpenAll(parts, threads));
  Facts facts{.rows = rows};
  const auto [entities, dimensions, measures] = chunks.front().shape;
  facts.dimensions.resize(dimensions);
  facts.measures.resize(measures);
  SC_TRY(ParallelFor(entities + dimensions + measures, threads, [&](std::size_t column) {
    ColumnDecoder decoder(chunks, column, facts.rows);
    if (column < entities) return decoder.ReadEntities(facts.entities);
    column -= entities;
    return column < dimensions ? decoder.ReadDimension(facts.dimensions[column])
                               : decoder.ReadMeasure(facts.measures[column - dimensions]);
  }));
  return facts;
}

Result<Facts> DecodeFacts(std::string_view bytes) { return DecodeFacts(std::span(&bytes, 1)); }

Result<Facts> DecodeEntities(std::span<const std::string_view> parts) {
  const OpenChunks all = SC_TRY(OpenAll(parts));
  return all.chunks.front().shape[0] == 0 ? Facts{.rows = all.rows} : DecodeColumn(all, 0);
}

Status RecodeEach(std::span<const std::string_view> parts, RowLists row_lists,
                  const std::function<Status(std::size_t, std::string_view)>& sink) {
  const OpenChunks all = SC_TRY(OpenAll(parts));
  Encoder encoder({.rows = all.rows}, row_lists);
  for (std::size_t column = 0; column < all.chunks.front().columns.size(); ++column) {
    encoder.Add(SC_TRY(DecodeColumn(all, column)));
  }
  for (std::size_t list = 0; list < row_lists.size(); ++list)
    SC_TRY(sink(list, encoder.Chunk(list)));
  return {};
}

}  // namespace shellcube::fragment

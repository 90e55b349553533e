#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>

#include "base/bytes.h"
#include "base/packing.h"
#include "base/parallel.h"
#include "fragment/chunk_format.h"
#include "fragment/decimals.h"
#include "fragment/facts.h"
#include "fragment/members.h"
#include "fragment/numbers.h"
#include "fragment/packed.h"
#include "fragment/rank_code.h"
#include "fragment/recode.h"

namespace shellcube::fragment {
namespace {

using chunks::ForEachEqual;
using chunks::kChecksumBytes;
using chunks::kDecimals;
using chunks::kMagic;
using chunks::kMaxColumns;
using chunks::kMaxRows;
using chunks::kRanked;
using chunks::Shape;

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
  bool has_common_paths = false;
  std::size_t rows = 0;
  Shape shape{};
  std::vector<std::string_view> columns;
};

Result<OpenChunk> Open(std::string_view bytes, const CommonPaths* common) {
  if (bytes.size() < kMagic.size() + kChecksumBytes || !bytes.starts_with(kMagic)) return Damaged();
  // The checksum is also what a packed column's last load reads into.
  bytes.remove_suffix(kChecksumBytes);
  if (Checksum(bytes) != LoadWord(bytes.data() + bytes.size())) return Damaged();
  Unpacker in(bytes.substr(kMagic.size()));
  const std::uint64_t paths = in.Number();
  in.Require(paths == 0 || (common != nullptr && paths == common->checksum()));
  OpenChunk chunk{
      .has_common_paths = paths != 0,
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
    Column& column = measure.column;
    column.resize(rows_);
    std::size_t first = 0;
    std::vector<std::int64_t> present;
    return ForEachChunk([&](std::size_t rows, Unpacker& in) {
      Agree(measure.id, ~0U, in);
      const std::uint32_t kind = NumberUpTo(kDecimals + kPowersOfTen.size() - 1, in);
      in.Require(std::exchange(measure.is_double, kind != 0) == (kind != 0) || is_first_);
      const std::string_view bits = in.Text();
      if (!bits.empty() && !ReadBitmap(rows, bits, in)) return;
      const PackedInts packed =
          NextPacked(bits.empty() ? rows : CountBits(bitmap_.data(), bitmap_.size()), in);
      if (!in.Require(!packed.packing.null_value)) return;
      present.resize(packed.count + 1);
      packed.Unpack(0, packed.count, present.data());
      if (kind >= kDecimals) {
        for (std::int64_t& value : present) value = FromDecimal(value, kind - kDecimals);
      }
      std::int64_t* values = column.values.data() + first;
      std::uint8_t* nulls = column.nulls.data() + first;
      first += rows;
      if (bits.empty()) return static_cast<void>(std::copy_n(present.data(), rows, values));
      const Word* bitmap = bitmap_.data();
      const std::int64_t* next = present.data();
      for (std::size_t row = 0; row < rows; ++row) {
        const std::int64_t is_present = TestBit(bitmap, row) ? 1 : 0;
        values[row] = *next & -is_present;
        nulls[row] = 1 - is_present;
        next += is_present;
      }
    });
  }

  // Until the end, a member is its rank among the `shared` paths, or else comes after them all.
  Status ReadDimension(const CommonPaths::Dimension* shared, DimensionFacts& dimension) {
    Unpacker first(chunks_.front().columns[column_]);
    std::vector<Column> labels(shared != nullptr ? shared->levels.size()
                                                 : NumberUpTo(PathSet::kMaxLevels, first));
    if (labels.empty()) return Damaged();
    std::vector<const Column*> levels;
    for (const Column& level : labels) levels.push_back(&level);
    PathSet paths(levels.size());
    const std::uint32_t ranks = shared != nullptr ? shared->size() : 0;
    std::vector<std::uint32_t> numbers;
    const auto number = [&](std::size_t members) -> std::span<const std::uint32_t> {
      numbers.clear();
      for (const std::uint32_t own : paths.Add(levels, members)) numbers.push_back(ranks + own);
      return numbers;
    };
    dimension.levels = shared != nullptr ? shared->levels : std::vector<ColumnId>(levels.size());
    dimension.members.reserve(rows_);
    SC_TRY(ForEachChunk([&](std::size_t rows, Unpacker& in) {
      const std::uint64_t head = in.Number();
      if (head >= kRanked) {
        if (!in.Require(shared != nullptr && chunk_->has_common_paths)) return;
        return AppendRanked(ranks, labels, number, in, dimension.members);
      }
      in.Require(head == levels.size());
      is_first_ &= shared == nullptr;
      for (ColumnId& level : dimension.levels) Agree(level, ~0U, in);
      const std::size_t members = NumberUpTo(rows, in);
      for (Column& level : labels) UnpackInto(NextPacked(members, in), level);
      if (in.Require(members > 0 || rows == 0)) {
        AppendMembers(rows, number(members), in, dimension.members);
      }
    }));
    if (ranks > 0) JoinRanks(*shared, paths, dimension.members);
    dimension.paths = paths.Paths();
    return {};
  }

 private:
  static constexpr std::size_t kStepRows = 1024;

  Status ForEachChunk(const auto& read) {
    for (const OpenChunk& chunk : chunks_) {
      chunk_ = &chunk;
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

  bool ReadBitmap(std::size_t rows, std::string_view bits, Unpacker& in) {
    if (!in.Require(bits.size() == BitmapBytes(rows))) return false;
    bitmap_.assign(WordsFor(rows) + 1, 0);
    std::ranges::copy(bits, reinterpret_cast<char*>(bitmap_.data()));
    return true;
  }

  // The rank `stray` stands for a path that is spelt out. Those go into `labels`, for `number`.
  void AppendRanked(std::uint32_t stray, std::span<Column> labels, const auto& number, Unpacker& in,
                    std::vector<std::uint32_t>& members) {
    std::string_view bytes = chunk_->columns[column_];
    const std::uint32_t form = static_cast<std::uint8_t>(bytes.front()) - kRanked;
    if (!in.Require(form < RankCode::kForms)) return;
    bytes.remove_prefix(1);
    code_.SetForm(form);
    const auto ranks = code_.Read(chunk_->rows, bytes);
    if (!in.Require(ranks && (ranks->empty() || LowestAndHighest(*ranks).second <= stray))) return;
    in = Unpacker(bytes);
    strays_.clear();
    ForEachEqual(*ranks, stray, [this](std::size_t row) { strays_.push_back(row); });
    if (!strays_.empty()) {
      for (Column& level : labels) level.resize(0);
      while (labels.front().size() < strays_.size()) {
        for (std::uint64_t nulls = in.Number(); Column& level : labels) {
          level.push_back(std::exchange(nulls, nulls >> 1) % 2 != 0 ? Value() : in.Signed());
        }
      }
      Scatter(number(strays_.size()), strays_.data(), ranks->data());
    }
    members.insert(members.end(), ranks->begin(), ranks->end());
  }

  // Adds the shared paths that are used to `paths`, which then numbers all the members.
  static void JoinRanks(const CommonPaths::Dimension& shared, PathSet& paths,
                        std::span<std::uint32_t> members) {
    std::vector<std::uint32_t> numbers(shared.size() + paths.size());
    std::ranges::iota(std::span(numbers).subspan(shared.size()), 0U);
    std::vector<std::uint8_t> flags(64 * WordsFor(numbers.size()));
    for (std::uint8_t* is_used = flags.data(); const std::uint32_t member : members) {
      is_used[member] = 1;
    }
    std::vector<std::uint32_t> used(numbers.size() + 1);
    used.resize(TakeFlags(flags, used.data()));
    used.erase(std::ranges::lower_bound(used, shared.size()), used.end());
    std::vector<Column> labels(shared.paths.size());
    for (auto&& [all, some] : std::views::zip(shared.paths, labels)) TakeRows(all, used, some);
    Scatter(paths.Add(labels), used.data(), numbers.data());
    LookUp(numbers.data(), members, members.data());
  }

  // `numbers` are the joined numbers of the chunk's members.
  void AppendMembers(std::size_t rows, std::span<const std::uint32_t> numbers, Unpacker& in,
                     std::vector<std::uint32_t>& members) {
    if (!ReadBitmap(rows, in.Text(), in)) return;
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
  const OpenChunk* chunk_ = nullptr;
  bool is_first_ = true;
  RankCode code_;
  std::vector<std::uint32_t> strays_;
  std::vector<Word> bitmap_;
  std::vector<std::uint32_t> uncommon_;
  std::array<std::int64_t, kStepRows> wide_{};
  std::array<std::uint32_t, kStepRows> expanded_{};
};

struct OpenChunks {
  std::vector<OpenChunk> chunks;
  std::size_t rows = 0;
};

Result<OpenChunks> OpenAll(std::span<const std::string_view> parts,
                           const CommonPaths* common = nullptr, std::size_t threads = 1) {
  OpenChunks all{.chunks = std::vector<OpenChunk>(parts.size())};
  SC_TRY(ParallelFor(parts.size(), threads, [&](std::size_t part) -> Status {
    all.chunks[part] = SC_TRY(Open(parts[part], common));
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
  SC_TRY(column < entities ? decoder.ReadEntities(facts.entities)
         : column < entities + dimensions
             ? decoder.ReadDimension(nullptr, facts.dimensions.emplace_back())
             : decoder.ReadMeasure(facts.measures.emplace_back()));
  return facts;
}

}  // namespace

Result<Facts> DecodeFacts(std::span<const std::string_view> parts, std::size_t threads) {
  return DecodeChunks(parts, nullptr, threads);
}

Result<Facts> DecodeChunks(std::span<const std::string_view> parts, const CommonPaths* common,
                           std::size_t threads) {
  if (parts.empty()) return Facts();
  const auto [chunks, rows] = SC_TRY(OpenAll(parts, common, threads));
  Facts facts{.rows = rows};
  const auto [entities, dimensions, measures] = chunks.front().shape;
  facts.dimensions.resize(dimensions);
  facts.measures.resize(measures);
  SC_TRY(ParallelFor(entities + dimensions + measures, threads, [&](std::size_t column) {
    ColumnDecoder decoder(chunks, column, facts.rows);
    if (column < entities) return decoder.ReadEntities(facts.entities);
    column -= entities;
    if (column >= dimensions) return decoder.ReadMeasure(facts.measures[column - dimensions]);
    return decoder.ReadDimension(common != nullptr ? common->Find(column) : nullptr,
                                 facts.dimensions[column]);
  }));
  return facts;
}

Result<Facts> DecodeFacts(std::string_view bytes) { return DecodeFacts(std::span(&bytes, 1)); }

Result<Facts> DecodeEntities(std::span<const std::string_view> parts) {
  const OpenChunks all = SC_TRY(OpenAll(parts));
  return all.chunks.front().shape[0] == 0 ? Facts{.rows = all.rows} : DecodeColumn(all, 0);
}

Status chunks::ForEachColumn(std::span<const std::string_view> parts,
                             const std::function<void(const Facts&)>& take) {
  const OpenChunks all = SC_TRY(OpenAll(parts));
  for (std::size_t column = 0; column < all.chunks.front().columns.size(); ++column) {
    take(SC_TRY(DecodeColumn(all, column)));
  }
  return {};
}

}  // namespace shellcube::fragment

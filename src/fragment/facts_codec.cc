// Encoded facts are a magic number, then counts and packed columns in the order of Facts' fields,
// then a checksum of all that. Counts are varints.
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>
#include <deque>
#include <numeric>

#include "base/bytes.h"
#include "fragment/facts.h"
#include "fragment/members.h"
#include "fragment/numbers.h"
#include "fragment/packed.h"

namespace shellcube::fragment {
namespace {

using google::protobuf::internal::WireFormatLite;

constexpr std::string_view kMagic = "SCFACT02";
constexpr std::size_t kChecksumBytes = 8;
constexpr std::size_t kMaxRows = 1 << 24;
constexpr std::size_t kMaxColumns = 1 << 12;

void PutNumber(std::uint64_t number, std::string& out) {
  std::array<std::uint8_t, 10> bytes{};
  const std::uint8_t* end =
      google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, bytes.data());
  out.append(reinterpret_cast<const char*>(bytes.data()), end - bytes.data());
}

template <class Values>
void PutPacked(const Values& values, std::string& out) {
  thread_local std::string packed;
  packed.clear();
  const Packing packing = Pack(values, packed);
  PutNumber(packing.width * 2 + (packing.null_value ? 1 : 0), out);
  PutNumber(WireFormatLite::ZigZagEncode64(packing.base), out);
  if (packing.null_value) PutNumber(WireFormatLite::ZigZagEncode64(*packing.null_value), out);
  out += packed;
}

// After a failure it gives zeros and empty columns, so that one check at the end is enough.
class Reader {
 public:
  explicit Reader(std::string_view bytes)
      : bytes_(bytes),
        stream_(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                static_cast<int>(bytes.size())) {}

  std::uint64_t Number(std::uint64_t most = ~0ULL) {
    std::uint64_t number = 0;
    Require(stream_.ReadVarint64(&number) && number <= most);
    return ok_ ? number : 0;
  }

  PackedInts Next(std::size_t count) {
    const std::uint64_t head = Number(129);
    Packing packing{.base = WireFormatLite::ZigZagDecode64(Number()),
                    .width = static_cast<std::uint32_t>(head / 2)};
    if (head % 2 != 0) packing.null_value = WireFormatLite::ZigZagDecode64(Number());
    const char* data = bytes_.data() + stream_.CurrentPosition();
    Require(packing.IsValid() && stream_.Skip(static_cast<int>(packing.BytesFor(count))));
    return ok_ ? PackedInts{.data = data, .count = count, .packing = packing} : PackedInts{};
  }

  void Require(bool condition) { ok_ = ok_ && condition; }
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool IsWhollyRead() const {
    return ok_ && std::cmp_equal(stream_.CurrentPosition(), bytes_.size());
  }

 private:
  std::string_view bytes_;
  google::protobuf::io::CodedInputStream stream_;
  bool ok_ = true;
};

void PutDimension(const DimensionFacts& dimension, std::string& out) {
  PutNumber(dimension.levels.size(), out);
  for (const ColumnId level : dimension.levels) PutNumber(std::to_underlying(level), out);
  PutNumber(dimension.paths.empty() ? 0 : dimension.paths[0].size(), out);
  for (const Column& level : dimension.paths) PutPacked(level, out);
  PutPacked(dimension.members, out);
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

// Reads all the parts in step, a column at a time, so that one table of paths is in use at once.
class Decoder {
 public:
  Result<Facts> Decode(std::span<const std::string_view> parts) {
    for (const std::string_view part : parts) SC_TRY(Open(part));
    Facts facts{.rows = rows_};
    const bool has_entity = Agreed(1) != 0;
    facts.dimensions.resize(Agreed(kMaxColumns));
    facts.measures.resize(Agreed(kMaxColumns));
    if (has_entity) facts.entities = ReadColumn().values;
    for (DimensionFacts& dimension : facts.dimensions) SC_TRY(ReadDimension(dimension));
    for (MeasureFacts& measure : facts.measures) {
      measure.id = ColumnId(Agreed(~0U));
      measure.is_double = Agreed(1) != 0;
      measure.column = ReadColumn();
    }
    if (!std::ranges::all_of(readers_, &Reader::IsWhollyRead)) return Damaged();
    return facts;
  }

 private:
  static std::unexpected<Error> Damaged() {
    return Fail(code::kCorrupt, "staged facts are damaged");
  }

  Status Open(std::string_view bytes) {
    if (bytes.size() < kMagic.size() + kChecksumBytes || !bytes.starts_with(kMagic)) {
      return Damaged();
    }
    // The checksum is also what a packed column's last load reads into.
    const std::string_view body = bytes.substr(0, bytes.size() - kChecksumBytes);
    if (Checksum(body) != LoadWord(bytes.data() + body.size())) return Damaged();
    Reader& reader = readers_.emplace_back(body.substr(kMagic.size()));
    rows_ += part_rows_.emplace_back(reader.Number(kMaxRows - rows_));
    return {};
  }

  // A number that every part has next.
  std::uint64_t Agreed(std::uint64_t most) {
    std::optional<std::uint64_t> agreed;
    for (Reader& reader : readers_) {
      const std::uint64_t number = reader.Number(most);
      reader.Require(number == agreed.value_or(number));
      agreed = agreed.value_or(number);
    }
    return agreed.value_or(0);
  }

  Column ReadColumn() {
    Column column;
    column.values.reserve(rows_);
    column.nulls.reserve(rows_);
    for (std::size_t part = 0; part < readers_.size(); ++part) {
      UnpackInto(readers_[part].Next(part_rows_[part]), column, column.size());
    }
    return column;
  }

  Status ReadDimension(DimensionFacts& dimension) {
    dimension.levels.resize(Agreed(PathSet::kMaxLevels));
    if (dimension.levels.empty()) return Damaged();
    for (ColumnId& level : dimension.levels) level = ColumnId(Agreed(~0U));
    labels_.resize(dimension.levels.size());
    std::vector<const Column*> levels;
    for (const Column& level : labels_) levels.push_back(&level);

    PathSet paths(levels.size());
    dimension.members.reserve(rows_);
    for (std::size_t part = 0; part < readers_.size(); ++part) {
      Reader& reader = readers_[part];
      const std::size_t members = reader.Number(part_rows_[part]);
      for (Column& level : labels_) UnpackInto(reader.Next(members), level);
      const PackedInts rows = reader.Next(part_rows_[part]);
      if (!reader.ok()) return Damaged();
      SC_TRY(AppendMembers(rows, paths.Add(levels, members), dimension.members));
    }
    dimension.paths = paths.Paths();
    return {};
  }

  Status AppendMembers(const PackedInts& rows, std::span<const std::uint32_t> numbers,
                       std::vector<std::uint32_t>& members) {
    for (std::size_t first = 0; first < rows.count; first += kStepRows) {
      const std::size_t count = std::min(kStepRows, rows.count - first);
      rows.Unpack(first, count, wide_.data());
      std::copy_n(wide_.begin(), count, narrow_.begin());
      const std::span step(narrow_.data(), count);
      if (LowestAndHighest(step).second >= numbers.size()) return Damaged();
      LookUp(numbers.data(), step, step.data());
      members.insert(members.end(), step.begin(), step.end());
    }
    return {};
  }

  static constexpr std::size_t kStepRows = 1024;

  std::deque<Reader> readers_;
  std::vector<std::size_t> part_rows_;
  std::size_t rows_ = 0;
  std::vector<Column> labels_;
  std::array<std::int64_t, kStepRows> wide_{};
  std::array<std::uint32_t, kStepRows> narrow_{};
};

}  // namespace

std::vector<std::string> EncodeEach(const Facts& facts,
                                    std::span<const std::vector<std::uint32_t>> row_lists) {
  std::vector<std::string> outs(row_lists.size());
  const auto for_each_list = [&](const auto& put) {
    for (std::size_t list = 0; list < outs.size(); ++list) put(row_lists[list], outs[list]);
  };
  std::vector<std::int64_t> entities;
  for_each_list([&](std::span<const std::uint32_t> rows, std::string& out) {
    SC_CHECK(rows.size() <= kMaxRows);
    out.reserve(rows.size() * (facts.dimensions.size() + 4 * facts.measures.size()));
    out += kMagic;
    PutNumber(rows.size(), out);
    PutNumber(facts.entities.empty() ? 0 : 1, out);
    PutNumber(facts.dimensions.size(), out);
    PutNumber(facts.measures.size(), out);
    if (facts.entities.empty()) return;
    entities.clear();
    for (const std::uint32_t row : rows) entities.push_back(facts.entities[row]);
    PutPacked(entities, out);
  });
  DimensionFacts taken;
  for (const DimensionFacts& dimension : facts.dimensions) {
    MemberTaker taker(dimension);
    for_each_list([&](std::span<const std::uint32_t> rows, std::string& out) {
      taker.Take(rows, taken);
      PutDimension(taken, out);
    });
  }
  Column column;
  for (const MeasureFacts& measure : facts.measures) {
    for_each_list([&](std::span<const std::uint32_t> rows, std::string& out) {
      TakeRows(measure.column, rows, column);
      PutNumber(std::to_underlying(measure.id), out);
      PutNumber(measure.is_double ? 1 : 0, out);
      PutPacked(column, out);
    });
  }
  for (std::string& out : outs) {
    const std::uint64_t checksum = Checksum(out);
    out.append(reinterpret_cast<const char*>(&checksum), kChecksumBytes);
  }
  return outs;
}

std::string Encode(const Facts& facts, std::span<const std::uint32_t> rows) {
  const std::vector<std::uint32_t> list(rows.begin(), rows.end());
  return std::move(EncodeEach(facts, {&list, 1})[0]);
}

std::string Encode(const Facts& facts) {
  std::vector<std::uint32_t> rows(facts.rows);
  std::ranges::iota(rows, 0U);
  return Encode(facts, rows);
}

Result<Facts> DecodeFacts(std::span<const std::string_view> parts) {
  return Decoder().Decode(parts);
}

Result<Facts> DecodeFacts(std::string_view bytes) { return DecodeFacts(std::span(&bytes, 1)); }

}  // namespace shellcube::fragment

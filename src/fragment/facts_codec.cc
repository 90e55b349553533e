// Encoded facts are a magic number, then counts and packed columns in the order of Facts' fields,
// then a checksum of all that. Counts are varints.
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/bytes.h"
#include "fragment/facts.h"
#include "fragment/members.h"
#include "fragment/packed.h"

namespace shellcube::fragment {
namespace {

using google::protobuf::internal::WireFormatLite;

constexpr std::string_view kMagic = "SCFACT01";
constexpr std::size_t kChecksumBytes = 8;
constexpr std::size_t kMaxRows = 1 << 24;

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

  Column Packed(std::size_t count) { return Next(count).ToColumn(); }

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
  PutNumber(dimension.paths.empty() ? 0 : dimension.paths[0].size(), out);
  for (std::size_t level = 0; level < dimension.levels.size(); ++level) {
    PutNumber(std::to_underlying(dimension.levels[level]), out);
    PutPacked(dimension.paths[level], out);
  }
  PutPacked(dimension.members, out);
}

DimensionFacts ReadDimension(Reader& reader, std::size_t rows) {
  DimensionFacts dimension;
  const std::size_t levels = reader.Number(255);
  const std::size_t members = reader.Number(rows);
  for (std::size_t level = 0; level < levels; ++level) {
    dimension.levels.emplace_back(ColumnId(reader.Number(~0U)));
    dimension.paths.push_back(reader.Packed(members));
  }
  const PackedInts packed = reader.Next(rows);
  dimension.members.resize(packed.count);
  std::uint32_t highest = 0;
  for (std::size_t row = 0; row < packed.count; ++row) {
    dimension.members[row] = packed[row];
    highest = std::max(highest, dimension.members[row]);
  }
  reader.Require(rows == 0 || (levels > 0 && highest < members));
  return dimension;
}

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

Result<Facts> DecodeFacts(std::string_view bytes) {
  const auto damaged = [] { return Fail(code::kCorrupt, "staged facts are damaged"); };
  if (bytes.size() < kMagic.size() + kChecksumBytes || !bytes.starts_with(kMagic)) return damaged();
  // The checksum is also what a packed column's last load reads into.
  const std::string_view body = bytes.substr(0, bytes.size() - kChecksumBytes);
  if (Checksum(body) != LoadWord(bytes.data() + body.size())) return damaged();

  Reader reader(body.substr(kMagic.size()));
  Facts facts{.rows = reader.Number(kMaxRows)};
  const bool has_entity = reader.Number(1) != 0;
  facts.dimensions.resize(reader.Number(body.size()));
  facts.measures.resize(reader.Number(body.size()));
  if (has_entity) facts.entities = reader.Packed(facts.rows).values;
  for (DimensionFacts& dimension : facts.dimensions) dimension = ReadDimension(reader, facts.rows);
  for (MeasureFacts& measure : facts.measures) {
    measure.id = ColumnId(reader.Number(~0U));
    measure.is_double = reader.Number(1) != 0;
    measure.column = reader.Packed(facts.rows);
  }
  if (!reader.IsWhollyRead()) return damaged();
  return facts;
}

}  // namespace shellcube::fragment

#include "load/parquet/parquet_column.h"

#include <absl/container/flat_hash_map.h>
#include <parquet/column_page.h>
#include <parquet/encoding.h>
#include <parquet/exception.h>
#include <parquet/schema.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory_resource>

#include "fragment/bits.h"
#include "fragment/numbers.h"
#include "load/parquet/null_bitmap.h"

namespace shellcube::load {
namespace {

void Require(bool condition, const char* damage) {
  if (!condition) throw parquet::ParquetException(damage);
}

std::string_view BytesOf(const parquet::Page& page) {
  return {reinterpret_cast<const char*>(page.data()), static_cast<std::size_t>(page.size())};
}

std::string_view Take(std::string_view& bytes, std::int64_t count) {
  Require(count >= 0 && count <= std::ssize(bytes), "a page is cut short");
  return std::exchange(bytes, bytes.substr(count)).substr(0, count);
}

struct PageBody {
  std::string_view levels;
  std::string_view values;
};

PageBody Split(const parquet::DataPage& page, bool is_nullable) {
  PageBody body{.values = BytesOf(page)};
  if (page.type() == parquet::PageType::DATA_PAGE_V2) {
    const auto& header = static_cast<const parquet::DataPageV2&>(page);
    Take(body.values, header.repetition_levels_byte_length());
    body.levels = Take(body.values, header.definition_levels_byte_length());
  } else if (is_nullable) {
    const auto encoding = static_cast<const parquet::DataPageV1&>(page).definition_level_encoding();
    Require(encoding == parquet::Encoding::RLE, "its NULLs are in a deprecated encoding");
    std::int32_t length = 0;
    std::memcpy(&length, Take(body.values, sizeof length).data(), sizeof length);
    body.levels = Take(body.values, length);
  }
  return body;
}

template <class Physical>
class ColumnDecoder {
 public:
  ColumnDecoder(const parquet::ColumnDescriptor& column, bool repeats)
      : column_(column), repeats_(repeats) {
    cells_.owner = bytes_;
  }

  Cells Read(const ColumnPages& from, std::size_t rows) {
    std::int64_t skip = from.skip;
    auto next = from.pages.begin();
    cells_.codes.resize(rows + fragment::kWriteAhead);
    for (std::span unread(cells_.codes.data(), rows); !unread.empty();) {
      Require(next != from.pages.end(), "a column ends early");
      const std::shared_ptr<parquet::Page>& page = *next++;
      if (page->type() == parquet::PageType::DICTIONARY_PAGE) {
        ReadDictionary(static_cast<const parquet::DictionaryPage&>(*page));
        continue;
      }
      const auto& data = static_cast<const parquet::DataPage&>(*page);
      Require(data.num_values() >= skip, "a page's row count is wrong");
      const std::size_t count = std::min<std::size_t>(data.num_values() - skip, unread.size());
      ReadPage(data, std::exchange(skip, 0), unread.first(count));
      unread = unread.subspan(count);
    }
    cells_.codes.resize(rows);
    return std::move(cells_);
  }

 private:
  using T = typename Physical::c_type;

  [[nodiscard]] std::string_view CellOf(const T& value) const {
    if constexpr (std::is_same_v<T, parquet::ByteArray>) {
      return {reinterpret_cast<const char*>(value.ptr), value.len};
    } else if constexpr (std::is_same_v<T, parquet::FixedLenByteArray>) {
      return {reinterpret_cast<const char*>(value.ptr),
              static_cast<std::size_t>(column_.type_length())};
    } else {
      return {reinterpret_cast<const char*>(&value), sizeof value};
    }
  }

  static void Feed(parquet::Decoder& decoder, int count, std::string_view bytes) {
    decoder.SetData(count, reinterpret_cast<const std::uint8_t*>(bytes.data()),
                    static_cast<int>(bytes.size()));
  }

  // Calls `use` with the position and the cell of each of the first `count` values.
  void ForEachValue(parquet::Encoding::type encoding, int most, std::string_view bytes,
                    std::size_t count, const auto& use) const {
    const auto decoder = parquet::MakeTypedDecoder<Physical>(encoding, &column_);
    Feed(*decoder, most, bytes);
    std::array<T, 512> batch;
    for (std::size_t done = 0; done < count;) {
      const int wanted = static_cast<int>(std::min(batch.size(), count - done));
      Require(decoder->Decode(batch.data(), wanted) == wanted, "a page has too few values");
      for (const T& value : std::span(batch).first(wanted)) use(done++, CellOf(value));
    }
  }

  // The page's own memory will be reused.
  std::uint32_t AddEntry(std::string_view cell) {
    auto* copy = static_cast<char*>(bytes_->allocate(cell.size() + 1, 1));
    std::ranges::copy(cell, copy);
    cells_.entries.emplace_back(copy, cell.size());
    return cells_.entries.size() - 1;
  }

  void ReadDictionary(const parquet::DictionaryPage& page) {
    Require(cells_.entries.size() == 1 && page.num_values() >= 0, "a dictionary is out of place");
    dictionary_size_ = page.num_values();
    cells_.entries.reserve(std::min(page.num_values(), page.size()) + 1);
    ForEachValue(parquet::Encoding::PLAIN, page.num_values(), BytesOf(page), dictionary_size_,
                 [&](std::size_t, std::string_view cell) { AddEntry(cell); });
  }

  // Fills values_ with codes, from `first` to `count`.
  void ReadValues(const parquet::DataPage& page, std::string_view bytes, std::size_t first,
                  std::size_t count) {
    // Expanding reads to the end of a word of the bitmap, and a vector more.
    values_.resize(std::max(values_.size(), count + (2 * fragment::kWriteAhead)));
    if (count == first) return;
    if (UsesDictionary(page)) {
      if (!indices_) indices_ = parquet::MakeDictDecoder<parquet::Int32Type>();
      Feed(*indices_, page.num_values(), bytes);
      const int wanted = static_cast<int>(count);
      Require(indices_->DecodeIndices(wanted, reinterpret_cast<std::int32_t*>(values_.data())) ==
                  wanted,
              "a page has too few values");
      const std::span used = std::span(values_).subspan(first, count - first);
      Require(fragment::LowestAndHighest(used).second < dictionary_size_,
              "a page points past its dictionary");
      for (std::uint32_t& index : used) ++index;
      return;
    }
    ForEachValue(page.encoding(), page.num_values(), bytes, count,
                 [&](std::size_t i, std::string_view cell) {
                   if (i >= first) values_[i] = repeats_ ? Intern(cell) : AddEntry(cell);
                 });
  }

  std::uint32_t Intern(std::string_view cell) {
    if (const auto known = interned_.find(cell); known != interned_.end()) return known->second;
    const std::uint32_t code = AddEntry(cell);
    interned_.emplace(cells_.entries[code], code);
    return code;
  }

  void ReadPage(const parquet::DataPage& page, std::size_t skip, std::span<std::uint32_t> codes) {
    const bool is_nullable = column_.max_definition_level() > 0;
    const PageBody body = Split(page, is_nullable);
    const std::size_t end = skip + codes.size();
    const std::optional<std::vector<std::uint64_t>> defined =
        is_nullable ? DecodeDefined(body.levels, end)
                    : std::vector((end / 64) + 1, ~std::uint64_t{0});
    if (!defined) throw parquet::ParquetException("a page's NULLs are damaged");
    std::size_t next = CountDefined(*defined, skip);
    ReadValues(page, body.values, next, CountDefined(*defined, end));

    // Expanding starts at a whole word of the bitmap.
    const std::size_t odd = std::min(-skip % 64, codes.size());
    const std::uint64_t odd_bits = (*defined)[skip / 64] >> (skip % 64);
    fragment::Expand(&values_[next], &odd_bits, odd, Cells::kNull, codes.data());
    next = CountDefined(*defined, skip + odd);
    fragment::Expand(&values_[next], &(*defined)[(skip + odd) / 64], codes.size() - odd,
                     Cells::kNull, codes.data() + odd);
  }

  const parquet::ColumnDescriptor& column_;
  const bool repeats_;
  Cells cells_;
  std::shared_ptr<std::pmr::monotonic_buffer_resource> bytes_ =
      std::make_shared<std::pmr::monotonic_buffer_resource>();
  std::size_t dictionary_size_ = 0;  // Its entries come first, after NULL.
  absl::flat_hash_map<std::string_view, std::uint32_t> interned_;
  std::unique_ptr<parquet::DictDecoder<parquet::Int32Type>> indices_;  // Alike for every type.
  std::vector<std::uint32_t> values_;
};

}  // namespace

bool UsesDictionary(const parquet::DataPage& page) {
  return page.encoding() == parquet::Encoding::RLE_DICTIONARY ||
         page.encoding() == parquet::Encoding::PLAIN_DICTIONARY;
}

Cells ReadParquetColumn(const parquet::ColumnDescriptor& column, const ColumnPages& pages,
                        std::size_t rows, bool repeats) {
  const auto read = [&]<class Physical> {
    return ColumnDecoder<Physical>(column, repeats).Read(pages, rows);
  };
  switch (column.physical_type()) {
    case parquet::Type::BOOLEAN:
      return read.operator()<parquet::BooleanType>();
    case parquet::Type::INT32:
      return read.operator()<parquet::Int32Type>();
    case parquet::Type::INT64:
      return read.operator()<parquet::Int64Type>();
    case parquet::Type::INT96:
      return read.operator()<parquet::Int96Type>();
    case parquet::Type::FLOAT:
      return read.operator()<parquet::FloatType>();
    case parquet::Type::DOUBLE:
      return read.operator()<parquet::DoubleType>();
    case parquet::Type::BYTE_ARRAY:
      return read.operator()<parquet::ByteArrayType>();
    case parquet::Type::FIXED_LEN_BYTE_ARRAY:
      return read.operator()<parquet::FLBAType>();
    default:
      throw parquet::ParquetException("a column has an unknown type");
  }
}

}  // namespace shellcube::load

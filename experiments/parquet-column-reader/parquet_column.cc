#include "load/parquet/parquet_column.h"

#include <absl/container/flat_hash_map.h>
#include <parquet/column_page.h>
#include <parquet/exception.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory_resource>

namespace shellcube::load {
namespace {

// Small enough that a batch's buffers stay in the first-level cache.
constexpr std::size_t kBatchRows = 2048;

// A writer may give up on its dictionary in mid-chunk, and a ColumnReader doesn't say when.
class WatchedPages : public parquet::PageReader {
 public:
  // Whole pages before `first_row` are passed over without being decompressed.
  WatchedPages(std::unique_ptr<parquet::PageReader> pages, std::int64_t first_row)
      : pages_(std::move(pages)), rows_to_skip_(first_row) {
    if (first_row == 0) return;
    pages_->set_data_page_filter([this](const parquet::DataPageStats& page) {
      has_started_ |= page.num_values > rows_to_skip_;
      if (!has_started_) rows_to_skip_ -= page.num_values;
      return !has_started_;
    });
  }

  std::shared_ptr<parquet::Page> NextPage() override {
    std::shared_ptr<parquet::Page> page = pages_->NextPage();
    if (page && (page->type() == parquet::PageType::DATA_PAGE ||
                 page->type() == parquet::PageType::DATA_PAGE_V2)) {
      const auto encoding = static_cast<const parquet::DataPage&>(*page).encoding();
      is_coded_ = encoding == parquet::Encoding::RLE_DICTIONARY ||
                  encoding == parquet::Encoding::PLAIN_DICTIONARY;
    }
    return page;
  }
  void set_max_page_header_size(std::uint32_t size) override {
    pages_->set_max_page_header_size(size);
  }

  [[nodiscard]] bool is_coded() const { return is_coded_; }
  [[nodiscard]] std::int64_t rows_to_skip() const { return rows_to_skip_; }

 private:
  std::unique_ptr<parquet::PageReader> pages_;
  std::int64_t rows_to_skip_;
  bool has_started_ = false;
  bool is_coded_ = false;
};

struct Storage {
  std::shared_ptr<parquet::ColumnReader> reader;  // Owns the dictionary.
  std::pmr::monotonic_buffer_resource plain_values;
};

template <class Physical>
class ColumnDecoder {
 public:
  ColumnDecoder(const parquet::ColumnDescriptor& column, std::unique_ptr<WatchedPages> pages,
                bool repeats)
      : column_(column), pages_(*pages), repeats_(repeats) {
    storage_->reader = parquet::ColumnReader::Make(&column, std::move(pages));
    reader_ = static_cast<parquet::TypedColumnReader<Physical>*>(storage_->reader.get());
    cells_.owner = storage_;
  }

  Cells Read(std::size_t rows) {
    if (reader_->HasNext()) reader_->Skip(pages_.rows_to_skip());
    cells_.codes.resize(rows);
    for (std::size_t row = 0; row < rows;) {
      if (!reader_->HasNext()) throw parquet::ParquetException("a column ends early");
      const auto wanted = static_cast<std::int64_t>(std::min(kBatchRows, rows - row));
      const Batch batch = pages_.is_coded() ? ReadCoded(wanted) : ReadPlain(wanted);
      if (batch.rows == 0) throw parquet::ParquetException("a page is empty");
      Spread(batch, &cells_.codes[row]);
      row += batch.rows;
    }
    return std::move(cells_);
  }

 private:
  using T = typename Physical::c_type;

  // Its values' codes are `base` plus indices_[0] to indices_[values - 1].
  struct Batch {
    std::int64_t rows = 0;
    std::int64_t values = 0;
    std::uint32_t base = 0;
  };

  std::string_view BytesOf(const T& value) const {
    if constexpr (std::is_same_v<T, parquet::ByteArray>) {
      return {reinterpret_cast<const char*>(value.ptr), value.len};
    } else if constexpr (std::is_same_v<T, parquet::FixedLenByteArray>) {
      return {reinterpret_cast<const char*>(value.ptr),
              static_cast<std::size_t>(column_.type_length())};
    } else {
      return {reinterpret_cast<const char*>(&value), sizeof value};
    }
  }

  Batch ReadCoded(std::int64_t wanted) {
    Batch batch;
    const T* dictionary = nullptr;
    std::int32_t size = 0;
    batch.rows = reader_->ReadBatchWithDictionary(wanted, defined_.data(), nullptr, indices_.data(),
                                                  &batch.values, &dictionary, &size);
    if (dictionary_base_ == 0) {
      dictionary_base_ = cells_.entries.size();
      cells_.entries.reserve(dictionary_base_ + size);
      for (const T& value : std::span(dictionary, size)) cells_.entries.push_back(BytesOf(value));
    }
    std::uint32_t highest = 0;
    for (std::int64_t i = 0; i < batch.values; ++i) {
      highest = std::max(highest, static_cast<std::uint32_t>(indices_[i]));
    }
    if (batch.values > 0 && std::cmp_greater_equal(highest, size)) {
      throw parquet::ParquetException("a page points past its dictionary");
    }
    batch.base = dictionary_base_;
    return batch;
  }

  Batch ReadPlain(std::int64_t wanted) {
    Batch batch;
    batch.rows =
        reader_->ReadBatch(wanted, defined_.data(), nullptr, values_.data(), &batch.values);
    for (std::int64_t i = 0; i < batch.values; ++i) indices_[i] = CodeOf(BytesOf(values_[i]));
    return batch;
  }

  std::int32_t CodeOf(std::string_view value) {
    if (repeats_) {
      if (const auto known = plain_codes_.find(value); known != plain_codes_.end()) {
        return known->second;
      }
    }
    auto* copy = static_cast<char*>(storage_->plain_values.allocate(value.size() + 1, 1));
    std::ranges::copy(value, copy);
    const auto code = static_cast<std::int32_t>(cells_.entries.size());
    cells_.entries.emplace_back(copy, value.size());
    if (repeats_) plain_codes_.emplace(cells_.entries.back(), code);
    return code;
  }

  // Puts the batch's NULLs between its values, with no branch that the data decides.
  void Spread(const Batch& batch, std::uint32_t* codes) const {
    if (batch.values == batch.rows) {
      for (std::int64_t row = 0; row < batch.rows; ++row) codes[row] = indices_[row] + batch.base;
      return;
    }
    std::size_t next = 0;
    for (std::int64_t row = 0; row < batch.rows; ++row) {
      const std::uint32_t is_defined = defined_[row] & 1;
      codes[row] = (indices_[next] + batch.base) & -is_defined;
      next += is_defined;
    }
  }

  const parquet::ColumnDescriptor& column_;
  const WatchedPages& pages_;
  const bool repeats_;
  std::shared_ptr<Storage> storage_ = std::make_shared<Storage>();
  parquet::TypedColumnReader<Physical>* reader_ = nullptr;
  Cells cells_;
  std::uint32_t dictionary_base_ = 0;
  absl::flat_hash_map<std::string_view, std::int32_t> plain_codes_;
  std::array<std::int16_t, kBatchRows> defined_{};
  std::array<std::int32_t, kBatchRows> indices_{};
  std::array<T, kBatchRows> values_{};
};

}  // namespace

Cells ReadParquetColumn(const parquet::ColumnDescriptor& column,
                        std::unique_ptr<parquet::PageReader> pages, std::int64_t first_row,
                        std::size_t rows, bool repeats) {
  const auto read = [&]<class Physical> {
    auto watched = std::make_unique<WatchedPages>(std::move(pages), first_row);
    return ColumnDecoder<Physical>(column, std::move(watched), repeats).Read(rows);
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

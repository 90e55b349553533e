// Turns the rows of a CSV piece into dictionary-coded columns, while their text is still in cache.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <memory_resource>
#include <span>
#include <string_view>
#include <vector>

#include "load/cells.h"
#include "load/csv/csv_cut.h"
#include "load/csv/csv_dialect.h"
#include "load/csv/field_reader.h"

namespace arrow::csv {
class BlockParser;
}

namespace shellcube::load {

// Quotes, spaces and words for NULL are dealt with once for each distinct field, and not in each
// row. Thread-safety: one thread adds rows, and then any may take a column.
class CsvColumns {
 public:
  // Requires: both outlive this.
  CsvColumns(const CsvDialect& dialect, const ReadOptions& options);

  // Requires: kKeyBytes may be read past the last field.
  void Add(const char* text, const FieldList& list);
  void Add(const arrow::csv::BlockParser& parsed);

  [[nodiscard]] std::size_t rows() const { return rows_; }

  // These four are for a column that hasn't been taken.
  [[nodiscard]] std::span<const Cells::Doubt> DoubtsOf(std::size_t column) const {
    return columns_[column].doubts;
  }
  [[nodiscard]] std::span<const std::string_view> EntriesOf(std::size_t column) const {
    return columns_[column].entries;
  }
  [[nodiscard]] std::uint32_t CodeAt(std::size_t row, std::size_t column) const {
    return tiles_[row / kTileRows][(column * kTileRows) + (row % kTileRows)];
  }
  [[nodiscard]] std::string_view At(std::size_t row, std::size_t column) const {
    return columns_[column].entries[CodeAt(row, column)];
  }

  // Requires: each column is taken at most once.
  Cells Take(std::size_t column);

  static constexpr std::size_t kKeyBytes = 24;

 private:
  static constexpr std::size_t kFewTimes = 2048;

  // A field as it is written, if it is short enough, followed by zeros.
  struct alignas(32) Slot {
    std::array<std::uint64_t, kKeyBytes / 8> words{};
    std::uint32_t size = 0;  // 0 if the slot is free.
    std::uint32_t code = 0;
  };
  // All that the look-up of a known field touches.
  struct Table {
    Slot* slots = nullptr;
    std::uint32_t mask = 0;
    std::uint32_t used = 0;
  };
  struct Column {
    std::vector<std::string_view> entries = {{}};
    absl::flat_hash_map<std::string_view, std::uint32_t> by_value;  // For what no slot can hold.
    std::vector<std::string_view> null_words;
    std::vector<Cells::Doubt> doubts;
    bool has_times = false;

    // Times that differ so often cost more to look up than to convert again.
    [[nodiscard]] bool SeldomRepeats() const { return has_times && entries.size() > kFewTimes; }
  };

  static Slot KeyOf(std::string_view field);
  static std::uint32_t HashOf(const Slot& key);
  static Slot* SlotFor(const Table& table, const Slot& key, std::uint32_t hash);
  std::uint32_t CodeOfUnknown(std::size_t column, std::string_view field);
  void Grow(std::size_t column);
  std::uint32_t CodeOfValue(std::size_t column, FieldReader::Field field);
  std::uint32_t AddEntry(std::size_t column, FieldReader::Field field);
  template <class T>
  T* Zeros(std::size_t count);
  // Where a row's code in column 0 is. Each further column's is kTileRows on.
  std::uint32_t* CodesOf(std::size_t row);

  // Codes are kept in tiles that fit in cache, since rows arrive across all the columns. An odd
  // number of cache lines keeps the columns from competing for the same sets.
  static constexpr std::size_t kTileRows = 15 * std::size_t{16};

  FieldReader reader_;
  std::shared_ptr<std::pmr::memory_resource> memory_;  // Of slots, tiles and values.
  std::vector<Table> tables_;
  std::vector<Column> columns_;
  std::vector<Slot> keys_;  // Of one row, each with its hash in place of a code.
  std::vector<std::uint32_t*> tiles_;
  std::size_t rows_ = 0;
};

}  // namespace shellcube::load

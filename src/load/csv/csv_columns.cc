#include "load/csv/csv_columns.h"

#include <arrow/csv/parser.h>

#include <algorithm>
#include <cstring>

#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr std::size_t kFirstSlots = 64;
// Smaller tables are kept very sparse, since a second probe costs a mispredicted branch.
constexpr std::size_t kFewSlots = 512;

// From its middle minus n on, it has n bytes of ones and then zeros.
constexpr auto kKeyMasks = [] {
  std::array<std::uint8_t, 2 * CsvColumns::kKeyBytes> masks{};
  std::fill_n(masks.begin(), CsvColumns::kKeyBytes, 0xff);
  return masks;
}();

std::uint64_t WordAt(const void* bytes, std::size_t index) {
  std::uint64_t word = 0;
  std::memcpy(&word, static_cast<const char*>(bytes) + (index * sizeof word), sizeof word);
  return word;
}

std::uint64_t FoldedProduct(std::uint64_t a, std::uint64_t b) {
  const unsigned __int128 product = static_cast<unsigned __int128>(a) * b;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

}  // namespace

CsvColumns::CsvColumns(const CsvDialect& dialect, const ReadOptions& options)
    : reader_(dialect, options),
      memory_(std::make_shared<std::pmr::monotonic_buffer_resource>()),
      tables_(dialect.columns.size()),
      columns_(tables_.size()),
      keys_(tables_.size()) {
  for (std::size_t column = 0; column < tables_.size(); ++column) {
    Grow(column);
    const pb::ColumnSchema* declared = dialect.names.Find(dialect.columns[column].name);
    columns_[column].has_times = declared != nullptr && schema::IsTimestamp(declared->type());
  }
}

template <class T>
T* CsvColumns::Zeros(std::size_t count) {
  T* items = std::pmr::polymorphic_allocator<T>(memory_.get()).allocate(count);
  std::uninitialized_value_construct_n(items, count);
  return items;
}

[[gnu::always_inline]] inline CsvColumns::Slot CsvColumns::KeyOf(std::string_view field) {
  const std::uint8_t* mask = &kKeyMasks[kKeyBytes - std::min(field.size(), kKeyBytes)];
  const auto word = [&](std::size_t i) { return WordAt(field.data(), i) & WordAt(mask, i); };
  return {.words = {word(0), word(1), word(2)}, .size = static_cast<std::uint32_t>(field.size())};
}

[[gnu::always_inline]] inline std::uint32_t CsvColumns::HashOf(const Slot& key) {
  const auto [a, b, c] = key.words;
  const std::uint64_t mixed = FoldedProduct(a ^ 0x9e3779b97f4a7c15, b ^ 0xbf58476d1ce4e5b9) ^ c;
  return (mixed * 0x94d049bb133111eb) >> 32;
}

// The key's slot, or the free one where it belongs.
[[gnu::always_inline]] inline CsvColumns::Slot* CsvColumns::SlotFor(const Table& table,
                                                                    const Slot& key,
                                                                    std::uint32_t hash) {
  const auto [a, b, c] = key.words;
  for (;; ++hash) {
    Slot* slot = &table.slots[hash & table.mask];
    const auto [x, y, z] = slot->words;
    if (((x ^ a) | (y ^ b) | (z ^ c) | (slot->size ^ key.size)) == 0) [[likely]] {
      return slot;
    }
    if (slot->size == 0) return slot;
  }
}

// Hundreds of tables don't stay in cache together, so a whole row's slots are asked for first.
void CsvColumns::Add(const char* text, const FieldList& list) {
  const Table* const tables = tables_.data();
  std::size_t first = 1;
  for (const auto [first_separator, end] : list.rows) {
    Slot* key = keys_.data();
    for (std::size_t index = first; index < end; ++index, ++key) {
      const Table& table = tables[list.fields[index].separator - first_separator];
      *key = KeyOf(list.Text(text, index));
      key->code = HashOf(*key);
      __builtin_prefetch(&table.slots[key->code & table.mask]);
    }
    std::uint32_t* const codes = CodesOf(rows_++);
    for (key = keys_.data(); first < end; ++first, ++key) {
      const std::size_t column = list.fields[first].separator - first_separator;
      const Slot* slot = SlotFor(tables[column], *key, key->code);
      codes[column * kTileRows] =
          slot->size != 0 ? slot->code : CodeOfUnknown(column, list.Text(text, first));
    }
  }
}

void CsvColumns::Add(const arrow::csv::BlockParser& parsed) {
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    std::size_t row = rows_;
    std::ignore = parsed.VisitColumn(
        static_cast<int>(column), [&](const std::uint8_t* data, std::uint32_t size, bool quoted) {
          const std::string_view value(reinterpret_cast<const char*>(data), size);
          CodesOf(row++)[column * kTileRows] =
              CodeOfValue(column, reader_.Unquoted(column, value, quoted));
          return arrow::Status::OK();
        });
  }
  rows_ += parsed.num_rows();
}

Cells CsvColumns::Take(std::size_t column) {
  Cells cells{.entries = std::move(columns_[column].entries),
              .null_words = std::move(columns_[column].null_words),
              .owner = memory_,
              .doubts = std::move(columns_[column].doubts)};
  cells.codes.reserve(tiles_.size() * kTileRows);
  for (const std::uint32_t* tile : tiles_) {
    const std::span codes(tile + (column * kTileRows), kTileRows);
    cells.codes.insert(cells.codes.end(), codes.begin(), codes.end());
  }
  cells.codes.resize(rows_);
  return cells;
}

std::uint32_t* CsvColumns::CodesOf(std::size_t row) {
  if (row / kTileRows == tiles_.size()) {
    tiles_.push_back(Zeros<std::uint32_t>(columns_.size() * kTileRows));
  }
  return &tiles_[row / kTileRows][row % kTileRows];
}

[[gnu::noinline]] std::uint32_t CsvColumns::CodeOfUnknown(std::size_t column,
                                                          std::string_view field) {
  const FieldReader::Field value = reader_.Written(column, field);
  if (field.size() > kKeyBytes || columns_[column].SeldomRepeats())
    return CodeOfValue(column, value);
  Table& table = tables_[column];
  if (++table.used * (table.mask < kFewSlots ? 8 : 2) > table.mask) Grow(column);
  Slot key = KeyOf(field);
  key.code = value.text.empty() ? CodeOfValue(column, value) : AddEntry(column, value);
  return (*SlotFor(table, key, HashOf(key)) = key).code;
}

void CsvColumns::Grow(std::size_t column) {
  Table& table = tables_[column];
  const std::span<const Slot> old(table.slots, table.slots == nullptr ? 0 : table.mask + 1);
  const std::size_t count = std::max(kFirstSlots, 4 * old.size());
  table.slots = Zeros<Slot>(count);
  table.mask = count - 1;
  for (const Slot& slot : old) {
    if (slot.size != 0) *SlotFor(table, slot, HashOf(slot)) = slot;
  }
}

[[gnu::noinline]] std::uint32_t CsvColumns::CodeOfValue(std::size_t column,
                                                        FieldReader::Field field) {
  Column& own = columns_[column];
  if (field.null_word != nullptr && !std::ranges::contains(own.null_words, *field.null_word))
    own.null_words.emplace_back(*field.null_word);
  if (field.text.empty()) return Cells::kNull;
  // The same text may be beyond doubt elsewhere, inside quotes.
  if (field.doubt != nullptr) return AddEntry(column, field);
  if (own.SeldomRepeats()) return AddEntry(column, field);
  if (const auto known = own.by_value.find(field.text); known != own.by_value.end()) {
    return known->second;
  }
  const std::uint32_t code = AddEntry(column, field);
  own.by_value.emplace(own.entries[code], code);
  return code;
}

std::uint32_t CsvColumns::AddEntry(std::size_t column, FieldReader::Field field) {
  auto* copy = static_cast<char*>(memory_->allocate(field.text.size(), 1));
  std::ranges::copy(field.text, copy);
  Column& own = columns_[column];
  const auto code = static_cast<std::uint32_t>(own.entries.size());
  own.entries.emplace_back(copy, field.text.size());
  if (field.doubt != nullptr) own.doubts.push_back({.code = code, .problem = *field.doubt});
  return code;
}

}  // namespace shellcube::load

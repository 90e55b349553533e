// The dictionary while a load is adding to it.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "proto/dictionary.pb.h"
#include "proto/table.pb.h"
#include "schema/delta_cutter.h"

namespace shellcube::load {

// Add and Note are code::kOutOfMemory once it would take half of the memory that the process may
// use. Thread-safety: any number of threads. Each call takes one lock, so give it many labels.
class LabelBook {
 public:
  using Numbers = std::vector<std::int64_t>;
  using Assigner = std::function<Result<Numbers>(const pb::DictionaryDelta& labels)>;

  static constexpr std::int64_t kUnknown = -1;

  // `stored` is the committed dictionary. Only the table's one writer may number new labels. Any
  // other process gives an `assigner` that asks the writer, and then `stored` is just a cache.
  LabelBook(const pb::TableSchema& schema, pb::DictionaryDelta stored, Assigner assigner = {});
  ~LabelBook();

  // So many rows are no facts, or won't be once the load commits. Each may have the last use of a
  // value, so a level may have that many more until the purge, up to twice its limit.
  // Requires: no other thread uses it yet.
  void AllowForRemoved(std::uint64_t rows);

  // Each label's number, or kUnknown. Here and below, requires: Has(column).
  Numbers Find(std::uint32_t column, std::span<const std::string_view> labels);

  // Each label's number, column after column. Those that are new get their column's next numbers,
  // in bytewise order. An assigner is called once. Requires: the labels are well formed.
  Result<Numbers> Add(const pb::DictionaryDelta& labels);

  // Records values of a level that isn't text.
  Status Note(std::uint32_t column, std::span<const std::int64_t> values);

  // Whether it is a level or the entity.
  [[nodiscard]] bool Has(std::uint32_t column) const { return pages_.contains(column); }

  // About the memory that it takes.
  [[nodiscard]] std::uint64_t HeldBytes() const { return held_bytes_; }

  // What `stored` lacks. With an assigner, only the values.
  Status WriteAdditions(schema::DeltaCutter& out) const;
  // The same, as one delta, for when it is known to be small.
  [[nodiscard]] pb::DictionaryDelta Additions() const;

 private:
  struct Page;
  Status Hold(std::size_t values, std::size_t text_bytes);
  Page& PageOf(std::uint32_t column);
  Result<Numbers> Assign(std::uint32_t column, std::span<const std::string_view> labels);

  Assigner assigner_;
  std::map<std::uint32_t, std::unique_ptr<Page>> pages_;
  std::atomic<std::size_t> label_bytes_ = 0;
  std::atomic<std::uint64_t> held_bytes_ = 0;
};

}  // namespace shellcube::load

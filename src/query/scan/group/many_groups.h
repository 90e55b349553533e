// Groups rows whose groups are too many for the cache. Each row's keys and arguments wait in the
// queue of its hash partition, and the queues are totalled one at a time, each in the cache.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "query/merge/partitioned_merge.h"
#include "query/scan/filter/condition.h"
#include "query/scan/group/grouper.h"
#include "query/scan/group/queue_totals.h"

namespace shellcube::query::scan {

class ManyGroups {
 public:
  // Between slices, queues are totalled once they have a small share of `memory_limit_bytes`, and
  // several rows for each group so far. Requires: `widths` came from the plan, which must outlive
  // this.
  ManyGroups(const ManyGroupsPlan& plan, std::span<const int> widths,
             std::size_t memory_limit_bytes);

  void Bind(Source& source);
  // Returns false, having forgotten the whole of this slice, if a key has outgrown its width.
  // Then only KeyValues and Finish may be called.
  Result<bool> Add(Selection& selection);
  void EndSlice(std::size_t entities);

  // How many values each key has had.
  [[nodiscard]] std::vector<std::size_t> KeyValues() const;
  [[nodiscard]] std::size_t memory_bytes() const;

  // Totals the queues of all at once, which spares a merge. Gives one table, or one for each if
  // their keys together have too many values. Groups are in order of partition. Requires: they have
  // one plan, and have had different slices.
  static std::vector<GroupTable> Finish(std::span<ManyGroups* const> all);

 private:
  // Where a code has a key's number.
  struct Field {
    int shift = 0;
    int width = 0;

    [[nodiscard]] std::uint64_t most() const { return (std::uint64_t{1} << width) - 1; }
    [[nodiscard]] std::uint32_t Of(std::uint64_t code) const { return (code >> shift) & most(); }
  };
  struct Key {
    KeyReader reader;
    Field field;
    // By number: the value, its share in a row's partition, and its number among all threads'.
    Column values;
    WorkVector<std::uint8_t> partitions;
    WorkVector<std::uint32_t> common_numbers;
    int common_shift = 0;
  };
  struct CommonKey {
    Field field;
    Column values;
  };
  struct Partition {
    std::vector<std::unique_ptr<std::uint64_t[]>> pages;  // NOLINT(*-avoid-c-arrays)
    std::size_t rows_before_slice = 0;
    CodedGroups groups;  // Of the rows that have left the queue.
  };
  // Where a queue's next row goes.
  struct End {
    std::uint64_t* next = nullptr;
    std::uint64_t* page_end = nullptr;
  };

  Result<bool> ReadKeys(Selection& selection, std::uint64_t* codes, std::uint8_t* partitions);
  // Sets its flag in the codes, and gives its value for every row if it has a word.
  Result<const std::int64_t*> ReadInput(std::size_t index, Selection& selection,
                                        std::uint64_t* codes) const;
  [[gnu::noinline]] void AddPage(std::size_t partition);
  [[nodiscard]] std::size_t RowsWaiting(std::size_t partition) const;
  void ForgetSlice();
  // Drops the flags and, with `is_shared`, gives each key its common number.
  void Recode(std::span<const std::uint64_t> codes, bool is_shared, std::uint64_t* out) const;
  // One alone keeps its own numbers and fields.
  static std::vector<CommonKey> NumberInCommon(std::span<ManyGroups* const> all);
  // Moves one partition into `totals`, and begins to fetch the one that will follow it.
  void Drain(std::size_t index, bool is_shared, const Partition& following, QueueTotals& totals);
  // Takes all that they have of one partition.
  static CodedGroups Total(std::span<ManyGroups* const> all, std::size_t index,
                           std::size_t groups_of_last);

  const ManyGroupsPlan& plan_;
  std::size_t queue_bytes_;
  std::vector<Key> keys_;
  std::vector<Filter> filters_;  // By input.
  std::array<Partition, kPartitions> partitions_;
  std::array<End, kPartitions> ends_;
  std::size_t pages_ = 0;
  std::size_t groups_ = 0;
  std::int64_t entities_before_ = 0;
};

}  // namespace shellcube::query::scan

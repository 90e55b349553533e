// Groups rows whose groups are too many for the cache. Each row's keys and arguments wait in the
// queue of its hash partition, and the queues are totalled one at a time, each in the cache.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/partitioned_merge.h"
#include "query/scan/condition.h"
#include "query/scan/grouper.h"

namespace shellcube::query::scan {

// A row waits as a code and some words. The code has the numbers of its keys, and above them a flag
// for each input that the row has. Immutable, and shared by all threads.
struct ManyGroupsPlan {
  // What some aggregates read: the rows that pass a filter, and have a value if there is an `arg`.
  struct Input {
    Condition filter;
    const pb::Expr* arg = nullptr;
    bool is_entity = false;
    std::size_t word = 0;  // Where its value waits. Word 0 is the code, and here means nowhere.
    std::uint64_t flag = 0;
  };
  struct Output {
    pb::Aggregate::Function function;
    StateKind kind;
    std::size_t input;
  };

  // Nothing, unless the cuboid has one set of several keys, with only counts, sums, minima and
  // maxima of a few inputs. `keys` has its keys, and both must outlive the plan.
  static std::optional<ManyGroupsPlan> For(const pb::Cuboid& cuboid, const pb::Cuboid& keys);

  // The bits of a code for each key, if they can hold well over that many values of each.
  [[nodiscard]] std::optional<std::vector<int>> WidthsFor(
      std::span<const std::size_t> values) const;

  std::vector<const pb::Expr*> keys;
  std::vector<Input> inputs;
  std::vector<Output> outputs;
  std::size_t words = 1;
};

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
  // Its groups are in order of partition.
  GroupTable Finish();

 private:
  // Each word of a page's rows is an array. No power of two, or the queues' ends share cache sets.
  static constexpr std::size_t kPageRows = 640;

  struct Key {
    KeyReader reader;
    int shift = 0;
    int width = 0;
    Column values;                         // By number,
    std::vector<std::uint8_t> partitions;  // and the share of each in a row's partition.
  };
  struct Partition {
    std::vector<std::unique_ptr<std::uint64_t[]>> pages;  // NOLINT(*-avoid-c-arrays)
    std::size_t rows_before_slice = 0;
    // The groups of the rows that have left the queue.
    std::vector<std::uint64_t> codes;
    std::vector<States> states;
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
  void Total(std::size_t index);

  const ManyGroupsPlan& plan_;
  std::size_t queue_bytes_;
  std::vector<Key> keys_;
  std::vector<Filter> filters_;  // By input.
  std::array<Partition, kPartitions> partitions_;
  std::array<End, kPartitions> ends_;
  std::size_t pages_ = 0;
  std::size_t groups_ = 0;
  std::size_t groups_in_last_ = 0;  // Of the partition that was totalled last.
  std::int64_t entities_before_ = 0;
};

}  // namespace shellcube::query::scan

// Counts the entities of a cuboid's groups from cells, for any number of slices.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/work_vector.h"
#include "query/cells/choice.h"
#include "query/cells/finder.h"
#include "query/expression/look_ups.h"
#include "query/merge/partial.h"
#include "query/scan/group/numbering.h"
#include "query/scan/group/tuple_numbering.h"
#include "query/scan/source.h"

namespace shellcube::query::cells {

// Numbers the combinations of any number of keys, for any number of rows.
class Combinations {
 public:
  struct Key {
    std::span<const std::uint32_t> numbers;
    std::size_t count = 0;  // More than any of them, and no less than last time.
  };

  WorkVector<std::uint32_t> Number(std::span<const Key> keys, std::size_t rows);

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::uint32_t NumberOf(std::size_t key, std::uint32_t combination) const {
    return tuples_ ? tuples_->NumbersOf(key)[combination] : combination;
  }
  [[nodiscard]] std::size_t memory_bytes() const { return tuples_ ? tuples_->memory_bytes() : 0; }

 private:
  std::optional<scan::TupleNumbering> tuples_;
  std::size_t size_ = 0;
};

// About how long Counter::Add would take.
double CountingNs(const Question& question, std::size_t sets, const Found& found,
                  const Choice& choice);
// Whether it could count facts too, which it can't where sets are intersected.
bool CountsFacts(const Question& question, const Found& found);

class Counter {
 public:
  // Both must outlive this. Requires: each aggregate counts entities or facts, with no filter.
  Counter(const pb::Cuboid& cuboid, const Question& question);

  // Requires: `found` is complete, and `choice` is of its main cells.
  void Add(const Found& found, const Choice& choice, const scan::Entities& entities,
           bool with_facts);

  [[nodiscard]] Partial Finish() const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  using Numbers = WorkVector<std::uint32_t>;
  // A key's number in each piece, or else in each entity.
  struct KeyNumbers {
    Numbers numbers;
    bool is_of_entity = false;
  };
  struct Set {
    Combinations groups;
    WorkVector<std::int64_t> entities;
    WorkVector<std::int64_t> facts;
  };

  KeyNumbers NumberKey(std::size_t key, const Found& found, const Choice& choice);
  void AddToSet(std::size_t index, std::span<const KeyNumbers> keys, const Cells& cells,
                const Choice& choice, std::span<const Word> passing, bool with_facts);

  const pb::Cuboid& cuboid_;
  const Question& question_;
  std::vector<scan::ValueNumbering> numberings_;
  std::vector<Set> sets_;
  std::vector<LookUps> look_ups_;
};

}  // namespace shellcube::query::cells

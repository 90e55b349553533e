// What a pass asks, in the terms that cells can answer, and the cells that it takes.
#pragma once

#include <optional>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/cells/store.h"
#include "query/scan/filter/condition.h"

namespace shellcube::query::cells {

// Immutable, and shared by all threads. It points into the pass's plan.
struct Question {
  enum class Kind : std::uint8_t {
    kEntities,          // Each group's entities.
    kEntitiesAndFacts,  // Its facts too, if the same cells can count them.
    kOfEachEntity,      // Each entity's count of facts, or least or greatest label.
  };
  struct Test {
    ColumnId column{};
    const scan::ValueFilter* set = nullptr;
    bool is_negated = false;
    bool is_range = false;
  };
  struct Key {
    const pb::Expr* expr = nullptr;  // Any number of look-ups of the column.
    ColumnId column{};
  };

  // Gives nothing if a condition or a key has another form.
  static std::optional<Question> Of(Kind kind, const scan::Condition& filter,
                                    const pb::Cuboid& cuboid);

  Kind kind{};
  std::vector<Test> tests;
  std::vector<const pb::Expr*> entity_tests;  // Each IsOfEntity.
  std::vector<Key> keys;
  std::optional<ColumnId> compared;  // The level whose least or greatest label is wanted.
  bool needs_counts = true;          // Otherwise it matters only whether an entity has any fact.
};

// How a question uses one dimension.
struct Use {
  Levels levels;                     // All of them.
  std::vector<std::size_t> members;  // Of each level, in the slice's largest run that has it.
  std::size_t depth = 0;             // How many levels it takes to apply the tests and keys,
  std::size_t key_depth = 0;         // and the keys alone.
  bool has_only_ranges = true;
  bool is_compared = false;
  bool is_by_entity = false;    // As the run stores it, which it would if it were constant.
  bool seems_constant = false;  // For each entity. Only cells can show that it is.

  [[nodiscard]] Levels Top(std::size_t count) const {
    return {levels.begin(), levels.begin() + count};
  }
};

// Gives nothing unless every column that the question names is a level.
std::optional<std::vector<Use>> UsesOf(const Question& question, const Slice& slice);

struct Needs {
  Need main;
  // Dimensions that are constant for each entity need no axis in `main`, as its sets can be
  // intersected with theirs.
  std::vector<Need> constants;
  double groups = 1;  // At most.
};

// Gives nothing if the cells would be nearly as many as the facts.
std::optional<Needs> NeedsOf(const Question& question, std::span<const Use> uses,
                             const Slice& slice);

}  // namespace shellcube::query::cells

// Puts exchanges between steps that were lowered as if one node had all the rows: see
// docs/internals/exchanges.md.
//
// From the bottom up, it knows of each step by what its rows are spread. Where that doesn't bring
// together the rows that the next step combines, they are exchanged by that step's keys.
#pragma once

#include "postgres/steps/step.h"

namespace shellcube::postgres {

struct Equated {
  Node* own;
  Node* other;
  const OpExpr* test;
  bool matches_null;
};
// The equalities of a value of `rows` with one that reads none of them, where equal values can be
// given equal hashes.
Vector<Equated> EqualitiesOf(const Step& rows, List* conditions);

class Exchanges {
 public:
  // One of the values that decide a row's owner, as expressions of its columns.
  struct Key {
    List* always = NIL;
    List* or_null = NIL;  // These may be NULL whatever it is.
  };

  // Gives a step that stands for `rows`, which are about one entity at a time, until Place.
  // Conditions pass through it.
  Step* MarkLocal(Step* rows, Key entity);
  // Of a copy of a WITH query, which must settle ties as the other copies do.
  void NoteCopy(const Step& rows);

  // Returns the obstacle, if there is one. The steps are then left in pieces.
  const char* Place(Step*& last);

 private:
  // How a step's rows are spread.
  struct Spread {
    enum class Kind : std::uint8_t {
      kEverywhere,  // Every owner has them all.
      kByEntity,    // It has one key.
      kByHash,
    };
    Kind kind = Kind::kEverywhere;
    Vector<Key> keys;
    // Rows that agree on any one of these have one owner too, since they come from one row.
    List* identities = NIL;
    bool is_unique =
        false;  // Whether no two rows agree on one, so that it holds after an exchange.
    Vector<Step*> exchanges;  // That made the hashes.
    int depth = 0;            // The most exchanges that a row has passed.
    std::int64_t rows = 0;    // Expected, or 0.
  };
  // Rows that are to meet others.
  struct Input {
    void Add(Node* key, bool matches_null);
    // Whether rows that are equal at that position agree on the key.
    [[nodiscard]] bool Decides(int position, const Key& key) const;

    Step** rows;
    Spread spread;
    List* keys = NIL;  // Only rows for which these are equal, position by position, must meet.
    Bitmapset* match_nulls = nullptr;  // The positions where NULL equals NULL.
  };
  // A part of a join's second input that stands alone, and what its rows must pass to matter.
  struct Leaf {
    Step** rows;
    List* conditions;
  };

  // These take a step that reads no column from outside itself.
  Spread SpreadOf(Step*& step);
  // The same, once it has given rows that every owner would have to just one.
  Spread OwnedSpreadOf(Step*& step);
  Spread OfGroup(Step& group);
  Spread OfPartitions(Step& step);
  Spread OfSetOperation(Step& step);
  Spread OfJoin(Step& join);
  static bool SuitOneOwner(const Spread& searchers, const Spread& searched);
  void FindLeaves(Step*& step, List* conditions, Vector<Leaf>& leaves);
  // Gives them all one more key, if equalities connect them all with that value of the first.
  static void AddKey(Node* value, std::span<const Leaf> leaves, std::span<Input> inputs);

  // Afterwards rows that agree on the keys have one owner.
  Spread Together(Step*& rows, const List* keys);
  // Likewise across the inputs, whose spreads then have the same keys.
  void Meet(std::span<Input> inputs);
  bool MeetAtEntities(std::span<Input> inputs);
  // For each of the spread's keys, its position among the input's. Nothing if one is missing.
  static std::optional<Vector<int>> PositionsOf(const Input& input);
  Spread Exchange(Step*& rows, const Spread& before, List* keys, bool to_entities = false);

  Spread Refuse(const char* obstacle);

  Vector<std::pair<const Step*, Key>> marks_;
  Vector<const Step*> copied_;
  std::int64_t last_number_ = 0;
  const char* obstacle_ = nullptr;
};

}  // namespace shellcube::postgres

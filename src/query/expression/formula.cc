#include "query/expression/formula.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/memory_account.h"
#include "query/decimal/program.h"
#include "query/expression/expression.h"
#include "query/expression/scalar_operators.h"
#include "query/expression/texts.h"
#include "query/scan/scratch.h"

namespace shellcube::query {
namespace {

using pb::Expr;

constexpr std::size_t kChunkWords = 16;
constexpr std::int64_t kDenseNull = std::numeric_limits<std::int64_t>::min();

// For one map, of which each of a scan's threads has its own.
std::size_t MostTableBytes() { return std::max<std::size_t>(memory::Limit() / 128, 1 << 20); }

// A bit for each row of a chunk.
struct Bits {
  static Bits All() { return ~Bits(); }

  template <class Combine>
  [[nodiscard]] Bits With(const Bits& other, Combine combine) const {
    Bits result;
    std::ranges::transform(words, other.words, result.words.begin(), combine);
    return result;
  }
  Bits operator&(const Bits& other) const { return With(other, std::bit_and()); }
  Bits operator|(const Bits& other) const { return With(other, std::bit_or()); }
  Bits operator~() const {
    return With(*this, [](Word word, Word) { return ~word; });
  }
  [[nodiscard]] bool Any() const { return std::ranges::fold_left(words, 0UL, std::bit_or()) != 0; }
  [[nodiscard]] bool Has(std::size_t row) const { return fragment::TestBit(words.data(), row); }

  // Stops at the first row for which `visit` fails.
  template <class Visit>
  Status ForEach(Visit visit) const {
    for (std::size_t w = 0; w < kChunkWords; ++w) {
      for (Word word = words[w]; word != 0; word &= word - 1) {
        SC_TRY(visit((64 * w) + std::countr_zero(word)));
      }
    }
    return {};
  }

  std::array<Word, kChunkWords> words{};
};

struct Operand {
  Input rows;
  Bits present;
};

bool IsCondition(const Expr& expr) {
  return expr.op() >= Expr::IN_SET && expr.op() <= Expr::LESS_OR_EQUAL;
}

Input Repeated(const std::array<std::int64_t, Input::kConstantRows>& copies) {
  return {.values = copies.data(), .mask = Input::kConstant};
}

template <std::int64_t kValue>
Input Constant() {
  static constexpr std::array kCopies{kValue, kValue, kValue, kValue,
                                      kValue, kValue, kValue, kValue};
  return Repeated(kCopies);
}

// Where each value is among the keys, if it is. Requires: there are some, and they ascend.
template <class Key>
void FindPlaces(std::span<const Key> keys, std::span<const std::int64_t> values,
                std::uint32_t* places) {
  // A key's place is its distance from the first, less at most all the gaps.
  const std::uint64_t first = keys.front();
  const std::uint64_t gaps = keys.back() - first - (keys.size() - 1);
  auto size = static_cast<std::uint32_t>(std::min(gaps, keys.size() - 1) + 1);
  for (std::size_t i = 0; i < values.size(); ++i) {
    places[i] = static_cast<std::uint32_t>(
        std::min(std::max(values[i] - first, gaps) - gaps, keys.size() - size));
  }
  for (; size > 1; size -= size / 2) {
    const std::uint32_t half = size / 2;
    for (std::size_t i = 0; i < values.size(); ++i)
      places[i] += half * std::uint32_t{keys[places[i] + half] <= values[i]};
  }
}

}  // namespace

// Only `active` rows can fail, and what is said of the others means nothing.
class Formula::Chunk {
 public:
  Chunk(std::span<const Vector> leaves, std::size_t first_word, std::size_t words)
      : leaves_(leaves), first_word_(first_word), words_(words) {}

  // Requires: null, or the bits of all the rows.
  [[nodiscard]] Bits Within(const Word* all) const {
    Bits bits = Bits::All();
    if (all != nullptr) std::copy_n(all + first_word_, words_, bits.words.begin());
    return bits;
  }

  // The values are put in `room`, unless they are somewhere already.
  Result<Operand> Evaluate(const Part& part, const Bits& active, std::int64_t* room) const {
    if (part.leaf) {
      const Vector& leaf = leaves_[*part.leaf];
      return Operand{{leaf.values + (64 * first_word_)}, Within(leaf.present)};
    }
    switch (part.expr->op()) {
      case Expr::CONSTANT:
        return Operand{Repeated(part.constant), Bits::All()};
      case Expr::NULL_VALUE:
        return Operand{Repeated(part.constant), Bits()};
      case Expr::CASE:
        return Case(part, active, room);
      case Expr::LOOKUP:
        return Lookup(part, active, room);
      case Expr::COUNT_WITHIN:
        return CountWithin(part, active, room);
      case Expr::DECIMAL:
      case Expr::MD5:
      case Expr::HASH_TEXT:
        return OfMany(part, active, room);
      default:
        if (!IsCondition(*part.expr)) return Strict(part, active, room);
        std::fill_n(room, rows(), 0);
        CopyRows(Constant<1>(), SC_TRY(Test(part, active)).words.data(), words_, room);
        return Operand{{room}, Bits::All()};
    }
  }

  void Store(Input from, std::int64_t* into) const {
    if (from.mask == Input::kConstant) {
      std::fill_n(into, rows(), from[0]);
    } else if (from.values != into) {
      std::copy_n(from.values, rows(), into);
    }
  }

 private:
  [[nodiscard]] std::size_t rows() const { return 64 * words_; }
  [[nodiscard]] std::int64_t* Room() const { return scan::Take<std::int64_t>(rows()); }

  // A unary operator's argument is given twice.
  [[nodiscard]] Result<std::array<Operand, 2>> Arguments(const Part& part,
                                                         const Bits& active) const {
    const Operand left = SC_TRY(Evaluate(part.args[0], active, Room()));
    if (part.args.size() == 1) return std::array{left, left};
    const Operand right = SC_TRY(Evaluate(part.args[1], active, Room()));
    return std::array{left, right};
  }

  Result<Operand> Strict(const Part& part, const Bits& active, std::int64_t* room) const {
    const scan::ScratchFrame frame;
    const auto [left, right] = SC_TRY(Arguments(part, active));
    Bits doubtful;
    Apply(*part.expr, left.rows, right.rows, words_, room, doubtful.words.data());
    const Bits present = left.present & right.present;
    SC_TRY((doubtful & present & active).ForEach([&](std::size_t row) -> Status {
      room[row] = SC_TRY(ApplyToOne(*part.expr, left.rows[row], right.rows[row]));
      return {};
    }));
    return Operand{{room}, present};
  }

  // For the operators that take any number of arguments, and give NULL for NULL.
  Result<Operand> OfMany(const Part& part, const Bits& active, std::int64_t* room) const {
    const scan::ScratchFrame frame;
    std::vector<Input> args;
    Bits present = active;
    for (const Part& arg : part.args) {
      const Operand operand = SC_TRY(Evaluate(arg, active, Room()));
      args.push_back(operand.rows);
      present = present & operand.present;
    }
    const std::span wanted = std::span(present.words).first(words_);
    if (part.expr->op() != Expr::DECIMAL) {
      HashTexts(*part.expr, args, wanted, room);
      return Operand{{room}, present};
    }
    decimal::Parts parts{};
    parts[decimal::PartOf(*part.expr)] = room;
    SC_TRY(decimal::Evaluate(*part.expr, args, wanted, parts));
    return Operand{{room}, present};
  }

  Result<Operand> Lookup(const Part& part, const Bits& active, std::int64_t* room) const {
    const Operand arg = SC_TRY(Evaluate(part.args[0], active, room));
    Operand result{{room}};
    if (part.dense) {
      const std::int64_t* to = part.dense->to.data();
      const std::uint64_t first = part.dense->first;
      const std::uint64_t others = part.dense->to.size() - 1;
      Store(arg.rows, room);
#pragma GCC unroll 8
      for (std::size_t row = 0, count = rows(); row < count; ++row)
        room[row] = to[std::min(room[row] - first, others)];
      CopyRows(Repeated(part.dense->of_null), (~arg.present).words.data(), words_, room);
      Compare(Expr::EQUAL, false, {room}, Constant<kDenseNull>(), words_,
              result.present.words.data());
      result.present = ~result.present;
      return result;
    }
    const pb::ValueMap& map = part.expr->map();
    if (map.from().empty() && !map.to().empty() && !map.has_null_to())
      return Index(map, arg, active, room);
    return Search(part, arg, active, room);
  }

  // For a map whose values are listed from 0. With no branches, the reads of memory overlap.
  Operand Index(const pb::ValueMap& map, const Operand& arg, const Bits& active,
                std::int64_t* room) const {
    const scan::ScratchFrame frame;
    const std::span<const std::int64_t> to = map.to();
    const Bits wanted = active & arg.present;
    std::int64_t* at = Room();
    Operand result{{room}};
    for (std::size_t w = 0; w < words_; ++w) {
      Word found = 0;
      for (std::size_t bit = 0; bit < 64; ++bit) {
        const std::uint64_t value = arg.rows[(64 * w) + bit];
        const Word is_listed = Word{value < to.size()} & (wanted.words[w] >> bit);
        at[(64 * w) + bit] = static_cast<std::int64_t>(value & -is_listed);
        found |= is_listed << bit;
      }
      result.present.words[w] = found;
    }
    for (std::size_t row = 0; row < rows(); ++row) room[row] = to[at[row]];
    if (const std::span<const std::uint32_t> nulls = map.null_at(); !nulls.empty()) {
      auto* places = scan::Take<std::uint32_t>(rows());
      FindPlaces(nulls, {at, rows()}, places);
      for (std::size_t row = 0; row < rows(); ++row) {
        if (nulls[places[row]] == at[row]) result.present.words[row / 64] &= ~(Word{1} << row % 64);
      }
    }
    return result;
  }

  // The rows' binary searches go in step, so that their reads of memory overlap.
  Result<Operand> Search(const Part& part, const Operand& arg, const Bits& active,
                         std::int64_t* room) const {
    const scan::ScratchFrame frame;
    const pb::ValueMap& map = part.expr->map();
    const std::span<const std::int64_t> from = map.from();
    Operand result{{room}};
    const auto give = [&](std::size_t row, std::int64_t value) {
      room[row] = value;
      result.present.words[row / 64] |= Word{1} << (row % 64);
    };
    std::int64_t* sought = Room();
    auto* owners = scan::Take<std::uint32_t>(rows());
    auto* places = scan::Take<std::uint32_t>(rows());
    std::size_t count = 0;
    SC_TRY(active.ForEach([&](std::size_t row) {
      if (!arg.present.Has(row)) {
        if (map.has_null_to()) give(row, map.null_to());
      } else if (!part.listed || part.listed->MayHave(arg.rows[row])) {
        sought[count] = arg.rows[row];
        owners[count++] = static_cast<std::uint32_t>(row);
      }
      return Status();
    }));
    // From here on, what is sought is a place in the map.
    if (part.places) {
      for (std::size_t i = 0; i < count; ++i) {
        part.places->Prefetch(sought[std::min(i + CodeTable::kLookAhead, count - 1)]);
        const std::optional<std::uint32_t> place = part.places->Find(sought[i]);
        sought[i] = place ? std::int64_t{*place} : -1;
      }
    } else if (!from.empty()) {
      FindPlaces(from, {sought, count}, places);
      for (std::size_t i = 0; i < count; ++i)
        sought[i] = from[places[i]] == sought[i] ? std::int64_t{places[i]} : -1;
    }
    const std::span<const std::uint32_t> nulls = map.null_at();
    if (!nulls.empty()) FindPlaces(nulls, {sought, count}, places);
    for (std::size_t i = 0; i < count; ++i) {
      if (sought[i] >= 0 && sought[i] < map.to_size() &&
          (nulls.empty() || nulls[places[i]] != sought[i]))
        give(owners[i], map.to(static_cast<int>(sought[i])));
    }
    return result;
  }

  Result<Operand> Case(const Part& part, Bits undecided, std::int64_t* room) const {
    const scan::ScratchFrame frame;
    std::int64_t* spare = Room();
    std::fill_n(room, rows(), 0);
    Operand result{{room}};
    for (std::size_t i = 0; undecided.Any(); i += 2) {
      const bool is_else = i + 1 == part.args.size();
      const Bits taken = is_else ? undecided : undecided & SC_TRY(Test(part.args[i], undecided));
      undecided = undecided & ~taken;
      if (!taken.Any()) continue;
      const Operand value = SC_TRY(Evaluate(part.args[is_else ? i : i + 1], taken, spare));
      CopyRows(value.rows, taken.words.data(), words_, room);
      result.present = result.present | (taken & value.present);
    }
    return result;
  }

  Result<Operand> CountWithin(const Part& part, const Bits& active, std::int64_t* room) const {
    const scan::ScratchFrame frame;
    const Vector& lists = leaves_[part.args[0].leaf.value_or(0)];
    const Operand low = SC_TRY(Evaluate(part.args[1], active, Room()));
    const Operand high = SC_TRY(Evaluate(part.args[2], active, Room()));
    const std::int64_t open_ends = part.expr->value();
    std::fill_n(room, rows(), 0);
    SC_TRY((active & low.present & high.present).ForEach([&](std::size_t row) {
      const ListPlace place = ListPlace::Of(lists.values[(64 * first_word_) + row]);
      const std::span list(lists.listed + place.first, place.size);
      const auto first = (open_ends & 1) != 0 ? std::ranges::upper_bound(list, low.rows[row])
                                              : std::ranges::lower_bound(list, low.rows[row]);
      room[row] = ((open_ends & 2) != 0 ? std::lower_bound(first, list.end(), high.rows[row])
                                        : std::upper_bound(first, list.end(), high.rows[row])) -
                  first;
      return Status();
    }));
    return Operand{{room}, Bits::All()};
  }

  [[nodiscard]] Result<Bits> Test(const Part& part, const Bits& active) const {
    const scan::ScratchFrame frame;
    Bits holds;
    if (part.leaf || !IsCondition(*part.expr)) {
      const Operand value = SC_TRY(Evaluate(part, active, Room()));
      Compare(Expr::EQUAL, false, value.rows, Constant<0>(), words_, holds.words.data());
      return value.present & ~holds;
    }
    switch (part.expr->op()) {
      case Expr::AND:
      case Expr::OR:
        return Junction(part, active);
      case Expr::NOT:
        return ~SC_TRY(Test(part.args[0], active));
      case Expr::IN_SET:
        return InSet(part, active);
      default:
        const auto [left, right] = SC_TRY(Arguments(part, active));
        Compare(part.expr->op(), part.expr->args(0).is_double(), left.rows, right.rows, words_,
                holds.words.data());
        return holds & left.present & right.present;
    }
  }

  [[nodiscard]] Result<Bits> Junction(const Part& part, Bits undecided) const {
    const bool is_or = part.expr->op() == Expr::OR;
    for (const Part& arg : part.args) {
      if (!undecided.Any()) break;
      const Bits holds = SC_TRY(Test(arg, undecided));
      undecided = undecided & (is_or ? ~holds : holds);
    }
    return is_or ? ~undecided : undecided;
  }

  [[nodiscard]] Result<Bits> InSet(const Part& part, const Bits& active) const {
    std::int64_t* room = Room();
    Operand arg = SC_TRY(Evaluate(part.args[0], active, room));
    if (arg.rows.mask == Input::kConstant) Store(std::exchange(arg.rows, {room}), room);
    Bits holds;
    part.set->Mark({arg.rows.values, rows()}, holds.words.data());
    return part.set->has_null() ? holds | ~arg.present : holds & arg.present;
  }

  std::span<const Vector> leaves_;
  std::size_t first_word_;
  std::size_t words_;
};

Formula::Formula(const Expr& expr, std::size_t rows, IsLeaf is_leaf)
    : root_(Prepare(expr, rows, is_leaf)) {}

// An entry takes a fraction of the time that a search does, so it pays if there are fewer than
// rows.
std::optional<Formula::DenseMap> Formula::Densely(const pb::ValueMap& map, std::size_t rows) {
  const auto& from = map.from();
  const std::uint64_t first = from.empty() ? 0 : from[0];
  const std::uint64_t last = from.empty() ? map.to_size() : *from.rbegin() - first;
  if (last >= rows || map.null_to() == kDenseNull || std::ranges::contains(map.to(), kDenseNull))
    return {};
  DenseMap dense{.first = static_cast<std::int64_t>(first),
                 .to = WorkVector<std::int64_t>(last + 2, kDenseNull)};
  const auto place = [&](int i) { return from.empty() ? i : from[i] - first; };
  for (int i = 0; i < map.to_size(); ++i) dense.to[place(i)] = map.to(i);
  for (const int i : map.null_at()) dense.to[place(i)] = kDenseNull;
  dense.of_null.fill(LookUp(map, Value()).value_or(kDenseNull));
  return dense;
}

void Formula::PrepareMap(Part& part, std::size_t rows) {
  constexpr std::size_t kSearchesAHashedKey = 2;  // They take as long as adding it.
  const std::span<const std::int64_t> from = part.expr->map().from();
  part.dense = Densely(part.expr->map(), std::min(rows, MostTableBytes() / sizeof(std::int64_t)));
  if (part.dense || from.empty() || from.size() >= rows) return;
  if (kSearchesAHashedKey * from.size() < rows &&
      CodeTable::BytesFor(from.size()) <= MostTableBytes()) {
    CodeTable& places = part.places.emplace(from.size());
    for (std::uint32_t place = 0; place < from.size(); ++place) {
      places.Prefetch(from[std::min(place + CodeTable::kLookAhead, from.size() - 1)]);
      places.Number(from[place], [place] { return place; });
    }
    return;
  }
  scan::ValueScreen& listed = part.listed.emplace(from.size());
  for (const std::int64_t value : from) listed.Add(value);
}

Formula::Part Formula::Prepare(const Expr& expr, std::size_t rows, IsLeaf is_leaf) {
  Part part{.expr = &expr};
  if (expr.op() == Expr::COLUMN || expr.op() == Expr::ENTITY_AGGREGATE || is_leaf(expr)) {
    const auto known =
        std::ranges::find_if(leaves_, [&](const Expr* leaf) { return SameExpr(*leaf, expr); });
    part.leaf = known - leaves_.begin();
    if (known == leaves_.end()) leaves_.push_back(&expr);
    return part;
  }
  if (expr.op() == Expr::CONSTANT) part.constant.fill(expr.value());
  if (expr.op() == Expr::IN_SET) part.set.emplace(expr.set(), rows);
  if (expr.op() == Expr::LOOKUP) PrepareMap(part, rows);
  for (const Expr& arg : expr.args()) part.args.push_back(Prepare(arg, rows, is_leaf));
  return part;
}

Result<Vector> Formula::Run(std::span<const Vector> leaves, std::size_t rows,
                            const Word* wanted) const {
  const std::size_t all_words = fragment::WordsFor(rows);
  auto* values = scan::Take<std::int64_t>(rows + Input::kConstantRows);
  Word* present = scan::Take<Word>(all_words);
  for (std::size_t first = 0; first < all_words; first += kChunkWords) {
    const std::size_t words = std::min(kChunkWords, all_words - first);
    const Chunk chunk(leaves, first, words);
    Bits active = chunk.Within(wanted);
    std::fill(active.words.begin() + words, active.words.end(), 0);
    if (first + words == all_words) active.words[words - 1] &= ~Word{0} >> (-rows % 64);

    std::int64_t* out = values + (64 * first);
    const Operand result = SC_TRY(chunk.Evaluate(root_, active, out));
    chunk.Store(result.rows, out);
    std::copy_n((result.present & active).words.begin(), words, present + first);
  }
  return Vector{.values = values, .present = present};
}

Word* WhereTrue(Vector vector, std::size_t rows) {
  const std::size_t words = fragment::WordsFor(rows);
  Word* holds = scan::Take<Word>(words);
  Compare(Expr::EQUAL, false, {vector.values}, Constant<0>(), words, holds);
  for (std::size_t w = 0; w < words; ++w) {
    holds[w] = vector.present == nullptr ? ~holds[w] : vector.present[w] & ~holds[w];
  }
  return holds;
}

}  // namespace shellcube::query

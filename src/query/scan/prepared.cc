#include "query/scan/prepared.h"

#include <algorithm>

namespace shellcube::query::scan {

template <class T>
bool Prepared::Growing<T>::Serve(std::size_t more) {
  // A table takes about as long as the rows that it is made for, so all of them take a third more.
  constexpr std::size_t kGrowth = 4;
  rows += more;
  if (made && rows < kGrowth * rows_when_made) return false;
  rows_when_made = rows;
  return true;
}

const Formula& Prepared::FormulaOf(const pb::Expr& expr, std::size_t rows,
                                   Formula::IsLeaf is_leaf) {
  KeptFormula& kept = formulas_[&expr];
  const auto has_changed = [&](const auto& part) { return is_leaf(*part.first) != part.second; };
  if (!kept.Serve(rows) && std::ranges::none_of(kept.are_leaves, has_changed)) return *kept.made;
  kept.are_leaves.clear();
  return kept.made.emplace(expr, kept.rows, [&](const pb::Expr& part) {
    return part.op() == pb::Expr::LOOKUP &&
           kept.are_leaves.emplace_back(&part, is_leaf(part)).second;
  });
}

const ValueFilter& Prepared::FilterOf(const pb::ValueSet& set, std::size_t rows) {
  Growing<ValueFilter>& kept = filters_[&set];
  if (kept.made && kept.made->has_table()) return *kept.made;
  return kept.Serve(rows) ? kept.made.emplace(set, kept.rows) : *kept.made;
}

std::shared_ptr<Word[]> Prepared::Borrow(std::size_t words) {  // NOLINT(*-avoid-c-arrays)
  const auto is_free = [](const Room& room) { return room.words.use_count() <= 1; };
  const auto found = std::ranges::find_if(rooms_, is_free);
  Room& room = found != rooms_.end() ? *found : rooms_.emplace_back();
  if (room.size < words) {
    room = {};
    const std::size_t size = words + (words / 8);  // Slices differ a little.
    room = {.words = MakeWorkArray<Word>(size), .size = size};
  }
  return room.words;
}

}  // namespace shellcube::query::scan

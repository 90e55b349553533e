#include "query/relation/list_index.h"
#include "query/relation/matches.h"
#include "query/relation/operators.h"
#include "query/relation/sorted_rows.h"

namespace shellcube::query::relation {
namespace {

using Join = pb::Step::Join;

Result<std::vector<Field>> KeysOf(const Join& join, const pb::Expr& (Join::Key::*side)() const,
                                  const Rows& rows, const Scope& scope) {
  std::vector<Field> keys;
  for (const Join::Key& key : join.keys()) {
    keys.push_back(SC_TRY(scope.KeyOf((key.*side)(), rows)).field);
  }
  return keys;
}

// Sorts both sides together, with the right rows first among equals.
Candidates WithEqualKeys(const Indexes& left_owners, std::span<const Field> left_keys,
                         const Indexes& right_owners, std::span<const Field> right_keys,
                         std::size_t owners) {
  Rows both;
  both.Append({right_owners, {right_keys.begin(), right_keys.end()}});
  both.Append({left_owners, {left_keys.begin(), left_keys.end()}});
  const Indexes by_owner = OrderOf(both.owners, owners);
  std::vector<Key> keys;
  for (const Field& key : both.columns) keys.push_back({Take(key, by_owner)});
  const Sorted sorted = Sort(Take(both.owners, by_owner), keys, keys.size());
  const Indexes order = Take(by_owner, sorted.order);
  const std::uint32_t rights = right_owners.size();
  const Indexes places = Where(order.size(), [&](auto place) { return order[place] < rights; });
  const Indexes number_of(order.size());
  for (std::size_t place = 0; place < order.size(); ++place) {
    number_of[order[place]] = sorted.peers.of_row[place];
  }
  const Indexes groups = Take(sorted.peers.of_row, places);
  const Ranges of_number = Ranges::Of(groups, sorted.peers.count());
  return {Take(of_number, number_of.Part(rights, left_owners.size())), Take(order, places), groups};
}

Candidates WithoutNulls(const Join& join, std::span<const Field> left_keys, Candidates candidates) {
  const Ranges& ranges = candidates.ranges;
  for (int i = 0; i < join.keys_size(); ++i) {
    const Flags& nulls = left_keys[i].nulls;
    for (std::size_t row = 0; !join.keys(i).nulls_match() && row < nulls.size(); ++row) {
      ranges.ends[row] = nulls[row] != 0 ? ranges.begins[row] : ranges.ends[row];
    }
  }
  return candidates;
}

class Joiner {
 public:
  Joiner(std::size_t index, Scope& scope)
      : step_(scope.step(index)),
        join_(step_.message->join()),
        scope_(scope),
        kept_(scope.context().kept[index]),
        condition_(join_.has_condition() ? &join_.condition() : nullptr) {}

  Result<Rows> Run() {
    const Rows left = SC_TRY(scope_.Run(step_.input(0)));
    const StepPlan& second = scope_.step(step_.input(1));
    if (join_.kind() == Join::FULL) return JoinTo(left, left.owners, scope_);
    if (left.size() == 0) return Empty();
    const bool is_lateral = std::ranges::contains(second.outers, step_.input(0)) ||
                            (scope_.context().is_careful && second.can_fail);
    if (!is_lateral) return JoinTo(left, left.owners, scope_);
    SC_TRY(scope_.PrepareToShare(step_.input(1)));
    Rows all;
    const auto compute = [&](std::size_t first, std::size_t count) {
      Scope inner(scope_, step_.input(0), left, first, count);
      return JoinTo(left.Part(first, count), Iota(count), inner);
    };
    const auto take = [&](const Rows& more, std::size_t) -> Result<bool> {
      SC_TRY(scope_.Admit(all.size() + more.size(), step_));
      all.Append(more);
      return true;
    };
    SC_TRY(scope_.context().InPieces(left.size(), kept_.pace, compute, take));
    return all;
  }

 private:
  [[nodiscard]] Rows Empty() const {
    return {Indexes(0), std::vector(step_.width, Field{Array<std::int64_t>(0)})};
  }

  // `owners` has the owner in `inner` of each left row.
  Result<Rows> JoinTo(const Rows& left, const Indexes& owners, Scope& inner) {
    const std::size_t second = step_.input(1);
    const pb::Expr* condition = condition_;
    const Wanted wanted = join_.kind() >= Join::SEMI ? Wanted::kFirst : Wanted::kAll;
    const auto search = [&](SortedRows& sorted, const Ranges& ranges) -> Result<Rows> {
      return Assemble(left, sorted.right(),
                      SC_TRY(sorted.Find(left, ranges, *condition_, wanted, scope_)));
    };
    Rows right;
    Candidates candidates;
    if (IsList(inner)) {
      right = SC_TRY(inner.Share(second)).rows;
      candidates = SC_TRY(FindInList(left, right, condition));
    } else if (join_.keys().empty() && join_.kind() != Join::FULL) {
      if (inner.CanSearch(step_, second)) {
        const auto [sorted, of_owner] = SC_TRY(inner.Search(step_, second));
        return search(*sorted, Take(of_owner, owners));
      }
      const Scope::Shared shared = SC_TRY(inner.Share(second));
      right = shared.rows;
      candidates.ranges = Take(shared.of_owner, owners);
      if (!inner.IsShared(second)) candidates.groups = right.owners;
    } else {
      right = SC_TRY(inner.Run(second));
      SC_TRY(scope_.Admit(left.size() + right.size(), step_));
      const std::vector<Field> keys = SC_TRY(KeysOf(join_, &Join::Key::left, left, scope_));
      // The join's own expressions read what encloses it, and not its first input's current row.
      const Rows owned{&inner == &scope_ ? right.owners : Take(left.owners, right.owners),
                       right.columns};
      const std::vector<Field> right_keys = SC_TRY(KeysOf(join_, &Join::Key::right, owned, scope_));
      candidates = WithoutNulls(
          join_, keys, WithEqualKeys(owners, keys, right.owners, right_keys, inner.owners()));
    }
    if (step_.search && candidates.groups && !scope_.context().is_careful) {
      SortedRows sorted(step_, right, candidates.groups, candidates.rows);
      return search(sorted, candidates.ranges);
    }
    return Assemble(left, right,
                    SC_TRY(Match(left, right, candidates, condition, wanted, step_, scope_)));
  }

  [[nodiscard]] bool IsList(const Scope& inner) const {
    bool reads_outer = false;
    ForEachUse(*step_.message, step_.input_width, [&](Use use) {
      ForEachLeaf(use.expr, [&](auto& leaf) { reads_outer |= leaf.op() == pb::Expr::OUTER; });
    });
    return !reads_outer && join_.kind() != Join::FULL && inner.step(step_.input(1)).is_constant &&
           inner.IsShared(step_.input(1));
  }

  // It clears `condition` if the candidates have passed that.
  Result<Candidates> FindInList(const Rows& left, const Rows& list, const pb::Expr*& condition) {
    if (!join_.keys().empty()) {
      if (!kept_.list) {
        kept_.list = std::make_unique<ListIndex>(
            SC_TRY(KeysOf(join_, &Join::Key::right, list, scope_)), list.size());
      }
      const std::vector<Field> keys = SC_TRY(KeysOf(join_, &Join::Key::left, left, scope_));
      return WithoutNulls(join_, keys, kept_.list->Find(keys, left.size()));
    }
    if (condition == nullptr || !ListIndex::RecallPays(left, list, *condition, scope_)) {
      return Candidates{{Indexes(left.size(), 0), Indexes(left.size(), list.size())}};
    }
    if (!kept_.list) kept_.list = std::make_unique<ListIndex>();
    return kept_.list->Recall(left, list, *std::exchange(condition, nullptr), step_, scope_);
  }

  static Flags Marks(const Indexes& rows, std::size_t count) {
    Flags marks(count, 0);
    for (const std::uint32_t row : rows) marks[row] = 1;
    return marks;
  }

  // Gives each left row that has no match a pair with kNoRow.
  static Pairs WithUnmatched(const Pairs& matches, std::size_t lefts) {
    Ranges ranges = Ranges::Of(matches.left, lefts);
    const Indexes ends(lefts);
    for (std::size_t row = 0; row < lefts; ++row) {
      ends[row] = std::max(ranges.ends[row], ranges.begins[row] + 1);
    }
    const Ranges padded{ranges.begins, ends};
    Pairs pairs = Pairs::Of(padded, padded.TotalRows());
    for (std::size_t i = 0; i < pairs.size(); ++i) {
      const std::uint32_t match = pairs.right[i];
      pairs.right[i] = match < ranges.ends[pairs.left[i]] ? matches.right[match] : kNoRow;
    }
    return pairs;
  }

  Result<Rows> Assemble(const Rows& left, const Rows& right, Pairs pairs) const {
    const Join::Kind kind = join_.kind();
    if (kind == Join::SEMI) return Take(left, pairs.left, step_.needed);
    if (kind == Join::ANTI || kind == Join::MARK) {
      const Flags marks = Marks(pairs.left, left.size());
      if (kind == Join::ANTI) return Take(left, WhereSet(marks, false), step_.needed);
      Rows rows = Take(left, {}, step_.needed);
      std::ranges::copy(marks, rows.columns.emplace_back().values.Grow(left.size()));
      return rows;
    }
    if (kind == Join::SINGLE && std::ranges::adjacent_find(pairs.left) != pairs.left.end()) {
      return Fail("21000", "more than one row returned by a subquery used as an expression");
    }

    if (kind != Join::INNER) pairs = WithUnmatched(pairs, left.size());
    SC_TRY(scope_.Admit(pairs.size(), step_));
    if (kind == Join::FULL) return AssembleFull(left, right, pairs);
    const bool keeps_left =
        pairs.size() == left.size() && std::ranges::adjacent_find(pairs.left) == pairs.left.end();
    Rows rows = Take(left, keeps_left ? Indexes() : pairs.left, step_.needed);
    for (const Field& column : right.columns) {
      rows.columns.push_back(step_.needed[rows.columns.size()] ? TakeOrNull(column, pairs.right)
                                                               : Field());
    }
    return rows;
  }

  Result<Rows> AssembleFull(const Rows& left, const Rows& right, Pairs pairs) const {
    const Flags marks(right.size(), 0);
    for (const std::uint32_t row : pairs.right) marks[std::min<std::size_t>(row, right.size())] = 1;
    const Indexes unmatched = WhereSet(marks, false);
    SC_TRY(scope_.Admit(pairs.size() + unmatched.size(), step_));
    Indexes owners = Take(left.owners, pairs.left);
    owners.Append(Take(right.owners, unmatched));
    pairs.left.Append(Indexes(unmatched.size(), kNoRow));
    pairs.right.Append(unmatched);
    const Indexes order = OrderOf(owners, scope_.owners());
    Rows rows{.owners = Take(owners, order)};
    const auto add = [&](const Rows& side, const Indexes& places) {
      for (const Field& column : side.columns) {
        rows.columns.push_back(step_.needed[rows.columns.size()] ? TakeOrNull(column, places)
                                                                 : Field());
      }
    };
    add(left, Take(pairs.left, order));
    add(right, Take(pairs.right, order));
    return rows;
  }

  const StepPlan& step_;
  const Join& join_;
  Scope& scope_;
  Context::Kept& kept_;
  const pb::Expr* condition_;
};

}  // namespace

Result<Rows> RunJoin(std::size_t index, Scope& scope) { return Joiner(index, scope).Run(); }

}  // namespace shellcube::query::relation

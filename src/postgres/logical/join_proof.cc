#include "postgres/logical/join_proof.h"

namespace shellcube::postgres::logical {
namespace {

Bitmapset* AddIds(Bitmapset* ids, const Rel& rel) {
  for (const Rel* input : InputsOf(rel)) ids = AddIds(ids, *input);
  return bms_add_member(ids, rel.id);
}

// Sorts a join's members into classes, each of which is known to have one owner. One more position
// stands for all the queries around the join.
class Classes {
 public:
  Classes(const Join& join, const Rel& rel, std::span<const Proof> proofs)
      : inside_(AddIds(nullptr, rel)), proofs_(proofs), classes_(join.members.size() + 1) {
    for (const Join::Member& member : join.members) held_.push_back(AddIds(nullptr, *member.rows));
    for (const Proof& proof : proofs) Assume(proof.assumed);
    std::ranges::iota(classes_, 0);
  }

  [[nodiscard]] Sources held_by(std::size_t member) const { return held_[member]; }
  [[nodiscard]] Sources assumed() const { return assumed_; }
  [[nodiscard]] bool AreTied(std::size_t a, std::size_t b) const {
    return classes_[a] == classes_[b];
  }
  [[nodiscard]] bool IsBound(std::size_t member) const { return AreTied(member, held_.size()); }

  // Returns false, and changes nothing, if it can't be relied on yet.
  bool Use(const Tie& tie) {
    const std::optional<std::size_t> first = SettledClass(tie.first);
    const std::optional<std::size_t> second = SettledClass(tie.second);
    if (!first || !second) return false;
    if (*first != *second) Assume(bms_union(tie.first, tie.second));
    std::ranges::replace(classes_, *first, *second);
    return true;
  }

 private:
  void Assume(Sources sources) { assumed_ = bms_join(assumed_, bms_difference(sources, inside_)); }

  [[nodiscard]] std::optional<std::size_t> OnlyClass(Sources sources) const {
    std::optional<std::size_t> only;
    if (!bms_is_subset(sources, inside_)) only = classes_.back();
    for (const auto& [held, own] : std::views::zip(held_, classes_)) {
      if (bms_overlap(sources, held) && std::exchange(only, own).value_or(own) != own)
        return std::nullopt;
    }
    return only;
  }

  // The same, once all that their members' own proofs assumed has been shown.
  [[nodiscard]] std::optional<std::size_t> SettledClass(Sources sources) const {
    for (const auto& [held, proof] : std::views::zip(held_, proofs_)) {
      if (proof.assumed != nullptr && bms_overlap(sources, held) && !OnlyClass(proof.assumed))
        return std::nullopt;
    }
    return OnlyClass(sources);
  }

  Sources inside_;
  std::span<const Proof> proofs_;
  Vector<Sources> held_;
  Vector<std::size_t> classes_;
  Bitmapset* assumed_ = nullptr;
};

}  // namespace

bool HoldsAll(const Rel& rel, Sources sources) {
  return sources != nullptr && bms_is_subset(sources, AddIds(nullptr, rel));
}

JoinProof ProveJoin(Rel& rel, absl::FunctionRef<Proof(Rel&)> prove,
                    absl::FunctionRef<std::optional<Tie>(Node*)> tie_of) {
  Join& join = *rel.As<Join>();
  Vector<Proof> proofs;
  for (const Join::Member& member : join.members) proofs.push_back(prove(*member.rows));
  Classes classes(join, rel, proofs);

  // Only one tie of each choice may be used. An optional member's hold only where it has a row, so
  // two of them don't tie the other sides to each other.
  Vector<Vector<Tie>> choices;
  Vector<std::size_t> with_facts;
  JoinProof result;
  for (std::size_t position = 0; position < join.members.size(); ++position) {
    Join::Member& member = join.members[position];
    if (!HasFacts(*member.rows)) continue;
    const Sources own = classes.held_by(position);
    Vector<Tie>& ties = choices.emplace_back();
    const auto leads_out = [&](Sources from, Sources to) {
      return bms_is_subset(from, own) && !bms_overlap(to, own);
    };
    for (Node* condition : Each(member.on)) {
      const std::optional<Tie> tie = tie_of(condition);
      if (tie && (leads_out(tie->first, tie->second) || leads_out(tie->second, tie->first)))
        ties.push_back(*tie);
    }
    // This comes last, since a tie to an outer query may not reach the other members.
    if (proofs[position].is_bound) ties.push_back({own, proofs[position].assumed});
    if (member.is_optional && ties.empty() != with_facts.empty()) return {.obstacle = kOuterJoin};
    if (member.is_optional && ties.empty()) result.spanning = &member;
    with_facts.push_back(position);
  }
  if (with_facts.empty()) return result;
  for (Node* condition : Each(join.conditions)) {
    if (const std::optional<Tie> tie = tie_of(condition)) choices.push_back({*tie});
  }
  const auto use_one = [&](const Vector<Tie>& ties) {
    return std::ranges::any_of(ties, [&](const Tie& tie) { return classes.Use(tie); });
  };
  while (std::erase_if(choices, use_one) != 0) CHECK_FOR_INTERRUPTS();

  for (const std::size_t position : with_facts) {
    if (classes.AreTied(position, with_facts.front())) continue;
    if (!join.members[position].is_optional) return {.obstacle = kUntiedJoin};
    result.obstacle = kOuterJoin;
  }
  result.proof = {.assumed = classes.assumed(), .is_bound = classes.IsBound(with_facts.front())};
  return result;
}

}  // namespace shellcube::postgres::logical

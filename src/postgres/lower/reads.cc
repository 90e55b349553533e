// What a lowered value reads. Every rewrite that moves, drops or aggregates one asks here.
#include "postgres/lower/lowering.h"

namespace shellcube::postgres::logical {

const Rel* Lowering::FindRead(Node* lowered, absl::FunctionRef<bool(const Rel*)> test) {
  const Rel* found = nullptr;
  const auto reads = [&](Node* part) { return (found = FindRead(part, test)) != nullptr; };
  const auto* var = As<Var>(lowered);
  if (var == nullptr) return AnyChild(lowered, reads) ? found : nullptr;

  // Add has checked that the call reads only the facts that it ranges over.
  if (const std::optional<EntityAggregate> aggregate = EntityAggregateOf(draft_, lowered))
    return reads(aggregate->low.value) || reads(aggregate->high.value) ? found : nullptr;

  // A look-up's keys choose its row, and a flat table's only narrow the choice.
  if (IsJoined(var->varno)) {
    const auto& [joined, rel] = tables_[static_cast<std::size_t>(var->varno - kFirstJoinedVarno)];
    if (!(joined.is_resolved && joined.table.is_lookup) && test(rel)) return rel;
    const auto key_reads = [&](const List* key) { return reads(UnpackKey(key).facts); };
    return std::ranges::any_of(Each<List>(joined.table.keys), key_reads) ? found : nullptr;
  }

  const Rel* scan = plan_.rels()[static_cast<std::size_t>(var->varno - kFirstScanVarno)];
  return test(scan) && var->varattno != plan_.Entity() ? scan : nullptr;
}

bool Lowering::ReadsFactsOf(Node* lowered, const Rel* scan) {
  return FindRead(lowered, [=](const Rel* read) { return read == scan; }) != nullptr;
}

bool Lowering::ReadsOtherFacts(Node* lowered, const Rel* scan) {
  return FindRead(lowered, [=](const Rel* read) { return read != scan; }) != nullptr;
}

// The facts that a join only tests are rows too, though no scan gives them.
bool Lowering::Varies(Node* lowered, const Rows& rows) {
  const auto is_own = [&](const Rel* read) { return Holds(*rows.rel, read); };
  if (plan_.failed() || FindRead(lowered, is_own) != nullptr) return true;
  // That took each look-up to give one row, which AddTables must check even if the value is
  // dropped.
  Node* whole = WithInputs(draft_, lowered);
  for (const auto& [joined, rel] : tables_) {
    if (list_difference(JoinedVars(whole, joined.table.varno), ListOf(MatchColumn(joined))) != NIL)
      rel->ignores_repeats = false;
  }
  return false;
}

}  // namespace shellcube::postgres::logical

#include "postgres/plan/tables.h"

#include "postgres/plan/foreign_paths.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <storage/bufmgr.h>
}

namespace shellcube::postgres {

bool IsFactTable(const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_RELATION || entry.relkind != RELKIND_FOREIGN_TABLE) return false;
  Relation relation = table_open(entry.relid, NoLock);
  const bool is_ours = IsOurWrapper(*GetFdwRoutineForRelation(relation, false));
  table_close(relation, NoLock);
  return is_ours;
}

bool ReadsFacts(Node* node) {
  if (const auto* entry = As<RangeTblEntry>(node)) return IsFactTable(*entry);
  return AnyChildWithQueries(node, ReadsFacts, QTW_EXAMINE_RTES_BEFORE);
}

// A query that has been rewritten names the table only for its permissions, and not in FROM.
bool SelectsFromFacts(const Query& query) {
  return std::ranges::any_of(Each<RangeTblEntry>(query.rtable), [](const RangeTblEntry* entry) {
    return (entry->inFromCl && IsFactTable(*entry)) ||
           (entry->rtekind == RTE_SUBQUERY && SelectsFromFacts(*entry->subquery));
  });
}

AttrNumber EntityColumn(Oid table) {
  static absl::flat_hash_map<Oid, AttrNumber> entities;
  if (const auto found = entities.find(table); found != entities.end()) return found->second;
  // Not the statement's snapshot: planning mustn't start a transaction's epoch.
  MemoryContext scratch =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube entity", ALLOCSET_SMALL_SIZES);
  const AttrNumber entity = InContext(scratch, [&] {
    auto* snapshot = Own<Snapshot>();
    snapshot->Pin();
    return get_attnum(table, snapshot->Table(table).description().schema().entity().name().c_str());
  });
  MemoryContextDelete(scratch);
  return entities[table] = entity;
}

bool HasNumberedEntity(Oid table) {
  const AttrNumber entity = EntityColumn(table);
  return entity != InvalidAttrNumber && get_atttype(table, entity) != TEXTOID;
}

bool ReadsLargeTable(Node* node) {
  // About 25,000 narrow rows, which take a request a few milliseconds to carry to each node.
  constexpr BlockNumber kLargePages = 128;
  const auto* entry = As<RangeTblEntry>(node);
  if (entry == nullptr) return AnyChildWithQueries(node, ReadsLargeTable, QTW_EXAMINE_RTES_BEFORE);
  if (entry->rtekind != RTE_RELATION || entry->relkind == RELKIND_FOREIGN_TABLE) return false;
  Relation relation = table_open(entry->relid, NoLock);
  const bool is_large = entry->relkind == RELKIND_PARTITIONED_TABLE ||
                        (RELKIND_HAS_STORAGE(entry->relkind) && !RELATION_IS_OTHER_TEMP(relation) &&
                         RelationGetNumberOfBlocks(relation) > kLargePages);
  table_close(relation, NoLock);
  return is_large;
}

}  // namespace shellcube::postgres

#include "postgres/saved/id_columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <map>

#include "cluster/rights/id_labels.h"
#include "postgres/nodes.h"
#include "postgres/saved/capture.h"
#include "postgres/saved/id_tracer.h"
#include "postgres/session/earlier_tables.h"
#include "postgres/session/shared_tables.h"
#include "postgres/session/snapshot.h"
#include "schema/column_changes.h"

extern "C" {
#include <access/genam.h>
#include <catalog/pg_constraint.h>
#include <catalog/pg_inherits.h>
#include <catalog/pg_seclabel.h>
#include <catalog/pg_trigger.h>
#include <commands/seclabel.h>
#include <commands/trigger.h>
#include <parser/analyze.h>
#include <parser/parse_expr.h>
#include <rewrite/rewriteHandler.h>
#include <storage/lmgr.h>
#include <utils/inval.h>
}

namespace shellcube::postgres {
namespace {

using cluster::IsDoubt;
using cluster::IsTableLabel;
using cluster::kFromIds;
using cluster::kHiddenIds;
using cluster::kMaybeIds;
using cluster::kMixedIds;
using cluster::kNoIds;
using cluster::TableIn;

// A label, or an empty one. It ends in a zero byte.
using Label = std::string_view;

constexpr const char* kProvider = "shellcube";

post_parse_analyze_hook_type next_analysed = nullptr;
planner_hook_type next_planner = nullptr;
ProcessUtility_hook_type next_utility = nullptr;

// By table and column. They outlast transactions, as plans and temporary tables do.
std::map<std::pair<Oid, AttrNumber>, std::string> noted;

// What this transaction's notes have replaced.
struct Replaced {
  SubTransactionId by;
  std::pair<Oid, AttrNumber> column;
  std::string label;
};
std::vector<Replaced> undo_log;

// A plan that is kept must be made again, so as to be noted again.
void UndoNotesFrom(SubTransactionId first, std::size_t kept = 0) {
  for (; undo_log.size() > kept && undo_log.back().by >= first; undo_log.pop_back()) {
    Replaced& last = undo_log.back();
    if (last.label.empty()) {
      noted.erase(last.column);
    } else {
      noted[last.column] = std::move(last.label);
    }
    ResetPlanCache();
  }
}

void OnTransaction(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_ABORT) UndoNotesFrom(InvalidSubTransactionId);
  if (event == XACT_EVENT_COMMIT) undo_log.clear();
}

void OnSubtransaction(SubXactEvent event, SubTransactionId own, SubTransactionId /*parent*/,
                      void* /*argument*/) {
  if (event == SUBXACT_EVENT_ABORT_SUB) UndoNotesFrom(own);
}

// Values, and the label of a column that has only those.
struct Values {
  Label label;
  IdTrace trace;
};

// While a table is being made or refreshed from a query: that query's outputs.
struct Outputs {
  MemoryContext memory = CurrentMemoryContext;
  std::optional<Vector<Values>> columns;
};
Outputs* outputs = nullptr;

ObjectAddress AddressOf(Oid table, AttrNumber column) {
  return {.classId = RelationRelationId, .objectId = table, .objectSubId = column};
}

Vector<AttrNumber> ColumnsOf(Oid table) {
  Vector<AttrNumber> columns;
  for (AttrNumber column = 1; AttributeOf(table, column).attnum == column; ++column) {
    if (!AttributeOf(table, column).attisdropped) columns.push_back(column);
  }
  return columns;
}

// The column in the table and in those that inherit from it, but not in a partitioned one.
Vector<std::pair<Oid, AttrNumber>> WithHeirs(Oid table, AttrNumber column) {
  Vector<std::pair<Oid, AttrNumber>> all;
  const char* name = get_attname(table, column, /*missing_ok=*/true);
  if (name == nullptr) return all;
  for (const ListCell& cell : Cells(find_all_inheritors(table, NoLock, nullptr))) {
    if (get_rel_relkind(cell.oid_value) != RELKIND_PARTITIONED_TABLE)
      all.emplace_back(cell.oid_value, get_attnum(cell.oid_value, name));
  }
  return all;
}

// To any depth, the nearest first.
Vector<Oid> ParentsOf(Oid table) {
  Vector<Oid> all{table};
  Relation catalog = table_open(InheritsRelationId, AccessShareLock);
  for (std::size_t next = 0; next < all.size(); ++next) {
    ScanKeyData key;
    ScanKeyInit(&key, Anum_pg_inherits_inhrelid, BTEqualStrategyNumber, F_OIDEQ, all[next]);
    SysScanDesc scan =
        systable_beginscan(catalog, InheritsRelidSeqnoIndexId, true, nullptr, 1, &key);
    while (HeapTuple row = systable_getnext(scan))
      all.push_back(static_cast<Form_pg_inherits>(GETSTRUCT(row))->inhparent);
    systable_endscan(scan);
  }
  table_close(catalog, AccessShareLock);
  all.erase(all.begin());
  return all;
}

Label StoredLabel(Oid table, AttrNumber column) {
  const ObjectAddress address = AddressOf(table, column);
  const char* label = GetSecurityLabel(&address, kProvider);
  return label != nullptr ? label : "";
}

// Plans that are kept must be made again, so as to be noted again.
void Store(Oid table, AttrNumber column, Label label) {
  const ObjectAddress address = AddressOf(table, column);
  SetSecurityLabel(&address, kProvider, label.data());
  CacheInvalidateRelcacheByRelid(table);
  CommandCounterIncrement();
}

// For a column that has such values, and may have others.
Label Doubted(Label label) {
  return IsTableLabel(label) ? psprintf("%s%s", cluster::kMaybeIdsOf.data(), label.data()) : label;
}

// What a column with that label, or note, has once it is given such values too. A table's name is
// only given for all of its rows.
Label Joined(Label old, Label given) {
  if (old == kHiddenIds || given == kHiddenIds) return kHiddenIds;
  if (IsTableLabel(given) && !IsTableLabel(old)) return given;
  const Label had = TableIn(old);
  const Label has = TableIn(given);
  if (old == kMixedIds || given == kMixedIds ||
      (!had.empty() && !has.empty() && !AreOfOneEntity(had, has)))
    return kMixedIds;
  if (!had.empty()) return IsDoubt(given) ? Doubted(old) : old;
  return old.empty() || !has.empty() || (old == kFromIds && !given.empty()) ? given : old;
}

// What has been said of it, or seen to be written to it.
Label StatedLabel(Oid table, AttrNumber column) {
  const auto note = noted.find({table, column});
  return Joined(StoredLabel(table, column),
                note != noted.end() ? pstrdup(note->second.c_str()) : "");
}

// A fact table whose entity has the column's name, or null.
const char* EntityNamedAs(Oid table, AttrNumber column) {
  const char* name = get_attname(table, column, /*missing_ok=*/true);
  if (name == nullptr || get_foreign_server_oid("shellcube", /*missing_ok=*/true) == InvalidOid)
    return nullptr;
  if (!cluster::IsTellingName(name) && !TableIdOf(table)) return nullptr;
  const auto knows_table = [&] {
    return get_rel_namespace(table) != PG_PUBLIC_NAMESPACE || !TableIdOf(table) ||
           FindTable(*Snapshot::Latest().tables, table) != nullptr;
  };
  if (!Snapshot::Latest().tables || !knows_table()) Snapshot::Look();
  const char* found = nullptr;
  for (const auto& facts : *Snapshot::Latest().tables) {
    if (!facts->description().has_derived() && facts->entity() == name &&
        (found == nullptr || facts->name() == get_rel_name(table)))
      found = pstrdup(facts->name().c_str());
  }
  return found;
}

// A fact table whose entity a derived table's column stands for, or null.
const char* EntityBehind(Oid table, AttrNumber column) {
  if (!IsDerived(table) || schema::IdInKey(KeyOf(table, column)) != kEntityColumn) return nullptr;
  if (!Snapshot::Latest().tables || FindTable(*Snapshot::Latest().tables, table) == nullptr)
    Snapshot::Look();
  const FactTable* derived = FindTable(*Snapshot::Latest().tables, table);
  if (derived == nullptr) return kHiddenIds.data();
  const char* found = kHiddenIds.data();
  for (const auto& facts : *Snapshot::Latest().tables) {
    if (!facts->description().has_derived() && facts->entity() == derived->entity() &&
        (found == kHiddenIds ||
         std::ranges::contains(derived->description().derived().sources(),
                               facts->description().id(), &pb::DerivedSource::table)))
      found = pstrdup(facts->name().c_str());
  }
  return found;
}

IdTrace TraceOfColumn(Oid table, AttrNumber column);

// `is_beside_ids` says whether the row has the ids that a value was computed from.
Label LabelFor(const IdTrace& trace, bool is_beside_ids) {
  if (trace.kind == IdTrace::kGathered || (trace.kind == IdTrace::kComputed && !is_beside_ids))
    return kHiddenIds;
  if (trace.kind == IdTrace::kId && trace.other == IdTrace::kFigure) return kMixedIds;
  if (trace.kind == IdTrace::kId && trace.table != nullptr)
    return trace.IsProvedId() ? trace.table : Doubted(trace.table);
  if (trace.is_doubted) return kMaybeIds;
  return trace.kind == IdTrace::kComputed ? kFromIds : "";
}

// Reads nothing but the table, whose columns `parser` then knows.
Query& QueryOn(Relation table, ParseState* parser) {
  addNSItemToQuery(
      parser, addRangeTableEntryForRelation(parser, table, AccessShareLock, nullptr, false, true),
      false, true, true);
  Query& query = *makeNode(Query);
  query.rtable = parser->p_rtable;
  return query;
}

Label LabelByKeys(Oid table, AttrNumber column) {
  Relation relation = table_open(table, AccessShareLock);
  const List* keys = Copy(RelationGetFKeyList(relation));
  table_close(relation, AccessShareLock);
  for (const auto* key : Each<ForeignKeyCacheInfo>(keys)) {
    for (int part = 0; part < key->nkeys; ++part) {
      if (key->conkey[part] != column) continue;
      const Label label = StatedLabel(key->confrelid, key->confkey[part]);
      if (label.empty() || label == kNoIds) continue;
      HeapTuple row = SearchSysCacheCopy1(CONSTROID, key->conoid);
      const bool holds = static_cast<Form_pg_constraint>(GETSTRUCT(row))->convalidated;
      return holds ? label : Doubted(label);
    }
  }
  return "";
}

bool HasWord(std::string_view text, std::string_view word) {
  const auto is_in_word = [&](std::size_t at) {
    return at < text.size() && (absl::ascii_isalnum(text[at]) || text[at] == '_');
  };
  return std::ranges::any_of(std::views::iota(0UZ, text.size()), [&](std::size_t at) {
    return absl::StartsWithIgnoreCase(text.substr(at), word) && !is_in_word(at - 1) &&
           !is_in_word(at + word.size());
  });
}

// A trigger may put anything in a column that its function names.
bool IsSetByTrigger(Relation table, const char* column) {
  if (table->trigdesc == nullptr) return false;
  const TriggerDesc& all = *CopyTriggerDesc(table->trigdesc);
  return std::ranges::any_of(std::span(all.triggers, all.numtriggers), [&](const Trigger& one) {
    HeapTuple function = SearchSysCacheCopy1(PROCOID, one.tgfoid);
    return TRIGGER_FOR_ROW(one.tgtype) && TRIGGER_FOR_BEFORE(one.tgtype) && function != nullptr &&
           HasWord(
               TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, function, Anum_pg_proc_prosrc)),
               column);
  });
}

// What follows from the table's definition, for a column of which nothing has been stated.
Label ImpliedLabel(Oid table, AttrNumber column) {
  const FormData_pg_attribute attribute = AttributeOf(table, column);
  const char* name = NameStr(attribute.attname);
  if (!MayHoldIds(attribute.atttypid)) return "";
  Relation relation = table_open(table, AccessShareLock);
  Label label = "";
  if (attribute.atthasdef) {
    const IdTracer tracer(QueryOn(relation, make_parsestate(nullptr)), TraceOfColumn);
    label = LabelFor(tracer.Of(build_column_default(relation, column)), true);
  }
  for (const Oid parent : ParentsOf(table)) {
    const AttrNumber inherited = get_attnum(parent, name);
    if (!label.empty() || inherited == InvalidAttrNumber) continue;
    // A partition's rows are its parent's. Any other heir's needn't be of the same kind.
    label = StoredLabel(parent, inherited);
    if (!relation->rd_rel->relispartition) label = Doubted(label);
  }
  if (label.empty() && IsSetByTrigger(relation, name)) label = kMaybeIds;
  table_close(relation, AccessShareLock);
  return label.empty() && EntityNamedAs(table, column) != nullptr ? kMaybeIds : label;
}

Label LabelOf(Oid table, AttrNumber column) {
  if (table < FirstNormalObjectId || !OidIsValid(AttributeOf(table, column).atttypid)) return "";
  if (const char* facts = EntityBehind(table, column)) return facts;
  const Label stated = StatedLabel(table, column);
  if (!stated.empty() && !IsDoubt(stated)) return stated;
  if (TableIdOf(table)) {
    const char* facts = EntityNamedAs(table, column);
    if (facts == nullptr) return "";
    if (IsDerived(table)) return kMixedIds;  // It has ids only in its entity's column.
    // A level may only be named as another table's entity.
    return strcmp(facts, get_rel_name(table)) == 0 ? facts : kMaybeIds;
  }
  const Label by_keys = LabelByKeys(table, column);
  if (IsTableLabel(by_keys) || (stated.empty() && !by_keys.empty())) return by_keys;
  return stated.empty() ? ImpliedLabel(table, column) : stated;
}

Vector<AttrNumber> ColumnsOfIds(Oid table) {
  Vector<AttrNumber> columns = ColumnsOf(table);
  std::erase_if(columns, [&](AttrNumber column) {
    const Label label = StatedLabel(table, column);
    return !IsTableLabel(label) && !IsDoubt(label) &&
           (!label.empty() || EntityNamedAs(table, column) == nullptr);
  });
  return columns;
}

IdTrace TraceOfOwnColumn(Oid table, AttrNumber column) {
  const Label label = LabelOf(table, column);
  if (const Label facts = TableIn(label); !facts.empty())
    return {.kind = IdTrace::kId, .is_doubted = IsDoubt(label), .table = facts.data()};
  if (label == kMixedIds)
    return {.kind = IdTrace::kId, .other = IdTrace::kFigure, .is_doubted = true};
  if (label == kHiddenIds) return {.kind = IdTrace::kGathered};
  if (label == kFromIds) {
    const Vector<AttrNumber> ids = ColumnsOfIds(table);
    if (ids.size() != 1) return {.kind = IdTrace::kGathered};
    return {.kind = IdTrace::kComputed, .origin = {nullptr, ids.front()}};
  }
  if (label == kMaybeIds) {
    return {.kind = EntityNamedAs(table, column) != nullptr ? IdTrace::kId : IdTrace::kNone,
            .is_doubted = true};
  }
  return {.other = label == kNoIds || TableIdOf(table) ? IdTrace::kFigure : IdTrace::kUnknown};
}

IdTrace TraceOfColumn(Oid table, AttrNumber column) {
  if (!OidIsValid(table)) return {.is_doubted = true};
  if (!has_subclass(table)) return TraceOfOwnColumn(table, column);
  IdTrace all;
  for (const auto [heir, own] : WithHeirs(table, column)) all.Add(TraceOfOwnColumn(heir, own));
  return all;
}

// An empty label takes the note away.
void SetNote(std::pair<Oid, AttrNumber> column, Label label) {
  std::string& note = noted[column];
  if (note != label)
    undo_log.emplace_back(GetCurrentSubTransactionId(), column, std::exchange(note, label));
  if (label.empty()) noted.erase(column);
}

void Note(Oid table, AttrNumber column, Label label) {
  if (label.empty()) return;
  const auto old = noted.find({table, column});
  SetNote({table, column}, Joined(old != noted.end() ? pstrdup(old->second.c_str()) : "", label));
}

// For a column that is about to lose its ids. What was computed from them can't go with its row.
void NoteLossOfIds(Oid table, AttrNumber lost) {
  for (const auto [heir, own] : WithHeirs(table, lost)) {
    if (!std::ranges::contains(ColumnsOfIds(heir), own)) continue;
    for (const AttrNumber column : ColumnsOf(heir)) {
      if (StatedLabel(heir, column) == kFromIds) Note(heir, column, kHiddenIds);
    }
  }
}

// `target` is the entry whose own rows they change, if any.
Vector<Values> ValuesOf(const IdTracer& tracer, const List* entries, const RangeTblEntry* target) {
  Vector<IdTrace> traces;
  for (Node* entry : Each(entries)) traces.push_back(tracer.Of(entry));
  Vector<Values> all;
  for (const IdTrace& trace : traces) {
    const void* source = trace.origin.source;
    const bool is_beside_ids =
        source != nullptr &&
        (source == target || std::ranges::any_of(traces, [&](const IdTrace& other) {
           return other.kind == IdTrace::kId && other.origin == trace.origin;
         }));
    all.emplace_back(LabelFor(trace, is_beside_ids), trace);
  }
  return all;
}

// A column of ids stays one while it is given nothing else. Inserted constants count as ids.
void NoteWrite(Oid table, AttrNumber column, bool takes_constants, const Values& values) {
  const auto& [label, trace] = values;
  const bool is_figure = trace.other == IdTrace::kFigure;
  const bool is_computed = trace.kind == IdTrace::kComputed;
  if (label.empty() && trace.other < (takes_constants ? IdTrace::kUnknown : IdTrace::kTyped))
    return;
  for (const auto [heir, own] : WithHeirs(table, column)) {
    const Label old = LabelOf(heir, own);
    if (IsTableLabel(old) && IsTableLabel(label) && AreOfOneEntity(old, label)) continue;
    const bool is_mixed = TableIn(old).empty() ? is_figure && !is_computed && !TableIdOf(heir) &&
                                                     EntityNamedAs(heir, own) != nullptr
                                               : is_figure || is_computed;
    if (is_mixed && old != kNoIds) Note(heir, own, kMixedIds);
    if (IsTableLabel(old)) Note(heir, own, Doubted(old));
    Note(heir, own, Doubted(label));
  }
}

// For a table that is about to get new rows, or new versions of them: what no plan shows.
void NoteTriggersAndGenerated(Oid table) {
  Relation relation = table_open(table, AccessShareLock);
  const bool has_triggers = relation->trigdesc != nullptr || relation->rd_rel->relhassubclass;
  table_close(relation, AccessShareLock);
  for (const AttrNumber column : ColumnsOf(table)) {
    const bool is_generated = AttributeOf(table, column).attgenerated != '\0';
    if (!has_triggers && !is_generated) continue;
    for (const auto [heir, own] : WithHeirs(table, column)) {
      const Label old = LabelOf(heir, own);
      Relation other = IsTableLabel(old) ? try_table_open(heir, AccessShareLock) : nullptr;
      if (other == nullptr) continue;
      if (IsSetByTrigger(other, get_attname(heir, own, false))) Note(heir, own, Doubted(old));
      table_close(other, AccessShareLock);
      const Label implied = is_generated ? ImpliedLabel(heir, own) : "";
      if (IsDoubt(implied) && implied != kMaybeIds) Note(heir, own, implied);
    }
  }
}

void NoteWrites(const Query& query, const IdTracer& tracer) {
  for (const auto* with : Each<CommonTableExpr>(query.hasModifyingCTE ? query.cteList : NIL)) {
    const Query& part = *castNode(Query, with->ctequery);
    NoteWrites(part, IdTracer(part, tracer));
  }
  if (query.resultRelation == 0) return;
  const RangeTblEntry* target = rt_fetch(query.resultRelation, query.rtable);
  // A concurrent refresh only copies its query's outputs, which are noted by themselves.
  if (target->relkind == RELKIND_MATVIEW) return;
  const auto note = [&](const List* entries, CmdType command) {
    for (const auto& [entry, found] :
         std::views::zip(Each<TargetEntry>(entries), ValuesOf(tracer, entries, target))) {
      if (command == CMD_UPDATE) NoteLossOfIds(target->relid, entry->resno);
      NoteWrite(target->relid, entry->resno, command == CMD_INSERT, found);
    }
  };
  note(query.targetList, query.commandType);
  if (query.onConflict != nullptr) note(query.onConflict->onConflictSet, CMD_UPDATE);
  for (const auto* action : Each<MergeAction>(query.mergeActionList))
    note(action->targetList, action->commandType);
  if (query.commandType != CMD_DELETE) NoteTriggersAndGenerated(target->relid);
}

// The query, with its views expanded, is the first that the statement plans.
void NoteOutputs(const Query& query, const IdTracer& tracer) {
  if (outputs == nullptr || outputs->columns) return;
  const Vector<Values> found = ValuesOf(tracer, query.targetList, nullptr);
  outputs->columns = InContext(outputs->memory, [&] {
    Vector<Values> kept;
    for (const auto& [label, trace] : found)
      kept.push_back({pstrdup(label.data()), {.kind = trace.kind, .other = trace.other}});
    return kept;
  });
}

bool IsClients(const char* source) {
  return source != nullptr && debug_query_string != nullptr &&
         strcmp(source, debug_query_string) == 0;
}

// A hash of the last text that a function put together. Such a text is planned as soon as parsed.
std::size_t built_text = 0;

// A statement of a function's own body is parsed with a hook for its variables' names.
void Analysed(ParseState* parser, Query* query, JumbleState* jumble) {
  const char* source = parser->p_sourcetext;
  if (source != nullptr && parser->p_post_columnref_hook == nullptr && !IsClients(source))
    built_text = absl::HashOf(std::string_view(source));
  if (next_analysed != nullptr) next_analysed(parser, query, jumble);
}

Author AuthorOf(const char* source) {
  if (IsClients(source)) return Author::kClient;
  return source != nullptr && absl::HashOf(std::string_view(source)) == built_text
             ? Author::kBuilder
             : Author::kFunction;
}

PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  if ((outputs != nullptr || query->resultRelation != 0 || query->hasModifyingCTE) &&
      MyProcPort != nullptr && !IsGatewaysOwn()) {
    Entered([&] {
      const IdTracer tracer(*query, TraceOfColumn, AuthorOf(source));
      NoteWrites(*query, tracer);
      NoteOutputs(*query, tracer);
    });
  }
  return next_planner(query, source, options, parameters);
}

// As an UPDATE of the column would be.
void NoteNewType(Oid table, const AlterTableCmd& command) {
  const AttrNumber column = get_attnum(table, command.name);
  if (column <= 0) return;
  const ColumnDef& definition = *castNode(ColumnDef, command.def);
  auto* name = makeNode(ColumnRef);
  name->fields = ListOf(makeString(command.name));
  auto* cast = makeNode(TypeCast);
  cast->arg = definition.raw_default != nullptr ? Copy(definition.raw_default) : AsNode(name);
  cast->typeName = Copy(definition.typeName);
  cast->typeName->typmods = NIL;  // Too long a value fails here, where a cast would cut it.
  cast->location = name->location = -1;
  if (definition.raw_default == nullptr && LabelOf(table, column).empty()) return;
  Relation relation = table_open(table, AccessShareLock);
  ParseState* parser = make_parsestate(nullptr);
  const IdTracer tracer(QueryOn(relation, parser), TraceOfColumn);
  const IdTrace trace =
      tracer.Of(transformExpr(parser, AsNode(cast), EXPR_KIND_ALTER_COL_TRANSFORM));
  table_close(relation, AccessShareLock);
  const Label label = LabelFor(
      trace, /*is_beside_ids=*/trace.origin.column != column || LabelOf(table, column) == kFromIds);
  if (label != LabelOf(table, column))
    NoteWrite(table, column, /*takes_constants=*/false, {label, trace});
}

// What a table's definition implies must outlast a change of it.
void NoteBeforeAltering(Node* statement) {
  const RangeVar* name = IsA(statement, AlterTableStmt)
                             ? castNode(AlterTableStmt, statement)->relation
                         : IsA(statement, RenameStmt) ? castNode(RenameStmt, statement)->relation
                                                      : nullptr;
  if (name == nullptr || MyProcPort == nullptr || IsGatewaysOwn()) return;
  const Oid table = RangeVarGetRelid(name, NoLock, /*missing_ok=*/true);
  const char kind = get_rel_relkind(table);
  if ((!RELKIND_HAS_TABLE_AM(kind) && kind != RELKIND_PARTITIONED_TABLE) ||
      !object_ownercheck(RelationRelationId, table, GetUserId()))
    return;
  Entered([&] {
    KeepIdColumns(table);
    if (!IsA(statement, AlterTableStmt)) return;
    for (const auto* command : Each<AlterTableCmd>(castNode(AlterTableStmt, statement)->cmds)) {
      if (command->subtype == AT_AlterColumnType) NoteNewType(table, *command);
      if (command->subtype == AT_DropColumn) NoteLossOfIds(table, get_attnum(table, command->name));
    }
  });
}

// COPY has no plan. What it reads counts as typed in, but not the defaults that it adds.
void NoteCopy(const CopyStmt& copy) {
  if (!copy.is_from || copy.relation == nullptr || MyProcPort == nullptr || IsGatewaysOwn()) return;
  const bool has_marker = std::ranges::any_of(Each<DefElem>(copy.options), [](const auto* option) {
    return strcmp(option->defname, "default") == 0;
  });
  Relation table = table_openrv(copy.relation, RowExclusiveLock);
  const Oid oid = RelationGetRelid(table);
  const IdTracer tracer(QueryOn(table, make_parsestate(nullptr)), TraceOfColumn);
  for (const AttrNumber column : ColumnsOf(oid)) {
    FormData_pg_attribute attribute = AttributeOf(oid, column);
    const bool is_read =
        copy.attlist == NIL || list_member(copy.attlist, makeString(NameStr(attribute.attname)));
    if (attribute.attgenerated != '\0' || (is_read && !has_marker)) continue;
    const IdTrace trace = tracer.Of(build_column_default(table, column));
    NoteWrite(oid, column, /*takes_constants=*/false, {LabelFor(trace, true), trace});
  }
  table_close(table, NoLock);
  NoteTriggersAndGenerated(oid);
}

RangeVar* FilledBy(Node* statement) {
  if (IsA(statement, ExplainStmt))
    statement = castNode(Query, castNode(ExplainStmt, statement)->query)->utilityStmt;
  if (statement == nullptr) return nullptr;
  if (IsA(statement, RefreshMatViewStmt)) return castNode(RefreshMatViewStmt, statement)->relation;
  if (!IsA(statement, CreateTableAsStmt)) return nullptr;
  // A prepared statement has to be planned again to be seen.
  if (castNode(Query, castNode(CreateTableAsStmt, statement)->query)->commandType == CMD_UTILITY)
    ResetPlanCache();
  return castNode(CreateTableAsStmt, statement)->into->rel;
}

bool OnlyExplains(Node* statement) {
  return IsA(statement, ExplainStmt) &&
         std::ranges::none_of(
             Each<DefElem>(castNode(ExplainStmt, statement)->options),
             [](const DefElem* option) { return strcmp(option->defname, "analyze") == 0; });
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  NoteBeforeAltering(plan->utilityStmt);
  if (const auto* copy = As<CopyStmt>(plan->utilityStmt)) Entered([&] { NoteCopy(*copy); });
  const RangeVar* filled = FilledBy(plan->utilityStmt);
  if (filled == nullptr) {
    const std::size_t notes = undo_log.size();
    const bool writes_nothing = OnlyExplains(plan->utilityStmt);
    next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
    if (writes_nothing) UndoNotesFrom(InvalidSubTransactionId, notes);
    return;
  }
  auto* const own = New<Outputs>();
  Outputs* const outer = std::exchange(outputs, own);
  PG_TRY();
  {
    next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
  }
  PG_FINALLY();
  {
    outputs = outer;
  }
  PG_END_TRY();
  const bool refreshes = IsA(plan->utilityStmt, RefreshMatViewStmt);
  if (!own->columns) return;
  // A temporary table or one of another schema may hide the one that was made.
  const Oid table = refreshes
                        ? RangeVarGetRelid(filled, NoLock, /*missing_ok=*/true)
                        : get_relname_relid(filled->relname, RangeVarGetCreationNamespace(filled));
  if (!OidIsValid(table) || IsDerived(table)) return;
  Entered([&] {
    for (const auto& [at, values] : std::views::enumerate(*own->columns)) {
      const auto column = static_cast<AttrNumber>(at + 1);
      if (IsTableLabel(values.label)) {
        Note(table, column, values.label);
      } else {  // What a materialized view reads may have been redefined.
        NoteWrite(table, column, /*takes_constants=*/false, values);
      }
    }
  });
}

void CheckLabel(const ObjectAddress* object, const char* label) {
  if (object->classId != RelationRelationId || object->objectSubId <= 0)
    Raise(ERRCODE_WRONG_OBJECT_TYPE, "only a column can be labelled as holding ids");
  Entered([&] { SetNote({object->objectId, object->objectSubId}, ""); });
  CacheInvalidateRelcacheByRelid(object->objectId);  // See Store.
  if (label == nullptr || IsGatewaysOwn()) return;
  if (get_rel_relkind(object->objectId) == RELKIND_PARTITIONED_TABLE) {
    Entered([&] {
      SettleDoubt(object->objectId, get_attname(object->objectId, object->objectSubId, false),
                  label);
    });
  }
  if (*label != '\0' && !IsTableLabel(label)) return;
  Entered(Snapshot::Look);
  const auto is_it = [&](const auto& table) {
    return table->name() == label && !table->entity().empty() &&
           !table->description().has_derived();
  };
  if (std::ranges::none_of(*Snapshot::Latest().tables, is_it)) {
    Raise(ERRCODE_UNDEFINED_TABLE, psprintf("no fact table \"%s\" has an entity", label),
          "Give the name of the fact table whose ids the column holds.");
  }
}

}  // namespace

void InstallIdColumnHooks() {
  next_analysed = std::exchange(post_parse_analyze_hook, Analysed);
  next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner);
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
  RegisterXactCallback(OnTransaction, nullptr);
  RegisterSubXactCallback(OnSubtransaction, nullptr);
  register_label_provider(kProvider, CheckLabel);
}

IdTracer TracerOf(const Query& query) { return {query, TraceOfColumn}; }

bool IsToBeDoubted(Oid table) {
  return std::ranges::any_of(ColumnsOf(table), [&](AttrNumber column) {
    const auto note = noted.find({table, column});
    return note != noted.end() && IsDoubt(note->second);
  });
}

void KeepIdColumns(Oid table) {
  for (const AttrNumber column : ColumnsOf(table)) {
    for (const auto [heir, own] : WithHeirs(table, column)) {
      const Label label = LabelOf(heir, own);
      if (StatedLabel(heir, own).empty() && label != kNoIds) Note(heir, own, label);
    }
  }
}

void CheckSharedAs(Oid table, const char* column, const char* facts, bool is_by_name) {
  const IdTrace trace = TraceOfColumn(table, get_attnum(table, column));
  const bool is_mixed = trace.other == IdTrace::kFigure;
  const char* known = trace.table != nullptr ? trace.table : "TABLE";
  if (!is_by_name && facts == nullptr && trace.kind == IdTrace::kId &&
      (trace.table != nullptr || is_mixed)) {
    Raise(ERRCODE_FEATURE_NOT_SUPPORTED,
          psprintf("%s has been given participants' ids, and ids leaves it out", column),
          psprintf(R"(Add "%s": "%s" to ids, or label the column 'no ids'.)", column, known));
  }
  if (is_by_name && facts != nullptr &&
      (is_mixed || trace.kind > IdTrace::kId ||
       (trace.table != nullptr && IsFactTable(trace.table) &&
        !AreOfOneEntity(trace.table, facts)))) {
    Raise(
        ERRCODE_FEATURE_NOT_SUPPORTED,
        psprintf("%s is named as the entity of %s, but has been given other values", column, facts),
        psprintf(R"(Rename it, or call shellcube.share with ids => '{"%s": "%s"}'.)", column,
                 known));
  }
}

void SettleDoubt(Oid table, const char* column, const char* facts) {
  for (const auto [heir, own] : WithHeirs(table, get_attnum(table, column))) {
    if (!RELKIND_HAS_TABLE_AM(get_rel_relkind(heir)) || !IsDoubt(LabelOf(heir, own)) ||
        !object_ownercheck(RelationRelationId, heir, GetUserId()))
      continue;
    LockRelationOid(heir, ShareUpdateExclusiveLock);
    SetNote({heir, own}, "");
    Store(heir, own, facts);
    NoteDefinitionsChanged();
  }
}

bool LabelIdColumns(Oid table) {
  if (IsGatewaysOwn()) return false;
  bool is_any_new = false;
  for (const AttrNumber column : ColumnsOf(table)) {
    Label label = LabelOf(table, column);
    if (label != StoredLabel(table, column)) {
      // Another commit may be changing it too.
      LockDatabaseObject(SecLabelRelationId, table, 0, ExclusiveLock);
      label = LabelOf(table, column);
    }
    // Kept, it would overrule what another session says later.
    if (label != kHiddenIds) SetNote({table, column}, "");
    if (label == StoredLabel(table, column)) continue;
    Store(table, column, label);
    is_any_new = true;
    if (!IsDoubt(label)) continue;
    const ObjectAddress address = AddressOf(table, column);
    const char* name = getObjectIdentity(&address, /*missing_ok=*/false);
    ereport(
        NOTICE, errmsg("column %s may hold participants' ids", name),
        errhint("Withdrawals fail while it has their ids, until you say what it holds: SECURITY "
                "LABEL FOR shellcube ON COLUMN %s IS 'no ids', or IS the name of their fact table.",
                name));
  }
  return is_any_new;
}

const char* ColumnOfHiddenIds(Oid table) {
  for (const AttrNumber column : ColumnsOf(table)) {
    const Label label = StoredLabel(table, column);
    if (label == kHiddenIds || (label == kFromIds && ColumnsOfIds(table).empty()))
      return get_attname(table, column, /*missing_ok=*/false);
  }
  return nullptr;
}

}  // namespace shellcube::postgres

#include "postgres/derived/create.h"

#include "base/random_id.h"
#include "postgres/derived/lineage.h"
#include "postgres/derived/row_writer.h"
#include "postgres/plan/tables.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/epochs.h"
#include "postgres/session/holders.h"
#include "postgres/session/rights.h"
#include "schema/column_changes.h"

extern "C" {
#include <catalog/pg_authid.h>
#include <commands/defrem.h>
#include <commands/tablecmds.h>
#include <rewrite/rewriteHandler.h>
}

namespace shellcube::postgres {
namespace {

// InvalidOid unless the statement asks only for a new table in a schema of the analyst's, or of
// one of their groups.
Oid OwnSchemaOf(const CreateTableAsStmt& statement) {
  const IntoClause& into = *statement.into;
  if (statement.objtype != OBJECT_TABLE || into.rel->relpersistence == RELPERSISTENCE_TEMP ||
      into.accessMethod != nullptr || into.options != NIL || into.tableSpaceName != nullptr ||
      into.onCommit != ONCOMMIT_NOOP || XactReadOnly ||
      castNode(Query, statement.query)->commandType != CMD_SELECT || !IsClustersUser(GetUserId()))
    return InvalidOid;
  const Oid schema = RangeVarGetCreationNamespace(into.rel);
  return HolderOnBehalfOf(GetUserId(), schema) &&
                 !OidIsValid(get_relname_relid(into.rel->relname, schema))
             ? schema
             : InvalidOid;
}

// Gives the ColumnDefs, or nothing if the engine can't hold such columns.
List* DescribeColumns(const Query& query, const List* names, const ResultLineage& lineage,
                      pb::DeriveRequest::Create& create) {
  pb::TableSchema& schema = *create.mutable_schema();
  List* definitions = NIL;
  for (const auto* result : Each<TargetEntry>(query.targetList)) {
    if (result->resjunk) continue;
    const int place = list_length(definitions);
    Node* value = AsNode(result->expr);
    const char* name = place < list_length(names) ? strVal(Nth(names, place)) : result->resname;
    const Oid type = exprType(value);
    const bool is_entity = result->resno == lineage.id;
    const bool is_level = type == TEXTOID || type == DATEOID || type == BOOLOID ||
                          bms_is_member(result->resno, lineage.levels);
    pb::DimensionSchema* dimension = is_level && !is_entity ? schema.add_dimensions() : nullptr;
    pb::ColumnSchema& column = is_entity  ? *schema.mutable_entity()
                               : is_level ? *dimension->add_levels()
                                          : *schema.add_measures();
    if (!DescribeType(type, exprTypmod(value), exprCollation(value), column)) return NIL;
    if (dimension != nullptr) dimension->set_name(name);
    column.set_name(name);
    column.set_id(std::to_underlying(is_entity ? kEntityColumn : kFirstUserColumn) +
                  (is_entity ? 0 : place));
    if (is_entity) {
      create.mutable_derived()->set_entity(lineage.entity);
      create.mutable_derived()->set_entity_position(place);
    }
    ColumnDef* definition = makeColumnDef(name, type, exprTypmod(value), exprCollation(value));
    const char* key = Own<std::string>(schema::KeyOf(column))->c_str();
    definition->fdwoptions =
        ListOf(makeDefElem(pstrdup("shellcube_id"), AsNode(makeString(pstrdup(key))), -1));
    definitions = lappend(definitions, definition);
  }
  const int columns = list_length(definitions);
  return list_length(names) <= columns && std::cmp_less_equal(columns, schema::kMaxColumns)
             ? definitions
             : NIL;
}

DefElem* Option(const char* name, std::uint64_t value) {
  return makeDefElem(pstrdup(name), AsNode(makeString(psprintf(UINT64_FORMAT, value))), -1);
}

Oid Define(RangeVar* name, Oid owner, List* columns, pb::BackendRequest& request) {
  auto& create = *makeNode(CreateForeignTableStmt);
  create.base.relation = Copy(name);
  create.base.relation->relpersistence = RELPERSISTENCE_PERMANENT;
  create.base.tableElts = columns;
  List* options = NIL;
  for (const auto* column : Each<ColumnDef>(columns)) {
    AlterTableCmd* command = makeNode(AlterTableCmd);
    command->subtype = AT_AlterColumnGenericOptions;
    command->name = column->colname;
    command->def = AsNode(column->fdwoptions);
    options = lappend(options, command);
  }
  const Oid relation =
      DefineRelation(&create.base, RELKIND_FOREIGN_TABLE, owner, nullptr, nullptr).objectId;

  const std::uint64_t stamp = RandomId();
  pb::DeriveRequest& derive = *request.mutable_derive();
  pb::DerivedDefinition& definition =
      *derive.mutable_create()->mutable_derived()->mutable_definition();
  definition.set_name(name->relname);
  definition.set_stamp(stamp);
  derive.set_step(NewStepNumber());
  const std::uint32_t table = Derive(request).table();
  NoteDraft({.relation = relation,
             .table = table,
             .step = derive.step(),
             .creates = true,
             .defines = true});

  // No analyst may use the server, since the options say which rows a foreign table reads.
  create.servername = pstrdup(kDerivedServer);
  create.options = ListOf(Option("shellcube_id", table), Option("definition", stamp));
  Oid user = InvalidOid;
  int context = 0;
  GetUserIdAndSecContext(&user, &context);
  SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, context | SECURITY_LOCAL_USERID_CHANGE);
  CreateForeignTable(&create, relation);
  CommandCounterIncrement();
  AlterTableInternal(relation, options, /*recurse=*/false);
  SetUserIdAndSecContext(user, context);
  CommandCounterIncrement();
  return relation;
}

// INSERT INTO relation SELECT * FROM (select), as the rewriter would leave it.
Query* InsertOf(Query& select, Oid relation, const PlannedStmt& statement) {
  ParseState* parser = make_parsestate(nullptr);
  Relation table = table_open(relation, NoLock);
  addRangeTableEntryForRelation(parser, table, RowExclusiveLock, nullptr, false, false)
      ->p_perminfo->requiredPerms = ACL_INSERT;
  table_close(table, NoLock);
  RangeTblRef* rows = makeNode(RangeTblRef);
  rows->rtindex =
      addRangeTableEntryForSubquery(parser, &select, makeAlias("*SELECT*", NIL), false, false)
          ->p_rtindex;
  Query* insert = makeNode(Query);
  insert->commandType = CMD_INSERT;
  insert->canSetTag = true;
  insert->resultRelation = 1;
  insert->rtable = parser->p_rtable;
  insert->rteperminfos = parser->p_rteperminfos;
  insert->hasRowSecurity = select.hasRowSecurity;
  insert->jointree = makeFromExpr(ListOf(rows), nullptr);
  insert->stmt_location = statement.stmt_location;
  insert->stmt_len = statement.stmt_len;
  for (auto* result : Each<TargetEntry>(select.targetList)) {
    if (result->resjunk) continue;
    insert->targetList = lappend(
        insert->targetList, makeTargetEntry(AsExpr(makeVarFromTargetEntry(rows->rtindex, result)),
                                            result->resno, result->resname, false));
  }
  return insert;
}

std::uint64_t Run(Query* insert, const char* source, ParamListInfo parameters,
                  QueryEnvironment* environment) {
  PlannedStmt* plan = pg_plan_query(insert, source, 0, parameters);
  PushCopiedSnapshot(GetActiveSnapshot());
  UpdateActiveSnapshotCommandId();
  QueryDesc* query = CreateQueryDesc(plan, source, GetActiveSnapshot(), nullptr, None_Receiver,
                                     parameters, environment, 0);
  ExecutorStart(query, 0);
  ExecutorRun(query, ForwardScanDirection, 0);
  const std::uint64_t rows = query->estate->es_processed;
  ExecutorFinish(query);
  ExecutorEnd(query);
  FreeQueryDesc(query);
  PopActiveSnapshot();
  CommandCounterIncrement();
  return rows;
}

}  // namespace

std::optional<std::uint64_t> CreateDerived(const PlannedStmt& plan, const char* source,
                                           ParamListInfo parameters,
                                           QueryEnvironment* environment) {
  const auto& statement = *castNode(CreateTableAsStmt, plan.utilityStmt);
  const Oid schema = OwnSchemaOf(statement);
  if (!OidIsValid(schema)) return std::nullopt;
  const List* rewritten = QueryRewrite(Copy(castNode(Query, statement.query)));
  Query& select = *Nth<Query>(rewritten, 0);
  // The nodes keep no order.
  if (!ReadsFacts(AsNode(&select)) || (select.sortClause != NIL && !select.hasDistinctOn))
    return std::nullopt;

  // The statement's own, which the rows are then read at.
  Snapshot& snapshot = **Own<std::shared_ptr<Snapshot>>(SnapshotForNewStatement());
  snapshot.Pin();
  CatchUpWithRights(Snapshot::Clock::now());
  const std::optional<ResultLineage> lineage = TraceResults(select, snapshot.tables());
  if (!lineage) return std::nullopt;
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  pb::DeriveRequest::Create& create = *request.mutable_derive()->mutable_create();
  List* columns = DescribeColumns(select, statement.into->colNames, *lineage, create);
  if (columns == NIL) return std::nullopt;

  pb::Derived& derived = *create.mutable_derived();
  derived.set_schema(get_namespace_name(schema));
  const Oid owner = HolderOfSchema(schema)->role;
  create.set_owner(GetUserNameFromId(owner, /*noerr=*/false));
  DescribeWrite(source, plan.stmt_location, plan.stmt_len, *derived.mutable_made());
  derived.mutable_made()->set_epoch(snapshot.epoch());
  const Oid relation = Define(statement.into->rel, owner, columns, request);
  if (statement.into->skipData) return 0;
  return Run(InsertOf(select, relation, plan), source, parameters, environment);
}

}  // namespace shellcube::postgres

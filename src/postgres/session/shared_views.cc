#include "postgres/session/shared_views.h"

#include "postgres/compile/evaluate.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/retyping.h"
#include "postgres/session/shared_tables.h"
#include "postgres/session/sharing.h"
#include "postgres/session/view_text.h"
#include "postgres/session/widening.h"
#include "postgres/session/written_casts.h"
#include "schema/sql_names.h"

extern "C" {
#include <commands/view.h>
#include <executor/spi.h>
#include <parser/parse_type.h>
#include <rewrite/rewriteHandler.h>
}

namespace shellcube::postgres {
namespace {

using Attributes = Vector<FormData_pg_attribute>;

// With those that the gateway has hidden.
Attributes AttributesOf(Oid relation) {
  Attributes all;
  for (AttrNumber column = 1;; ++column) {
    const FormData_pg_attribute attribute = AttributeOf(relation, column);
    if (attribute.attnum == InvalidAttrNumber) return all;
    if (OidIsValid(attribute.atttypid)) all.push_back(attribute);
  }
}

// What a query's text depends on.
struct Reads {
  List* relations = NIL;
  List* permissions = NIL;
  List* aliased = NIL;  // Relations whose columns it names by their places.
  bool has_named_join = false;
  List* join_fields = NIL;  // The names in each join's row that it takes as one value.
  List* scopes = NIL;

  void Add(Node* node) {
    if (const auto* entry = As<RangeTblEntry>(node)) {
      has_named_join |= entry->rtekind == RTE_JOIN && entry->alias != nullptr;
      if (entry->rtekind != RTE_RELATION) return;
      relations = list_append_unique_oid(relations, entry->relid);
      if (entry->alias != nullptr && entry->alias->colnames != NIL)
        aliased = lappend_oid(aliased, entry->relid);
      return;
    }
    if (const auto* row = As<Var>(node); row != nullptr && row->varattno == InvalidAttrNumber) {
      const RangeTblEntry& entry =
          *rt_fetch(row->varno, Nth<Query>(scopes, static_cast<int>(row->varlevelsup))->rtable);
      if (entry.rtekind == RTE_JOIN) join_fields = lappend(join_fields, entry.eref->colnames);
    }
    const auto* query = As<Query>(node);
    if (query != nullptr) {
      permissions = list_concat(permissions, query->rteperminfos);
      scopes = lcons(node, scopes);
    }
    ForEachChild(
        node, [&](Node* child) { Add(child); }, QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_JOINALIASES);
    if (query != nullptr) scopes = list_delete_first(scopes);
  }

  [[nodiscard]] bool Has(Oid relation, AttrNumber column) const {
    return std::ranges::any_of(Each<RTEPermissionInfo>(permissions), [&](const auto* read) {
      return read->relid == relation &&
             bms_is_member(column - FirstLowInvalidHeapAttributeNumber, read->selectedCols);
    });
  }
};

Reads ReadsOf(Query* query) {
  Reads reads;
  reads.Add(AsNode(query));
  return reads;
}

void Describe(Oid relation, const Reads& reads, std::string_view text, pb::ViewSource& source) {
  const bool is_facts = TableIdOf(relation).has_value();
  if (!is_facts) source.set_group(get_namespace_name(get_rel_namespace(relation)));
  source.set_name(get_rel_name(relation));
  source.set_is_by_place(reads.has_named_join || list_member_oid(reads.aliased, relation));
  for (const FormData_pg_attribute& attribute : AttributesOf(relation)) {
    const char* name = NameStr(attribute.attname);
    const bool may_be_field = reads.Has(relation, InvalidAttrNumber) && schema::MayName(text, name);
    if (attribute.attisdropped ||
        !(source.is_by_place() || may_be_field || reads.Has(relation, attribute.attnum)))
      continue;
    pb::ViewSource::Column& column = *source.add_columns();
    column.set_name(name);
    column.set_type(format_type_with_typemod(attribute.atttypid, attribute.atttypmod));
    if (is_facts) column.set_key(KeyOf(relation, attribute.attnum));
  }
}

// Whether a cast between these modifiers of a numeric could round. The scale has the low 11 bits.
bool DifferInScale(int32 one, int32 other) {
  return one != other && (one < 0 || other < 0 || (one - other) % (1 << 11) != 0);
}

[[noreturn]] void RaiseUnfit(int sqlstate, const pb::ViewSource& source, const char* why) {
  Raise(sqlstate,
        psprintf("\"%s\" %s, so the view must be shared again", source.name().c_str(), why));
}

// The relation's attributes as the text knew them.
Attributes AsWritten(Oid relation, const pb::ViewSource& source, const pb::Shared& shared) {
  const Attributes now = AttributesOf(relation);
  Attributes then = now;
  Vector<std::string_view> keys;
  for (FormData_pg_attribute& attribute : then) {
    const char* name = pstrdup(NameStr(attribute.attname));
    keys.push_back(source.group().empty() ? KeyOf(relation, attribute.attnum) : name);
    if (attribute.attisdropped) continue;
    if (source.is_by_place() || schema::MayName(shared.query(), name))
      namestrcpy(&attribute.attname, psprintf("........unknown.%d", attribute.attnum));
    attribute.attisdropped = source.is_by_place();
  }
  std::size_t next = 0;
  for (const pb::ViewSource::Column& column : source.columns()) {
    const std::string& key = source.group().empty() ? column.key() : column.name();
    const std::size_t place = std::ranges::find(keys, key) - keys.begin();
    const char* name = column.name().c_str();
    if (key.empty() || place == keys.size()) {
      if (shared.sources().are_inferred() && !source.is_by_place()) continue;
      RaiseUnfit(ERRCODE_UNDEFINED_COLUMN, source,
                 psprintf("lacks what was its column \"%s\"", name));
    }
    // PostgreSQL counts on a view's relations gaining columns only at their ends.
    if (source.is_by_place() &&
        (place < next || !std::ranges::all_of(std::span(now).subspan(next, place - next),
                                              &FormData_pg_attribute::attisdropped)))
      RaiseUnfit(ERRCODE_INVALID_COLUMN_REFERENCE, source, "has its columns in another order");
    next = place + 1;
    Oid type = InvalidOid;
    int32 modifier = -1;
    parseTypeString(column.type().c_str(), &type, &modifier, nullptr);
    // A recursive WITH keeps its columns' types.
    const bool may_round = type == NUMERICOID && modifier >= 0 &&
                           DifferInScale(modifier, now[place].atttypmod) &&
                           shared.query().contains("WITH RECURSIVE");
    if (may_round || (!IsWidening(type, now[place].atttypid) &&
                      !can_coerce_type(1, &now[place].atttypid, &type, COERCION_IMPLICIT)))
      RaiseUnfit(ERRCODE_DATATYPE_MISMATCH, source, psprintf("has another type for \"%s\"", name));
    then[place] = WithType(now[place], type, modifier);
    then[place].attisdropped = false;
    namestrcpy(&then[place].attname, name);
  }
  return then;
}

// Gives what it has overwritten. Each first gives up its name, since two may exchange theirs.
Attributes Overwrite(const Attributes& wanted) {
  Attributes old;
  Attributes changed;
  for (const FormData_pg_attribute& attribute : wanted) {
    FormData_pg_attribute stored = AttributeOf(attribute.attrelid, attribute.attnum);
    if (memcmp(&stored, &attribute, ATTRIBUTE_FIXED_PART_SIZE) == 0) continue;
    old.push_back(stored);
    changed.push_back(attribute);
    namestrcpy(&stored.attname, psprintf("........between.%d", stored.attnum));
    StoreAttribute(stored);
  }
  std::ranges::for_each(changed, StoreAttribute);
  return old;
}

Query* ParseAsWritten(const pb::Shared& shared) {
  Attributes then;
  for (const pb::ViewSource& source : shared.sources().sources()) {
    const bool is_facts = source.group().empty();
    const Oid relation =
        get_relname_relid(source.name().c_str(),
                          get_namespace_oid(is_facts ? "public" : source.group().c_str(), false));
    if (is_facts ? TableIdOf(relation).has_value() : OidIsValid(relation)) {
      std::ranges::copy(AsWritten(relation, source, shared), std::back_inserter(then));
    } else if (!shared.sources().are_inferred()) {
      Raise(ERRCODE_UNDEFINED_TABLE, psprintf("there is no \"%s\" to read", source.name().c_str()));
    }
  }
  const Attributes now = Overwrite(then);
  Query* query = ParseView(shared.query().c_str());
  Overwrite(now);
  return query;
}

// So that the view can be replaced, and others' views on it stay.
void GiveTypesOf(const Query& query, Oid view) {
  Vector<NewType> columns;
  for (const auto* target : Each<TargetEntry>(query.targetList)) {
    FormData_pg_attribute old = AttributeOf(view, target->resno);
    if (target->resjunk || namestrcmp(&old.attname, target->resname) != 0) continue;
    const Oid type = exprType(AsNode(target->expr));
    const int32 modifier = exprTypmod(AsNode(target->expr));
    if (IsWidening(old.atttypid, type) || IsWidening(type, old.atttypid) ||
        (type == NUMERICOID && old.atttypid == type && old.atttypmod != modifier &&
         !DifferInScale(old.atttypmod, modifier)))
      columns.emplace_back(target->resno, type, modifier);
  }
  if (columns.empty()) return;
  // Readers queue behind its locks, and no analyst's session is to be ended for another's share.
  const int level = NewGUCNestLevel();
  set_config_option("lock_timeout", "10", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0,
                    false);
  Widen(view, columns);
  AtEOXact_GUC(true, level);
}

// A SELECT that has the query's columns, and reads nothing.
const char* Outline(const Query& query) {
  StringInfo list = makeStringInfo();
  for (const auto* target : Each<TargetEntry>(query.targetList)) {
    if (target->resjunk) continue;
    Node* value = AsNode(target->expr);
    appendStringInfo(list, "%s NULL::%s", list->len == 0 ? "" : ",",
                     format_type_with_typemod(exprType(value), exprTypmod(value)));
    if (OidIsValid(exprCollation(value)))
      appendStringInfo(list, " COLLATE %s", generate_collation_name(exprCollation(value)));
    appendStringInfo(list, " AS %s", quote_identifier(target->resname));
  }
  return psprintf("SELECT%s", list->data);
}

}  // namespace

void DescribeView(Relation view, pb::Shared& shared) {
  const char* sql = TextOfView(view);
  Query* own = get_view_query(view);
  Query* read = nullptr;
  const auto has_its_type = [&](const TargetEntry* target) {
    if (target->resjunk) return true;
    const Oid type = exprType(AsNode(target->expr));
    const Oid written = exprType(AsNode(get_tle_by_resno(read->targetList, target->resno)->expr));
    return type == written || IsWidening(type, written);
  };
  if (!Succeeds([&] { read = ParseView(sql); }) ||
      !equal(ReadsOf(own).join_fields, ReadsOf(read).join_fields) ||
      ExecCleanTargetListLength(read->targetList) != RelationGetNumberOfAttributes(view) ||
      !std::ranges::all_of(Each<TargetEntry>(own->targetList), has_its_type)) {
    Raise(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
          psprintf("\"%s\" can't be written out, since columns that it reads have changed",
                   RelationGetRelationName(view)),
          "Make the view again, and share that.");
  }
  shared.set_query(sql);
  pb::ViewSources& sources = *shared.mutable_sources();
  const Reads reads = ReadsOf(read);
  for (const ListCell& relation : Cells(reads.relations))
    Describe(relation.oid_value, reads, sql, *sources.add_sources());
}

std::string_view MakeView(std::string_view record) {
  auto& shared = NewMessage<pb::Shared>(NewArena());
  if (!shared.ParseFromString(record)) Raise(ERRCODE_PROTOCOL_VIOLATION, "that is no shared view");
  const int level = UseStandardSpelling();
  Query* written = ParseAsWritten(shared);
  auto* query = As<Query>(Retyped(AsNode(written), {}));
  const auto find = [&] {
    return get_relname_relid(shared.name().c_str(),
                             get_namespace_oid(shared.group().c_str(), false));
  };
  if (get_rel_relkind(find()) == RELKIND_VIEW && IsShared(find())) GiveTypesOf(*query, find());
  const char* outline = psprintf(
      "CREATE OR REPLACE VIEW %s WITH (security_invoker) AS %s",
      quote_qualified_identifier(shared.group().c_str(), shared.name().c_str()), Outline(*query));
  SPI_connect();
  SPI_execute(psprintf("SELECT shellcube.as_keeper(%s)", quote_literal_cstr(outline)), false, 0);
  SPI_finish();
  StoreViewQuery(find(), query, /*replace=*/true);
  CommandCounterIncrement();

  auto& described = NewMessage<pb::ViewSource>(NewArena());
  described.set_group(shared.group());
  described.set_name(shared.name());
  for (const auto* target : Each<TargetEntry>(written->targetList)) {
    if (target->resjunk) continue;
    Node* value = AsNode(target->expr);
    const char* type = format_type_with_typemod(exprType(value), exprTypmod(value));
    pb::ViewSource::Column& column = *described.add_columns();
    column.set_name(target->resname);
    column.set_type(type);
  }
  AtEOXact_GUC(true, level);
  return *Own<std::string>(described.SerializeAsString());
}

}  // namespace shellcube::postgres

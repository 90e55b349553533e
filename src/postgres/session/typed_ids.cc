#include "postgres/session/typed_ids.h"

#include <absl/strings/ascii.h>

#include "cluster/rights/id_labels.h"
#include "cluster/rights/id_words.h"
#include "postgres/harmless.h"
#include "postgres/nodes.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <commands/seclabel.h>
#include <rewrite/rewriteHandler.h>
}

namespace shellcube::postgres {
namespace {

// What an expression is read in.
struct Scope {
  const List* queries = NIL;   // The innermost first.
  Query* sublink = nullptr;    // Whose outputs its parameters stand for.
  Node* case_value = nullptr;  // That of the CASE whose branch it tests.
  bool is_own_text = true;     // Otherwise it is in another view.

  [[nodiscard]] Scope Inside(Query* query) const {
    return {.queries = lcons(query, list_copy(queries)), .is_own_text = is_own_text};
  }
  [[nodiscard]] Scope Up(Index levels) const {
    return {.queries = list_copy_tail(queries, static_cast<int>(levels)),
            .is_own_text = is_own_text};
  }
  [[nodiscard]] const Query& query() const { return *Nth<Query>(queries, 0); }
};

Node* Folded(Node* node) {
  return IsHarmless(node) && !contain_var_clause(node) ? eval_const_expressions(nullptr, node)
                                                       : node;
}

// Its result has its arguments' ids, whole and legible.
bool KeepsIds(Oid function) {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"lower",         "upper",           "casefold",
                                       "btrim",         "ltrim",           "rtrim",
                                       "abs",           "textcat",         "anytextcat",
                                       "textanycat",    "concat",          "concat_ws",
                                       "quote_literal", "to_json",         "to_jsonb",
                                       "unnest",        "array_cat",       "array_append",
                                       "array_prepend", "array_to_string", "jsonb_build_array"});
  return std::ranges::contains(kNames, std::string_view(FunctionName(function)));
}

// The function and arguments of a call or an operator. No function for anything else.
std::pair<Oid, const List*> CallIn(Node* node) {
  if (const auto* call = As<FuncExpr>(node)) return {call->funcid, call->args};
  if (const auto* call = As<OpExpr>(node)) return {get_opcode(call->opno), call->args};
  return {InvalidOid, NIL};
}

bool IsNumber(Node* node) { return TypeCategory(exprType(node)) == TYPCATEGORY_NUMERIC; }

// Where a value, or the elements of an array, can come from.
class Origins {
 public:
  Vector<const pb::TableSchema*> tables;  // Whose participants' ids it may be.
  Vector<const Const*> constants;
  Vector<const Const*> texts;    // Anything may be taken out of these.
  bool is_respelled = false;     // It may be in another case, or inside a longer text.
  bool is_only_entities = true;  // It is nothing but those tables' own column, unchanged.

  void Add(Node* node, const Scope& scope) {
    if (node == nullptr) return;
    check_stack_depth();
    if (const auto* column = As<Var>(node))
      return AddColumn(*column, scope.Up(column->varlevelsup));
    if (IsA(node, RelabelType)) return Add(WithoutRelabel(node), scope);
    if (IsA(node, CaseTestExpr)) return Add(scope.case_value, scope.Up(0));
    const auto* call = As<FuncExpr>(node);
    if (call != nullptr && call->funcid == F_INT8_INT4) return Add(Nth(call->args, 0), scope);
    if (const auto* merged = As<CoalesceExpr>(node)) {
      for (Node* part : Each(merged->args)) Add(part, scope);
      return;
    }
    is_only_entities = false;
    if (const auto* value = As<Const>(Folded(node))) {
      if (scope.is_own_text && !value->constisnull) constants.push_back(value);
    } else if (call != nullptr && (call->funcformat == COERCE_EXPLICIT_CAST ||
                                   call->funcformat == COERCE_IMPLICIT_CAST)) {
      Add(Nth(call->args, 0), scope);
    } else if (const auto [function, arguments] = CallIn(node); OidIsValid(function)) {
      AddCall(function, arguments, scope);
    } else if (const auto* aggregate = As<Aggref>(node)) {
      static constexpr auto kOfInputs =
          std::to_array<std::string_view>({"min", "max", "any_value", "array_agg"});
      if (std::ranges::contains(kOfInputs, std::string_view(get_func_name(aggregate->aggfnoid))) &&
          aggregate->args != NIL)
        Add(AsNode(Nth<TargetEntry>(aggregate->args, 0)->expr), scope);
    } else if (const auto* link = As<SubLink>(node)) {
      if (link->subLinkType == EXPR_SUBLINK || link->subLinkType == ARRAY_SUBLINK)
        AddOutput(*As<Query>(link->subselect), 1, scope);
    } else if (const auto* parameter = As<Param>(node)) {
      if (scope.sublink != nullptr) AddOutput(*scope.sublink, parameter->paramid, scope);
    } else if (const auto* choice = As<CaseExpr>(node)) {
      for (const auto* branch : Each<CaseWhen>(choice->args)) Add(AsNode(branch->result), scope);
      Add(AsNode(choice->defresult), scope);
    } else if (IsA(node, ArrayCoerceExpr)) {
      Add(AsNode(castNode(ArrayCoerceExpr, node)->arg), scope);
    } else if (IsA(node, List) || IsA(node, ArrayExpr) || IsA(node, CoerceViaIO) ||
               IsA(node, CollateExpr)) {
      ForEachChild(node, [&](Node* child) { Add(child, scope); });
    }
  }

  void AddOutput(Query& query, int column, const Scope& outer) {
    if (std::ranges::contains(visited_, std::pair(&query, column))) return;
    visited_.emplace_back(&query, column);
    const Scope scope = outer.Inside(&query);
    if (query.setOperations == nullptr)
      return Add(AsNode(Nth<TargetEntry>(query.targetList, column - 1)->expr), scope);
    for (const auto* branch : Each<RangeTblEntry>(query.rtable)) {
      if (branch->rtekind == RTE_SUBQUERY) AddOutput(*branch->subquery, column, scope);
    }
  }

  // As a shared table's column is taken for ids.
  void AddByName(std::string_view name) {
    is_only_entities = false;
    for (const auto& table : *Snapshot::Latest().tables) {
      const pb::TableSchema& schema = table->description().schema();
      if (table->description().has_derived()) continue;  // An analyst chose its columns' names.
      if (schema.has_entity() && schema.entity().name() == name) AddTable(schema);
    }
  }

 private:
  void AddCall(Oid function, const List* arguments, const Scope& scope) {
    if (KeepsIds(function)) {
      is_respelled |= function != F_UNNEST_ANYARRAY;
      for (Node* argument : Each(arguments)) Add(argument, scope);
      return;
    }
    // Such as one that splits a list. Its first argument is what it works on.
    if (arguments == NIL || IsNumber(Nth(arguments, 0))) return;
    Origins given;
    given.visited_ = visited_;
    given.Add(Nth(arguments, 0), scope);
    std::ranges::copy(given.constants, std::back_inserter(texts));
    std::ranges::copy(given.texts, std::back_inserter(texts));
  }

  void AddTable(const pb::TableSchema& table) {
    if (!std::ranges::contains(tables, &table)) tables.push_back(&table);
  }

  void AddColumn(const Var& column, const Scope& scope) {
    const RangeTblEntry& entry = *rt_fetch(column.varno, scope.query().rtable);
    const int place = column.varattno - 1;
    switch (place < 0 ? RTE_RESULT : entry.rtekind) {
      case RTE_RELATION:
        return AddOfRelation(entry, column.varattno);
      case RTE_SUBQUERY:
        return AddOutput(*entry.subquery, column.varattno, scope);
      case RTE_JOIN:
        return Add(Nth(entry.joinaliasvars, place), scope);
      case RTE_GROUP:
        return Add(Nth(entry.groupexprs, place), scope);
      case RTE_CTE:
        return AddOfWith(entry.ctename, column.varattno, scope.Up(entry.ctelevelsup));
      case RTE_VALUES:
        for (const auto* row : Each<List>(entry.values_lists)) Add(Nth(row, place), scope);
        return;
      case RTE_FUNCTION:
        if (place < list_length(entry.functions))
          Add(Nth<RangeTblFunction>(entry.functions, place)->funcexpr, scope);
        [[fallthrough]];
      default:
        is_only_entities = false;
    }
  }

  void AddOfWith(const char* name, AttrNumber column, const Scope& scope) {
    for (const auto* with : Each<CommonTableExpr>(scope.query().cteList)) {
      if (strcmp(with->ctename, name) != 0) continue;
      Query& query = *As<Query>(with->ctequery);
      if (column <= list_length(query.targetList)) return AddOutput(query, column, scope);
    }
    is_only_entities = false;  // SEARCH and CYCLE add columns.
  }

  void AddOfRelation(const RangeTblEntry& entry, AttrNumber column) {
    if (entry.relkind == RELKIND_VIEW) {
      if (std::ranges::contains(visited_views_, std::pair(entry.relid, column))) return;
      visited_views_.emplace_back(entry.relid, column);
      Relation view = table_open(entry.relid, AccessShareLock);
      Query* query = Copy(get_view_query(view));
      table_close(view, NoLock);
      return AddOutput(*query, column, {.is_own_text = false});
    }
    const FactTable* table = FindTable(*Snapshot::Latest().tables, entry.relid);
    if (table == nullptr) {
      const ObjectAddress address{RelationRelationId, entry.relid, column};
      const char* label = GetSecurityLabel(&address, "shellcube");
      for (const auto& facts : *Snapshot::Latest().tables) {
        if (label != nullptr && facts->name() == cluster::TableIn(label))
          AddTable(facts->description().schema());
      }
      return AddByName(label != nullptr && label == cluster::kNoIds
                           ? ""
                           : get_attname(entry.relid, column, false));
    }
    const schema::ColumnRef* known = table->Find(entry.relid, column);
    if (known != nullptr && known->role == schema::Role::kEntity) {
      AddTable(table->description().schema());
    } else {
      is_only_entities = false;
    }
  }

  Vector<std::pair<Query*, int>> visited_;
  Vector<std::pair<Oid, AttrNumber>> visited_views_;
};

bool HasTextIds(const pb::TableSchema& table) { return table.entity().type() == pb::TYPE_TEXT; }

bool AreOfSamePeople(const pb::TableSchema& one, const pb::TableSchema& other) {
  return one.entity().name() == other.entity().name() && HasTextIds(one) == HasTextIds(other);
}

void AddIds(const Const& constant, bool is_loose, pb::TypedIds& typed) {
  const auto add = [&](Oid type, Datum value) {
    Oid output = InvalidOid;
    bool is_varlena = false;
    getTypeOutputInfo(type, &output, &is_varlena);
    const char* id = OidOutputFunctionCall(output, value);
    std::string_view whole = id;
    if (type == NUMERICOID && whole.contains('.')) {
      whole = whole.substr(0, whole.find_last_not_of('0') + 1);
      if (whole.ends_with('.')) whole.remove_suffix(1);
    }
    typed.add_ids(whole);
    const TYPCATEGORY category = TypeCategory(type);
    if (category == TYPCATEGORY_NUMERIC || (!is_loose && category == TYPCATEGORY_STRING)) return;
    std::vector<std::string_view> words = cluster::WordsIn(whole);
    words.push_back(whole);
    for (const std::string_view word : words) {
      typed.add_ids(word);
      typed.add_ids(absl::AsciiStrToUpper(word));
      typed.add_ids(absl::AsciiStrToLower(word));
    }
  };
  const Oid element = get_element_type(constant.consttype);
  if (!OidIsValid(element)) return add(constant.consttype, constant.constvalue);
  ArrayIterator each = array_create_iterator(DatumGetArrayTypeP(constant.constvalue), 0, nullptr);
  Datum value = 0;
  for (bool is_null = false; array_iterate(each, &value, &is_null);) {
    if (!is_null) add(element, value);
  }
}

class Finder {
 public:
  Finder(std::string_view text, google::protobuf::RepeatedPtrField<pb::TypedIds>& found)
      : text_(text), found_(found) {}

  void Visit(Node* node, Scope scope) {
    if (node == nullptr) return;
    check_stack_depth();
    if (auto* query = As<Query>(node)) {
      if (query->setOperations != nullptr || scope.queries == NIL) VisitOutputs(*query, scope);
      scope = scope.Inside(query);
    } else if (const auto* link = As<SubLink>(node)) {
      Visit(link->subselect, scope);
      scope.sublink = As<Query>(link->subselect);
      return Visit(link->testexpr, scope);
    } else if (const auto* choice = As<CaseExpr>(node);
               choice != nullptr && choice->arg != nullptr) {
      Visit(AsNode(choice->arg), scope);
      scope.case_value = AsNode(choice->arg);
      for (const auto* branch : Each<CaseWhen>(choice->args)) {
        Visit(AsNode(branch->expr), scope);
        Visit(AsNode(branch->result), scope);
      }
      return Visit(AsNode(choice->defresult), scope);
    } else if (const auto* list = As<ScalarArrayOpExpr>(node)) {
      VisitTest(list->opno, list->args, scope, list);
    } else if (IsA(node, OpExpr) || IsA(node, DistinctExpr) || IsA(node, NullIfExpr)) {
      const auto* test = reinterpret_cast<const OpExpr*>(node);
      VisitTest(test->opno, test->args, scope, nullptr);
    } else if (const auto* call = As<FuncExpr>(node)) {
      if (IsSearch(*call)) VisitSearch(call->args, scope);
    }
    ForEachChild(node, [&](Node* child) { Visit(child, scope); }, QTW_IGNORE_JOINALIASES);
  }

 private:
  void VisitOutputs(Query& query, const Scope& outer) {
    for (const auto* output : Each<TargetEntry>(query.targetList)) {
      if (output->resjunk) continue;
      Origins origins;
      origins.AddOutput(query, output->resno, outer);
      if (origins.is_respelled) continue;  // Its constants are prefixes and the like.
      if (outer.queries == NIL && origins.tables.empty()) origins.AddByName(output->resname);
      Record(origins, origins);
    }
  }

  void VisitTest(Oid op, const List* operands, const Scope& scope, const ScalarArrayOpExpr* list) {
    static constexpr auto kTests = std::to_array<std::string_view>({"=", "<>", "@>", "<@", "&&"});
    const std::string_view name = BuiltinOperatorName(op);
    if (list_length(operands) != 2) return;
    if (!std::ranges::contains(kTests, name)) {
      // A bound names nobody.
      if (get_op_rettype(op) == BOOLOID && !name.starts_with('<') && !name.starts_with('>'))
        VisitSearch(operands, scope);
      return;
    }
    Origins left;
    Origins right;
    left.Add(Nth(operands, 0), scope);
    right.Add(Nth(operands, 1), scope);
    Record(right, left);
    Record(left, right);
    if (list != nullptr && name == (list->useOr ? "=" : "<>") && left.is_only_entities &&
        !left.tables.empty() && right.constants.size() == 1 && right.texts.empty() &&
        !right.is_respelled && std::ranges::all_of(left.tables, [&](const auto* table) {
          return AreOfSamePeople(*table, *left.tables.front());
        }))
      PlaceList(*list, *right.constants.front(), *found_.rbegin());
  }

  // Whether it may look for one of its arguments in another.
  static bool IsSearch(const FuncExpr& call) {
    static constexpr auto kNames = std::to_array<std::string_view>(
        {"array_position", "array_positions", "array_remove", "array_replace", "strpos", "position",
         "regexp_instr", "regexp_count", "regexp_match", "regexp_matches", "regexp_substr"});
    return list_length(call.args) > 1 &&
           (call.funcresulttype == BOOLOID ||
            std::ranges::contains(kNames, std::string_view(FunctionName(call.funcid))));
  }

  void VisitSearch(const List* arguments, const Scope& scope) {
    Origins all;
    all.is_respelled = true;
    for (Node* argument : Each(arguments)) all.Add(argument, scope);
    Record(all, all);
  }

  // One record for each entity.
  void Record(const Origins& column, const Origins& values) {
    if (values.constants.empty() && values.texts.empty()) return;
    for (const pb::TableSchema* first : column.tables) {
      const auto is_alike = [&](const auto* table) { return AreOfSamePeople(*table, *first); };
      if (*std::ranges::find_if(column.tables, is_alike) != first) continue;
      pb::TypedIds& typed = *found_.Add();
      *typed.mutable_column()->mutable_entity() = first->entity();
      for (const pb::TableSchema* table : column.tables) {
        if (is_alike(table)) typed.mutable_column()->add_tables(table->name());
      }
      for (const Const* constant : values.constants)
        AddIds(*constant, column.is_respelled || values.is_respelled, typed);
      for (const Const* text : values.texts) AddIds(*text, /*is_loose=*/true, typed);
    }
  }

  // Says where the array is, if each element equals one id at most and is written in it.
  void PlaceList(const ScalarArrayOpExpr& test, const Const& array, pb::TypedIds& typed) const {
    const bool has_text = typed.column().entity().type() == pb::TYPE_TEXT;
    const Oid type = array.consttype;
    if (has_text ? type != TEXTARRAYOID || !get_collation_isdeterministic(test.inputcollid)
                 : type != INT2ARRAYOID && type != INT4ARRAYOID && type != INT8ARRAYOID)
      return;
    if (array_contains_nulls(DatumGetArrayTypeP(array.constvalue))) return;
    Node* written = Nth(test.args, 1);
    ParseLoc begin = -1;
    std::size_t last = std::string_view::npos;
    if (IsA(written, ArrayExpr) && IsA(Folded(written), Const)) {
      begin = castNode(ArrayExpr, written)->location;
      last = castNode(ArrayExpr, written)->list_end;
      if (begin < 0 || last >= text_.size() || text_[last] != ']') return;
    } else if (IsA(written, Const)) {
      begin = castNode(Const, written)->location;
      if (begin < 0 || text_[begin] != '\'') return;
      last = text_.find('\'', begin + 1);
      while (text_.substr(last).starts_with("''")) last = text_.find('\'', last + 2);
    } else {
      return;
    }
    const char* name = format_type_be(type);
    typed.set_array_type(name);
    typed.set_begin(begin);
    typed.set_end(static_cast<std::uint32_t>(last + 1));
  }

  std::string_view text_;
  google::protobuf::RepeatedPtrField<pb::TypedIds>& found_;
};

// The parser keeps one copy of an expression that is repeated in GROUP BY, ORDER BY or the like. So
// a list can be rewritten only if each place that has its text is known.
void UnplaceRepeated(std::string_view text,
                     google::protobuf::RepeatedPtrField<pb::TypedIds>& found) {
  Vector<pb::TypedIds*> repeated;
  for (pb::TypedIds& list : found) {
    if (list.array_type().empty()) continue;
    const std::string_view written = text.substr(list.begin(), list.end() - list.begin());
    for (std::size_t at = text.find(written); at != std::string_view::npos;
         at = text.find(written, at + 1)) {
      if (std::ranges::count(found, at, &pb::TypedIds::begin) != 1) repeated.push_back(&list);
    }
  }
  for (pb::TypedIds* list : repeated) {
    list->clear_array_type();
    list->clear_begin();
    list->clear_end();
  }
}

}  // namespace

void FindTypedIds(Query& query, std::string_view text,
                  google::protobuf::RepeatedPtrField<pb::TypedIds>& found) {
  Snapshot::Look();
  Finder(text, found).Visit(AsNode(&query), {});
  UnplaceRepeated(text, found);
}

}  // namespace shellcube::postgres

#include "postgres/execute/gathered_rows.h"

#include "postgres/execute/plan_nodes.h"
#include "postgres/execute/scan.h"

namespace shellcube::postgres {
namespace {

class Gatherer {
 public:
  Gatherer(const RowExpr& row, AttrNumber key)
      : fields_(row.args), key_(key - 1), record_(ExecTypeFromExprList(row.args)) {
    TupleDescInitEntry(record_, key, nullptr, get_array_type(type_), -1, 1);
    BlessTupleDesc(record_);
  }

  void Add(const Scan& scan, const Scan::Table& table) {
    const auto reader_of = [&](int field) -> const Reader* {
      const auto* column = As<Var>(Nth(fields_, field));
      return column != nullptr ? table.readers[scan.ReaderOf(column->varattno).value_or(0)]
                               : ConstantReader(ConstantValue(Nth(fields_, field)));
    };
    Vector<const Reader*> readers;
    Vector<std::uint32_t> kinds(table.row.table->rows);
    for (int field = 0; field < list_length(fields_); ++field) {
      const std::optional<Stored>& stored = readers.emplace_back(reader_of(field))->stored;
      if (stored && field != key_) Refine(field, table.row.key(stored->position), kinds);
    }
    for (Row row = table.row; row.index < kinds.size(); ++row.index) {
      const std::size_t kind = kinds[row.index];
      if (kind == sizes_.size()) {
        sizes_.push_back(0);
        for (const Reader* reader : readers) values_.push_back(reader->Read(row));
      }
      if (const SqlValue key = readers[static_cast<std::size_t>(key_)]->Read(row)) {
        keys_.emplace_back(*key, kind);
        ++sizes_[kind];
      }
    }
  }

  Datum Finish() {
    Vector<std::size_t> ends(sizes_.size());
    std::exclusive_scan(sizes_.begin(), sizes_.end(), ends.begin(), 0UZ);
    Vector<Datum> keys(keys_.size());
    for (const auto& [key, kind] : keys_) keys[ends[kind]++] = key;

    const TypeCacheEntry& type = *lookup_type_cache(type_, 0);
    TupleTableSlot* slot = MakeSingleTupleTableSlot(record_, &TTSOpsVirtual);
    ArrayBuildState* records = initArrayResult(RECORDOID, CurrentMemoryContext, false);
    for (auto value = values_.begin(); const auto& [end, size] : std::views::zip(ends, sizes_)) {
      value[key_] = PointerGetDatum(construct_array(keys.data() + end - size, size, type_,
                                                    type.typlen, type.typbyval, type.typalign));
      for (int field = 0; field < record_->natts; ++field, ++value) {
        slot->tts_values[field] = value->value_or(0);
        slot->tts_isnull[field] = !*value;
      }
      accumArrayResult(
          records, HeapTupleGetDatum(heap_form_tuple(record_, slot->tts_values, slot->tts_isnull)),
          false, RECORDOID, CurrentMemoryContext);
    }
    return makeArrayResult(records, CurrentMemoryContext);
  }

 private:
  using Numbers = absl::flat_hash_map<std::pair<std::uint64_t, std::int64_t>, std::uint32_t>;

  // Rows are of one kind if their fields so far are equal. Kinds are numbered as they first come.
  void Refine(int field, const Column& column, Vector<std::uint32_t>& kinds) {
    CHECK_FOR_INTERRUPTS();
    Numbers& numbers = numbers_[static_cast<std::size_t>(field)];
    for (std::size_t row = 0; row < kinds.size(); ++row) {
      const std::pair both((2UL * kinds[row]) + column.nulls[row], column[row].value_or(0));
      kinds[row] = numbers.try_emplace(both, numbers.size()).first->second;
    }
  }

  const List* fields_;
  int key_;
  Oid type_ = exprType(Nth(fields_, key_));
  TupleDesc record_;
  std::vector<Numbers>& numbers_ = *Own<std::vector<Numbers>>(list_length(fields_));
  Vector<std::pair<Datum, std::size_t>> keys_;  // With their kinds.
  Vector<int> sizes_;                           // How many of those each kind has.
  Vector<SqlValue> values_;                     // Each kind's fields.
};

}  // namespace

SqlValue GatherByKey(Node* argument, const ExprContext& context, AttrNumber key) {
  const auto* parameter = As<Param>(argument);
  if (parameter == nullptr || parameter->paramkind != PARAM_EXEC) return std::nullopt;
  const auto* subplan =
      static_cast<const SubPlanState*>(context.ecxt_param_exec_vals[parameter->paramid].execPlan);
  if (subplan == nullptr || subplan->subplan->subLinkType != ARRAY_SUBLINK) return std::nullopt;
  PlanState* node = subplan->planstate;
  Scan* scan = IsA(node, ForeignScanState) && node->plan->qual == NIL ? ScanIn(node) : nullptr;
  Expr* target = Nth<TargetEntry>(node->plan->targetlist, 0)->expr;
  const RowExpr* row = IsA(target, RowExpr) ? castNode(RowExpr, target) : nullptr;
  const auto is_plain = [&](Node* field) {
    return IsA(field, Const) || (IsA(field, Var) && scan->ReaderOf(As<Var>(field)->varattno));
  };
  if (scan == nullptr || row == nullptr || !std::ranges::all_of(Each(row->args), is_plain))
    return std::nullopt;

  InContext(context.ecxt_per_query_memory, [&] {
    ExecReScan(node);
    return true;
  });
  if (node->instrument != nullptr) InstrStartNode(node->instrument);
  Gatherer gatherer(*row, key);
  std::size_t rows = 0;
  while (const std::optional<Scan::Table> table = scan->NextTable()) {
    gatherer.Add(*scan, *table);
    rows += table->row.table->rows;
  }
  if (node->instrument != nullptr) InstrStopNode(node->instrument, static_cast<double>(rows));
  return gatherer.Finish();
}

}  // namespace shellcube::postgres

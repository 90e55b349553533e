#include "postgres/execute/scan.h"

#include "postgres/compile/arguments.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/statement.h"

namespace shellcube::postgres {
namespace {

// Adds the counters of one message to another's, at any depth.
void Accumulate(const google::protobuf::Message& part, google::protobuf::Message& sum) {
  const google::protobuf::Reflection& access = *sum.GetReflection();
  for (int i = 0; i < sum.GetDescriptor()->field_count(); ++i) {
    const google::protobuf::FieldDescriptor* field = sum.GetDescriptor()->field(i);
    if (field->is_repeated()) continue;
    if (field->cpp_type() == google::protobuf::FieldDescriptor::CPPTYPE_UINT64) {
      access.SetUInt64(&sum, field, access.GetUInt64(sum, field) + access.GetUInt64(part, field));
    } else if (field->cpp_type() == google::protobuf::FieldDescriptor::CPPTYPE_UINT32) {
      access.SetUInt32(&sum, field, access.GetUInt32(sum, field) + access.GetUInt32(part, field));
    } else if (field->message_type() != nullptr) {
      Accumulate(access.GetMessage(part, field), *access.MutableMessage(&sum, field));
    }
  }
}

}  // namespace

Scan::Scan(ScanState& node, const List* packed, List* arguments, bool by_attribute, int flags)
    : node_(node),
      request_(Unpack(packed)),
      arguments_(arguments),
      argument_states_(ExecInitExprList(arguments, &node.ps)),
      answer_memory_(
          AllocSetContextCreate(CurrentMemoryContext, "shellcube answer", ALLOCSET_DEFAULT_SIZES)),
      key_columns_(static_cast<std::size_t>(list_length(request_.keys) + 1)) {
  for (int i = 0; i < list_length(request_.keys) + list_length(request_.outputs); ++i) {
    slot_positions_.push_back(by_attribute ? Nth<Var>(request_.keys, i)->varattno - 1 : i);
  }
  TupleDesc columns = ExecStoreAllNullTuple(node.ss_ScanTupleSlot)->tts_tupleDescriptor;
  if (!by_attribute && std::cmp_greater(columns->natts, slot_positions_.size())) {
    whole_row_ = BlessTupleDesc(ExecTypeFromTL(
        list_copy_head(castNode(CustomScan, node.ps.plan)->custom_scan_tlist, columns->natts - 1)));
  }
  if (node.ps.state->es_instrument != 0) totals_ = Own<Totals>();
  if ((flags & EXEC_FLAG_EXPLAIN_ONLY) == 0) PinWhenStarted();
}

Request Scan::Bound(absl::FunctionRef<bool(const Request&)> has_rows) const {
  ExprContext* context = node_.ps.ps_ExprContext;
  const auto has_pending = [&](this auto self, Node* node) -> bool {
    const auto* parameter = As<Param>(node);
    if (parameter == nullptr) return IsA(node, SubPlan) || AnyChild(node, self);
    return parameter->paramkind == PARAM_EXEC &&
           context->ecxt_param_exec_vals[parameter->paramid].execPlan != nullptr;
  };
  Vector<std::optional<SqlValue>> values(static_cast<std::size_t>(list_length(arguments_)) + 1);
  const auto is_pending = [&](int number) {
    return !values[static_cast<std::size_t>(number)] && has_pending(Nth(arguments_, number - 1));
  };
  const auto evaluate = [&](int number) {
    std::optional<SqlValue>& known = values[static_cast<std::size_t>(number)];
    if (known) return *known;
    bool is_null = false;
    const Datum value =
        ExecEvalExpr(Nth<ExprState>(argument_states_, number - 1), context, &is_null);
    return known.emplace(is_null ? SqlValue() : value);
  };
  return Bind(request_,
              {.count = list_length(arguments_), .is_pending = is_pending, .evaluate = evaluate},
              has_rows);
}

void Scan::Fetch() {
  answers_ = InContext(answer_memory_, [&] {
    const Snapshot& snapshot = StatementSnapshot();
    const Request request = Bound([&](const Request& count) { return HasRows(snapshot, count); });
    const auto start = std::chrono::steady_clock::now();
    const Answers* answers = New<Answers>(Answer(snapshot, request));
    if (totals_ == nullptr) return answers;
    totals_->elapsed += std::chrono::steady_clock::now() - start;
    totals_->epoch = snapshot.epoch();
    totals_->requests += std::ssize(answers->reports);
    for (const pb::RunReply* report : answers->reports) Accumulate(*report, totals_->sum);
    const pb::RunReply& last = *answers->reports.back();
    totals_->sum.set_path(last.path());
    totals_->sum.set_strategy(last.strategy());
    *totals_->sum.mutable_steps() = last.steps();
    totals_->sum.set_cubes_helped(last.cubes_helped());
    return answers;
  });
}

Row Scan::FirstRow(const Batch& batch, std::size_t table, std::span<int> key_columns) const {
  if (request_.sets == NIL) {
    std::ranges::iota(key_columns, 0);
  } else {
    std::ranges::fill(key_columns, -1);
    for (int column = 0;
         const std::uint32_t key : batch.cuboid->sets(static_cast<int>(table)).keys()) {
      key_columns[key] = column++;
    }
  }
  return {.table = &batch.outcome.answer->tables[table], .key_columns = key_columns};
}

Vector<Scan::Table> Scan::Tables() {
  if (answers_ == nullptr) Fetch();
  Vector<Table> tables;
  for (const Batch& batch : answers_->batches) {
    for (const auto& [index, table] : std::views::enumerate(batch.outcome.answer->tables)) {
      if (table.rows == 0) continue;
      tables.push_back({.readers = batch.readers,
                        .row = FirstRow(batch, index, *New<Vector<int>>(key_columns_.size()))});
    }
  }
  return tables;
}

bool Scan::HasLaterPieces() const {
  return std::ranges::any_of(answers_->batches,
                             [](const Batch& batch) { return !batch.later.empty(); });
}

const query::AnswerTable& Scan::FetchPiece(pb::Cuboid& piece) {
  if (piece_memory_ == nullptr)
    piece_memory_ = AllocSetContextCreate(MemoryContextGetParent(answer_memory_), "shellcube piece",
                                          ALLOCSET_DEFAULT_SIZES);
  MemoryContextReset(piece_memory_);
  const Snapshot& snapshot = StatementSnapshot();
  const Outcome outcome = InContext(piece_memory_, [&] {
    return snapshot.Run(snapshot.Table(request_.table), piece, /*plan_only=*/false);
  });
  RaiseAnyFailure(*outcome.reply);
  if (totals_ != nullptr) {
    ++totals_->requests;
    Accumulate(outcome.reply->run(), totals_->sum);
  }
  return outcome.answer->tables.front();
}

bool Scan::NextTable() {
  for (; batch_ < answers_->batches.size(); ++batch_, next_table_ = 0) {
    const Batch& batch = answers_->batches[batch_];
    const std::size_t tables = batch.outcome.answer->tables.size();
    if (next_table_ == tables + batch.later.size()) continue;
    row_ = FirstRow(batch, std::min(next_table_, tables - 1), key_columns_);
    if (next_table_ >= tables) row_.table = &FetchPiece(*batch.later[next_table_ - tables]);
    ++next_table_;
    return true;
  }
  return false;
}

TupleTableSlot* Scan::Next() {
  if (answers_ == nullptr) Fetch();
  TupleTableSlot* slot = ExecClearTuple(node_.ss_ScanTupleSlot);
  while (row_.table == nullptr || row_.index == row_.table->rows) {
    if (!NextTable()) return slot;
  }
  return InContext(node_.ps.ps_ExprContext->ecxt_per_tuple_memory, [&] {
    for (const auto& [position, reader] :
         std::views::zip(slot_positions_, answers_->batches[batch_].readers)) {
      const SqlValue value = reader->Read(row_);
      slot->tts_values[position] = value.value_or(0);
      slot->tts_isnull[position] = !value;
    }
    if (whole_row_ != nullptr) {
      slot->tts_values[whole_row_->natts] =
          HeapTupleGetDatum(heap_form_tuple(whole_row_, slot->tts_values, slot->tts_isnull));
      slot->tts_isnull[whole_row_->natts] = false;
    }
    ++row_.index;
    return ExecStoreVirtualTuple(slot);
  });
}

void Scan::Rewind() {
  if (node_.ps.chgParam != nullptr && arguments_ != NIL) {
    answers_ = nullptr;
    MemoryContextReset(answer_memory_);
  }
  batch_ = next_table_ = 0;
  row_ = {};
}

}  // namespace shellcube::postgres

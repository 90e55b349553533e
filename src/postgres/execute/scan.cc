#include "postgres/execute/scan.h"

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
  ExecStoreAllNullTuple(node.ss_ScanTupleSlot);
  if (node.ps.state->es_instrument != 0) totals_ = Own<Totals>();
  if ((flags & EXEC_FLAG_EXPLAIN_ONLY) == 0) PinWhenStarted();
}

ParamListInfo Scan::EvaluateArguments() const {
  ParamListInfo values = makeParamList(list_length(arguments_));
  for (int i = 0; i < values->numParams; ++i) {
    ParamExternData& value = values->params[i];
    value.pflags = PARAM_FLAG_CONST;
    value.ptype = exprType(Nth(arguments_, i));
    value.value =
        ExecEvalExpr(Nth<ExprState>(argument_states_, i), node_.ps.ps_ExprContext, &value.isnull);
  }
  return values;
}

void Scan::Fetch() {
  answers_ = InContext(answer_memory_, [&] {
    ParamListInfo arguments = EvaluateArguments();
    const Snapshot& snapshot = StatementSnapshot();
    const auto start = std::chrono::steady_clock::now();
    const Answers* answers = New<Answers>(Answer(snapshot, request_, arguments));
    if (totals_ == nullptr) return answers;
    totals_->elapsed += std::chrono::steady_clock::now() - start;
    totals_->epoch = snapshot.epoch();
    totals_->requests += std::ssize(answers->reports);
    for (const pb::RunReply* report : answers->reports) Accumulate(*report, totals_->sum);
    totals_->sum.set_path(answers->reports.back()->path());
    return answers;
  });
}

bool Scan::NextTable() {
  for (; batch_ < answers_->batches.size(); ++batch_, next_table_ = 0) {
    const Batch& batch = answers_->batches[batch_];
    if (next_table_ == batch.outcome.answer->tables.size()) continue;
    if (request_.sets == NIL) {
      std::ranges::iota(key_columns_, 0);
    } else {
      std::ranges::fill(key_columns_, -1);
      for (int column = 0;
           const std::uint32_t key : batch.cuboid->sets(static_cast<int>(next_table_)).keys()) {
        key_columns_[key] = column++;
      }
    }
    row_ = {.table = &batch.outcome.answer->tables[next_table_++], .key_columns = key_columns_};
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

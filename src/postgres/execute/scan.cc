#include "postgres/execute/scan.h"

#include "postgres/compile/arguments.h"
#include "postgres/compile/join.h"
#include "postgres/execute/fallback.h"
#include "postgres/execute/gathered_rows.h"
#include "postgres/execute/limit_shares.h"
#include "postgres/plan/small_counts.h"
#include "postgres/plan/tables.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/lent_facts.h"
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

// Whether PostgreSQL would work on a row for each fact or entity. A function that sends a notice
// would count them.
bool LeavesSmallGroups(const Request& request) {
  return request.sets == NIL ||
         (request.obstacle != nullptr && std::ranges::any_of(Each(request.keys), [&](Node* key) {
            const auto* column = As<Var>(key);
            return column != nullptr && column->varno == kFactsVarno &&
                   column->varattno == EntityColumn(request.table);
          }));
}

bool FindsCohort(const ScanState& node) {
  if (!IsA(node.ps.plan, ForeignScan)) return false;
  const Index table = castNode(ForeignScan, node.ps.plan)->scan.scanrelid;
  return IsOfCohort(
      *getRTEPermissionInfo(node.ps.state->es_rteperminfos, exec_rt_fetch(table, node.ps.state)));
}

// The BareKey of the one joined table whose rows the argument is, or else null.
const Var* KeyOfArgument(const Request& request, int number) {
  Vector<JoinedTable> tables;
  for (const JoinedTable table : Each<List>(request.joins) | std::views::transform(UnpackJoin)) {
    if (IsA(table.rows, Param) && As<Param>(table.rows)->paramid == number) tables.push_back(table);
  }
  return tables.size() == 1 ? BareKey(tables.front(), request) : nullptr;
}

// PostgreSQL lets a session truncate or rewrite a table unless one of its executors has it open.
void OpenOwnTables(EState& executor) {
  for (int index = 0; const auto* entry : Each<RangeTblEntry>(executor.es_range_table)) {
    if (bms_is_member(++index, executor.es_unpruned_relids) && entry->rtekind == RTE_RELATION &&
        entry->relkind != RELKIND_FOREIGN_TABLE)
      ExecGetRangeTableRelation(&executor, static_cast<Index>(index), /*isResultRel=*/false);
  }
}

}  // namespace

Scan::Scan(ScanState& node, const List* packed, List* arguments, bool by_attribute, int flags)
    : node_(node),
      request_(Unpack(packed)),
      arguments_(arguments),
      argument_states_(ExecInitExprList(arguments, &node.ps)),
      answer_memory_(
          AllocSetContextCreate(CurrentMemoryContext, "shellcube answer", ALLOCSET_DEFAULT_SIZES)) {
  for (int i = 0; i < list_length(request_.keys) + list_length(request_.outputs); ++i) {
    slot_positions_.push_back(by_attribute ? Nth<Var>(request_.keys, i)->varattno - 1 : i);
  }
  request_.parameters = node.ps.state->es_param_list_info;
  TupleDesc columns = ExecStoreAllNullTuple(node.ss_ScanTupleSlot)->tts_tupleDescriptor;
  if (!by_attribute && std::cmp_greater(columns->natts, slot_positions_.size())) {
    whole_row_ = BlessTupleDesc(ExecTypeFromTL(
        list_copy_head(castNode(CustomScan, node.ps.plan)->custom_scan_tlist, columns->natts - 1)));
  }
  // Refused only when it came to run, it would tell that some fact had reached it.
  if (LatestPolicies()->min_participants() != 0 && LeavesSmallGroups(request_) &&
      !FindsCohort(node))
    RefuseUnmasked("work that the nodes can't do");
  if (request_.supplied != NIL) OpenOwnTables(*node.ps.state);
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
    if (const Var* key = KeyOfArgument(request_, number)) {
      if (const SqlValue rows = GatherByKey(Nth(arguments_, number - 1), *context, key->varattno))
        return known.emplace(rows);
    }
    bool is_null = false;
    const Datum value =
        ExecEvalExpr(Nth<ExprState>(argument_states_, number - 1), context, &is_null);
    return known.emplace(is_null ? SqlValue() : value);
  };
  return Bind(request_,
              {.count = list_length(arguments_), .is_pending = is_pending, .evaluate = evaluate},
              has_rows);
}

const Answers& Scan::Fetched() {
  if (answers_ != nullptr) return *answers_;
  bound_ = InContext(answer_memory_, [&] {
    const Snapshot& snapshot = StatementSnapshot();
    return New<Request>(Bound([&](const Request& count) { return HasRows(snapshot, count); }));
  });
  Compile({.splits = has_twins_ ? Splits::kFixed : Splits::kAsPlanned});
  return *answers_;
}

void Scan::Compile(CompileOptions options) {
  const Snapshot& snapshot = StatementSnapshot();
  const auto start = std::chrono::steady_clock::now();
  const Traffic traffic = TrafficOf([&] {
    answers_ =
        InContext(answer_memory_, [&] { return New<Answers>(Answer(snapshot, *bound_, options)); });
  });
  std::size_t rows = 0;
  for (const Batch& batch : answers_->batches) {
    if (batch.pieces != nullptr) continue;
    for (const query::AnswerTable& table : batch.outcome.answer->tables) rows += table.rows;
    batch.group_limit.Check(rows);
  }
  ChargeFallback(rows);
  const std::uint64_t coming = rows + static_cast<std::uint64_t>(TotalRows());
  TellOfLimits(coming, traffic);
  if (totals_ == nullptr) return;
  totals_->traffic.Add(traffic);
  totals_->most_rows = std::max(totals_->most_rows, coming);
  totals_->elapsed += std::chrono::steady_clock::now() - start;
  totals_->epoch = snapshot.epoch();
  totals_->rows += rows;
  totals_->evaluated_inputs += answers_->evaluated_inputs;
  for (const pb::RunReply* report : answers_->reports) Count(*report);
}

// A probe's size would tell of facts that a policy or a view hides.
void Scan::TellOfLimits(std::uint64_t rows, const Traffic& traffic) {
  if (has_told_of_limits_ || !StatementPolicies().empty()) return;
  Vector<LimitShare> shares = SharesOfLimits(request_, rows, traffic);
  std::erase_if(shares, std::not_fn(&LimitShare::is_large));
  if (shares.empty() || ReadsLentFacts(*node_.ps.state->es_plannedstmt)) return;
  has_told_of_limits_ = true;
  for (const LimitShare& share : shares) share.Notice();
}

void Scan::Count(const pb::RunReply& report) const {
  ++totals_->requests;
  Accumulate(report, totals_->sum);
  totals_->sum.set_path(report.path());
  totals_->sum.set_strategy(report.strategy());
  *totals_->sum.mutable_steps() = report.steps();
  totals_->sum.set_cubes_helped(report.cubes_helped());
}

Row Scan::FirstRow(const Batch& batch, std::size_t set, const query::AnswerTable& table,
                   Vector<int>& key_columns) const {
  key_columns.resize(static_cast<std::size_t>(batch.cuboid->keys_size()));
  if (request_.sets == NIL) {
    std::ranges::iota(key_columns, 0);
  } else {
    std::ranges::fill(key_columns, -1);
    for (int column = 0;
         const std::uint32_t key : batch.cuboid->sets(static_cast<int>(set)).keys()) {
      key_columns[key] = column++;
    }
  }
  return {.table = &table, .key_columns = key_columns};
}

Vector<Scan::Table> Scan::Tables() {
  Vector<Table> tables;
  for (const Batch& batch : Fetched().batches) {
    for (const auto& [index, table] : std::views::enumerate(batch.outcome.answer->tables)) {
      if (table.rows == 0) continue;
      tables.push_back(
          {.readers = batch.readers, .row = FirstRow(batch, index, table, *New<Vector<int>>())});
    }
  }
  return tables;
}

std::optional<std::size_t> Scan::ReaderOf(AttrNumber attribute) const {
  const auto found = std::ranges::find(slot_positions_, attribute - 1);
  if (found == slot_positions_.end()) return std::nullopt;
  return found - slot_positions_.begin();
}

bool Scan::ComesInPieces() {
  return std::ranges::any_of(Fetched().batches,
                             [](const Batch& batch) { return batch.pieces != nullptr; });
}

void Scan::KeepPart(int part, int parts) {
  part_ = part;
  parts_ = parts;
}

std::int64_t Scan::TotalRows() {
  std::int64_t rows = 0;
  for (const Batch& batch : Fetched().batches) rows += batch.rows_in_pieces;
  return rows;
}

// A value in a later piece may need other options. They give the same rows in the same order,
// unless those are exchanged: see TryEveryValue in compile/rows.cc.
const query::AnswerTable& Scan::FetchPiece() {
  if (piece_memory_ == nullptr)
    piece_memory_ = AllocSetContextCreate(MemoryContextGetParent(answer_memory_), "shellcube piece",
                                          ALLOCSET_DEFAULT_SIZES);
  for (;;) {
    MemoryContextReset(piece_memory_);
    Outcome outcome{};
    const Traffic traffic = TrafficOf([&] {
      outcome = InContext(piece_memory_, [&] {
        ConfirmRunningRights();
        return pieces_->Next();
      });
    });
    if (totals_ != nullptr) totals_->traffic.Add(traffic);
    const std::optional<CompileOptions> retry = RetryAfter(*outcome.reply, answers_->options);
    if (!retry) {
      const query::AnswerTable& table = outcome.answer->tables.front();
      answers_->batches[batch_].group_limit.Check(rows_in_pieces_ += table.rows);
      ChargeFallback(table.rows);
      if (totals_ == nullptr) return table;
      Count(outcome.reply->run());
      totals_->rows += table.rows;
      return table;
    }
    if (std::ranges::any_of(answers_->batches[batch_].cuboid->steps(), &pb::Step::has_exchange))
      RaiseAnyFailure(*outcome.reply);
    const std::size_t batches = answers_->batches.size();
    elog(DEBUG1, "compiling again after %zu rows", rows_in_pieces_);
    Compile(*retry);
    if (answers_->batches.size() != batches || answers_->batches[batch_].pieces == nullptr)
      RaiseAnyFailure(*outcome.reply);
    const Pieces failed = *pieces_;
    pieces_.emplace(*answers_->batches[batch_].pieces).ResumeFrom(failed);
  }
}

std::optional<Scan::Table> Scan::NextTable() {
  for (; batch_ < Fetched().batches.size(); ++batch_, next_table_ = 0, pieces_.reset()) {
    const Batch& first = answers_->batches[batch_];
    // No part could count the others' groups, so the first takes all those that have a limit.
    const bool is_split = first.group_limit.is_absent();
    if (first.pieces != nullptr && !pieces_ && (is_split || part_ == 0)) {
      pieces_.emplace(*first.pieces).KeepPart(part_, is_split ? parts_ : 1);
      rows_in_pieces_ = 0;
    }
    if (pieces_ ? pieces_->is_done()
                : part_ != 0 || next_table_ == first.outcome.answer->tables.size())
      continue;
    const std::size_t set = pieces_ ? 0 : next_table_++;
    const query::AnswerTable& table = pieces_ ? FetchPiece() : first.outcome.answer->tables[set];
    const Batch& batch = answers_->batches[batch_];  // Fetching may have compiled it again.
    return InContext(node_.ps.state->es_query_cxt, [&] {
      return Table{.readers = batch.readers, .row = FirstRow(batch, set, table, key_columns_)};
    });
  }
  return std::nullopt;
}

TupleTableSlot* Scan::Next() {
  TupleTableSlot* slot = ExecClearTuple(node_.ss_ScanTupleSlot);
  Row& row = table_.row;
  while (row.table == nullptr || row.index == row.table->rows) {
    table_ = NextTable().value_or(Table());
    if (row.table == nullptr) return slot;
  }
  return InContext(node_.ps.ps_ExprContext->ecxt_per_tuple_memory, [&] {
    for (const auto& [position, reader] : std::views::zip(slot_positions_, table_.readers)) {
      const SqlValue value = reader->Read(row);
      slot->tts_values[position] = value.value_or(0);
      slot->tts_isnull[position] = !value;
    }
    if (whole_row_ != nullptr) {
      slot->tts_values[whole_row_->natts] =
          HeapTupleGetDatum(heap_form_tuple(whole_row_, slot->tts_values, slot->tts_isnull));
      slot->tts_isnull[whole_row_->natts] = false;
    }
    ++row.index;
    return ExecStoreVirtualTuple(slot);
  });
}

void Scan::Rewind() {
  if (node_.ps.chgParam != nullptr && arguments_ != NIL) {
    answers_ = nullptr;
    MemoryContextReset(answer_memory_);
  }
  batch_ = next_table_ = 0;
  pieces_.reset();
  table_ = {};
}

}  // namespace shellcube::postgres

#include "postgres/derived/row_writer.h"

#include "postgres/compile/operand.h"
#include "postgres/derived/lineage.h"
#include "postgres/numerics.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/derived_names.h"
#include "postgres/session/derived_rights.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/statement.h"
#include "schema/labels.h"

extern "C" {
#include <mb/pg_wchar.h>
}

namespace shellcube::postgres {
namespace {

// A chunk gives each of several hundred slices enough rows, and is far less than a request may be.
constexpr std::size_t kChunkBytes = 8 << 20;
constexpr std::size_t kMostStatementBytes = 2048;
// Each step makes files. A loop of small ones is what an ordinary table is for.
constexpr std::ptrdiff_t kMostStepsOfTable = 64;

// The years 1 to 9999, as in a load. They count from 2000.
constexpr DateADT kFirstDay = -730'119;
constexpr DateADT kLastDay = 2'921'939;

Tuplestorestate* NewStore() {
  ResourceOwner outer = std::exchange(CurrentResourceOwner, TopTransactionResourceOwner);
  Tuplestorestate* store = InContext(TopTransactionContext,
                                     [] { return tuplestore_begin_heap(false, false, work_mem); });
  CurrentResourceOwner = outer;
  return store;
}

// Every value of a column shows the same decimals.
Value ScaledValue(pb::ColumnSchema& column, Datum value) {
  if (!IsFinite(value)) return std::nullopt;
  const int scale = ScaleOf(value);
  if (column.precision() == 0 && scale <= kMaxArithmeticScale) {
    column.set_precision(schema::kMaxPrecision);
    column.set_scale(scale);
  }
  if (column.precision() == 0 || std::cmp_not_equal(scale, column.scale())) return std::nullopt;
  const Value scaled = ScaledInteger(value, scale);
  return scaled != INT64_MIN ? scaled : std::nullopt;
}

}  // namespace

bool DescribeType(Oid type, std::int32_t modifier, Oid collation, pb::ColumnSchema& column) {
  static constexpr auto kTypes =
      std::to_array<std::pair<Oid, pb::Type>>({{TEXTOID, pb::TYPE_TEXT},
                                               {INT4OID, pb::TYPE_INTEGER},
                                               {INT8OID, pb::TYPE_BIGINT},
                                               {DATEOID, pb::TYPE_DATE},
                                               {BOOLOID, pb::TYPE_BOOLEAN},
                                               {NUMERICOID, pb::TYPE_NUMERIC},
                                               {FLOAT8OID, pb::TYPE_DOUBLE},
                                               {TIMESTAMPOID, pb::TYPE_TIMESTAMP},
                                               {TIMESTAMPTZOID, pb::TYPE_TIMESTAMPTZ}});
  const auto* known = std::ranges::find(kTypes, type, &std::pair<Oid, pb::Type>::first);
  if (known == kTypes.end() || collation != get_typcollation(type)) return false;
  column.set_type(known->second);
  column.set_first_type(format_type_with_typemod(type, modifier));
  if (type != NUMERICOID || modifier < 0) return true;
  // A negative scale comes out as a large one.
  column.set_precision((modifier - VARHDRSZ) >> 16);
  column.set_scale((modifier - VARHDRSZ) & 0xffff);
  return column.precision() <= schema::kMaxPrecision &&
         column.scale() <= std::min<std::uint32_t>(column.precision(), kMaxArithmeticScale);
}

void DescribeWrite(const char* text, int location, int length, pb::DerivedWrite& write) {
  write.set_author(GetUserNameFromId(GetSessionUserId(), false));
  std::string_view statement = text != nullptr ? text : "";
  if (location >= 0 && std::cmp_less(location, statement.size()))
    statement = statement.substr(location, length > 0 ? length : std::string_view::npos);
  write.set_statement(statement.substr(
      0, pg_mbcliplen(statement.data(), static_cast<int>(statement.size()), kMostStatementBytes)));
}

RowWriter::RowWriter(Oid relation)
    : relation_(relation),
      finish_(NewMessage<pb::BackendRequest>(NewArena())),
      scratch_(
          AllocSetContextCreate(CurrentMemoryContext, "shellcube rows", ALLOCSET_DEFAULT_SIZES)) {}

void RowWriter::Open(const EState& executor) {
  const std::uint64_t epoch = StatementSnapshot().epoch();
  const char* name = get_rel_name(relation_);
  ConfirmDefinition(relation_);
  if (std::ranges::count(Drafts(), relation_, &Draft::relation) >= kMostStepsOfTable) {
    kept_ = NewStore();
    return;
  }
  pb::DeriveRequest& request = *finish_.mutable_derive();
  request.set_table(TableIdOf(relation_).value_or(0));
  request.set_step(NewStepNumber());
  const PlannedStmt* plan = executor.es_plannedstmt;
  AddSources(plan != nullptr ? plan->permInfos : NIL, *request.mutable_open()->mutable_sources());
  const pb::DeriveReply& reply = Derive(finish_);
  CheckLockedName(relation_, name, reply.schema());

  pb::DeriveRequest::Finish& finish = *request.mutable_finish();
  DescribeWrite(plan != nullptr ? executor.es_sourceText : debug_query_string,
                plan != nullptr ? plan->stmt_location : 0, plan != nullptr ? plan->stmt_len : 0,
                *finish.mutable_write());
  finish.mutable_write()->set_epoch(epoch);
  pb::TableSchema& schema = *finish.mutable_schema() = reply.schema();
  const auto add = [&](pb::ColumnSchema& column) {
    const int place = get_attnum(relation_, column.name().c_str()) - 1;
    if (place < 0) Raise(ERRCODE_INTERNAL_ERROR, "a table has other columns than on the nodes");
    columns_.push_back({.schema = &column, .place = place});
  };
  if (schema.has_entity()) add(*schema.mutable_entity());
  for (pb::DimensionSchema& one : *schema.mutable_dimensions()) add(*one.mutable_levels(0));
  std::ranges::for_each(*schema.mutable_measures(), add);
}

Value RowWriter::Encode(Column& column, Datum value) {
  switch (column.schema->type()) {
    case pb::TYPE_INTEGER:
      return DatumGetInt32(value);
    case pb::TYPE_BOOLEAN:
      return DatumGetBool(value) ? 1 : 0;
    case pb::TYPE_DOUBLE:
      return EncodeDouble(DatumGetFloat8(value));
    case pb::TYPE_NUMERIC:
      return ScaledValue(*column.schema, value);
    case pb::TYPE_DATE: {
      const DateADT day = DatumGetDateADT(value);
      return day >= kFirstDay && day <= kLastDay ? Value(day + kDaysBefore2000) : std::nullopt;
    }
    case pb::TYPE_TEXT: {
      const std::string_view label = TextOf(value);
      if (label.size() > schema::kMaxLabelBytes) return std::nullopt;
      const auto [known, is_new] = column.labels.try_emplace(label, column.labels.size());
      if (is_new) {
        schema::AddLabel(column.listed, label);
        bytes_ += label.size();
      }
      return known->second;
    }
    default:
      return DatumGetInt64(value);
  }
}

bool RowWriter::TryAdd(TupleTableSlot& row) {
  slot_getallattrs(&row);
  for (Column& column : columns_) {
    const bool is_null = row.tts_isnull[column.place];
    const Value value = is_null ? 0 : Encode(column, row.tts_values[column.place]);
    if (!value || (is_null && ColumnId{column.schema->id()} == kEntityColumn)) return false;
    column.values.push_back(*value);
    column.nulls.push_back(is_null ? 1 : 0);
  }
  ++rows_;
  bytes_ += columns_.size() * query::kValueBytes;
  return true;
}

void RowWriter::Add(TupleTableSlot& row) {
  MemoryContext outer = MemoryContextSwitchTo(scratch_);
  if (kept_ == nullptr && !TryAdd(row)) kept_ = NewStore();
  if (kept_ != nullptr) tuplestore_puttupleslot(kept_, &row);
  if (bytes_ >= kChunkBytes) Send();
  MemoryContextSwitchTo(outer);
  MemoryContextReset(scratch_);
}

// A row that didn't fit may have left values in some columns.
void RowWriter::Send() {
  if (rows_ == 0) return;
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  request.mutable_derive()->set_step(finish_.derive().step());
  pb::DerivedRows& rows = *request.mutable_derive()->mutable_rows();
  rows.set_rows(rows_);
  for (Column& column : columns_) {
    pb::DerivedRows::Column& sent = *rows.add_columns();
    sent.set_id(column.schema->id());
    sent.set_values(reinterpret_cast<const char*>(column.values.data()),
                    rows_ * sizeof(std::int64_t));
    sent.set_nulls(column.nulls.data(), rows_);
    *sent.mutable_labels() = column.listed;
    column = {.schema = column.schema, .place = column.place};
  }
  rows_ = bytes_ = 0;
  Derive(request);
  has_sent_ = true;
}

Tuplestorestate* RowWriter::Finish() {
  Send();
  if (has_sent_) {
    Derive(finish_);
    NoteDraft({.relation = relation_,
               .table = finish_.derive().table(),
               .step = finish_.derive().step()});
  }
  return kept_;
}

}  // namespace shellcube::postgres

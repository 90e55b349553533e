#include "postgres/execute/result_column.h"

#include "postgres/pure/decimal.h"

namespace shellcube::postgres {
namespace {

constexpr int kLengthBytes = 4;
constexpr int kNullLength = -1;

// Where the next field's text goes.
char* RoomFor(std::size_t bytes, StringInfoData& out) {
  const int needed = static_cast<int>(bytes) + kLengthBytes;
  if (out.maxlen - out.len <= needed) enlargeStringInfo(&out, needed);
  return out.data + out.len + kLengthBytes;
}

// Requires: RoomFor has been called.
void EndField(std::ptrdiff_t length, StringInfoData& out) {
  const std::uint32_t word = pg_hton32(static_cast<std::uint32_t>(length));
  memcpy(out.data + out.len, &word, kLengthBytes);
  out.len += kLengthBytes + static_cast<int>(std::max<std::ptrdiff_t>(length, 0));
}

void WriteNull(StringInfoData& out) {
  RoomFor(0, out);
  EndField(kNullLength, out);
}

void WriteText(std::string_view text, StringInfoData& out) {
  memcpy(RoomFor(text.size(), out), text.data(), text.size());
  EndField(std::ssize(text), out);
}

void WriteNumber(Decimal number, StringInfoData& out) {
  char* const start = RoomFor(kMaxDecimalBytes, out);
  EndField(Print(number, start) - start, out);
}

}  // namespace

ResultColumn::ResultColumn(const Reader& reader, const Row& table, Oid type)
    : reader_(&reader), table_(table), function_(New<FmgrInfo>()) {
  Oid function = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(type, &function, &is_varlena);
  fmgr_info(function, function_);

  if (reader.stored) FindValues(*reader.stored);
  if (values_ == nullptr) return;
  const Form form = reader.stored->operand.form;
  const Oid family = ComparisonFamily(type);
  if (reader.stored->divisor) {
    text_ = Text::kMean;
  } else if (family == TEXTOID && (form == Form::kLabel || form == Form::kRank)) {
    text_ = Text::kLabel;
  } else if ((family == INT8OID && form == Form::kInteger) ||
             (family == NUMERICOID && form == Form::kNumeric)) {
    text_ = Text::kNumber;
  }
}

void ResultColumn::FindValues(const Stored& stored) {
  const auto take = [&](const Column& column) {
    values_ = column.values.data();
    if (stored.kind == Stored::Kind::kCount) return;
    if (memchr(column.nulls.data(), 1, column.size()) != nullptr) nulls_ = column.nulls.data();
  };
  const std::size_t rows = table_.table->rows;
  if (stored.kind == Stored::Kind::kKey) {
    if (table_.HasKey(stored.position)) return take(table_.key(stored.position));
    Column& rolled_up = *Own<Column>();
    rolled_up.values.resize(rows);
    rolled_up.nulls.resize(rows, 1);
    return take(rolled_up);
  }
  const query::AnswerColumn& aggregate = table_.aggregate(stored.position);
  const auto is_narrow = [](Int128 sum) { return kLowest <= sum && sum <= kHighest; };
  if (!aggregate.decimals.empty() || !std::ranges::all_of(aggregate.wide, is_narrow)) return;
  take(aggregate.column);
  if (aggregate.wide.empty()) return;
  values_ = New<Vector<std::int64_t>>(aggregate.wide.begin(), aggregate.wide.end())->data();
}

void ResultColumn::Write(std::size_t row, StringInfoData& out) const {
  if (text_ == Text::kByFunction) return WriteByFunction(row, out);
  if (nulls_ != nullptr && nulls_[row] != 0) return WriteNull(out);
  const Stored& stored = *reader_->stored;
  if (text_ == Text::kLabel) return WriteText(LabelOf(stored.operand, values_[row]), out);
  const Decimal number{.scaled = values_[row],
                       .scale = stored.operand.form == Form::kNumeric ? stored.operand.scale : 0};
  if (text_ == Text::kNumber) return WriteNumber(number, out);
  const std::optional<Decimal> mean =
      Mean(number, static_cast<std::int64_t>(table_.At(row).IntegerAt(stored.divisor.value_or(0))));
  mean ? WriteNumber(*mean, out) : WriteByFunction(row, out);
}

void ResultColumn::WriteByFunction(std::size_t row, StringInfoData& out) const {
  const SqlValue value = reader_->Read(table_.At(row));
  value ? WriteText(OutputFunctionCall(function_, *value), out) : WriteNull(out);
}

bool ResultColumn::RanksAs(const ResultColumn& other) const {
  const Operand& ours = reader_->stored->operand;
  const Operand& theirs = other.reader_->stored->operand;
  return ours.form == theirs.form && ours.scale == theirs.scale && ours.labels == theirs.labels;
}

bool ResultColumn::AppendRanks(Oid collation, Column& ranks) const {
  if (values_ == nullptr) return false;
  const Operand& operand = reader_->stored->operand;
  const bool is_text = operand.form == Form::kLabel || operand.form == Form::kRank;
  // Values that look different can be equal in the forms that are left out.
  if (text_ == Text::kMean || operand.form == Form::kListed || operand.has_equal_codes() ||
      operand.form == Form::kPackedNumeric || (is_text && !SortsBytewise(collation))) {
    return false;
  }
  const std::size_t first = ranks.size();
  ranks.resize(first + table_.table->rows);
  for (std::size_t row = 0; row < table_.table->rows; ++row) {
    std::int64_t& rank = ranks.values[first + row];
    if (nulls_ != nullptr && nulls_[row] != 0) {
      ranks.nulls[first + row] = 1;
    } else if (operand.form == Form::kLabel) {
      rank = operand.labels->ranks()[PositionOf(operand, values_[row])];
    } else if (operand.form != Form::kDouble || values_[row] != EncodeDouble(-0.0)) {
      rank = values_[row];
    }
  }
  return true;
}

}  // namespace shellcube::postgres

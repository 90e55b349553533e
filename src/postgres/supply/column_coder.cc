#include "postgres/supply/column_coder.h"

namespace shellcube::postgres {
namespace {

// Its place in the map and the list, and what Encode then takes, beside two copies of its bytes.
constexpr std::size_t kBytesPerDistinctValue = 192;

}  // namespace

ColumnCoder::ColumnCoder(Oid type, Oid collation, bool may_be_direct)
    : type_(type), collation_(collation), is_direct_(may_be_direct) {
  get_typlenbyval(type, &length_, &by_value_);
}

std::size_t ColumnCoder::Add(SqlValue value) {
  if (!value || by_value_) {
    batch_.push_back(value);
    return 0;
  }
  const Datum copy = length_ == -1 ? PointerGetDatum(PG_DETOAST_DATUM_COPY(*value))
                                   : datumCopy(*value, false, length_);
  batch_.emplace_back(copy);
  return datumGetSize(copy, false, length_);
}

bool ColumnCoder::Flush(Column& column) {
  auto& values = *New<Vector<Value>>(batch_.size());
  if (is_direct_ && std::ranges::any_of(batch_, &SqlValue::has_value)) {
    Operand operand = Encode(type_, collation_, batch_, values);
    if (operand_ && (operand.form != operand_->form || operand.scale != operand_->scale)) {
      return false;
    }
    operand.may_be_infinite |= operand_ && operand_->may_be_infinite;
    is_direct_ = operand.form != Form::kListed;
    if (is_direct_) operand_ = operand;
  }
  const std::size_t first = column.size();
  column.resize(first + batch_.size());
  for (std::size_t row = 0; row < batch_.size(); ++row) {
    const SqlValue value = batch_[row];
    if (is_direct_ || !value) Note(value ? values[row] : Value());
    column.nulls[first + row] = value ? 0 : 1;
    if (value) column.values[first + row] = is_direct_ ? values[row].value_or(0) : CodeOf(*value);
  }
  batch_.clear();
  return true;
}

void ColumnCoder::Note(Value value) {
  range_.has_null |= !value;
  range_.least = std::min(range_.least, value.value_or(range_.least));
  range_.most = std::max(range_.most, value.value_or(range_.most));
}

std::int64_t ColumnCoder::CodeOf(Datum value) {
  const std::string_view bytes =
      by_value_ ? std::string_view(reinterpret_cast<const char*>(&value), sizeof value)
                : std::string_view(DatumGetPointer(value), datumGetSize(value, false, length_));
  const auto [found, is_new] = codes_.try_emplace(bytes, std::ssize(distinct_));
  if (!is_new) return found->second;
  return InContext(memory_, [&] {
    undrawn_bytes_ += kBytesPerDistinctValue + (2 * bytes.size());
    if (undrawn_bytes_ >= kSizeableBytes) DrawMemory(std::exchange(undrawn_bytes_, 0));
    distinct_.emplace_back(datumCopy(value, by_value_, length_));
    return found->second;
  });
}

void ColumnCoder::Finish(pb::SupplyRequest::Finish::Column& sent,
                         pb::SupplySummary::Column& summary) {
  auto& values = *New<Vector<Value>>();
  const Operand operand = operand_ ? *operand_ : Encode(type_, collation_, distinct_, values);
  for (const Value value : values) {
    sent.add_values(value.value_or(0));
    Note(value);
  }
  sent.set_is_double(operand.form == Form::kDouble);

  summary.set_type(operand.type);
  summary.set_collation(operand.collation);
  summary.set_form(std::to_underlying(operand.form));
  summary.set_scale(operand.scale);
  summary.set_may_be_infinite(operand.may_be_infinite);
  summary.mutable_first_equal()->Assign(operand.first_equal.begin(), operand.first_equal.end());
  summary.set_least(range_.least);
  summary.set_most(range_.most);
  summary.set_has_null(range_.has_null);
  std::string& listed = *summary.mutable_listed();
  for (const Datum value : operand.listed) {
    const std::size_t at = listed.size();
    listed.resize(at + datumEstimateSpace(value, false, by_value_, length_));
    char* next = listed.data() + at;
    datumSerialize(value, false, by_value_, length_, &next);
  }
}

SuppliedColumn ColumnOf(const pb::SupplySummary::Column& summary) {
  auto& listed = *New<Vector<Datum>>();
  // It only reads through the pointer.
  char* next = const_cast<char*>(summary.listed().data());  // NOLINT(*-const-cast)
  for (const char* end = next + summary.listed().size(); next < end;) {
    bool is_null = false;
    listed.push_back(datumRestore(&next, &is_null));
  }
  return {.operand = {.type = summary.type(),
                      .form = static_cast<Form>(summary.form()),
                      .scale = summary.scale(),
                      .listed = listed,
                      .first_equal = summary.first_equal(),
                      .collation = summary.collation(),
                      .may_be_infinite = summary.may_be_infinite()},
          .least = summary.least(),
          .most = summary.most(),
          .has_null = summary.has_null()};
}

}  // namespace shellcube::postgres

// Variances and regressions. They come from comoments, n * sum(x * y) - sum(x) * sum(y), which the
// engine computes exactly, so nothing is lost to cancellation.
#include "postgres/compile/moments.h"

#include "postgres/compile/aggregates.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {
namespace {

using enum Statistic;

// PostgreSQL's deviation has the scale of its variance. The extra digits rule out double rounding.
Datum RootAtSameScale(Datum variance) {
  const int scale = ScaleOf(variance);
  return Rounded(DirectFunctionCall1(numeric_sqrt, Rounded(variance, (2 * scale) + 40)), scale);
}

int LostDegrees(Statistic spread) { return spread == kVariance || spread == kDeviation ? 1 : 0; }
bool IsRoot(Statistic spread) { return spread == kDeviation || spread == kPopulationDeviation; }

// These two are of numerics.
const Reader* ComomentReader(int count, const Reader* sums, const Reader* square_sums) {
  return NewReader([=](const Row& row) {
    const Datum sum = sums->Read(row).value_or(0);
    return Minus(Product(NumericOf(row.IntegerAt(count)), square_sums->Read(row).value_or(0)),
                 Product(sum, sum));
  });
}

const Reader* SpreadReader(Statistic spread, int count, const Reader* comoments) {
  return NewReader([=, lost = LostDegrees(spread)](const Row& row) -> SqlValue {
    const Int128 n = row.IntegerAt(count);
    if (n <= lost) return std::nullopt;
    const Datum comoment = comoments->Read(row).value_or(0);
    if (!IsFinite(comoment)) return ParseNumeric("NaN");
    if (Compare(comoment, NumericOf(0)) <= 0) return NumericOf(0);
    const Datum variance = Quotient(comoment, NumericOf(n * (n - lost)));
    return IsRoot(spread) ? RootAtSameScale(variance) : variance;
  });
}

struct Variable {
  Term term = nullptr;
  int scale = 0;
};

// An aggregate of doubles, or of scaled integers.
struct Moment {
  int position = -1;  // Negative if the statistic doesn't need it.
  int scale = 0;

  [[nodiscard]] double Read(const Row& row) const {
    if (position < 0) return 0;
    if (row.aggregate(position).kind == query::AnswerColumn::Kind::kValue)
      return row.DoubleAt(position);
    return DatumGetFloat8(DirectFunctionCall1(numeric_float8, row.NumericAt(position, scale)));
  }
};

}  // namespace

std::optional<double> Regress(Statistic statistic, const Pairs& pairs) {
  const auto [n, xx, yy, xy, x, y] = pairs;
  if (statistic == kCovariance) return n > 1 ? std::optional(xy / (n * (n - 1))) : std::nullopt;
  if (statistic == kPopulationCovariance) return xy / (n * n);
  if (statistic == kMeanOfX) return x / n;
  if (statistic == kMeanOfY) return y / n;
  if (statistic == kSquaresOfX) return xx / n;
  if (statistic == kSquaresOfY) return yy / n;
  if (statistic == kProducts) return xy / n;
  if (xx == 0) return std::nullopt;
  if (statistic == kSlope) return xy / xx;
  if (statistic == kIntercept) return (y - (x * xy / xx)) / n;
  if (yy == 0) return statistic == kRSquared ? std::optional(1.0) : std::nullopt;
  const double product = xx * yy;
  const double root = std::isnormal(product) ? std::sqrt(product) : std::sqrt(xx) * std::sqrt(yy);
  const double correlation = std::clamp(xy / root, -1.0, 1.0);
  return statistic == kRSquared ? correlation * correlation : correlation;
}

std::optional<double> SpreadOfDoubles(Statistic statistic, double n, double comoment) {
  if (n <= LostDegrees(statistic)) return std::nullopt;
  const double variance = comoment / (n * (n - LostDegrees(statistic)));
  return IsRoot(statistic) ? std::sqrt(variance) : variance;
}

const Reader* Aggregates::ExactComoment(const Operand& operand, Term filter, int count) {
  if (operand.form == Form::kListed) {
    Tabulation& squares = *Shallow(&TabulationOf(operand));
    for (SqlValue& value : squares.values) {
      if (value) value = Product(*value, *value);
    }
    const Reader* sums = ListedTotal(TabulationOf(operand), filter).reader;
    return ComomentReader(count, sums, ListedTotal(squares, filter).reader);
  }
  const int comoment = Add(pb::Aggregate::COMOMENT, {operand.term, operand.term}, filter);
  return NewReader([comoment, scale = operand.scale,
                    decimals = MostDecimals(operand, filter)](const Row& row) {
    const Datum value = row.NumericAt(comoment, 2 * scale);
    return decimals == nullptr ? value
                               : Rounded(value, 2 * DatumGetInt32(decimals->Read(row).value_or(0)));
  });
}

Output Aggregates::Spread(const Call& call) {
  const std::optional<Polynomial> value = PolynomialOf(call);
  if (const auto square =
          value ? ProductOf(terms_, *value, *value, compiler_.has_overflowed()) : std::nullopt;
      value && square) {
    const int count = AddCount(nullptr, value->present, false);
    return {.reader = SpreadReader(
                call.statistic, count,
                ComomentReader(count, PolynomialTotal(*value), PolynomialTotal(*square)))};
  }
  const Operand operand = compiler_.ValueOf(call.argument);
  const int count = AddInputCount(operand.term, call.filter);
  if (operand.form == Form::kDouble) {
    const int comoment = Add(pb::Aggregate::COMOMENT, {operand.term, operand.term}, call.filter);
    return {.reader = NewReader([=, statistic = call.statistic](const Row& row) {
              return SpreadOfDoubles(statistic, static_cast<double>(row.IntegerAt(count)),
                                     row.DoubleAt(comoment))
                  .transform(Float8GetDatum);
            })};
  }
  return {.reader =
              SpreadReader(call.statistic, count, ExactComoment(operand, call.filter, count))};
}

Output Aggregates::Regression(const Call& call) {
  Variable y{.term = compiler_.ValueOf(ArgumentOf(call.node, 0)).term};
  Variable x{.term = compiler_.ValueOf(ArgumentOf(call.node, 1)).term};
  const Statistic statistic = call.statistic;
  if (statistic == kPairCount) {
    return Count({call.node, kCount, nullptr,
                  terms_.All({{call.filter, terms_.IsNotNull(x.term), terms_.IsNotNull(y.term)}})});
  }
  // An argument that no moment reads must still raise its errors.
  const auto has = [&](Term term, Statistic mean, Statistic squares) {
    const bool is_unread = statistic == mean || statistic == squares;
    return is_unread && query::CanFail(*term) ? terms_.IsNotNull(term) : terms_.HasValue(term);
  };
  const Term both = terms_.All(
      {{call.filter, has(x.term, kMeanOfY, kSquaresOfY), has(y.term, kMeanOfX, kSquaresOfX)}});
  // Integers are cheaper to multiply exactly than the doubles that they were cast to.
  if (x.term->op() == pb::Expr::TO_DOUBLE && y.term->op() == pb::Expr::TO_DOUBLE) {
    for (Variable* cast : {&x, &y})
      *cast = {.term = &cast->term->args(0), .scale = static_cast<int>(cast->term->value())};
  }
  const int n = AddCount(nullptr, both, false);
  const auto moment = [&](const Variable& a, const Variable& b,
                          std::initializer_list<Statistic> users) {
    const auto function = b.term != nullptr ? pb::Aggregate::COMOMENT : pb::Aggregate::SUM;
    return std::ranges::contains(users, statistic)
               ? Moment{.position = Add(function, {a.term, b.term}, both),
                        .scale = a.scale + b.scale}
               : Moment();
  };
  const Moment xy = moment(
      x, y,
      {kCorrelation, kCovariance, kPopulationCovariance, kSlope, kIntercept, kRSquared, kProducts});
  const Moment xx = moment(x, x, {kCorrelation, kSlope, kIntercept, kRSquared, kSquaresOfX});
  const Moment yy = moment(y, y, {kCorrelation, kRSquared, kSquaresOfY});
  const Moment sum_x = moment(x, {}, {kIntercept, kMeanOfX});
  const Moment sum_y = moment(y, {}, {kIntercept, kMeanOfY});
  return {.reader = NewReader([=](const Row& row) -> SqlValue {
            if (row.IntegerAt(n) == 0) return std::nullopt;
            return Regress(statistic, {.n = static_cast<double>(row.IntegerAt(n)),
                                       .xx = xx.Read(row),
                                       .yy = yy.Read(row),
                                       .xy = xy.Read(row),
                                       .x = sum_x.Read(row),
                                       .y = sum_y.Read(row)})
                .transform(Float8GetDatum);
          })};
}

}  // namespace shellcube::postgres

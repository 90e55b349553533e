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

struct Variable {
  Term term;
  int scale = 0;
};

// An aggregate of doubles, or of scaled integers.
struct Moment {
  int position;
  int scale;

  [[nodiscard]] double Read(const Row& row) const {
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
    return NewReader([count, sums = ListedTotal(TabulationOf(operand), filter).reader,
                      square_sums = ListedTotal(squares, filter).reader](const Row& row) {
      const Datum sum = sums->Read(row).value_or(0);
      return Minus(Product(NumericOf(row.IntegerAt(count)), square_sums->Read(row).value_or(0)),
                   Product(sum, sum));
    });
  }
  const int comoment = Add(pb::Aggregate::COMOMENT, {operand.term, operand.term}, filter);
  return NewReader([comoment, scale = operand.scale,
                    decimals = MostDecimals(operand, filter)](const Row& row) {
    const Datum value = row.NumericAt(comoment, 2 * scale);
    return decimals == nullptr ? value
                               : Rounded(value, 2 * DatumGetInt32(decimals->Read(row).value_or(0)));
  });
}

// The sum of the squares is that of the products of every two limbs.
const Reader* Aggregates::LimbComoment(const Limbs& limbs, Term filter, int count) {
  Vector<std::pair<int, int>> products;  // Each one's position, and its scale.
  for (std::size_t i = 0; i < limbs.terms.size(); ++i) {
    for (std::size_t j = 0; j <= i; ++j) {
      const int sum = Add(pb::Aggregate::SUM_OF_PRODUCTS, {limbs.terms[i], limbs.terms[j]}, filter);
      products.insert(products.end(), i == j ? 1 : 2,
                      {sum, static_cast<int>(i + j) * limbs.digits});
    }
  }
  return NewReader([count, products, sums = LimbTotal(limbs, filter).reader](const Row& row) {
    const Datum sum = sums->Read(row).value_or(0);
    Datum squares = NumericOf(0);
    for (const auto& [position, scale] : products)
      squares = Plus(squares, Shifted(row.NumericAt(position, 0), -scale));
    return Minus(Product(NumericOf(row.IntegerAt(count)), Rounded(squares, 2 * ScaleOf(sum))),
                 Product(sum, sum));
  });
}

Output Aggregates::Spread(const Call& call) {
  const std::optional<Limbs> limbs = compiler_.QuotientOf(call.argument);
  const Operand operand = limbs ? Operand{.term = limbs->shown} : compiler_.ValueOf(call.argument);
  const int count = AddInputCount(operand.term, call.filter);
  if (operand.form == Form::kDouble) {
    const int comoment = Add(pb::Aggregate::COMOMENT, {operand.term, operand.term}, call.filter);
    return {.reader = NewReader([=, statistic = call.statistic](const Row& row) {
              return SpreadOfDoubles(statistic, static_cast<double>(row.IntegerAt(count)),
                                     row.DoubleAt(comoment))
                  .transform(Float8GetDatum);
            })};
  }
  const int lost = LostDegrees(call.statistic);
  const bool root = IsRoot(call.statistic);
  return {.reader = NewReader([=, comoments = limbs ? LimbComoment(*limbs, call.filter, count)
                                                    : ExactComoment(operand, call.filter, count)](
                                  const Row& row) -> SqlValue {
            const Int128 n = row.IntegerAt(count);
            if (n <= lost) return std::nullopt;
            const Datum comoment = comoments->Read(row).value_or(0);
            if (!IsFinite(comoment)) return ParseNumeric("NaN");
            if (Compare(comoment, NumericOf(0)) <= 0) return NumericOf(0);
            const Datum variance = Quotient(comoment, NumericOf(n * (n - lost)));
            return root ? RootAtSameScale(variance) : variance;
          })};
}

Output Aggregates::Regression(const Call& call) {
  Variable y{.term = compiler_.ValueOf(ArgumentOf(call.node, 0)).term};
  Variable x{.term = compiler_.ValueOf(ArgumentOf(call.node, 1)).term};
  const Statistic statistic = call.statistic;
  if (statistic == kPairCount) {
    return Count({call.node, kCount, nullptr,
                  terms_.All({{call.filter, terms_.IsNotNull(x.term), terms_.IsNotNull(y.term)}})});
  }
  const Term both = terms_.All({{call.filter, terms_.HasValue(x.term), terms_.HasValue(y.term)}});
  // Integers are cheaper to multiply exactly than the doubles that they were cast to.
  if (x.term->op() == pb::Expr::TO_DOUBLE && y.term->op() == pb::Expr::TO_DOUBLE) {
    for (Variable* cast : {&x, &y})
      *cast = {.term = &cast->term->args(0), .scale = static_cast<int>(cast->term->value())};
  }
  const auto comoment = [&](const Variable& a, const Variable& b) {
    return Moment{.position = Add(pb::Aggregate::COMOMENT, {a.term, b.term}, both),
                  .scale = a.scale + b.scale};
  };
  const Moment xy = comoment(x, y);
  // Those that the statistic doesn't need are read from `xy`.
  const auto sum = [&](const Variable& a) {
    return statistic == kIntercept
               ? Moment{.position = Add(pb::Aggregate::SUM, {a.term}, both), .scale = a.scale}
               : xy;
  };
  const Moment xx =
      statistic == kCovariance || statistic == kPopulationCovariance ? xy : comoment(x, x);
  const Moment yy = statistic == kCorrelation || statistic == kRSquared ? comoment(y, y) : xy;
  return {.reader = NewReader([=, n = AddCount(nullptr, both, false), sum_x = sum(x),
                               sum_y = sum(y)](const Row& row) -> SqlValue {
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

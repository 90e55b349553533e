// Statistics of doubles from their comoments, n * sum(x * y) - sum(x) * sum(y). An empty result is
// NULL.
#pragma once

#include "postgres/statistic.h"

namespace shellcube::postgres {

// A count, three comoments and two sums.
struct Pairs {
  double n;
  double xx;
  double yy;
  double xy;
  double x;
  double y;
};

// Requires: there is a pair.
std::optional<double> Regress(Statistic statistic, const Pairs& pairs);
// A variance or a deviation.
std::optional<double> SpreadOfDoubles(Statistic statistic, double n, double comoment);

}  // namespace shellcube::postgres

#include "postgres/execute/exact_doubles.h"

#include "base/exact_sum.h"
#include "postgres/compile/moments.h"

namespace shellcube::postgres {
namespace {

using enum Statistic;

// A single argument is y.
struct State {
  std::int64_t count = 0;
  bool is_negative_zero = true;
  ExactSum y;
  ExactSum yy;
  ExactSum x;
  ExactSum xx;
  ExactSum xy;
};

template <class Add>
Datum Transition(FunctionCallInfo fcinfo, Add add) {
  auto* state = PG_ARGISNULL(0) ? nullptr : reinterpret_cast<State*>(PG_GETARG_POINTER(0));
  if (!PG_ARGISNULL(1) && !PG_ARGISNULL(PG_NARGS() - 1)) {
    if (state == nullptr) {
      MemoryContext group = nullptr;
      if (AggCheckCallContext(fcinfo, &group) == 0)
        Raise(ERRCODE_INTERNAL_ERROR, "a transition function was called outside an aggregate");
      auto* owner = InContext(group, [] { return Own<std::unique_ptr<State>>(); });
      state = (*owner = std::make_unique<State>()).get();
    }
    ++state->count;
    add(*state);
  }
  fcinfo->isnull = state == nullptr;
  return PointerGetDatum(state);
}

bool IsNegativeZero(double value) { return value == 0 && std::signbit(value); }

void AddEncoded(std::string_view encoded, ExactSum& sum) {
  const bool is_whole = encoded.empty() || sum.AddTail(encoded).has_value();
  if (!is_whole) Raise(ERRCODE_DATA_CORRUPTED, "a group's sum is malformed");
}

ExactSum& OwnSum() { return Own<std::vector<ExactSum>>(1)->front(); }
Datum Encoded(const ExactSum& sum) { return TextDatum(*Own<std::string>(sum.Encode())); }

// Nothing for an overflow.
std::optional<double> Nearest(const ExactSum& sum) {
  const double nearest = sum.Round();
  return std::isinf(nearest) && sum.IsFinite() ? std::nullopt : std::optional(nearest);
}

double Checked(std::optional<double> nearest) {
  if (!nearest) float_overflow_error();
  return *nearest;
}

std::optional<double> ResultOf(Statistic statistic, const State& state) {
  const auto n = static_cast<double>(state.count);
  if (statistic == kSum) return state.is_negative_zero ? -0.0 : Checked(Nearest(state.y));
  if (statistic == kAverage) return Checked(Nearest(state.y)) / n;
  const auto comoment = [&](const ExactSum& products, const ExactSum& a, const ExactSum& b) {
    const std::optional<double> nearest = Nearest(ExactSum::Comoment(state.count, products, a, b));
    return Checked(nearest);
  };
  if (statistic < kCorrelation)
    return SpreadOfDoubles(statistic, n, comoment(state.yy, state.y, state.y));
  return Regress(statistic, {.n = n,
                             .xx = comoment(state.xx, state.x, state.x),
                             .yy = comoment(state.yy, state.y, state.y),
                             .xy = comoment(state.xy, state.x, state.y),
                             .x = Checked(Nearest(state.x)),
                             .y = Checked(Nearest(state.y))});
}

}  // namespace

Datum AddDouble(FunctionCallInfo fcinfo) {
  return Transition(fcinfo, [&](State& state) {
    state.y.Add(PG_GETARG_FLOAT8(1));
    state.is_negative_zero &= IsNegativeZero(PG_GETARG_FLOAT8(1));
  });
}

Datum AddMoments(FunctionCallInfo fcinfo) {
  return Transition(fcinfo, [&](State& state) {
    const double y = PG_GETARG_FLOAT8(1);
    state.y.Add(y);
    state.yy.AddProduct(y, y);
    if (PG_NARGS() == 2) return;
    const double x = PG_GETARG_FLOAT8(2);
    state.x.Add(x);
    state.xx.AddProduct(x, x);
    state.xy.AddProduct(x, y);
  });
}

Datum AddUnrounded(FunctionCallInfo fcinfo) {
  return Transition(fcinfo, [&](State& state) {
    const std::string_view encoded = TextOf(PG_GETARG_DATUM(1));
    AddEncoded(encoded, state.y);
    state.is_negative_zero &= encoded.empty();
  });
}

Datum FinishDoubles(FunctionCallInfo fcinfo) {
  FmgrInfo& function = *fcinfo->flinfo;
  if (function.fn_extra == nullptr) {
    const Statistic named = StatisticNamed(FunctionName(function.fn_oid)).value_or(kSum);
    function.fn_extra = InContext(function.fn_mcxt, [&] { return New<Statistic>(named); });
  }
  const std::optional<double> result = ResultOf(*static_cast<Statistic*>(function.fn_extra),
                                                *reinterpret_cast<State*>(PG_GETARG_POINTER(0)));
  fcinfo->isnull = !result;
  return Float8GetDatum(result.value_or(0));
}

Datum Unrounded(FunctionCallInfo fcinfo) {
  if (IsNegativeZero(PG_GETARG_FLOAT8(0))) return TextDatum("");
  ExactSum& sum = OwnSum();
  sum.Add(PG_GETARG_FLOAT8(0));
  return Encoded(sum);
}

Datum UnroundedTimes(FunctionCallInfo fcinfo) {
  const std::string_view encoded = TextOf(PG_GETARG_DATUM(0));
  ExactSum& sum = OwnSum();
  AddEncoded(encoded, sum);
  if (encoded.empty() || !sum.IsFinite()) return PG_GETARG_DATUM(0);
  sum = ExactSum::Comoment(PG_GETARG_INT64(1), sum, {}, {});
  return Encoded(sum);
}

}  // namespace shellcube::postgres

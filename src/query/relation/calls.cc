#include "query/relation/calls.h"

#include <cmath>
#include <functional>

#include "base/work.h"
#include "query/relation/sums.h"

namespace shellcube::query::relation {
namespace {

using pb::Call;

// The row of each range that choose(begin, end) gives, or kNoRow for an empty one.
template <class Choose>
Indexes RowsChosen(const Ranges& ranges, Choose choose) {
  Indexes rows(ranges.size());
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    const std::uint32_t begin = ranges.begins[i];
    const std::uint32_t end = ranges.ends[i];
    rows[i] = begin < end ? choose(begin, end) : kNoRow;
  }
  return rows;
}

// Whether no range begins within another, as for groups and running frames.
bool NeverSlide(const Ranges& ranges) {
  const std::uint32_t* begins = ranges.begins.data();
  const std::uint32_t* ends = ranges.ends.data();
  std::uint32_t slides = 0;
  for (std::size_t i = 1; i < ranges.size(); ++i) {
    slides |= std::uint32_t{ends[i] < ends[i - 1]} |
              (std::uint32_t{begins[i] != begins[i - 1]} & std::uint32_t{begins[i] < ends[i - 1]});
  }
  return slides == 0;
}

// The first of the best in each such range. No branch depends on where ranges end.
template <class Better>
Indexes RunningBestRows(const std::int64_t* values, std::size_t rows, const Ranges& ranges,
                        Better better) {
  const Array<std::int8_t> restarts(rows, 0);
  for (const std::uint32_t begin : ranges.begins) restarts[begin] = -1;
  const Indexes best_before(rows + 1);
  const std::int8_t* restart = restarts.data();
  std::uint32_t* __restrict out = best_before.data() + 1;
  // It makes the best the least, unsigned, so that a restart can set all bits.
  const std::uint64_t flip = better(0, 1) ? std::uint64_t{1} << 63 : ~std::uint64_t{0} >> 1;
  std::uint64_t least = 0;
  std::uint32_t best = 0;
  for (std::uint32_t row = 0; row < rows; ++row) {
    const std::uint64_t value = values[row] ^ flip;
    out[row] = best = std::max(best, row & (restart[row] | -std::uint32_t{value < least}));
    least = std::min(least | restart[row], value);
  }
  Indexes chosen = Take(best_before, ranges.ends);
  const std::uint32_t* begins = ranges.begins.data();
  const std::uint32_t* ends = ranges.ends.data();
  out = chosen.data();
  for (std::size_t i = 0, count = ranges.size(); i < count; ++i) {
    out[i] |= -std::uint32_t{begins[i] == ends[i]};
  }
  return chosen;
}

// The same for any ranges. One that slides is the end of one stretch, whose best from each row on
// is kept, and the start of the next. So each row is visited twice at most.
template <class Better>
Indexes BestRows(const std::int64_t* values, std::size_t rows, const Ranges& ranges,
                 Better better) {
  if (NeverSlide(ranges)) return RunningBestRows(values, rows, ranges, better);
  const Indexes best_from(rows);
  std::uint32_t first = 0;
  std::uint32_t middle = 0;
  std::uint32_t reached = 0;
  std::uint32_t best_after = 0;
  return RowsChosen(ranges, [&](std::uint32_t begin, std::uint32_t end) {
    if (begin < first || begin >= middle || end < reached) {
      std::uint32_t best = best_after = end - 1;
      std::int64_t best_value = values[best];
      for (std::uint32_t row = end; row-- > begin;) {
        best_from[row] = best = better(best_value, values[row]) ? best : row;
        best_value = std::min(best_value, values[row], better);
      }
      first = begin;
      middle = reached = end;
    }
    for (; reached < end; ++reached) {
      best_after = better(values[reached], values[best_after]) ? reached : best_after;
    }
    return better(values[best_after], values[best_from[begin]]) ? best_after : best_from[begin];
  });
}

std::uint32_t ModeRow(const Field& sorted, std::uint32_t begin, std::uint32_t end) {
  std::uint32_t best = begin;
  std::uint32_t most = 0;
  for (std::uint32_t row = begin, first = begin; row < end; ++row) {
    first = sorted.values[row] == sorted.values[first] ? first : row;
    best = row - first > most ? first : best;
    most = std::max(most, row - first);
  }
  return best;
}

Indexes ChosenRows(const Call& call, const Field& field, const Ranges& ranges) {
  switch (call.function()) {
    case Call::MIN:
      return BestRows(field.values.data(), field.size(), ranges, std::less());
    case Call::MAX:
      return BestRows(field.values.data(), field.size(), ranges, std::greater());
    case Call::MODE:
      return RowsChosen(ranges,
                        std::bind_front(ModeRow, WithOneZero(field, call.args(0).is_double())));
    case Call::PERCENTILE_DISC:
      return RowsChosen(ranges, [&](std::uint32_t begin, std::uint32_t end) {
        const double count = std::max(1.0, std::ceil(call.fraction() * (end - begin)));
        return begin + static_cast<std::uint32_t>(count) - 1;
      });
    case Call::FIRST:
      return RowsChosen(ranges, [](std::uint32_t begin, std::uint32_t) { return begin; });
    default:
      return RowsChosen(ranges, [](std::uint32_t, std::uint32_t end) { return end - 1; });
  }
}

std::int64_t Interpolated(const std::int64_t* sorted, std::size_t count, double fraction) {
  const double place = fraction * static_cast<double>(count - 1);
  const auto below = static_cast<std::size_t>(place);
  const double share = place - static_cast<double>(below);
  if (share == 0) return sorted[below];
  const double low = DecodeDouble(sorted[below]);
  return EncodeDouble(low + (share * (DecodeDouble(sorted[below + 1]) - low)));
}

Result<std::int64_t> Packed(const Call& call, const Field& field, std::size_t begin,
                            std::size_t end) {
  const std::uint64_t most = (std::uint64_t{1} << call.bits()) - 3;
  std::uint64_t word = 0;
  begin += call.skip();
  for (std::size_t row = std::min<std::size_t>(end, begin + (63 / call.bits())); row-- > begin;) {
    const auto value = static_cast<std::uint64_t>(field.values[row]);
    if (value > most) return Fail(code::kOverflow, "a value is too wide for its place in a list");
    word = word << call.bits() | (field.IsNull(row) ? 1 : value + 2);
  }
  return static_cast<std::int64_t>(word);
}

}  // namespace

Result<Arguments> Arguments::Of(const Call& call, const Rows& rows, const Indexes& order,
                                const Scope& scope) {
  Arguments arguments;
  Indexes where = order;
  if (call.has_filter() && !order) {
    where = arguments.places = SC_TRY(scope.Select(call.filter(), rows));
  } else if (call.has_filter()) {
    const Field passes = SC_TRY(scope.Evaluate(call.filter(), rows, order));
    arguments.places = Where(rows.size(), [&](auto place) { return passes.values[place] != 0; });
    where = Take(order, arguments.places);
  }
  for (const pb::Expr& arg : call.args()) {
    // NTH's second belongs to the current row, whether or not that is in its frame.
    if (call.function() == Call::NTH && !arguments.fields.empty()) break;
    arguments.fields.push_back(SC_TRY(scope.Evaluate(arg, rows, where)));
  }
  const int strict = call.function() >= Call::FIRST      ? 0
                     : call.function() == Call::COMOMENT ? 2
                                                         : std::min(1, call.args_size());
  for (int i = 0; i < strict; ++i) {
    const bool has_nulls = arguments.fields[i].HasNulls();
    const Flags nulls = std::exchange(arguments.fields[i].nulls, {});
    if (has_nulls) arguments.Keep(WhereSet(nulls, false));
  }
  return arguments;
}

void Arguments::Keep(const Indexes& some) {
  if (!some) return;
  for (Field& field : fields) field = Take(field, some);
  places = places ? Take(places, some) : some;
}

Ranges Arguments::Within(const Ranges& ranges, std::size_t rows) const {
  if (!places) return ranges;
  const Indexes before = Ranges::Of(places, rows + 1).begins;
  return {Take(before, ranges.begins), Take(before, ranges.ends)};
}

Result<Field> Aggregate(const Call& call, std::span<const Field> args, const Ranges& ranges) {
  switch (call.function()) {
    case Call::COUNT: {
      Field counts{Array<std::int64_t>(ranges.size())};
      std::ranges::transform(ranges.ends, ranges.begins, counts.values.begin(), std::minus());
      return counts;
    }
    case Call::SUM:
      return Sums(args[0].values, call.args(0).is_double(), ranges);
    case Call::COMOMENT:
      return Comoments(args[0].values, args[1].values, call.args(0).is_double(), ranges);
    case Call::PERCENTILE_CONT:
      return OfEachRange(ranges, [&](std::size_t begin, std::size_t end) -> Result<std::int64_t> {
        return Interpolated(&args[0].values[begin], end - begin, call.fraction());
      });
    case Call::PACK:
      return OfEachRange(ranges, std::bind_front(Packed, std::cref(call), std::cref(args[0])));
    default:
      return TakeOrNull(args.back(), ChosenRows(call, args[0], ranges));
  }
}

}  // namespace shellcube::query::relation

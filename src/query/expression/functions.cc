#include "query/expression/functions.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "query/expression/times.h"

namespace shellcube::query {
namespace {

using pb::Expr;

std::int32_t HashOfInteger(std::int64_t value) {
  const auto high = static_cast<std::uint32_t>(value >> 32);
  const std::uint32_t folded = static_cast<std::uint32_t>(value) ^ (value < 0 ? ~high : high);
  return HashOfBytes({reinterpret_cast<const char*>(&folded), sizeof folded});
}

}  // namespace

// Bob Jenkins's lookup3, from PostgreSQL's starting state, and with its place for the last bytes.
std::int32_t HashOfBytes(std::string_view bytes) {
  std::array<std::uint32_t, 3> state{};
  state.fill(0x9e3779b9 + 3'923'095 + bytes.size());
  const auto add = [&](std::size_t count, int third_shift) {
    std::array<std::uint32_t, 3> words{};
    std::memcpy(words.data(), bytes.data(), count);
    state = {state[0] + words[0], state[1] + words[1], state[2] + (words[2] << third_shift)};
  };
  for (; bytes.size() >= sizeof state; bytes.remove_prefix(sizeof state)) {
    add(sizeof state, 0);
    for (const int turn : {4, 6, 8, 16, 19, 4}) {
      const auto [a, b, c] = state;
      state = {b, c + b, (a - c) ^ std::rotl(c, turn)};
    }
  }
  add(bytes.size(), 8);
  for (const int turn : {14, 11, 25, 16, 4, 14, 24}) {
    const auto [a, b, c] = state;
    state = {b, (c ^ b) - std::rotl(b, turn), a};
  }
  return static_cast<std::int32_t>(state[1]);
}

std::optional<std::int64_t> AddMonths(std::int64_t days, std::int64_t months) {
  constexpr std::int64_t kMostMonths = 12 * 6'000'000;
  const Date<std::uint64_t> date(days);
  const auto year = static_cast<std::int64_t>(date.year());
  if (months > kMostMonths || months < -12 * (year + 5000)) return {};
  const auto moved = static_cast<std::int64_t>(date.PlusMonths(months));
  return IsDate(moved) ? std::optional(moved) : std::nullopt;
}

std::optional<std::int64_t> ApplyFunction(const Expr& expr, std::int64_t a, std::int64_t b) {
  if (expr.op() == Expr::HASH) return HashOfInteger(a);
  if (IsOfTimes(expr.op())) return ApplyToTime(expr, a);
  if (!IsDate(a)) return {};
  const Date<std::uint64_t> date(a);
  switch (expr.op()) {
    case Expr::YEAR:
      return static_cast<std::int64_t>(date.year());
    case Expr::MONTH:
      return date.month();
    case Expr::DAY:
      return date.day();
    case Expr::FIRST_DAY:
      return static_cast<std::int64_t>(date.FirstOfPeriod(expr.value()));
    default:
      return AddMonths(a, b);
  }
}

}  // namespace shellcube::query

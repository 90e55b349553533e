#include "query/expression/functions.h"

// The replacement for MD5() looks the algorithm up at each call, and may refuse it.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <absl/strings/str_cat.h>
#include <openssl/md5.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "fragment/packed.h"

namespace shellcube::query {
namespace {

using pb::Expr;

// Years here begin in March, so that a leap day is the last. They count from 4801 BC, which starts
// a cycle of 400 and precedes every date, so all is unsigned.
constexpr std::int64_t kYearsBefore = 4800;
constexpr std::int64_t kDaysBefore = 719'468 + (kYearsBefore / 400 * 146'097);

struct Date {
  std::uint64_t months;  // Since March of the first year.
  std::uint64_t day;     // From 0.
};

Date DateOf(std::int64_t days) {
  const std::uint64_t quarter_days = (4 * (days + kDaysBefore)) + 3;
  const std::uint64_t in_century = quarter_days % 146'097 | 3;
  const std::uint64_t year = (100 * (quarter_days / 146'097)) + (in_century / 1461);
  const std::uint64_t in_year = in_century % 1461 / 4;
  const std::uint64_t month = ((5 * in_year) + 2) / 153;
  return {.months = (12 * year) + month, .day = in_year - (((153 * month) + 2) / 5)};
}

std::int64_t FirstDayOf(std::uint64_t months) {
  const std::uint64_t year = months / 12;
  const std::uint64_t days = (365 * year) + (year / 4) - (year / 100) + (year / 400);
  return static_cast<std::int64_t>(days + (((153 * (months % 12)) + 2) / 5)) - kDaysBefore;
}

// Bob Jenkins's lookup3, from PostgreSQL's starting state, and with its place for the last bytes.
std::int32_t Hash(std::string_view bytes) {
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

std::int32_t HashOfInteger(std::int64_t value) {
  const auto high = static_cast<std::uint32_t>(value >> 32);
  const std::uint32_t folded = static_cast<std::uint32_t>(value) ^ (value < 0 ? ~high : high);
  return Hash({reinterpret_cast<const char*>(&folded), sizeof folded});
}

std::int64_t HashOfDigits(const Expr& expr, std::int64_t value) {
  const std::string text = absl::StrCat(expr.salt().before(), value, expr.salt().after());
  if (expr.op() == Expr::HASH_TEXT) return Hash(text);
  std::array<unsigned char, MD5_DIGEST_LENGTH> digest{};
  MD5(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return static_cast<std::int64_t>(std::byteswap(fragment::LoadWord(&digest[expr.value()])));
}

}  // namespace

std::optional<std::int64_t> AddMonths(std::int64_t days, std::int64_t months) {
  const Date date = DateOf(days);
  const std::uint64_t month = date.months + months;
  if (month > std::uint64_t{1} << 32) return {};
  const std::int64_t moved =
      std::min(FirstDayOf(month) + static_cast<std::int64_t>(date.day), FirstDayOf(month + 1) - 1);
  return IsDate(moved) ? std::optional(moved) : std::nullopt;
}

void ApplyFunction(const Expr& expr, Input a, Input b, std::size_t words, std::int64_t* out,
                   Word* doubtful) {
  std::optional<std::int64_t> result;
  for (std::size_t row = 0; row < 64 * words; ++row) {
    // An entity's rows are neighbours, and often have the same arguments.
    if (row == 0 || a[row] != a[row - 1] || b[row] != b[row - 1]) {
      result = ApplyFunction(expr, a[row], b[row]);
    }
    out[row] = result.value_or(0);
    if (!result) fragment::SetBit(doubtful, row);
  }
}

std::optional<std::int64_t> ApplyFunction(const Expr& expr, std::int64_t a, std::int64_t b) {
  if (expr.op() == Expr::HASH) return HashOfInteger(a);
  if (expr.op() >= Expr::MD5) return HashOfDigits(expr, a);
  if (!IsDate(a)) return {};
  const Date date = DateOf(a);
  switch (expr.op()) {
    case Expr::YEAR:
      return static_cast<std::int64_t>((date.months + 2) / 12) - kYearsBefore;
    case Expr::MONTH:
      return ((date.months + 2) % 12) + 1;
    case Expr::DAY:
      return date.day + 1;
    default:
      return AddMonths(a, b);
  }
}

}  // namespace shellcube::query

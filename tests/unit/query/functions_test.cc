#include "query/expression/functions.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <chrono>

#include "base/bytes.h"
#include "fragment/every_target.h"
#include "query/cuboid/building.h"
#include "query/expression/scalar_operators.h"
#include "query/expression/times.h"

namespace shellcube::query {
namespace {

using pb::Expr;

Result<std::int64_t> Of(Expr::Op op, std::int64_t a, std::int64_t b = 0, std::int64_t value = 0) {
  Expr first = Node(Expr::CONSTANT, false);
  Expr second = first;
  first.set_value(a);
  second.set_value(b);
  Expr call =
      op == Expr::ADD_MONTHS ? Node(op, false, {&first, &second}) : Node(op, false, {&first});
  call.set_value(value);
  for (int i = 0; op == Expr::MD5 && i < 2; ++i) call.add_pieces();
  return SC_TRY(Evaluate(call, 1, nullptr)).values[0];
}

class Functions : public testing::EveryTarget {};
SC_RUN_ON_EVERY_TARGET(Functions);

TEST_P(Functions, FollowTheGregorianCalendar) {
  using namespace std::chrono;
  for (int day = -2'400'000; day<3'000'000; day += day> - 800 && day < 12'000 ? 1 : 997) {
    const year_month_day date{sys_days(days(day))};
    ASSERT_EQ(Of(Expr::YEAR, day).value(), static_cast<int>(date.year()));
    ASSERT_EQ(Of(Expr::MONTH, day).value(), static_cast<unsigned>(date.month()));
    ASSERT_EQ(Of(Expr::DAY, day).value(), static_cast<unsigned>(date.day()));
    const year_month_day moved = date + months(day % 51 - 25);
    const sys_days end =
        moved.ok() ? sys_days(moved) : sys_days(moved.year() / moved.month() / last);
    ASSERT_EQ(Of(Expr::ADD_MONTHS, day, day % 51 - 25).value(), end.time_since_epoch().count());
  }
}

TEST_P(Functions, FindTheStartsOfPeriods) {
  using namespace std::chrono;
  for (int day = -2'000'000; day < 3'000'000; day += 997) {
    const year_month_day date{sys_days(days(day))};
    for (const unsigned size : {1, 3, 12}) {
      const unsigned first = ((static_cast<unsigned>(date.month()) - 1) / size * size) + 1;
      ASSERT_EQ(Of(Expr::FIRST_DAY, day, 0, size).value(),
                sys_days(date.year() / month(first) / 1).time_since_epoch().count());
    }
  }
  EXPECT_EQ(Of(Expr::FLOOR_MODULO, -1, 0, 7).value(), 6);
  EXPECT_EQ(Of(Expr::FLOOR_MODULO, std::numeric_limits<std::int64_t>::min(), 0, 10).value(), 2);
}

TEST_P(Functions, ShiftTimesByTheLastChangeOfTheirZone) {
  constexpr std::int64_t kEnd = kCalendarCycleMicros;
  const std::vector<std::pair<std::int64_t, std::int64_t>> offsets = {
      {-11, 1},
      {-10, 1},
      {4, 1},
      {5, 2},
      {6, 3},
      {99, 3},
      {100, 4},
      {kEnd - 1, 4},
      {kEnd, 1},
      {(3 * kEnd) + 5, 2},
      {std::numeric_limits<std::int64_t>::min(), 1}};
  Expr time = Node(Expr::COLUMN, false);
  Expr shift = Node(Expr::SHIFT_ZONE, false, {&time});
  shift.set_value(kEnd);
  for (const std::int64_t change : {-10, 5, 6, 100}) {
    shift.mutable_map()->add_from(change);
    shift.mutable_map()->add_to(shift.map().from_size());
  }
  Column times;
  for (const auto& [at, offset] : offsets) times.push_back(at);
  const Column shifted =
      Evaluate(shift, times.size(), [&](const Expr&) -> const Column& { return times; }).value();
  for (std::size_t row = 0; row < times.size(); ++row)
    EXPECT_EQ(shifted[row], offsets[row].first + offsets[row].second);
}

TEST_P(Functions, RefuseDatesBeyondPostgres) {
  EXPECT_EQ(Of(Expr::YEAR, kFirstDate).value(), -4713);
  EXPECT_EQ(Of(Expr::DAY, kFirstDate).value(), 24);
  EXPECT_EQ(Of(Expr::YEAR, kLastDate).value(), 5'874'897);
  EXPECT_EQ(Of(Expr::DAY, kLastDate).value(), 31);
  EXPECT_FALSE(Of(Expr::YEAR, kLastDate + 1));
  EXPECT_FALSE(Of(Expr::ADD_MONTHS, kLastDate, 1));
  EXPECT_FALSE(Of(Expr::ADD_MONTHS, 0, std::numeric_limits<std::int64_t>::min()));
  EXPECT_FALSE(Of(Expr::ADD_MONTHS, 0, std::numeric_limits<std::int64_t>::max()));
}

TEST_P(Functions, HashAsPostgresDoes) {
  EXPECT_EQ(Of(Expr::HASH, 0).value(), -272'711'505);
  EXPECT_EQ(Of(Expr::HASH, 1).value(), -1'905'060'026);
  EXPECT_EQ(static_cast<std::uint64_t>(Of(Expr::MD5, 12'345).value()), 0x827ccb0eea8a706c);
  EXPECT_EQ(static_cast<std::uint64_t>(Of(Expr::MD5, 12'345, 0, 8).value()), 0x4c34a16891f84e7b);
}

Column MixedValues() {
  Column values;
  for (int i = 0; i < 2000; ++i) values.push_back(static_cast<std::int64_t>(Mix(i)) >> (i % 64));
  return values;
}

TEST_P(Functions, DigestTextsOfAnyLength) {
  const Column values = MixedValues();
  const Expr column = Node(Expr::COLUMN, false);
  const std::array<std::string, 2> words{"", "word"};
  for (const int salt : {0, 1, 35, 36, 50}) {
    Expr call = Node(Expr::MD5, false, {&column, &column});
    call.set_value(salt % 2 * 8);
    const std::string before(salt, 'a');
    call.add_pieces()->set_before(before);
    call.add_pieces()->mutable_words()->Add(words.begin(), words.end());
    call.add_pieces()->set_before("z");
    const Column digests =
        Evaluate(call, values.size(), [&](auto&) -> auto& { return values; }).value();
    for (const auto& [value, digest] : std::views::zip(values.values, digests.values)) {
      const std::string text = before + std::to_string(value) + words[value == 1 ? 1 : 0] + "z";
      std::array<std::uint64_t, 2> right{};
      EVP_Digest(text.data(), text.size(), reinterpret_cast<unsigned char*>(right.data()), nullptr,
                 EVP_md5(), nullptr);
      ASSERT_EQ(static_cast<std::uint64_t>(digest), std::byteswap(right[salt % 2])) << text;
    }
  }
}

TEST_P(Functions, WorkOnBitsAlikeInVectorsAndForOneRow) {
  const Column values = MixedValues();
  const Expr column = Node(Expr::COLUMN, false);
  Expr count = Node(Expr::CONSTANT, false);
  for (const auto op :
       {Expr::BIT_AND, Expr::BIT_OR, Expr::BIT_XOR, Expr::SHIFT_LEFT, Expr::SHIFT_RIGHT}) {
    for (const auto& [width, places] : {std::pair(16, 15), {32, 0}, {32, 7}, {64, 63}}) {
      count.set_value(places);
      Expr call = Node(op, false, {&column, &count});
      call.set_value(width);
      const Column all =
          Evaluate(call, values.size(), [&](auto&) -> auto& { return values; }).value();
      for (const auto& [value, result] : std::views::zip(values.values, all.values))
        ASSERT_EQ(result, ApplyToOne(call, value, places).value()) << Expr::Op_Name(op);
    }
  }
}

}  // namespace
}  // namespace shellcube::query

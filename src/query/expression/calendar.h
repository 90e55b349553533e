// The Gregorian calendar, without branches, so that a loop over dates can use vectors.
#pragma once

#include <algorithm>
#include <cstdint>

namespace shellcube::query {

// 4714-11-24 BC and 5874897-12-31, in days since 1970: PostgreSQL's range.
inline constexpr std::int64_t kFirstDate = -2'440'588;
inline constexpr std::int64_t kLastDate = 2'145'042'905;

inline bool IsDate(std::int64_t days) { return days >= kFirstDate && days <= kLastDate; }

// `Unsigned` has 64 bits, or 32 for dates within a million years. Others give nonsense.
template <class Unsigned>
class Date {
 public:
  explicit Date(Unsigned days) {
    const Unsigned quarter_days = (4 * (days + kDaysBefore)) + 3;
    const Unsigned in_century = quarter_days % 146'097 | 3;
    const Unsigned in_year = in_century % 1461 / 4;
    const Unsigned month = ((5 * in_year) + 2) / 153;
    months_ = (12 * ((100 * (quarter_days / 146'097)) + (in_century / 1461))) + month;
    day_ = in_year - DaysBefore(month);
  }

  // A negative result is in two's complement, as a negative argument is.
  [[nodiscard]] Unsigned year() const { return ((months_ + 2) / 12) - kYearsBefore; }
  [[nodiscard]] Unsigned month() const { return ((months_ + 2) % 12) + 1; }
  [[nodiscard]] Unsigned day() const { return day_ + 1; }
  // In days since 1970. It stops at the month's last day.
  [[nodiscard]] Unsigned PlusMonths(Unsigned more) const {
    return std::min(StartOf(months_ + more) + day_, StartOf(months_ + more + 1) - 1) - kDaysBefore;
  }
  // Likewise, the first day of its period of `months`, of which each year has a whole number.
  [[nodiscard]] Unsigned FirstOfPeriod(Unsigned months) const {
    return StartOf(months_ - ((months_ + 2) % months)) - kDaysBefore;
  }

 private:
  // Years here begin in March, so that a leap day is the last. They count from one that starts a
  // cycle of 400, long before any date.
  static constexpr Unsigned kYearsBefore = 400'000;
  static constexpr Unsigned kDaysBefore = 719'468 + (kYearsBefore / 400 * 146'097);

  static Unsigned DaysBefore(Unsigned month) { return ((153 * month) + 2) / 5; }
  static Unsigned StartOf(Unsigned months) {
    const Unsigned year = months / 12;
    return (365 * year) + (year / 4) - (year / 100) + (year / 400) + DaysBefore(months % 12);
  }

  Unsigned months_;
  Unsigned day_;  // From 0.
};

}  // namespace shellcube::query

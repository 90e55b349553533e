// Chooses the type in Parquet that holds all of a column's numerics exactly.
#pragma once

#include <algorithm>
#include <string_view>

#include "postgres/pure/export_stream.h"

namespace shellcube::cli {

// The most digits that some numerics have before the point, and after it.
struct Digits {
  int whole = 0;
  int places = 0;

  // `numeric` is as PostgreSQL prints it. Gives it without the zeros that end its fraction.
  std::string_view Count(std::string_view numeric) {
    const std::size_t point = std::min(numeric.find('.'), numeric.size());
    const std::size_t last = point == numeric.size() ? point : numeric.find_last_not_of('0');
    const std::size_t first = std::min(numeric.find_first_not_of("-0"), point);
    Add({.whole = static_cast<int>(point - first), .places = static_cast<int>(last - point)});
    return numeric.substr(0, last == point ? point : last + 1);
  }

  void Add(const Digits& others) {
    whole = std::max(whole, others.whole);
    places = std::max(places, others.places);
  }

  // The field itself if it holds them, or else with the nearest scale that does, or else as text.
  [[nodiscard]] export_stream::Field Fit(export_stream::Field field) const {
    if (field.type != export_stream::Type::kWideDecimal) return field;
    if (whole + places > field.precision) return {.name = field.name};
    field.scale = std::clamp(field.scale, places, field.precision - whole);
    return field;
  }
};

}  // namespace shellcube::cli

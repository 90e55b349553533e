// The hierarchies of the generated table. They are the same for every seed and size.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "generate/random.h"

namespace shellcube::generate {

inline constexpr std::string_view kTable = "visits";
inline constexpr std::string_view kEntity = "participant_id";
inline constexpr std::int32_t kAbsent = -1;

// History covers 2016 to 2026. Night N is the Nth day after it.
inline constexpr std::int32_t kFirstDay = 16801;
inline constexpr std::int32_t kHistoryDays = 4018;
inline constexpr std::int32_t kMaxNights = 1000;

enum class Type : std::uint8_t { kText, kInteger, kBigint, kDate, kBoolean, kMoney, kDouble };

struct Level {
  std::string column;
  Type type = Type::kText;
  std::vector<std::string> labels;          // Distinct, as text.
  std::vector<std::int32_t> numbers;        // The labels' values, unless they are text.
  std::vector<std::int32_t> label_of_leaf;  // kAbsent where a path ends early.
};

struct Dimension {
  std::string name;
  std::vector<Level> levels;  // Coarse to fine.
  bool per_participant = false;
  bool is_calendar = false;  // Its leaves are days since kFirstDay.
  double null_share = 0;
  // This share of rows takes its member from the leader's or, with none, from the participant.
  double follow_share = 0;
  std::optional<std::size_t> leader;  // An earlier dimension.
  WeightedChoice leaves;
};

// A log-normal measure.
struct Measure {
  std::string_view column;
  Type type;
  double null_share;
  double median;
  double spread;          // The standard deviation of its logarithm.
  double steps_per_unit;  // Values are rounded to such steps; 0 keeps every bit.
  std::size_t leader;     // The dimension whose member shifts the median.
};

// Both have the same columns. kShuffled declares its dimensions in an order that says nothing about
// their popularity, and has other numbers of members, skews, heavy members and shares of NULLs.
enum class ShapeName : std::uint8_t { kOrdered, kShuffled };

struct Shape {
  std::vector<Dimension> dimensions;  // The most popular first.
  std::vector<std::size_t> declared;  // Their order in the schema and the files.
  std::vector<Measure> measures;
};

// Built at the first call. Thread-safe.
const Shape& Biobank(ShapeName name = ShapeName::kOrdered);

// The schema file that `shellcube create` takes.
std::string SchemaToml(const Shape& shape);

}  // namespace shellcube::generate

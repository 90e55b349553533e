// The words and signs that files have in place of a missing value.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "load/cells.h"

namespace shellcube::load {

// No number, date or boolean is written as a mark, so among those each means NULL. Among text, it
// may be a label: NA is also Namibia.
enum class MissingMark : std::uint8_t {
  kNone,
  kLikelyLabel,  // People type it, and mean it as often as not: None, N/A, a dash.
  kLikelyNull,   // Programs write it for NULL: NA, NULL, \N.
};

MissingMark MissingMarkOf(std::string_view text);

// Whether it is a mark that a person types, or that a spreadsheet's formula leaves when it fails.
bool MayHideValue(std::string_view text);

// As a spreadsheet's accounting format shows 0.
bool IsPaddedDash(std::string_view cell);

// How a mark is read in a column of `type`, to follow "In COLUMN, ".
std::string MarkRemark(std::string_view mark, pb::Type type);

inline constexpr Problem kNullOrLabel{
    .what = "could be a missing value or a label",
    .remedy = "Pass it to --null if it means NULL, or to --label if it is text."};

// This doubt matters only in a column of text.
inline bool IsNullOrLabel(const Problem& problem) { return problem.what == kNullOrLabel.what; }

}  // namespace shellcube::load

// Lists of labels inside messages and files.
#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <string_view>
#include <vector>

#include "proto/dictionary.pb.h"

namespace shellcube::schema {

// Holds the number of a label that was purged. No load can bring it.
inline constexpr std::string_view kGoneLabel{"\0", 1};

inline void AddLabel(pb::Labels& labels, std::string_view label) {
  labels.mutable_text()->append(label);
  labels.add_lengths(static_cast<std::uint32_t>(label.size()));
}

inline bool IsWellFormed(const pb::Labels& labels) {
  return std::accumulate(labels.lengths().begin(), labels.lengths().end(), std::uint64_t{0}) ==
         labels.text().size();
}

// For a LabelList.
inline std::vector<std::uint32_t> OffsetsOf(const pb::Labels& labels) {
  std::vector<std::uint32_t> offsets(labels.lengths_size() + 1);
  std::partial_sum(labels.lengths().begin(), labels.lengths().end(), offsets.begin() + 1);
  return offsets;
}

// Views into `labels`. Requires: IsWellFormed(labels).
inline std::vector<std::string_view> SplitLabels(const pb::Labels& labels) {
  std::vector<std::string_view> views;
  views.reserve(labels.lengths_size());
  const char* next = labels.text().data();
  for (const std::uint32_t length : labels.lengths()) {
    views.emplace_back(next, length);
    next += length;
  }
  return views;
}

// Requires: IsWellFormed(labels).
inline std::size_t CountGone(const pb::Labels& labels) {
  if (!labels.text().contains(kGoneLabel)) return 0;
  return std::ranges::count(SplitLabels(labels), kGoneLabel);
}

}  // namespace shellcube::schema

// What a sample of facts says about a whole table.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "cube/cells.h"
#include "fragment/facts.h"

namespace shellcube::cube {

// The first `depth` levels of a dimension, which is named by its position in the schema.
struct Prefix {
  std::size_t dimension = 0;
  std::size_t depth = 0;
};

// Thread-safety: any number of threads may use one at once.
class Sample {
 public:
  // Requires: `facts` came from fragment::Concatenate, has rows, and outlives this.
  Sample(const fragment::Facts& facts, std::uint64_t table_rows);

  [[nodiscard]] std::size_t dimensions() const { return profiles_.size(); }
  [[nodiscard]] std::size_t levels(std::size_t dimension) const {
    return profiles_[dimension].axes.size();
  }

  // How many members the whole table has there.
  [[nodiscard]] double Members(Prefix prefix) const {
    return profiles_[prefix.dimension].members[prefix.depth - 1];
  }
  // The rows of each member that the sample has there.
  [[nodiscard]] std::vector<std::uint32_t> Counts(Prefix prefix) const;
  // How many combinations of members the whole table has. It errs on the high side.
  [[nodiscard]] double Cells(std::span<const Prefix> prefixes) const;
  // The same if every combination occurs, which takes no time to work out.
  [[nodiscard]] double MaxCells(std::span<const Prefix> prefixes) const;

  // How many values the whole table has in a measure, given by its position in the facts.
  [[nodiscard]] double Values(std::size_t measure) const;

  // The share of rows whose first level isn't NULL.
  [[nodiscard]] double Presence(std::size_t dimension) const {
    return profiles_[dimension].presence;
  }
  // The chance that two rows have the same member at the first level.
  [[nodiscard]] double Collisions(std::size_t dimension) const;
  // From 0 if the first levels are independent to 1 if each settles the other.
  [[nodiscard]] double Correlation(std::size_t a, std::size_t b) const;

  // Stored sizes, roughly.
  [[nodiscard]] double BytesPerFact() const;
  [[nodiscard]] double BytesPerCell() const;
  [[nodiscard]] double ValueBytes(ColumnId measure) const;

 private:
  struct Profile {
    std::vector<AxisFacts> axes;  // By depth, from 1.
    std::vector<double> members;  // Likewise.
    double presence = 0;
    // A bit for each of some pairs of rows: whether they agree on the first level.
    std::vector<std::uint64_t> agreements;
    std::size_t agreeing = 0;
  };

  [[nodiscard]] Profile Study(const fragment::DimensionFacts& dimension) const;
  [[nodiscard]] double Extrapolate(const query::Grouping& cells) const;

  const fragment::Facts* facts_;
  double table_rows_;
  std::vector<Profile> profiles_;
};

}  // namespace shellcube::cube

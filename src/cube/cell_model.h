// Estimates a cuboid's cells and bytes in microseconds, for a table or for any part of it.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "cube/sample.h"
#include "cube/state_id.h"

namespace shellcube::cube {

// It takes dimensions to be independent, so it overrates the cells of those that are correlated.
// Thread-safety: any number of threads may use one at once.
class CellModel {
 public:
  // Cells that are about equally likely to hold a fact.
  struct Class {
    double cells = 0;
    double share = 0;  // Of the facts, for them all.
  };
  using Spectrum = std::vector<Class>;  // Each class is rarer than the one before.

  // Requires: `sample` outlives it.
  explicit CellModel(const Sample& sample);

  [[nodiscard]] Spectrum SpectrumOf(std::span<const Prefix> prefixes) const;
  // How many of those cells that many facts occupy.
  static double Cells(const Spectrum& spectrum, double facts);

  // For each cell, as stored. The first includes the count of rows.
  [[nodiscard]] double KeyBytes(std::span<const Prefix> prefixes) const;
  [[nodiscard]] double StateBytes(StateId state) const;

 private:
  const Sample& sample_;
  std::vector<std::vector<Spectrum>> spectra_;  // By dimension, and by depth from 1.
};

}  // namespace shellcube::cube

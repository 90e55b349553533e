#include "cube/cell_model.h"

#include <algorithm>
#include <cmath>

namespace shellcube::cube {
namespace {

using Spectrum = CellModel::Spectrum;

// A cell of class n has about 2^-n of the facts. No table fills a rarer one twice.
constexpr std::size_t kClasses = 48;

void Add(Spectrum& spectrum, std::size_t rarity, CellModel::Class more) {
  rarity = std::min(rarity, kClasses - 1);
  if (spectrum.size() <= rarity) spectrum.resize(rarity + 1);
  spectrum[rarity].cells += more.cells;
  spectrum[rarity].share += more.share;
}

// The members that the sample missed share as many facts as those that it saw once (Good and
// Turing).
Spectrum Study(std::span<const std::uint32_t> counts, double members) {
  const auto rows = std::ranges::fold_left(counts, 0.0, std::plus());
  Spectrum spectrum;
  const auto add = [&](double cells, double share) {
    Add(spectrum, static_cast<std::size_t>(std::lround(std::max(0.0, -std::log2(share / cells)))),
        {.cells = cells, .share = share});
  };
  for (const std::uint32_t count : counts) add(1, count / rows);
  const double unseen = members - static_cast<double>(counts.size());
  const auto once = static_cast<double>(std::ranges::count(counts, 1));
  if (unseen >= 1 && once > 0) add(unseen, std::min(once, unseen) / rows);
  return spectrum;
}

}  // namespace

CellModel::CellModel(const Sample& sample) : sample_(sample), spectra_(sample.dimensions()) {
  for (std::size_t dimension = 0; dimension < spectra_.size(); ++dimension) {
    for (Prefix prefix{dimension, 1}; prefix.depth <= sample.levels(dimension); ++prefix.depth) {
      spectra_[dimension].push_back(Study(sample.Counts(prefix), sample.Members(prefix)));
    }
  }
}

Spectrum CellModel::SpectrumOf(std::span<const Prefix> prefixes) const {
  Spectrum all = {{.cells = 1, .share = 1}};
  for (const Prefix prefix : prefixes) {
    const Spectrum& one = spectra_[prefix.dimension][prefix.depth - 1];
    Spectrum product;
    product.reserve(kClasses);
    for (std::size_t i = 0; i < all.size(); ++i) {
      for (std::size_t j = 0; all[i].cells > 0 && j < one.size(); ++j) {
        Add(product, i + j,
            {.cells = all[i].cells * one[j].cells, .share = all[i].share * one[j].share});
      }
    }
    all = std::move(product);
  }
  return all;
}

double CellModel::Cells(const Spectrum& spectrum, double facts) {
  double cells = 0;
  for (const Class& some : spectrum) {
    if (some.cells > 0) cells -= some.cells * std::expm1(-facts * some.share / some.cells);
  }
  return std::max(cells, 1.0);
}

// Sorted cells differ from their neighbours only in the last few levels.
double CellModel::KeyBytes(std::span<const Prefix> prefixes) const {
  // Rough figures, which only weigh mini-cubes against their budget. Sorted keys pack into fewer
  // bits than they have.
  constexpr double kCountBytes = 1.5;
  constexpr double kSortedShare = 0.6;
  double bits = 0;
  for (const Prefix prefix : prefixes) {
    for (std::size_t depth = 1; depth <= prefix.depth; ++depth) {
      bits += 1 + std::log2(sample_.Members({.dimension = prefix.dimension, .depth = depth}));
    }
  }
  return kCountBytes + (kSortedShare * bits / 8);
}

double CellModel::StateBytes(StateId state) const {
  constexpr double kCountBytes = 1.2;  // And the growth of a sum beyond its values.
  constexpr double kExactBytes = 12;
  if (state.kind == query::StateKind::kCount) return kCountBytes;
  if (state.kind == query::StateKind::kExact) return kExactBytes;
  return sample_.ValueBytes(ColumnId{state.column}) + (IsSum(state.kind) ? kCountBytes / 2 : 0);
}

}  // namespace shellcube::cube

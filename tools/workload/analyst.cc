#include "workload/analyst.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <format>
#include <set>
#include <utility>

namespace shellcube::workload {
namespace {

using generate::kAbsent;
using generate::Type;
using generate::WeightedChoice;
using generate::ZipfWeights;

std::string Literal(const Level& level, std::size_t label) {
  const std::string& text = level.labels[label];
  if (level.type == Type::kDate) return std::format("DATE '{}'", text);
  if (level.type != Type::kText) return text;
  return std::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
}

}  // namespace

std::size_t GroupsOf(const Dimension& dimension, std::size_t depth) {
  const bool has_nulls = dimension.null_share > 0 || depth > 0;
  return dimension.levels[depth].labels.size() + (has_nulls ? 1 : 0);
}

Analyst::Analyst(const generate::Rows& sample, std::uint64_t seed)
    : shape_(*sample.shape),
      sample_(sample),
      random_(seed),
      popular_(ZipfWeights(shape_.dimensions.size(), 0.9)),
      obscure_(ZipfWeights(shape_.dimensions.size(), 0.3)),
      measures_(ZipfWeights(shape_.measures.size(), 1)),
      // The first 40 dimensions get a little over half of the draws.
      key_weights_(ZipfWeights(shape_.dimensions.size(), 0.6)) {
  ChooseVisit();
}

void Analyst::ChooseVisit() {
  visit_ = random_.Below(sample_.Size());
  used_.assign(shape_.dimensions.size(), false);
}

std::int32_t Analyst::LabelAt(const Dimension& dimension, std::size_t depth,
                              std::size_t row) const {
  const std::int32_t leaf = sample_.leaves[&dimension - shape_.dimensions.data()][row];
  return leaf == kAbsent ? kAbsent : dimension.levels[depth].label_of_leaf[leaf];
}

std::int32_t Analyst::CommonLabel(const Dimension& dimension, std::size_t depth) {
  const std::size_t start = random_.Below(sample_.Size());
  for (std::size_t step = 0; step < sample_.Size(); ++step) {
    const std::int32_t label = LabelAt(dimension, depth, (start + step) % sample_.Size());
    if (label != kAbsent) return label;
  }
  return 0;
}

const Dimension& Analyst::ChooseBy(const WeightedChoice& popularity, std::size_t levels) {
  constexpr int kTriesBeforeRepeats = 1000;
  for (int tries = 0;; ++tries) {
    const std::size_t index = popularity.Pick(random_.Next());
    const Dimension& dimension = shape_.dimensions[index];
    if (dimension.levels.size() < levels || (used_[index] && tries < kTriesBeforeRepeats) ||
        !VisitHas(dimension)) {
      continue;
    }
    used_[index] = true;
    return dimension;
  }
}

const Dimension& Analyst::ChooseDimension(std::size_t levels) { return ChooseBy(popular_, levels); }

const Dimension& Analyst::ChooseObscureDimension() { return ChooseBy(obscure_, 1); }

const Dimension& Analyst::ChooseTextDimension(std::size_t levels) {
  while (true) {
    const Dimension& dimension = ChooseDimension(levels);
    if (dimension.levels[0].type == Type::kText) return dimension;
  }
}

const Dimension& Analyst::Named(std::string_view name) const {
  return *std::ranges::find(shape_.dimensions, name, &Dimension::name);
}

const Dimension* Analyst::ChooseAnyDimension(const std::function<bool(const Dimension&)>& wanted) {
  const Dimension* chosen = nullptr;
  double total = 0;
  for (std::size_t index = 0; index < used_.size(); ++index) {
    if (used_[index] || !wanted(shape_.dimensions[index])) continue;
    total += key_weights_[index];
    if (random_.Chance(key_weights_[index] / total)) chosen = &shape_.dimensions[index];
  }
  if (chosen != nullptr) used_[chosen - shape_.dimensions.data()] = true;
  return chosen;
}

bool Analyst::VisitHas(const Dimension& dimension) const {
  return LabelAt(dimension, dimension.levels.size() - 1, visit_) != kAbsent;
}

std::size_t Analyst::GroupsUnder(const Dimension& dimension, std::size_t depth) const {
  if (depth == 0) return GroupsOf(dimension, 0);
  const std::int32_t parent = LabelAt(dimension, depth - 1, visit_);
  const std::vector<std::int32_t>& parents = dimension.levels[depth - 1].label_of_leaf;
  const std::vector<std::int32_t>& labels = dimension.levels[depth].label_of_leaf;
  std::size_t groups = 1;
  std::int32_t last = kAbsent;
  for (std::size_t leaf = 0; leaf < labels.size(); ++leaf) {  // A member's leaves are together.
    if (parents[leaf] == parent && std::exchange(last, labels[leaf]) != labels[leaf]) ++groups;
  }
  return groups;
}

const Level& Analyst::ChooseKey(std::size_t max_labels) {
  while (true) {
    const Dimension& dimension = ChooseDimension();
    const Level& level = random_.Pick(dimension.levels);
    if (level.labels.size() <= max_labels) return level;
    if (dimension.levels[0].labels.size() <= max_labels) return dimension.levels[0];
  }
}

std::string Analyst::Equals(const Dimension& dimension, std::size_t depth) {
  const Level& level = dimension.levels[depth];
  return std::format("{} = {}", level.column, Literal(level, LabelAt(dimension, depth, visit_)));
}

std::string Analyst::Period() {
  const Dimension& time = Named("time");
  used_[&time - shape_.dimensions.data()] = true;
  const Level& years = time.levels[0];
  const Level& dates = time.levels[2];
  const double kind = random_.Uniform();
  if (kind < 0.25) return Equals(time, 0);
  if (kind < 0.6) {
    const std::size_t since = random_.Between(0, LabelAt(time, 0, visit_));
    return std::format("{} >= {}", years.column, years.labels[since]);
  }
  const std::size_t day = LabelAt(time, 2, visit_);
  const std::size_t from = day - std::min(day, random_.Between(15, 1500));
  const std::size_t to = std::min(dates.labels.size() - 1, day + random_.Between(15, 700));
  return std::format("{} BETWEEN {} AND {}", dates.column, Literal(dates, from),
                     Literal(dates, to));
}

std::string Analyst::LastDays(std::size_t days) {
  const Dimension& time = Named("time");
  const std::size_t index = &time - shape_.dimensions.data();
  used_[index] = true;
  const Level& dates = time.levels[2];
  const std::size_t last = dates.label_of_leaf[std::ranges::max(sample_.leaves[index])];
  return std::format("{} > {}", dates.column, Literal(dates, last - std::min(last, days)));
}

std::string Analyst::WeakFilter(const Dimension& dimension) {
  if (dimension.is_calendar) return Period();
  const Level& level = dimension.levels[0];
  const std::int32_t own = LabelAt(dimension, 0, visit_);
  if (level.type == Type::kInteger) {
    const Level& finest = dimension.levels.back();
    const std::size_t label = LabelAt(dimension, dimension.levels.size() - 1, visit_);
    return std::format("{} BETWEEN {} AND {}", finest.column,
                       finest.labels[random_.Between(0, label)],
                       finest.labels[random_.Between(label, finest.labels.size() - 1)]);
  }
  const double kind = random_.Uniform();
  if (level.labels.size() <= 2 || kind < 0.25) return Equals(dimension, 0);
  if (kind < 0.35) return level.column + " IS NOT NULL";
  if (kind < 0.55) {
    const std::size_t other =
        (own + random_.Between(1, level.labels.size() - 1)) % level.labels.size();
    return random_.Chance(0.5)
               ? std::format("{} <> {}", level.column, Literal(level, other))
               : std::format("({0} IS NULL OR {0} <> {1})", level.column, Literal(level, other));
  }
  std::set<std::string> labels = {Literal(level, own)};
  for (std::size_t more = random_.Between(2, 7); more > 0; --more) {
    labels.insert(Literal(level, CommonLabel(dimension, 0)));
  }
  return std::format("{} IN ({})", level.column, absl::StrJoin(labels, ", "));
}

std::vector<std::string> Analyst::WeakFilters(std::size_t fewest, std::size_t most) {
  std::vector<std::string> filters(random_.Between(fewest, most));
  for (std::string& filter : filters) {
    const generate::Measure& measure = ChooseMeasure();
    const double value = sample_.measures[&measure - shape_.measures.data()][visit_];
    filter = random_.Chance(0.12) && !std::isnan(value)
                 ? std::format("{} >= {:.0f}", measure.column,
                               std::floor(std::min(value, measure.median) * random_.Uniform()))
                 : WeakFilter(ChooseDimension());
  }
  return filters;
}

std::vector<std::string> Analyst::NarrowCell() {
  std::vector<std::string> filters;
  std::vector<bool> admitted(sample_.Size(), true);
  while (std::ranges::count(admitted, true) > 1 && filters.size() < 8) {
    const Dimension& dimension = ChooseDimension();
    const std::size_t depth = random_.Below(dimension.levels.size());
    filters.push_back(Equals(dimension, depth));
    for (std::size_t row = 0; row < admitted.size(); ++row) {
      if (LabelAt(dimension, depth, row) != LabelAt(dimension, depth, visit_))
        admitted[row] = false;
    }
  }
  return filters;
}

std::string Analyst::CodeList::Condition() const {
  return std::format("{} IN ({})", column, absl::StrJoin(codes, ", "));
}

// A few common codes, each with a stretch of its mostly rare neighbours in the hierarchy.
std::vector<std::string> Analyst::Codes(const Dimension& dimension, std::size_t depth,
                                        std::size_t count) {
  const Level& level = dimension.levels[depth];
  std::set<std::string> codes;
  while (codes.size() < std::min(count, level.labels.size() / 4)) {
    const std::size_t first =
        random_.Chance(0.5) ? CommonLabel(dimension, depth) : random_.Below(level.labels.size());
    const std::size_t stretch = std::min(random_.Between(1, 30), count - codes.size());
    for (std::size_t step = 0; step < stretch; ++step) {
      codes.insert(Literal(level, (first + step) % level.labels.size()));
    }
  }
  return {codes.begin(), codes.end()};
}

Analyst::CodeList Analyst::ChooseCodes(std::size_t fewest, std::size_t most) {
  static const std::vector<std::pair<std::string_view, std::size_t>> kVocabularies = {
      {"diagnosis", 2}, {"diagnosis", 2}, {"diagnosis", 2},        {"drug", 1},   {"drug", 1},
      {"procedure", 2}, {"lab_test", 2},  {"second_diagnosis", 2}, {"symptom", 2}};
  const auto [name, depth] = random_.Pick(kVocabularies);
  const double ratio = static_cast<double>(most) / static_cast<double>(fewest);
  const auto count =
      static_cast<std::size_t>(static_cast<double>(fewest) * std::pow(ratio, random_.Uniform()));
  return {Named(name).levels[depth].column, Codes(Named(name), depth, count)};
}

const generate::Measure& Analyst::ChooseMeasure() {
  return shape_.measures[measures_.Pick(random_.Next())];
}

Aggregate Analyst::MeasureAggregate() {
  static const std::vector<std::string> kFunctions = {"sum", "sum", "sum", "avg",
                                                      "avg", "avg", "min", "max"};
  return {random_.Pick(kFunctions), std::string(ChooseMeasure().column)};
}

std::vector<Aggregate> Analyst::ChooseAggregates(double people_share) {
  std::vector<Aggregate> aggregates = {{"count", "*"}};
  if (random_.Chance(people_share)) aggregates.push_back({"count", "DISTINCT participant_id"});
  for (std::size_t more = random_.Chance(0.1) ? 0 : random_.Between(1, 3); more > 0; --more) {
    aggregates.push_back(MeasureAggregate());
  }
  if (random_.Chance(0.1)) aggregates.push_back({"count", "*", WeakFilter(ChooseDimension())});
  return aggregates;
}

}  // namespace shellcube::workload

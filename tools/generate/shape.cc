#include "generate/shape.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <format>
#include <numeric>

#include "base/error.h"
#include "generate/catalog.h"

namespace shellcube::generate {
namespace {

constexpr double kHeavyShare = 0.35;
constexpr double kRaggedShare = 0.03;

// What the shapes differ in.
struct Traits {
  bool shuffled = false;
  double least_skew = 0;  // Each dimension's Zipf exponent is drawn from this range.
  double skew_range = 0;
  std::array<std::pair<std::string_view, std::size_t>, 2> heavy;  // A dimension, and a depth.
};

constexpr Traits kOrderedTraits = {
    .least_skew = 0.8, .skew_range = 0.4, .heavy = {{{"geography", 0}, {"drug", 1}}}};
constexpr Traits kShuffledTraits = {.shuffled = true,
                                    .least_skew = 0.4,
                                    .skew_range = 1,
                                    .heavy = {{{"diagnosis", 0}, {"geography", 1}}}};

// One level's members, before equal labels are merged.
struct Tier {
  Level level;
  std::vector<std::string> labels;
  std::vector<std::size_t> parents;
  bool invented = false;
};

// Different numbers give different names, since no syllable is the start of another.
std::string InventName(std::size_t number, std::uint64_t stream) {
  static constexpr std::array kSyllables = {"al",   "be",  "cor", "da",  "el",  "fen", "gal", "hol",
                                            "is",   "jor", "ka",  "lin", "mar", "nor", "os",  "pra",
                                            "quin", "ros", "sel", "tor", "ul",  "ven", "wes", "xa",
                                            "yr",   "zol", "bri", "cha", "dro", "mé",  "lø",  "sü"};
  static constexpr std::array kEndings = {"",   "",    "",   "",   "",     "",      "",   "",
                                          "",   "",    "",   "",   " II",  " nord", "'s", ", other",
                                          " β", " 東", " Ж", "-2", " 10%", "",      "",   ""};
  std::uint64_t draw = Draw(stream, number);
  std::string name;
  for (std::size_t rest = number + kSyllables.size(); rest > 0; rest /= kSyllables.size()) {
    name += kSyllables[(rest + stream) % kSyllables.size()];
    stream = Draw(stream, rest % kSyllables.size());
  }
  name[0] = absl::ascii_toupper(static_cast<unsigned char>(name[0]));
  return name + kEndings[draw % kEndings.size()];
}

// Every parent gets a child, and the rest are shared out unevenly.
std::vector<std::size_t> UnevenParents(std::size_t count, std::size_t parents, Random& random) {
  const WeightedChoice choice(ZipfWeights(parents, 0.6));
  std::vector<std::size_t> result(count);
  for (std::size_t member = 0; member < count; ++member) {
    result[member] = member < parents ? member : choice.Pick(random.Next());
  }
  std::ranges::sort(result);
  return result;
}

void InventLabels(Tier& tier, std::string_view recipe, std::size_t parents, const Traits& traits,
                  Random& random) {
  const std::vector<std::string> fields = absl::StrSplit(recipe, absl::ByAnyChar(":*"));
  std::size_t count = std::stoul(fields[0]);
  if (traits.shuffled) {  // From half as many to twice as many.
    const double scaled = static_cast<double>(count) * std::exp2(2 * random.Uniform() - 1);
    count = std::max(2 * parents, static_cast<std::size_t>(scaled));
  }
  const std::uint64_t stream = random.Next();
  tier.invented = true;
  tier.parents = UnevenParents(count, parents, random);
  std::size_t place = 0;
  for (std::size_t member = 0; member < count; ++member) {
    place = member > 0 && tier.parents[member] == tier.parents[member - 1] ? place + 1 : 1;
    if (recipe.contains('*')) {
      tier.labels.push_back(
          std::format("{} {}", place * 5, absl::StrReplaceAll(fields[1], {{"_", " "}})));
    } else if (recipe.contains(':')) {
      tier.labels.push_back(std::format("{}{:03}.{} {}", fields[1], tier.parents[member], place,
                                        InventName(member % 1000, stream)));
    } else {
      tier.labels.push_back(InventName(member, stream));
    }
  }
}

Tier ParseTier(std::string_view text, std::size_t parents, const Traits& traits, Random& random) {
  const std::size_t mark = text.find_first_of(":=#?");
  const std::string_view recipe = text.substr(mark + 1);
  Tier tier{.level = {.column = std::string(text.substr(0, mark))}};
  if (text[mark] == ':') {
    InventLabels(tier, recipe, parents, traits, random);
    return tier;
  }
  if (text[mark] == '=') {
    tier.labels = absl::StrSplit(recipe, '/');
  } else if (text[mark] == '?') {
    tier.level.type = Type::kBoolean;
    tier.level.numbers = {0, 1};
    tier.labels = {"false", "true"};
  } else {
    const std::vector<std::string> fields = absl::StrSplit(recipe, absl::ByAnyChar("+x"));
    tier.level.type = Type::kInteger;
    for (int step = 0; step < std::stoi(fields[2]); ++step) {
      tier.level.numbers.push_back(std::stoi(fields[0]) + step * std::stoi(fields[1]));
      tier.labels.push_back(std::to_string(tier.level.numbers.back()));
    }
  }
  for (std::size_t member = 0; member < tier.labels.size(); ++member) {
    tier.parents.push_back(member * parents / tier.labels.size());
  }
  return tier;
}

std::vector<Tier> CalendarTiers() {
  std::vector<Tier> tiers = {{.level = {.column = "visit_year", .type = Type::kInteger}},
                             {.level = {.column = "visit_month", .type = Type::kText}},
                             {.level = {.column = "visit_date", .type = Type::kDate}}};
  for (std::int32_t day = kFirstDay; day < kFirstDay + kHistoryDays + kMaxNights; ++day) {
    const std::string date = std::format("{:%F}", std::chrono::sys_days(std::chrono::days(day)));
    const std::array labels = {date.substr(0, 4), date.substr(0, 7), date};
    for (std::size_t depth = 0; depth < tiers.size(); ++depth) {
      Tier& tier = tiers[depth];
      if (!tier.labels.empty() && tier.labels.back() == labels[depth]) continue;
      tier.labels.push_back(labels[depth]);
      tier.parents.push_back(depth == 0 ? 0 : tiers[depth - 1].labels.size() - 1);
      if (depth != 1) tier.level.numbers.push_back(depth == 0 ? std::stoi(date) : day);
    }
  }
  return tiers;
}

std::vector<Level> Flatten(std::vector<Tier> tiers) {
  std::vector<std::size_t> member_of_leaf(tiers.back().labels.size());
  std::ranges::iota(member_of_leaf, 0);
  std::vector<Level> levels(tiers.size());
  for (std::size_t depth = tiers.size(); depth-- > 0;) {
    const Tier& tier = tiers[depth];
    Level& level = levels[depth] = tier.level;
    absl::flat_hash_map<std::string_view, std::int32_t> numbered;
    for (std::size_t& member : member_of_leaf) {
      const auto [entry, added] = numbered.emplace(tier.labels[member], numbered.size());
      if (added) level.labels.push_back(tier.labels[member]);
      level.label_of_leaf.push_back(entry->second);
      member = tier.parents[member];
    }
  }
  return levels;
}

std::vector<double> LeafWeights(const Dimension& dimension, bool invented, const Traits& traits,
                                Random& random) {
  const Level& finest = dimension.levels.back();
  const std::size_t count = finest.label_of_leaf.size();
  std::vector<double> weights(count);
  if (dimension.is_calendar) {  // Visits grow over the years, and weekends are quiet.
    for (std::int32_t day = 0; day < kHistoryDays; ++day) {
      const bool weekend = (kFirstDay + day + 3) % 7 >= 5;
      weights[day] = (1 + 3.0 * day / kHistoryDays) * (weekend ? 0.3 : 1);
    }
  } else if (finest.type == Type::kInteger) {
    for (std::size_t leaf = 0; leaf < count; ++leaf) {
      const double distance = static_cast<double>(leaf) / static_cast<double>(count) - 0.4;
      weights[leaf] = std::exp(-10 * distance * distance);
    }
  } else {
    weights = ZipfWeights(count, dimension.name == "sex"
                                     ? 0.25
                                     : traits.least_skew + traits.skew_range * random.Uniform());
    if (invented) random.Shuffle(weights);
  }
  return weights;
}

// Gives the first member of `level` this share of the total weight.
void MakeHeavy(const Level& level, double share, std::vector<double>& weights) {
  double inside = 0;
  double outside = 0;
  for (std::size_t leaf = 0; leaf < weights.size(); ++leaf) {
    (level.label_of_leaf[leaf] == 0 ? inside : outside) += weights[leaf];
  }
  for (std::size_t leaf = 0; leaf < weights.size(); ++leaf) {
    weights[leaf] *= level.label_of_leaf[leaf] == 0 ? share / inside : (1 - share) / outside;
  }
}

Dimension ParseDimension(std::string_view line, const std::vector<Dimension>& earlier,
                         const Traits& traits) {
  const std::vector<std::string> fields = absl::StrSplit(line, ' ');
  Dimension dimension{.name = fields[0],
                      .per_participant = fields[1] == "person",
                      .is_calendar = fields[4] == "@calendar",
                      .null_share = std::stod(fields[2]) / 100};
  if (fields[3] != "-") {
    const std::pair<std::string, std::string> follows = absl::StrSplit(fields[3], ':');
    dimension.follow_share = std::stod(follows.second) / 100;
    if (follows.first != "person") {
      const auto leader = std::ranges::find(earlier, follows.first, &Dimension::name);
      SC_CHECK(leader != earlier.end() && (leader->per_participant || !dimension.per_participant));
      dimension.leader = leader - earlier.begin();
    }
  }

  Random random(StreamNamed(dimension.name) + (traits.shuffled ? 1 : 0));
  if (traits.shuffled) {
    dimension.null_share = std::pow(dimension.null_share, 0.7 + 0.9 * random.Uniform());
  }
  std::vector<Tier> tiers = dimension.is_calendar ? CalendarTiers() : std::vector<Tier>();
  for (std::size_t field = 4; field < fields.size() && !dimension.is_calendar; ++field) {
    tiers.push_back(
        ParseTier(fields[field], tiers.empty() ? 1 : tiers.back().labels.size(), traits, random));
  }
  const bool invented = tiers.back().invented;
  dimension.levels = Flatten(std::move(tiers));

  std::vector<double> weights = LeafWeights(dimension, invented, traits, random);
  const double heavy_share = kHeavyShare / (1 - dimension.null_share);
  for (const auto& [name, depth] : traits.heavy) {
    if (dimension.name == name) MakeHeavy(dimension.levels[depth], heavy_share, weights);
  }
  dimension.leaves = WeightedChoice(weights);

  if (invented && dimension.levels.size() > 1) {
    for (std::int32_t& label : dimension.levels.back().label_of_leaf) {
      if (random.Chance(kRaggedShare)) label = kAbsent;
    }
  }
  return dimension;
}

Shape BuildShape(const Traits& traits) {
  Shape shape;
  for (const std::string_view line : absl::StrSplit(DimensionCatalog(), '\n', absl::SkipEmpty())) {
    shape.declared.push_back(shape.dimensions.size());
    shape.dimensions.push_back(ParseDimension(line, shape.dimensions, traits));
  }
  if (traits.shuffled) Random(StreamNamed("declared")).Shuffle(shape.declared);
  const auto led_by = [&](std::string_view name) -> std::size_t {
    return std::ranges::find(shape.dimensions, name, &Dimension::name) - shape.dimensions.begin();
  };
  shape.measures = {
      {"cost", Type::kMoney, 0.02, 140, 1.2, 100, led_by("procedure")},
      {"duration_min", Type::kInteger, 0.05, 25, 0.7, 1, led_by("encounter")},
      {"lab_value", Type::kDouble, 0.35, 12, 1.1, 0, led_by("lab_test")},
      {"reimbursed", Type::kMoney, 0.25, 90, 1.2, 100, led_by("payer")},
      {"wait_days", Type::kInteger, 0.15, 9, 1.0, 1, led_by("urgency")},
      {"sample_volume_ul", Type::kBigint, 0.55, 4000, 0.8, 1, led_by("specimen")},
      {"weight_kg", Type::kDouble, 0.30, 76, 0.17, 10, led_by("bmi")},
      {"systolic_bp", Type::kInteger, 0.36, 128, 0.12, 1, led_by("blood_pressure")},
  };
  return shape;
}

std::string Declare(std::string_view column, Type type) {
  static constexpr std::array kNames = {"text",    "integer",       "bigint",          "date",
                                        "boolean", "numeric(12,2)", "double precision"};
  return std::format("\"{} {}\"", column, kNames[std::to_underlying(type)]);
}

}  // namespace

const Shape& Biobank(ShapeName name) {
  if (name == ShapeName::kShuffled) {
    static const Shape shuffled = BuildShape(kShuffledTraits);
    return shuffled;
  }
  static const Shape ordered = BuildShape(kOrderedTraits);
  return ordered;
}

std::string SchemaToml(const Shape& shape) {
  std::string toml = std::format("table = \"{}\"\nentity = {}\nmeasures = [\n", kTable,
                                 Declare(kEntity, Type::kBigint));
  for (const Measure& measure : shape.measures) {
    toml += std::format("  {},\n", Declare(measure.column, measure.type));
  }
  toml += "]\n\n[dimensions]\n";
  for (const std::size_t index : shape.declared) {
    const Dimension& dimension = shape.dimensions[index];
    std::vector<std::string> levels;
    for (const Level& level : dimension.levels) levels.push_back(Declare(level.column, level.type));
    toml += std::format("{} = [{}]\n", dimension.name, absl::StrJoin(levels, ", "));
  }
  return toml;
}

}  // namespace shellcube::generate

#include "cube/likely_forms.h"

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <random>
#include <ranges>
#include <set>
#include <vector>

#include "cube/shape_log.h"

namespace shellcube::cube {
namespace {

// For each form that a family has shown only once, so many are drawn, with so many requests in all.
// The trials are in journal/likely-forms.md.
constexpr int kDrawsForEach = 8;
constexpr double kRequestsForEach = 2;
// In all. A longer log has less need of them.
constexpr double kMostDraws = 50'000;
// One session may give a family so many forms, and they then say nothing of the next.
constexpr std::size_t kFewForms = 3;

using Levels = google::protobuf::RepeatedField<std::uint32_t>;

// Forms with as many `people` have their lists in the same order.
std::vector<Levels*> ListsOf(pb::Form& form) {
  std::vector lists = {form.mutable_levels(), form.mutable_ranged(), form.mutable_weak()};
  for (pb::PeopleForm& set : *form.mutable_people())
    lists.insert(lists.end(), {set.mutable_levels(), set.mutable_single(), set.mutable_since()});
  return lists;
}

pb::Form Only(pb::Form form, absl::FunctionRef<bool(std::uint32_t)> is_kept) {
  for (Levels* list : ListsOf(form)) google::protobuf::erase_if(*list, std::not_fn(is_kept));
  return form;
}

// The ways in which some requests filter one dimension. Each is a form with only those levels.
struct Filters {
  std::vector<pb::Form> ways;
  std::vector<double> ends;  // Of their requests, added up.

  void Add(const pb::Form& way, double more) {
    ways.push_back(way);
    ends.push_back(requests() + more);
  }
  [[nodiscard]] double requests() const { return ends.empty() ? 0 : ends.back(); }
  // Requires: `fraction` is from 0 to 1.
  [[nodiscard]] const pb::Form& At(double fraction) const {
    return ways[std::ranges::lower_bound(ends, fraction * requests()) - ends.begin()];
  }
};

struct Family {
  pb::Shape sum;  // Its form has no filter.
  std::size_t forms = 0;
  std::size_t seen_once = 0;
  std::map<int, Filters> filters;  // By dimension.
};

class Families {
 public:
  Families(const pb::TableSchema& schema, const pb::Shapes& logged) {
    for (const auto [place, dimension] : std::views::enumerate(schema.dimensions())) {
      for (const pb::ColumnSchema& level : dimension.levels())
        dimensions_[level.id()] = static_cast<int>(place);
    }
    for (const pb::Shape& shape : logged.shapes()) {
      if (shape.has_form() && shape.requests() > 0) Add(shape);
    }
    std::erase_if(families_, [](const auto& named) { return named.second.forms <= kFewForms; });
  }

  pb::Shapes Draw() {
    double seen_once = 1;
    for (const Family& family : families_ | std::views::values)
      seen_once += static_cast<double>(family.seen_once);
    const int for_each = std::clamp(static_cast<int>(kMostDraws / seen_once), 1, kDrawsForEach);
    pb::Shapes drawn;
    for (const Family& family : families_ | std::views::values) {
      const double requests = kRequestsForEach / for_each;
      for (std::size_t left = for_each * family.seen_once; left > 0; --left) {
        pb::Shape& shape = *drawn.add_shapes();
        *shape.mutable_form() = DrawForm(family);
        shape.set_requests(requests);
        shape.set_scans(family.sum.scans() * requests / family.sum.requests());
        shape.set_scan_ns(family.sum.scan_ns() * requests / family.sum.requests());
      }
    }
    return drawn;
  }

 private:
  void Add(const pb::Shape& shape) {
    const pb::Form& form = shape.form();
    const auto is_grouped = [&](std::uint32_t level) {
      return std::ranges::contains(form.grouped(), level);
    };
    const pb::Form bare = Only(form, is_grouped);
    Family& family = families_[bare.SerializeAsString()];
    *family.sum.mutable_form() = bare;
    family.sum.set_requests(family.sum.requests() + shape.requests());
    family.sum.set_scans(family.sum.scans() + shape.scans());
    family.sum.set_scan_ns(family.sum.scan_ns() + shape.scan_ns());
    ++family.forms;
    family.seen_once += shape.requests() <= 1 ? 1 : 0;
    std::set<int> filtered;
    for (const std::uint32_t level : form.levels()) {
      if (!is_grouped(level)) filtered.insert(dimensions_[level]);
    }
    for (const int dimension : filtered) {
      const pb::Form way = Only(form, [&](std::uint32_t level) {
        return dimensions_[level] == dimension && !is_grouped(level);
      });
      family.filters[dimension].Add(way, shape.requests());
      anywhere_[{dimension, form.people_size()}].Add(way, shape.requests());
    }
  }

  // Each dimension is filtered as often as it has been, whatever the others are.
  pb::Form DrawForm(const Family& family) {
    pb::Form form = family.sum.form();
    for (const auto& [dimension, own] : family.filters) {
      if (Fraction() * family.sum.requests() > own.requests()) continue;
      // Its next way may be one that only other families have shown.
      const bool is_own = Fraction() * (own.requests() + 1) < own.requests();
      pb::Form way = (is_own ? own : anywhere_.at({dimension, form.people_size()})).At(Fraction());
      for (const auto [list, more] : std::views::zip(ListsOf(form), ListsOf(way)))
        list->MergeFrom(*more);
    }
    for (Levels* list : ListsOf(form)) std::ranges::sort(*list);
    return form;
  }

  double Fraction() { return std::uniform_real_distribution()(random_); }

  absl::flat_hash_map<std::uint32_t, int> dimensions_;  // By level.
  std::map<std::string, Family> families_;
  std::map<std::pair<int, int>, Filters> anywhere_;  // By dimension, and by number of `people`.
  std::mt19937_64 random_{1};
};

}  // namespace

pb::Shapes WithLikelyForms(const pb::TableSchema& schema, const pb::Shapes& logged) {
  ShapeLog log;
  log.Add(logged);
  log.Add(Families(schema, logged).Draw());
  return log.ToMessage();
}

}  // namespace shellcube::cube

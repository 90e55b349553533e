#include "cube/shape_log.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace shellcube::cube {
namespace {

// Cuboids chosen from 20,000 requests save four fifths as much as those from 400,000. A longer log
// would only follow a changing workload more slowly.
constexpr double kMostRequests = 500'000;
// So that a quiet site forgets too, but not the reports that it runs once a month.
constexpr std::chrono::days kHalfLife{30};
// About 6 MB. Most of these were asked once.
constexpr std::size_t kMostForms = 100'000;

}  // namespace

ShapeLog::Tally& ShapeLog::TallyOf(const pb::Form* form) {
  return form == nullptr ? others_ : forms_[form->SerializeAsString()];
}

void ShapeLog::Add(const pb::Form* form, std::optional<double> scan_ns) {
  Tally& tally = TallyOf(form);
  tally.requests += 1;
  tally.scans += scan_ns ? 1 : 0;
  tally.scan_ns += scan_ns.value_or(0);
}

void ShapeLog::Add(const pb::Shapes& shapes) {
  for (const pb::Shape& shape : shapes.shapes()) {
    Tally& tally = TallyOf(shape.has_form() ? &shape.form() : nullptr);
    tally.requests += shape.requests();
    tally.scans += shape.scans();
    tally.scan_ns += shape.scan_ns();
  }
  for (const auto& [cuboid, hits] : shapes.hits()) hits_[cuboid] += hits;
  lacking_.insert(shapes.lacking().begin(), shapes.lacking().end());
  halved_ =
      std::max(halved_, std::chrono::sys_seconds(std::chrono::seconds(shapes.halved_unix_s())));
}

void ShapeLog::Age(std::chrono::sys_seconds now, const pb::Layout& layout) {
  if (halved_ == std::chrono::sys_seconds()) halved_ = now;
  std::vector<double> requests;
  for (const auto& [form, tally] : forms_) requests.push_back(tally.requests);
  if (requests.size() > kMostForms) {
    std::ranges::nth_element(requests, requests.begin() + kMostForms, std::greater());
    // Among equals the hash table's order decides, so new forms have their chance.
    std::size_t excess = requests.size() - kMostForms;
    absl::erase_if(forms_, [&](const auto& entry) {
      const bool goes = excess > 0 && entry.second.requests <= requests[kMostForms];
      excess -= goes ? 1 : 0;
      return goes;
    });
  }
  if (std::ranges::fold_left(requests, others_.requests, std::plus()) > kMostRequests ||
      now - halved_ > kHalfLife) {
    const auto halve = [](Tally& tally) {
      tally = {
          .requests = tally.requests / 2, .scans = tally.scans / 2, .scan_ns = tally.scan_ns / 2};
    };
    std::ranges::for_each(forms_ | std::views::values, halve);
    halve(others_);
    halved_ = now;
  }

  const auto is_dropped = [&](std::uint32_t id) {
    return id <= layout.last_cuboid_id() &&
           !std::ranges::binary_search(layout.learned(), id, {}, &pb::LearnedCuboid::id);
  };
  absl::erase_if(hits_, [&](const auto& entry) { return is_dropped(entry.first); });
  std::erase_if(lacking_, is_dropped);
}

std::uint64_t ShapeLog::hits(std::uint32_t cuboid) const {
  const auto found = hits_.find(cuboid);
  return found == hits_.end() ? 0 : found->second;
}

pb::Shapes ShapeLog::ToMessage() const {
  pb::Shapes shapes;
  const auto add = [&](const Tally& tally) {
    pb::Shape* shape = shapes.add_shapes();
    shape->set_requests(tally.requests);
    shape->set_scans(tally.scans);
    shape->set_scan_ns(tally.scan_ns);
    return shape;
  };
  add(others_);
  std::vector<std::pair<std::string_view, Tally>> sorted(forms_.begin(), forms_.end());
  std::ranges::sort(sorted, {}, [](const auto& entry) { return entry.first; });
  for (const auto& [form, tally] : sorted) {
    std::ignore = add(tally)->mutable_form()->ParseFromString(form);
  }
  shapes.mutable_hits()->insert(hits_.begin(), hits_.end());
  shapes.mutable_lacking()->Assign(lacking_.begin(), lacking_.end());
  shapes.set_halved_unix_s(halved_.time_since_epoch().count());
  return shapes;
}

}  // namespace shellcube::cube

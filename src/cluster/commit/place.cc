#include "cluster/commit/place.h"

#include <algorithm>
#include <format>
#include <utility>

namespace shellcube::cluster {

Status CheckNotOvertaken(const pb::State& state, const ChangeOptions& options) {
  const auto served = std::ranges::find(state.served(), std::to_underlying(options.table),
                                        &pb::ServedPlaces::table);
  if (options.order == Order::kAny || !options.place || served == state.served().end()) return {};
  const std::uint64_t last =
      std::max(served->overriding(), options.order == Order::kOverrides ? served->adding() : 0);
  if (last <= options.place->number) return {};
  return LostTurn(options);
}

std::unexpected<Error> LostTurn(const ChangeOptions& options) {
  return Fail(code::kOvertaken,
              std::format("the {} lost its turn, and a later command has {} first", options.purpose,
                          options.place ? "changed the table" : "come"),
              "It has changed nothing. Run it again only if it should come after that one, which "
              "logs/changes.jsonl lists where it ran.");
}

void NoteServed(pb::State& state, const ChangeOptions& options) {
  if (options.order == Order::kAny || !options.place) return;
  auto& all = *state.mutable_served();
  erase_if(all, [&](const auto& one) { return FindTable(state, TableId{one.table()}) == nullptr; });
  const auto table = std::to_underlying(options.table);
  const auto found = std::ranges::find(all, table, &pb::ServedPlaces::table);
  pb::ServedPlaces& served = found == all.end() ? *all.Add() : *found;
  served.set_table(table);
  if (options.order == Order::kOverrides) {
    served.set_overriding(options.place->number);
  } else {
    served.set_adding(std::max(served.adding(), options.place->number));
  }
}

}  // namespace shellcube::cluster

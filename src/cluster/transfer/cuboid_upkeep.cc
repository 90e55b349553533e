#include "cluster/transfer/cuboid_upkeep.h"

#include <algorithm>
#include <limits>
#include <map>

#include "cluster/erasure/marks.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/relayout.h"
#include "cube/learned.h"

namespace shellcube::cluster {
namespace {

using google::protobuf::erase_if;

// A fact is likelier to be a frequent visitor's, so those of a quarter of the entities touch about
// four tenths of the table.
constexpr std::uint64_t kEntitiesPerFact = 4;

}  // namespace

CuboidSet CuboidSet::Of(const pb::Table& table, cube::Kind kind) {
  CuboidSet set{.kind = kind, .lag = cube::LagOf(table.layout(), kind)};
  for (const pb::LearnedCuboid& cuboid : table.layout().learned()) {
    if (cube::KindOf(cuboid) == kind) set.cuboids.push_back(cuboid);
  }
  for (const pb::Shard& shard : table.shards()) {
    if (cube::IsOfKind(shard.key(), kind)) set.fragments.push_back(shard);
  }
  return set;
}

void CuboidSet::ApplyTo(pb::Table& table) const {
  auto& learned = *table.mutable_layout()->mutable_learned();
  erase_if(learned, [&](const pb::LearnedCuboid& old) { return cube::KindOf(old) == kind; });
  learned.Add(cuboids.begin(), cuboids.end());
  std::ranges::sort(learned, {}, &pb::LearnedCuboid::id);
  cube::SetLag(*table.mutable_layout(), kind, cuboids.empty() ? std::nullopt : lag);
  // The controller may have given a fragment other homes meanwhile.
  std::map<std::uint32_t, pb::Shard> old;
  erase_if(*table.mutable_shards(), [&](const pb::Shard& shard) {
    return cube::IsOfKind(shard.key(), kind) && old.emplace(shard.key().id(), shard).second;
  });
  for (const pb::Shard& fragment : fragments) {
    const auto known = old.find(fragment.key().id());
    pb::Shard& shard = *table.add_shards() = known == old.end() ? fragment : known->second;
    *shard.mutable_files() = fragment.files();
  }
}

void CuboidSet::Empty() {
  for (pb::Shard& fragment : fragments) fragment.clear_files();
  lag = cube::LagFrom(1, 0);
}

pb::RowDrop BatchesFrom(const pb::Table& table, std::uint32_t first) {
  pb::RowDrop rows;
  if (first <= table.batches()) *rows.add_marks() = MarkOfBatches(first, table.batches());
  return rows;
}

pb::Table AsCounted(pb::Table table, cube::Kind kind) {
  if (const auto lag = cube::LagOf(table.layout(), kind)) {
    table.mutable_erasing()->mutable_rows()->MergeFrom(BatchesFrom(table, lag->first_batch()));
  }
  return table;
}

std::uint64_t FactsCounted(const pb::Table& table, cube::Kind kind) {
  const auto lag = cube::LagOf(table.layout(), kind);
  return lag ? lag->facts() : RowsOf(table);
}

bool TouchesMostPeople(const pb::Table& table, std::uint64_t facts) {
  return kEntitiesPerFact * facts > cube::EntitiesIn(table.layout());
}

Result<CuboidSet> CuboidsWithout(net::Network& network, std::uint64_t change, const Nodes& nodes,
                                 const pb::Table& table, cube::Kind kind, const Removal& removal) {
  CuboidSet set = CuboidSet::Of(table, kind);
  const std::uint64_t before = FactsCounted(table, kind);
  if (set.cuboids.empty() || before == 0) return set;
  pb::Table counted = AsCounted(table, kind);
  // The removal may bring key rows, which the table has yet to mark.
  *counted.mutable_erasing()->mutable_rows()->add_marks() =
      MarkOfBatches(std::numeric_limits<std::int32_t>::min(), -1);
  const std::uint64_t facts =
      set.lag ? SC_TRY(CountFacts(network, change, nodes, counted, removal.slices, removal.rows))
                    .facts()
              : removal.facts;
  if (facts == 0) return set;

  const bool is_of_entities = removal.rows.marks().empty() && removal.rows.batches().empty();
  if (2 * facts > before ||
      (kind == cube::Kind::kPeople && !is_of_entities && TouchesMostPeople(table, facts))) {
    set.Empty();
    return set;
  }
  const CuboidWork work{.fragments = cube::LearnedFragments(table.layout(), kind),
                        .slices = {removal.slices.begin(), removal.slices.end()},
                        .drop = removal.rows,
                        .facts = before - facts};
  set.fragments = SC_TRY(BuildCuboids(network, change, nodes, counted, work)).shards;
  if (set.lag) set.lag->set_facts(work.facts);
  std::ranges::for_each(set.cuboids, cube::ForgetExtremes);
  return set;
}

}  // namespace shellcube::cluster

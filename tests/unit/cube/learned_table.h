// A random table whose learned cuboids are built and kept up by the steps that a cluster takes.
#pragma once

#include <map>
#include <vector>

#include "cube/answer.h"
#include "cube/chooser.h"
#include "cube/learned.h"
#include "cube/route.h"
#include "query/random_cuboid.h"
#include "query/scanned.h"

namespace shellcube::testing {

class LearnedTable {
 public:
  explicit LearnedTable(std::uint64_t seed) : source(seed) {
    *table.mutable_schema() = source.schema;
    table.mutable_layout()->mutable_values()->resize(64, 1);
  }

  // With every state of every measure. It has all the facts so far.
  void Learn(const std::vector<std::uint32_t>& levels) {
    cube::NewCuboid added;
    added.cuboid.mutable_levels()->Assign(levels.begin(), levels.end());
    for (const pb::ColumnSchema& measure : table.schema().measures()) {
      using enum query::StateKind;
      for (const auto kind :
           {kCount, kMin, kMax, measure.type() == pb::TYPE_DOUBLE ? kExact : kSum}) {
        added.cuboid.add_states(cube::CodeOf({.column = measure.id(), .kind = kind}));
      }
    }
    added.cuboid.set_cells(levels.size());
    cube::AddCuboids({&added, 1}, 1, *table.mutable_layout());
    const std::array cuboids{&*table.layout().learned().rbegin()};
    if (!batches.empty()) files.push_back(Piece(cuboids, AllSlices(), cube::Sign::kAdd));
    Update();
  }

  void Load(std::size_t count) {
    const fragment::Facts facts =
        fragment::Concatenate(table.schema(), std::array{source.Make(count, 50, 50 * loads_++)});
    batches.push_back(facts);
    const Bytes piece = Piece(AllCuboids(), {SliceOf(source, facts)}, cube::Sign::kAdd);
    files.push_back(Bytes::Own(
        cube::MergeLearned(table.schema(), table.layout(), {&piece, 1}, {}).value().bytes));
    Update();
  }

  // Every `step`th row of a batch.
  void Remove(std::size_t batch, std::uint32_t step) {
    std::array<std::vector<std::uint32_t>, 2> parts;
    for (std::uint32_t row = 0; row < batches[batch].rows; ++row) {
      parts.at(row % step == 0 ? 0 : 1).push_back(row);
    }
    const auto removed = SliceOf(source, fragment::Take(batches[batch], parts[0]));
    files.push_back(Piece(AllCuboids(), {removed}, cube::Sign::kRemove));
    batches[batch] = fragment::Take(batches[batch], parts[1]);
    Update();
    Compact();
  }

  void Compact() {
    files = {Bytes::Own(
        cube::MergeLearned(table.schema(), table.layout(), files, {.whole_facts = rows.size()})
            .value()
            .bytes)};
  }

  [[nodiscard]] Result<query::Partial> Ask(const cube::CubeRoute& route,
                                           const pb::Cuboid& cuboid) const {
    std::vector<std::shared_ptr<const cube::CubeFile>> opened;
    for (const Bytes& bytes : files) opened.push_back(SC_TRY(cube::CubeFile::Open(bytes)));
    return query::DecodePartial(
        cuboid, query::Encode(SC_TRY(cube::Answer(opened, route.group, route.facts, cuboid))));
  }

  [[nodiscard]] Slices AllSlices() const {
    Slices slices;
    for (const fragment::Facts& facts : batches) {
      if (facts.rows > 0) slices.push_back(SliceOf(source, facts));
    }
    return slices;
  }

  RandomTable source;
  pb::Table table;
  std::vector<fragment::Facts> batches;
  std::vector<Row> rows;
  std::vector<Bytes> files;                                    // Of the one fragment.
  std::uint64_t reserved_bytes = cube::BuildMemory().bytes();  // For each scan.

 protected:
  void Update() {
    rows.clear();
    for (const fragment::Facts& facts : batches)
      std::ranges::copy(RowsOf(facts), std::back_inserter(rows));
    table.clear_shards();
    pb::Shard& slice = *table.add_shards();
    slice.mutable_key()->set_kind(pb::SHARD_KIND_SLICE);
    slice.add_files()->set_rows(rows.size());
    pb::Shard& fragment = *table.add_shards();
    fragment.mutable_key()->set_kind(pb::SHARD_KIND_CUBE);
    fragment.mutable_key()->set_id(cube::kFirstLearnedFragment);
    fragment.add_files()->set_rows(1);
  }

 private:
  [[nodiscard]] std::vector<const pb::LearnedCuboid*> AllCuboids() const {
    return {table.layout().learned().pointer_begin(), table.layout().learned().pointer_end()};
  }

  [[nodiscard]] Bytes Piece(std::span<const pb::LearnedCuboid* const> cuboids, const Slices& slices,
                            cube::Sign sign) const {
    const cube::ScanOptions options{.sign = sign, .reserved_bytes = reserved_bytes};
    std::vector<Bytes> pieces;
    for (const pb::LearnedCuboid* cuboid : cuboids) {
      for (cube::Slices rest = slices; !rest.empty();) {
        pieces.push_back(
            Bytes::Own(cube::ScanPiece(table.schema(), *cuboid, rest, options, std::atomic(false))
                           .value()
                           .bytes));
      }
    }
    return Bytes::Own(
        cube::MergeLearned(table.schema(), table.layout(), pieces, {.is_last_step = false})
            .value()
            .bytes);
  }

  std::int64_t loads_ = 0;
};

}  // namespace shellcube::testing

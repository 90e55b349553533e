#include "cube/file.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cstring>
#include <tuple>

#include "base/packing.h"
#include "query/merge/grouping.h"

namespace shellcube::cube {
namespace {

// The last byte is the format's version. Each only adds to the one before: see
// docs/internals/cubes.md.
constexpr std::string_view kFirstMagic = "SC-CUBE1";
constexpr std::string_view kMagic = "SC-CUBE4";

using StoredStates = google::protobuf::RepeatedPtrField<pb::CubeState>;

std::vector<StateId> ReadStates(const StoredStates& stored) {
  std::vector<StateId> states;
  for (const pb::CubeState& state : stored) {
    states.push_back({state.column(), static_cast<query::StateKind>(state.kind())});
  }
  return states;
}

void WriteStates(std::span<const StateId> states, StoredStates& stored) {
  for (const StateId id : states) {
    pb::CubeState& state = *stored.Add();
    state.set_column(id.column);
    state.set_kind(std::to_underlying(id.kind));
  }
}

struct Footer {
  std::uint64_t directory_bytes = 0;
  std::uint64_t checksum = 0;
};

std::unexpected<Error> Damaged(std::string_view what) {
  return Fail(code::kCorrupt, absl::StrCat("a cube file is damaged: ", what),
              "Check the node's disks. Another replica can answer meanwhile.");
}

bool IsSound(const pb::CubeDirectory& directory, std::uint64_t body_end) {
  const auto fits = [&](const pb::StoredCuboid& cuboid) {
    return cuboid.offset() <= body_end && cuboid.bytes() <= body_end - cuboid.offset() &&
           cuboid.cells() <= cuboid.bytes() * 64;
  };
  const auto is_known = [](const pb::CubeState& state) {
    return state.kind() <= std::to_underlying(query::StateKind::kExact);
  };
  return std::ranges::all_of(directory.states(), is_known) &&
         std::ranges::all_of(directory.groups(), [&](const pb::StoredGroup& group) {
           return std::ranges::all_of(group.cuboids(), fits) &&
                  std::ranges::all_of(group.states(), is_known);
         });
}

bool Covers(const pb::StoredCuboid& cuboid, std::span<const std::uint32_t> keys) {
  return std::ranges::all_of(
      keys, [&](std::uint32_t key) { return std::ranges::contains(cuboid.keys(), key); });
}

}  // namespace

Unpacker CuboidReader::KeyColumn(std::uint32_t column) const {
  const auto position = std::ranges::find(stored_->keys(), column);
  SC_CHECK(position != stored_->keys().end());
  return Unpacker(columns_[static_cast<std::size_t>(position - stored_->keys().begin())]);
}

Result<Column> CuboidReader::Key(std::uint32_t column, Cells cells) const {
  Unpacker in = KeyColumn(column);
  if (cells) in.Select(*cells);
  Column values = in.Values(stored_->cells());
  if (!in.finished()) return Damaged(absl::StrCat("column ", column, " is malformed"));
  return values;
}

WorkVector<std::pair<std::int64_t, std::int64_t>> CuboidReader::KeyBounds(
    std::uint32_t column) const {
  return KeyColumn(column).Bounds(cells());
}

bool CuboidReader::Holds(StateId id) const {
  return group_->states().empty() || std::ranges::contains(states_, id);
}

Result<query::States> CuboidReader::State(StateId id, Cells cells) const {
  if (!Holds(id)) return Fail(kLacking, absl::StrCat("a cuboid lacks column ", id.column));
  const auto position = std::ranges::find(states_, id);
  if (position == states_.end()) {
    return query::EmptyStates(id.kind, cells ? cells->size() : stored_->cells());
  }
  Unpacker in(
      columns_[static_cast<std::size_t>(stored_->keys_size() + (position - states_.begin()))]);
  if (cells) in.Select(*cells);
  query::States states = query::UnpackStates(id.kind, stored_->cells(), in);
  if (in.finished()) return states;
  // Exact sums refuse a selection if any of them has a tail.
  if (cells && id.kind == query::StateKind::kExact) return query::Gather(SC_TRY(State(id)), *cells);
  return Damaged(absl::StrCat("column ", id.column, " is malformed"));
}

Result<query::GroupTable> MergeCells(std::span<const CuboidReader> readers,
                                     std::span<const std::uint32_t> keys,
                                     std::span<const StateId> states, const CellChoice& choice) {
  std::vector<std::tuple<const CuboidReader*, CuboidReader::Cells, std::size_t>> inputs;
  std::size_t rows = 0;
  for (std::size_t i = 0; i < readers.size(); ++i) {
    const CuboidReader::Cells cells = choice.chosen.empty() ? std::nullopt : choice.chosen[i];
    const std::size_t count = cells ? cells->size() : readers[i].cells();
    if (count > 0) inputs.emplace_back(&readers[i], cells, count);
    rows += count;
  }
  query::GroupTable table{.keys = std::vector<Column>(keys.size())};
  for (std::size_t i = 0; i < keys.size(); ++i) {
    table.keys[i].values.reserve(rows);
    table.keys[i].nulls.reserve(rows);
    for (const auto& [reader, cells, count] : inputs) {
      query::Append(table.keys[i], SC_TRY(reader->Key(keys[i], cells)));
    }
  }
  const query::Grouping merged = query::KeepDistinctRows(table.keys, rows);
  table.rows = merged.groups();
  if (table.rows > choice.most_cells) return Fail(code::kLimit, "a cuboid has too many cells");
  for (const StateId id : states) {
    query::States& into = table.aggregates.emplace_back(query::EmptyStates(id.kind, table.rows));
    std::span<const std::uint32_t> ids = merged.ids;
    for (const auto& [reader, cells, count] : inputs) {
      query::Fold(id.kind, SC_TRY(reader->State(id, cells)), ids.first(count), into);
      ids = ids.subspan(count);
    }
  }
  return table;
}

Result<std::shared_ptr<const CubeFile>> CubeFile::Open(Bytes file) {
  std::string_view bytes = file.view;
  Footer footer;
  const std::string_view magic = bytes.substr(0, kMagic.size());
  if (bytes.size() < kMagic.size() + sizeof footer || magic < kFirstMagic || magic > kMagic) {
    return Damaged("it doesn't start as this version's do");
  }
  std::memcpy(&footer, &bytes[bytes.size() - sizeof footer], sizeof footer);
  bytes.remove_suffix(sizeof footer);
  if (footer.directory_bytes > bytes.size()) return Damaged("it is cut short");
  const std::size_t body_end = bytes.size() - footer.directory_bytes;
  const std::string directory(bytes.substr(body_end));

  auto opened = std::make_shared<CubeFile>();
  if (Checksum(directory) != footer.checksum || !opened->directory_.ParseFromString(directory) ||
      !IsSound(opened->directory_, body_end)) {
    return Damaged(absl::StrCat("its directory, at byte ", body_end, ", fails its checks"));
  }
  opened->states_ = ReadStates(opened->directory_.states());
  for (const pb::StoredGroup& group : opened->directory_.groups()) {
    opened->own_states_.push_back(ReadStates(group.states()));
    opened->copies_.emplace_back(group.cuboids().size());
  }
  opened->file_ = std::move(file);
  return opened;
}

bool CubeFile::Has(std::uint32_t group) const {
  return std::ranges::contains(directory_.groups(), group, &pb::StoredGroup::group);
}

bool CubeFile::HasGivenUp(std::uint32_t group) const {
  const auto stored = Group(group);
  return stored && (*stored)->cuboids().empty();
}

Result<const pb::StoredGroup*> CubeFile::Group(std::uint32_t group) const {
  const auto position = std::ranges::find(directory_.groups(), group, &pb::StoredGroup::group);
  if (position == directory_.groups().end()) {
    return Fail(code::kProtocol, absl::StrCat("a cube file doesn't hold group ", group));
  }
  return &*position;
}

Result<CuboidReader> CubeFile::Read(std::uint32_t group, std::span<const std::uint32_t> keys,
                                    std::optional<int> part) const {
  const pb::StoredGroup& stored = *SC_TRY(Group(group));
  const std::optional<int> cuboid = part ? part : SmallestCovering(stored, keys);
  if (!cuboid || !Covers(stored.cuboids(*cuboid), keys)) {
    return Fail(code::kProtocol, absl::StrCat("cube group ", group, " lacks a needed column"));
  }
  CuboidReader reader;
  reader.stored_ = &stored.cuboids(*cuboid);
  reader.group_ = &stored;
  const std::string_view bytes =
      file_.view.substr(reader.stored_->offset(), reader.stored_->bytes());

  const auto position = std::ranges::find(directory_.groups(), group, &pb::StoredGroup::group) -
                        directory_.groups().begin();
  reader.states_ =
      stored.states().empty() ? states_ : own_states_[static_cast<std::size_t>(position)];
  reader.copy_ = copies_[static_cast<std::size_t>(position)][static_cast<std::size_t>(*cuboid)].Get(
      bytes, [&](std::string_view copy) { return Checksum(copy) == reader.stored_->checksum(); });
  if (!reader.copy_) {
    return Damaged(absl::StrCat("the checksum fails at byte ", reader.stored_->offset()));
  }
  Unpacker in({reader.copy_.get(), bytes.size()});
  reader.columns_.resize(reader.stored_->keys().size() + reader.states_.size());
  for (std::string_view& column : reader.columns_) column = in.Text();
  if (!in.finished()) return Damaged("a cuboid's columns are malformed");
  return reader;
}

std::string_view CubeFile::Missing(std::uint32_t group, std::span<const std::uint32_t> keys,
                                   std::optional<int> part) const {
  const auto& groups = directory_.groups();
  const auto stored = std::ranges::find(groups, group, &pb::StoredGroup::group);
  if (stored == groups.end()) return {};
  if (!part) part = SmallestCovering(*stored, keys);
  if (!part || copies_[stored - groups.begin()][*part].is_kept()) return {};
  return file_.view.substr(stored->cuboids(*part).offset(), stored->cuboids(*part).bytes());
}

std::optional<int> SmallestCovering(const pb::StoredGroup& group,
                                    std::span<const std::uint32_t> keys) {
  std::optional<int> best;
  for (int i = 0; i < group.cuboids_size(); ++i) {
    const pb::StoredCuboid& cuboid = group.cuboids(i);
    if ((!best || cuboid.cells() < group.cuboids(*best).cells()) && Covers(cuboid, keys)) {
      best = i;
    }
  }
  return best;
}

CubeWriter::CubeWriter() : piece_{.bytes = std::string(kMagic)} {
  directory_.set_has_all_extremes(true);
}

CubeWriter::CubeWriter(std::span<const StateId> states, bool is_subtracted)
    : piece_{.bytes = std::string(kMagic)} {
  WriteStates(states, *directory_.mutable_states());
  directory_.set_has_all_extremes(!is_subtracted);
}

void CubeWriter::StartLearned(const pb::LearnedCuboid& cuboid, std::span<const StateId> states,
                              std::int64_t facts) {
  pb::StoredGroup& stored = *directory_.add_groups();
  stored.set_group(cuboid.id());
  *stored.add_axes()->mutable_columns() = cuboid.levels();
  WriteStates(states, *stored.mutable_states());
  stored.set_facts(facts);
}

const pb::StoredGroup& CubeWriter::StartGroup(std::uint32_t group,
                                              std::span<const pb::CubeAxis> axes,
                                              std::int64_t facts) {
  pb::StoredGroup& stored = *directory_.add_groups();
  stored.set_facts(facts);
  stored.set_group(group);
  for (const pb::CubeAxis& axis : axes) *stored.add_axes()->mutable_columns() = axis.columns();
  return stored;
}

void CubeWriter::AddCuboid(std::span<const std::uint32_t> keys, const query::GroupTable& table) {
  Packer out;
  for (const Column& key : table.keys) {
    Packer column;
    column.Values(key);
    out.Text(std::move(column).Finish());
  }
  for (const query::States& states : table.aggregates) {
    Packer column;
    query::Pack(states, column);
    out.Text(std::move(column).Finish());
  }
  const std::string bytes = std::move(out).Finish();

  pb::StoredCuboid& cuboid = *directory_.mutable_groups()->rbegin()->add_cuboids();
  cuboid.mutable_keys()->Add(keys.begin(), keys.end());
  cuboid.set_cells(table.rows);
  cuboid.set_offset(piece_.bytes.size());
  cuboid.set_bytes(bytes.size());
  cuboid.set_checksum(Checksum(bytes));
  piece_.bytes += bytes;
  piece_.cells += table.rows;
}

void CubeWriter::GiveUp() {
  auto& cuboids = *directory_.mutable_groups()->rbegin()->mutable_cuboids();
  if (!cuboids.empty()) piece_.bytes.resize(cuboids[0].offset());
  for (const pb::StoredCuboid& cuboid : cuboids) piece_.cells -= cuboid.cells();
  cuboids.Clear();
}

Piece CubeWriter::Finish() && {
  for (const pb::StoredGroup& group : directory_.groups()) {
    if (group.cuboids().empty()) piece_.given_up.push_back(group.group());
  }
  const std::string directory = directory_.SerializeAsString();
  const Footer footer{.directory_bytes = directory.size(), .checksum = Checksum(directory)};
  piece_.bytes += directory;
  piece_.bytes.append(std::bit_cast<std::array<char, sizeof footer>>(footer).data(), sizeof footer);
  return std::move(piece_);
}

}  // namespace shellcube::cube
